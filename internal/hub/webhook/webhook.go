package webhook

import (
	"context"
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

const (
	// However often the ledger changes, a webhook looks once in lookEvery, and rests for restsPerLook times as long as that took.
	lookEvery, restsPerLook = time.Second, 4
	// It looks after longestRest in any case, since a scene turns grave by waiting.
	longestRest = 10 * time.Second
	// noteEvery keeps the commits of deliveries few.
	noteEvery = 250 * time.Millisecond
)

// News returns what is so now.
type News func(context.Context) push.News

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
	inherited := p.Ledger.Sending(t.Hash)
	if inherited.IsGone {
		return stop
	}
	out := newOutbox(sendable(t, inherited))
	all.Go(func() { p.fill(ctx, t, out) })
	all.Go(func() { defer stop(); p.note(ctx, t, out) })
	for _, of := range push.Types {
		all.Go(func() { p.empty(ctx, t.Webhook, out, lane{of, false}) })
		all.Go(func() { p.empty(ctx, t.Webhook, out, lane{of, true}) })
	}
	return stop
}

// fill queues what is new to a webhook.
func (p *Pusher) fill(ctx context.Context, t access.Token, out *outbox) {
	holder, newID := reader(t)
	news, watch := p.NewsFor(holder), push.Watch{Epoch: p.Ledger.FirstRules().Settings.Epoch(), NewID: newID, Sender: out}
	for p.expireExposing(ctx, t) {
		changed := p.Ledger.Changed()
		p.Ledger.AwaitRanking(ctx)
		var change push.Change
		var isUnsettled bool
		began := time.Now()
		// A panic would otherwise end each hub that comes to lead.
		if err := contain.Run(func() error {
			found := news(ctx)
			change, isUnsettled = watch.Look(p.Ledger.Pushes(t.Hash), found, p.Now().UTC())
			return nil
		}); err != nil {
			slog.Error("cannot find a webhook's news", "webhook", t.Name, "error", err)
		}
		rest := min(max(lookEvery, restsPerLook*time.Since(began)), longestRest)
		isNoted := p.commit(ctx, t, change)
		out.follow(sendable(t, p.Ledger.Sending(t.Hash)))
		if !sleep.For(ctx, rest) {
			return
		}
		if isNoted && !isUnsettled {
			select {
			case <-changed:
			case <-time.After(longestRest - rest):
			case <-ctx.Done():
				return
			}
		}
	}
}

// note commits how the attempts have fared, until the receiver is gone. A push that was taken and not yet noted is sent again by the next leader.
func (p *Pusher) note(ctx context.Context, t access.Token, out *outbox) {
	for ctx.Err() == nil {
		change, changed := out.outcome(p.Ledger.Sending(t.Hash))
		switch {
		case change.IsEmpty():
			select {
			case <-changed:
			case <-ctx.Done():
			}
		case !p.commit(ctx, t, change):
			sleep.For(ctx, firstPause)
		case change.IsGone:
			slog.Warn("a webhook's receiver is gone, and is sent no more", "webhook", t.Name)
			return
		default:
			if change.Failure != nil && *change.Failure != "" {
				slog.Warn("a webhook's receiver fails; its pushes wait", "webhook", t.Name, "error", *change.Failure)
			}
			sleep.For(ctx, noteEvery)
		}
	}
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
