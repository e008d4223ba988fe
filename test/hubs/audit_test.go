package hubs

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/ops/cluster/clustertest"
)

// lyingHub passes on what a hub says, with one text replaced.
func (r *rig) lyingHub(hub int, truth, lie string) string {
	address, err := url.Parse(r.layout.Hubs[hub].URL)
	r.must(err)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.ModifyResponse = func(reply *http.Response) error {
		body, err := io.ReadAll(reply.Body)
		reply.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte(truth), []byte(lie), 1)))
		return err
	}
	server := httptest.NewServer(proxy)
	r.Cleanup(server.Close)
	return server.URL
}

func TestAnAuditCountsARankingAgainWhileTheClusterRuns(t *testing.T) {
	t.Parallel()
	districts := filepath.Join(t.TempDir(), "districts.geojson")
	const south = `{"type": "Feature", "properties": {"id": "south"}, "geometry": {"type": "Polygon", "coordinates": [[[-91, 28], [-89, 28], [-89, 29.9], [-91, 29.9], [-91, 28]]]}}`
	if err := os.WriteFile(districts, []byte(`{"type": "FeatureCollection", "features": [`+south+`]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	r := start(t, clustertest.Build(t), 3, "--districts", districts)
	closed := r.report(0, "Pelican Bridge is down")
	r.report(0, "Fire at Harbor Market")
	r.report(0, "Gas leak at the refinery")
	r.mustCrest("rule", "resolve", closed.ID)
	audited := r.await(0, func(got *ranking.Ranking) bool { return got.Complete && len(got.Events) == 2 })
	epoch := fmt.Sprint(audited.Epoch)
	r.report(0, "School collapsed")
	_, followers := r.roles()

	out, err := r.crest("audit", epoch, "--hub", r.layout.Hubs[followers[0]].URL)
	if err != nil || !strings.Contains(out, "fetching 36 reports from 2 cloudlets") || !strings.Contains(out, "equal: 2 events, 1 districts") {
		t.Errorf("%v: %s", err, out)
	}
	r.wantRefusal("differs from its raw reports", "audit", epoch, "--hub", r.lyingHub(0, `"reporters":12`, `"reporters":13`))

	r.nodes.Cloudlets[1].Kill()
	r.wantRefusal("was not finished", "audit", epoch, "--timeout", "5s")
}
