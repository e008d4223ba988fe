package hub

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet"
	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/model/homeward"
	"crest/internal/step"
)

const (
	// outOfTouchAfter is when a hub's own ledger stops being worth showing under /v1/local.
	outOfTouchAfter = 3 * time.Second
	touchCheck      = 100 * time.Millisecond
	deskPause       = 5 * time.Second
)

// withFront adds the addresses under which the hub shows what it can tell by itself.
func (h *hub) withFront(options api.Options, committed http.Handler) http.Handler {
	if h.network != nil {
		isHome.Serve(h.network, h.isHome)
		committed = doubtingHearsay(committed, h.calls, 0, h.allAreHome)
	}
	committed = h.onceHome(committed)
	h.front.Opens = func(r *http.Request) bool {
		_, known := options.Tokens.Identify(api.TokenOf(r))
		return known
	}
	h.front.Instead = func() http.Handler {
		if h.outOfTouch() > outOfTouchAfter && h.mayWorkAlone() {
			return nil
		}
		return committed
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if IsLocal(r) {
			h.front.ServeHTTP(w, r)
		} else {
			committed.ServeHTTP(w, r)
		}
	})
}

// onceHome holds back decisions on calls until the ledger has all that the hub took and decided by itself. Until then
// a version that was read under /v1/local could equal that of a row with other words in it.
func (h *hub) onceHome(committed http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		decidesOnCalls := r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/v1/calls")
		for began := time.Now(); decidesOnCalls && h.node != nil && len(h.outbox.Waiting()) > 0; {
			if time.Since(began) > outOfTouchAfter || !sleep.For(r.Context(), touchCheck) {
				w.Header().Set("Retry-After", "1")
				refuse(w, http.StatusServiceUnavailable, "this hub has yet to pass on what it did while it was cut off; try again in a moment")
				return
			}
		}
		committed.ServeHTTP(w, r)
	})
}

// outOfTouch returns how long it is since the hub held all that is committed.
func (h *hub) outOfTouch() time.Duration {
	if h.node == nil {
		return 0
	}
	return time.Since(cmp.Or(h.node.Status().FreshAt, h.startedAt))
}

// mayWorkAlone is false at a hub that may have lost revocations or rulings.
func (h *hub) mayWorkAlone() bool { return h.withheld() == nil && !h.node.Status().CatchingUp }

// standIn opens a Desk for as long as the hub is in a minority, and sends the decisions that were made there home afterwards.
func (h *hub) standIn(ctx context.Context, options api.Options) {
	dir, patience := filepath.Join(h.cfg.Dir, cloudlet.LocalDir), cloudlet.CutOffAfter(h.ledger.FirstRules().Settings.Epoch())
	if h.network != nil {
		bequeath.ServeFormerToo(h.network, func(items []homeward.Item) ([]uint64, error) { return h.takeBequest(ctx, items) })
	}
	for hasWorkedAlone := true; h.node != nil && sleep.Tick(ctx, touchCheck); {
		switch apart := h.outOfTouch(); {
		case h.isRemoved() && len(h.outbox.Waiting()) > 0:
			if err := h.leaveBequest(ctx); err != nil {
				slog.Warn("this hub is removed, but leave it running until the others have the decisions that were made here", "error", err)
				sleep.For(ctx, time.Second)
			}
		case h.isInTouch():
			if hasWorkedAlone {
				ForgetOwnEvents(dir)
			}
			hasWorkedAlone = false
			if err := h.sendOwnDecisionsHome(ctx); err != nil {
				slog.Warn("the decisions that were made while this hub was cut off have yet to reach the others", "error", err)
				sleep.For(ctx, time.Second)
			}
		case h.mayWorkAlone() && (apart > patience || apart > outOfTouchAfter && h.front.UsedWithin(touchCheck)):
			hasWorkedAlone = true
			if err := contain.Run(func() error { return h.workAlone(ctx, dir, options) }); err != nil {
				slog.Error("this hub cannot rank by itself", "error", err)
				sleep.For(ctx, deskPause)
			}
		}
	}
}

func (h *hub) isRemoved() bool { return errors.Is(h.withheld(), errRemoved) }

func (h *hub) isInTouch() bool {
	return !h.node.Status().FreshAt.IsZero() && h.outOfTouch() < outOfTouchAfter
}

func (h *hub) workAlone(ctx context.Context, dir string, options api.Options) error {
	slog.Warn("this hub is in a minority, so it ranks the cloudlets that it can reach, provisionally, under /local/")
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for sleep.For(ctx, touchCheck) && !h.isInTouch() && !h.isRemoved() {
		}
		stop()
	}()
	// A hub that has started without the others has no clock of the fleet's. The cloudlets allow for a wrong one.
	now := h.clock.tell().Fleet
	if now.IsZero() {
		now = slices.MaxFunc([]time.Time{h.clock.latest(), time.Now()}, time.Time.Compare)
	}
	newest, _ := h.ledger.NewestRules()
	_, known, _ := h.ledger.Head()
	state := StartState(cmp.Or(known, step.Start()), newest.Settings.EpochOf(now))
	state.Catalog = WithOwnEvents(state.Catalog, dir)
	d := &Desk{
		Dir: dir, Seed: ledger.Seed{Rules: newest, State: state, Fleet: h.ledger.Fleet(), Of: h.ledger}, Outbox: h.outbox,
		Port: h.port.Aside(), Trunk: &Trunk{h.ledger, h.calls}, OutKbps: h.cfg.OutKbps,
		API: api.Options{Hub: options.Hub, Tokens: options.Tokens, Cluster: options.Cluster, Basemap: options.Basemap, Now: func() time.Time { return now }},
	}
	return d.Run(ctx, func() { h.front.Show(d) })
}
