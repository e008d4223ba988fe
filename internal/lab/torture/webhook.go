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

// failReceiver adds a webhook whose receiver is down for a while. Whatever the hubs go through meanwhile,
// it must then hear of each event of the newest ranking. A hub may lose the webhook only along with other decisions.
func (g *rig) failReceiver(ctx context.Context, b blow) error {
	var heard sync.Map
	upAt, name := time.Now().Add(b.length), fmt.Sprintf("receiver-%08x", b.dice.Uint32())
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var push struct{ Data struct{ ID string } }
		if time.Now().Before(upAt) || json.NewDecoder(r.Body).Decode(&push) != nil {
			panic(http.ErrAbortHandler)
		}
		heard.Store(push.Data.ID, true)
	}))
	defer receiver.Close()
	isUnheard := func(e history.Event) bool { _, ok := heard.Load(e.ID); return !ok }
	for ctx.Err() == nil {
		g.decisions.RLock()
		var listed struct{ Webhooks []struct{ Name string } }
		if !g.request(ctx, http.MethodGet, "/v1/webhooks", "", []byte{}, &listed) || !slices.Contains(listed.Webhooks, struct{ Name string }{name}) {
			_, _ = g.onFolder(ctx, "webhook", "add", receiver.URL, "--name", name) // The next turn shows whether it is there.
		}
		g.decisions.RUnlock()
		if latest := g.newest(); time.Now().After(upAt) && latest != nil && !slices.ContainsFunc(latest.Events, isUnheard) {
			g.decisions.RLock()
			defer g.decisions.RUnlock()
			_, _ = g.onFolder(ctx, "webhook", "remove", name) // One that stays is a dead receiver, which must delay nothing.
			return nil
		}
		sleep.For(ctx, g.epoch()/10)
	}
	return errors.New("a webhook was never told of some ranked events")
}
