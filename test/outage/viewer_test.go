package outage

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
)

func TestAViewerReadsNoContactOrHouseNumberByAnyRoute(t *testing.T) {
	r, plea := start(t, plan{}), household(0, attic+". Calle Sol 7345 atrapados. Telegram duvalrios, or ask for Adaeze Okonkwo")
	plea.Contact = "Telegram DuvalRios (Okonkwo, Adaeze)"
	id := r.call(plea)
	event := r.await("it is ranked", func(p published) bool { return len(p.Events) == 1 }).Events[0].ID
	var viewer struct{ Token string }
	_, created := r.request(http.MethodPost, "/v1/tokens", `{"name": "desk", "role": "viewer", "by": "ops"}`)
	r.must(json.Unmarshal(created, &viewer))
	read := func(path string) []byte {
		status, seen := exchange(http.MethodGet, r.layout.Hubs[0].URL+"/v1/"+path, http.Header{"Authorization": {"Bearer " + viewer.Token}}, nil)
		if status != http.StatusOK {
			t.Fatalf("%s: %d %s", path, status, seen)
		}
		return bytes.ToLower(seen)
	}
	r.until("its text is shown", func() bool { return bytes.Contains(read("events/"+event), []byte(`"samples":[{`)) })
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
	for _, path := range []string{
		"events/" + event, "events/" + event + "/history", "events", "search?q=" + event, "late", "changes", "calls", "calls/" + id, "calls.csv", "calls.geojson",
		"rankings/latest", "rankings/latest.csv", "rankings/latest.geojson", "alerts.atom",
	} {
		seen := read(path)
		for _, private := range []string{"duvalrios", "adaeze", "okonkwo", " 7345", `"7345`} {
			if bytes.Contains(seen, []byte(private)) {
				t.Errorf("%s gives a viewer %q: %s", path, private, seen)
			}
		}
	}
}
