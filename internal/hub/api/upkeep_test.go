package api_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"crest/internal/base/recent"
	"crest/internal/base/sealed"
	"crest/internal/cloudlet/excerpt"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/rollout"
	"crest/internal/hub/steward"
	"crest/internal/model/geo"
	"crest/internal/model/health"
	"crest/internal/model/lifeline"
)

type exchange = struct {
	status        int
	request, body string
}

var upkeepExchanges = []exchange{
	{200, "POST /v1/cloudlets/p9/settings", `{"name": "Truck 4", "kbps": 32, "lat": 29.5, "lon": -90}`}, {200, "GET /v1/cloudlets/p9/status", ""}, {200, "GET /v1/fleet", ""},
	{200, "POST /v1/upgrade/programs", "ELF"}, {200, "POST /v1/upgrade", `{"phase": "hurrying"}`}, {400, "POST /v1/upgrade", `{"phase": "cancelled", "release": {}}`}, {200, "GET /v1/upgrade", ""},
	{404, "GET /v1/audit?epoch=7", ""}, {200, "GET /v1/cloudlets/p0/log?through=5", ""}, {400, "GET /v1/cloudlets/p0/log?through=5000", ""},
}

func withUpkeep(made *apitest.Hub) *apitest.Hub {
	made.Cloudlets = api.Cloudlets{
		Words: func(context.Context) map[string]steward.Word {
			return map[string]steward.Word{"p0": {Report: health.Report{Version: "v2", Mirror: "down", Site: &geo.Point{}}, At: lt.During(1)}}
		},
		Excerpt: func(context.Context, string, excerpt.Question) (excerpt.Piece, error) {
			return excerpt.Piece{Data: []byte{1}}, nil
		},
		Examine: func(context.Context, string) (lifeline.Examination, error) {
			return lifeline.Examination{Findings: []lifeline.Finding{{}}, Errors: []recent.Entry{{}}}, nil
		},
	}
	made.Upgrades = api.Upgrades{
		Store: func(io.Reader) (sealed.File, error) { return sealed.File{}, nil },
		Move:  func(rollout.Phase, string, time.Time) error { return nil },
		Progress: func(context.Context) rollout.Progress {
			nodes := []rollout.Node{{Why: "no room", Sent: 1, Size: 2}}
			return rollout.Progress{Programs: map[string]sealed.File{"linux/arm64": {}}, At: lt.During(1), Hubs: nodes, Cloudlets: nodes}
		},
	}
	return made
}

func TestWrongSettingsForACloudletAreRefused(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	for body, words := range map[string]string{
		`{"kbps": 0}`: "kbps", `{"budget_bytes": 11999}`: "12000", `{"daily_bytes": 5}`: "daily_bytes", `{"lat": 29}`: "both", `{"lat": 0, "lon": 0}`: "both",
		`{"lat": 91, "lon": 5}`: "not on earth", `{"name": "two\nlines"}`: "one line", `{"public_key": "x"}`: "unknown field",
	} {
		wantRefusal(t, h.do(http.MethodPost, "/v1/cloudlets/p0/settings", body), http.StatusBadRequest, words)
	}
	wantRefusal(t, h.do(http.MethodPost, "/v1/cloudlets/p77/settings", `{"name": "x"}`), http.StatusNotFound, "p77")
}
