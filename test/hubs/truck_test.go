package hubs

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/model/config"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster/clustertest"
)

func TestAReplacedTruckHearsWhereItStands(t *testing.T) {
	t.Parallel()
	r := start(t, clustertest.Build(t), 1)
	r.await(0, complete)
	if code, reply := r.atCloudlet(t.Context(), 0, http.MethodPost, "/v1/position", `{"lat": 29.9, "lon": -90.5}`); code != http.StatusOK {
		t.Fatalf("%d %s", code, reply)
	}
	r.awaitMember(0, 0, "the hub follows the truck", func(m client.Member) bool { return m.Location.Lat == 29.9 })
	truck := r.nodes.Cloudlets[0]
	truck.Kill()
	settings, err := config.LoadCloudlet(truck.Config)
	r.must(err)
	inFolder := filepath.Join(settings.Dir, "amended")
	r.must(errors.Join(os.Remove(inFolder), os.Remove(settings.Witness+".amended")))
	truck.Revive()
	r.until("the truck has its settings again", func(context.Context) bool { _, err := os.Stat(inFolder); return err == nil })
	// A move of a metre is ignored, so the reply is where it stood.
	if _, reply := r.atCloudlet(t.Context(), 0, http.MethodPost, "/v1/position", `{"lat": 29.90001, "lon": -90.5}`); bytes.Contains(reply, []byte("29.90001")) || !bytes.Contains(reply, []byte("29.9")) {
		t.Errorf("it stands at %s", reply)
	}
}
