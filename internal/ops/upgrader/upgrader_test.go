package upgrader

import (
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"crest/internal/base/sealed"
	"crest/internal/hub/rollout"
	"crest/internal/ops/client"
	"crest/internal/upgrade/release"
)

func TestARepeatedUpgradeSendsItsProgramOnlyIfNoHubInReachHasIt(t *testing.T) {
	program := &Program{File: sealed.File{Size: 1}, Content: []byte("x"), Platform: "linux/amd64"}
	for holder, wanted := range map[release.State]bool{release.Staged: false, rollout.Away: true} {
		progress := rollout.Progress{
			Serial: 1, Phase: rollout.Staging, Programs: map[string]sealed.File{program.Platform: program.File},
			Hubs: []rollout.Node{{State: holder}, {State: release.Lacking}, {State: release.Lacking}},
		}
		var sent atomic.Bool
		hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var reply any = struct{}{}
			if strings.Contains(r.URL.Path, "program") {
				sent.Store(true)
			} else if r.URL.Path == "/v1/upgrade" {
				reply = progress
			}
			_ = json.NewEncoder(w).Encode(reply)
		}))
		order := Order{Programs: []*Program{program}, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
		if _, err := Begin(t.Context(), client.New(hub.URL, ""), order); err != nil || sent.Load() != wanted {
			t.Errorf("the hub that has it is %s; sent: %v, %v", holder, sent.Load(), err)
		}
		hub.Close()
	}
}
