package main

import (
	"encoding/json"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/ops/client"
)

func TestAReplacedCloudletKeepsItsNewestSite(t *testing.T) {
	const ruled, driven, ordered = `"location": {"lat": 1}`, `, "health": {"position": {"lat": 2}}`, `, "amended": {"site": {"lat_e5": 300000}}`
	for fields, want := range map[string]float64{ruled: 1, ruled + driven: 2, ruled + ordered: 3, ruled + driven + ordered: 3} {
		var was client.Member
		var got fleet.Producer
		if err := json.Unmarshal([]byte("{"+fields+"}"), &was); err != nil {
			t.Fatal(err)
		}
		if keepUnchanged(&got, was, time.Minute, func(string) bool { return false }); got.Lat != want {
			t.Errorf("%s gives the latitude %v", fields, got.Lat)
		}
	}
}
