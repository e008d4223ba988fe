package torture

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// receiver is a webhook's, and is down until upAt.
type receiver struct {
	upAt time.Time
	// heard has the IDs of events, and refused those of the pushes that have yet to come again.
	heard, refused sync.Map
}

func (h *receiver) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var push struct{ Data struct{ ID string } }
	if h.refused.Store(r.Header.Get("Webhook-Id"), true); time.Now().Before(h.upAt) || json.NewDecoder(r.Body).Decode(&push) != nil {
		panic(http.ErrAbortHandler)
	}
	h.heard.Store(push.Data.ID, true)
	h.refused.Delete(r.Header.Get("Webhook-Id"))
}

func (h *receiver) hasAll(events []history.Event) bool {
	for range h.refused.Range {
		return false
	}
	return time.Now().After(h.upAt) && !slices.ContainsFunc(events, func(e history.Event) bool { _, ok := h.heard.Load(e.ID); return !ok })
}

// failReceiver adds a webhook whose receiver is down for a while. Whatever the hubs go through meanwhile, it must then get
// each push that it has refused, and hear of each event of the newest ranking. Only a restore may lose the webhook or its queue.
func (g *rig) failReceiver(ctx context.Context, b blow) error {
	h, name := &receiver{upAt: time.Now().Add(b.length)}, fmt.Sprintf("receiver-%08x", b.dice.Uint32())
	server := httptest.NewServer(h)
	defer server.Close()
	for restores, adds := 0, 0; ctx.Err() == nil; sleep.For(ctx, g.epoch()/10) {
		g.decisions.RLock()
		if now := len(g.record.Restores); now != restores {
			restores, adds = now, 0
			h.refused.Clear()
		}
		var listed struct{ Webhooks []struct{ Name string } }
		if !g.request(ctx, http.MethodGet, "/v1/webhooks", "", []byte{}, &listed) || !slices.Contains(listed.Webhooks, struct{ Name string }{name}) {
			if _, err := g.onFolder(ctx, "webhook", "add", server.URL, "--name", name); err == nil { // Otherwise the next turn shows whether it is there.
				adds++
			}
		}
		g.decisions.RUnlock()
		if adds > 1 {
			return errors.New("the hubs lost a webhook without a restore")
		}
		if latest := g.newest(); latest != nil && h.hasAll(latest.Events) {
			g.decisions.RLock()
			defer g.decisions.RUnlock()
			_, _ = g.onFolder(ctx, "webhook", "remove", name) // One that stays is a dead receiver, which must delay nothing.
			return nil
		}
	}
	return errors.New("a webhook never got some refused pushes, or was never told of some ranked events")
}
