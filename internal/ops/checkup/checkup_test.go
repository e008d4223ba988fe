package checkup

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"crest/internal/cloudlet/status"
	"crest/internal/model/config"
)

func TestWhatEachAnswerMeans(t *testing.T) {
	const leader = `{"hub": "n", "leader": "n", "role": "leader", "fresh": true, "epoch_ms": 300000, "now": "1970-01-01T01:00:00Z", `
	for _, c := range []struct {
		kind   config.Kind
		code   int
		answer string
		level  status.Level
		says   string
	}{
		{config.HubKind, 200, leader + `"latest": {"epoch": 12, "complete": true}, "cloudlets": [{"id": "p1", "state": "retired", "link": {}}]}`, status.OK, "all are up"},
		{config.HubKind, 200, leader + `"latest": {"epoch": 2, "complete": true}}`, status.Fault, "overdue"},
		{config.HubKind, 200, leader + `"cloudlets": [{"id": "p1", "state": "late", "backlog_epochs": 3}]}`, status.Warning, "p1 (late for 3 epochs)"},
		{config.HubKind, 200, leader + `"cloudlets": [` + strings.Repeat(`{"id": "p", "link": {}},`, 20) + `{}]}`, status.Warning, "p, p and 12 more"},
		{config.HubKind, 200, leader + `"disk": {"free_bytes": 1000000, "total_bytes": 9000000000}}`, status.Warning, "1.0 MB free; free space"},
		{config.HubKind, 200, leader + `"cloudlets": [{"id": "p1", "state": "data-lost"}]}`, status.Fault, "accept-loss`: p1"},
		{config.HubKind, 200, leader + `"troubles": [{"node": "p1", "grave": true, "text": "Full."}, {"node": "p2", "grave": true, "text": "Full."}]}`, status.Fault, "p1, p2: Full."},
		{config.HubKind, 200, leader + `"latest": {"epoch": 12, "complete": true}, "troubles": [{"node": "p1", "text": "Low."}]}`, status.Warning, "p1: Low."},
		{config.HubKind, 200, `{"hub": "n"}`, status.Fault, "no leader"},
		{config.HubKind, 503, `{"error": "catching up"}`, status.Fault, "catching up"},
		{config.MirrorKind, 200, `{"mirror_of": "n", "linked": true}`, status.OK, "is connected"},
		{config.MirrorKind, 200, `{"mirror_of": "other", "linked": true}`, status.Fault, `"other" answers`},
		{config.CloudletKind, 200, `<html>`, status.Fault, "no other program"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.code)
			_, _ = io.WriteString(w, c.answer)
		}))
		got := Ask(t.Context(), []Node{{Kind: c.kind, ID: "n", URL: server.URL}})[0]
		if server.Close(); got.Level() != c.level || !strings.Contains(fmt.Sprint(got.Lines), c.says) {
			t.Errorf("%s gave %v", c.answer, got)
		}
	}
}
