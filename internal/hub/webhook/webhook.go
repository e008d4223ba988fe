package webhook

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/push"
)

// However often the ledger changes, a webhook looks once in lookEvery, and rests for restsPerLook times as long as that took.
const lookEvery, restsPerLook = time.Second, 50

// News returns what is so now. isWhole is false while some of it is not known.
type News func() (items []push.Item, isWhole bool)

// Pusher serves all webhooks.
type Pusher struct {
	Ledger *ledger.Ledger
	// NewsFor returns what a holder may see.
	NewsFor func(access.Holder) News
	// About names the cluster, and says whether it runs a drill.
	About func() (cluster string, isDrill bool)
	// Now is the fleet's clock.
	Now func() time.Time

	client *http.Client
}

// Run follows the list of webhooks until ctx ends.
func (p *Pusher) Run(ctx context.Context) {
	p.client = newClient()
	defer p.client.CloseIdleConnections()
	var all sync.WaitGroup
	defer all.Wait()
	stops := map[string]context.CancelFunc{}
	for {
		changed := p.Ledger.Changed()
		for _, t := range p.Ledger.Tokens() {
			if stop := stops[t.Hash]; stop != nil && t.Webhook == nil {
				stop()
			} else if stop == nil && t.Webhook != nil {
				stops[t.Hash] = p.start(ctx, &all, t)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pusher) start(ctx context.Context, all *sync.WaitGroup, t access.Token) context.CancelFunc {
	ctx, stop := context.WithCancel(ctx)
	filled := make(chan struct{}, 1)
	all.Go(func() { p.fill(ctx, t, filled) })
	all.Go(func() { p.empty(ctx, t, filled) })
	return stop
}

// fill queues what is new to a webhook.
func (p *Pusher) fill(ctx context.Context, t access.Token, filled chan<- struct{}) {
	news, watch := p.NewsFor(t.Holder), push.Watch{Epoch: p.Ledger.FirstRules().Settings.Epoch(), NewID: rand.Text}
	// The calls are sorted a moment after the ledger has them, so each change is followed by a second look.
	for looksLeft := 2; ; looksLeft-- {
		changed := p.Ledger.Changed()
		p.Ledger.AwaitRanking(ctx)
		began := time.Now()
		items, isWhole := contained(news)
		change, isUnsettled := watch.Look(p.Ledger.Pushes(t.Hash), items, isWhole, p.Now().UTC())
		rest := min(max(lookEvery, restsPerLook*time.Since(began)), 10*lookEvery)
		if !p.commit(ctx, t, change) || isUnsettled {
			looksLeft = 2
		}
		select {
		case filled <- struct{}{}:
		default:
		}
		if !sleep.For(ctx, rest) {
			return
		}
		if looksLeft <= 1 {
			select {
			case <-changed:
				looksLeft = 3
			case <-ctx.Done():
				return
			}
		}
	}
}

// contained keeps a panic in the news from ending each hub that comes to lead.
func contained(news News) (items []push.Item, isWhole bool) {
	if err := contain.Run(func() error { items, isWhole = news(); return nil }); err != nil {
		slog.Error("cannot find a webhook's news", "error", err)
	}
	return items, isWhole
}

// commit reports whether the change is in the ledger.
func (p *Pusher) commit(ctx context.Context, t access.Token, c push.Change) bool {
	if c.IsEmpty() || ctx.Err() != nil {
		return c.IsEmpty()
	}
	err := p.Ledger.ChangePushes(t.Hash, c)
	if err != nil {
		slog.Warn("cannot note a webhook's pushes; it is tried again", "webhook", t.Name, "error", err)
	}
	return err == nil
}
