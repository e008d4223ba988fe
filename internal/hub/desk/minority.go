package desk

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/model/config"
	"crest/internal/model/homeward"
	"crest/internal/step"
)

const (
	touchCheck = 250 * time.Millisecond
	deskPause  = 5 * time.Second
)

// Minority is what a hub does while it is apart from most others, and when it is back.
type Minority struct {
	Config  *config.Hub
	Ledger  *ledger.Ledger
	Calls   *calls.Register
	Outbox  *outbox.Box
	Clock   *fleetclock.Clock
	Members *membership.Service
	// Withheld returns why the hub must serve nothing, or nil.
	Withheld func() error

	front Front
}

// WithFront adds the addresses under which the hub shows what it can tell by itself.
func (m *Minority) WithFront(options api.Options, committed http.Handler) http.Handler {
	if m.Members.Network != nil {
		isHome.Serve(m.Members.Network, m.isHome)
	}
	isOneHistory := func(ctx context.Context) bool { return m.Members.Network == nil || m.allAreHome(ctx) }
	committed = m.onceHome(checkingVersions(committed, 0, isOneHistory))
	m.front.Opens = func(r *http.Request) bool {
		_, known := options.Tokens.Identify(api.TokenOf(r))
		return known
	}
	m.front.Instead = func() http.Handler {
		if m.Members.OutOfTouch() > membership.OutOfTouchAfter && m.mayWorkAlone() {
			return nil
		}
		return committed
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if IsLocal(r) {
			m.front.ServeHTTP(w, r)
		} else {
			committed.ServeHTTP(w, r)
		}
	})
}

// onceHome holds back decisions on calls until the ledger has all that the hub took and decided by itself. Until then
// a version that was read under /v1/local could equal that of a row with other words in it.
func (m *Minority) onceHome(committed http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		decidesOnCalls := r.Method == http.MethodPost && (strings.HasPrefix(r.URL.Path, "/v1/calls") || strings.HasPrefix(r.URL.Path, "/v1/scenes"))
		for began := time.Now(); decidesOnCalls && m.Members.Node != nil && len(m.Outbox.Waiting()) > 0; {
			if time.Since(began) > membership.OutOfTouchAfter || !sleep.For(r.Context(), touchCheck) {
				w.Header().Set("Retry-After", "1")
				refuse(w, http.StatusServiceUnavailable, "this hub has yet to pass on what it did while it was cut off; try again in a moment")
				return
			}
		}
		committed.ServeHTTP(w, r)
	})
}

// mayWorkAlone is false at a hub that may have lost revocations or rulings.
func (m *Minority) mayWorkAlone() bool {
	return m.Withheld() == nil && !m.Members.Node.Status().CatchingUp
}

// Run opens a Desk for as long as the hub is in a minority, and sends the decisions that were made there home afterwards.
func (m *Minority) Run(ctx context.Context, options api.Options) {
	dir, patience := filepath.Join(m.Config.Dir, cloudlet.LocalDir), cloudlet.CutOffAfter(m.Ledger.FirstRules().Settings.Epoch())
	if m.Members.Network != nil {
		bequeath.ServeFormerToo(m.Members.Network, func(items []homeward.Item) ([]uint64, error) { return m.TakeLapsed(ctx, items) })
	}
	for hasWorkedAlone := true; m.Members.Node != nil && sleep.Tick(ctx, touchCheck); {
		switch apart := m.Members.OutOfTouch(); {
		case m.Members.IsRemoved() && len(m.Outbox.Waiting()) > 0:
			if err := m.leaveBequest(ctx); err != nil {
				slog.Warn("this hub is removed, but leave it running until the others have the decisions that were made here", "error", err)
				sleep.For(ctx, time.Second)
			}
		case m.Members.IsInTouch():
			if hasWorkedAlone {
				ForgetOwnEvents(dir)
			}
			hasWorkedAlone = false
			if err := m.sendOwnDecisionsHome(ctx); err != nil {
				slog.Warn("the decisions that were made while this hub was cut off have yet to reach the others", "error", err)
				sleep.For(ctx, time.Second)
			} else if len(m.Outbox.Owed()) == 0 { // It cannot need a Desk any sooner.
				sleep.For(ctx, membership.OutOfTouchAfter-m.Members.OutOfTouch()-touchCheck)
			}
		case m.mayWorkAlone() && (apart > patience || apart > membership.OutOfTouchAfter && m.front.UsedWithin(touchCheck)):
			hasWorkedAlone = true
			if err := contain.Run(func() error { return m.workAlone(ctx, dir, options) }); err != nil {
				slog.Error("this hub cannot rank by itself", "error", err)
				sleep.For(ctx, deskPause)
			}
		}
	}
}

func (m *Minority) workAlone(ctx context.Context, dir string, options api.Options) error {
	slog.Warn("this hub is in a minority, so it ranks the cloudlets that it can reach, provisionally, under /local/")
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for sleep.For(ctx, touchCheck) && !m.Members.IsInTouch() && !m.Members.IsRemoved() {
		}
		stop()
	}()
	// A hub that has started without the others has no clock of the fleet's. The cloudlets allow for a wrong one.
	now := m.Clock.Tell().Fleet
	if now.IsZero() {
		now = slices.MaxFunc([]time.Time{m.Clock.Latest(), time.Now()}, time.Time.Compare)
	}
	newest, _ := m.Ledger.NewestRules()
	_, known, _ := m.Ledger.Head()
	state := StartState(cmp.Or(known, step.Start()), newest.Settings.EpochOf(now))
	state.Catalog = WithOwnEvents(state.Catalog, dir)
	d := &Desk{
		Dir: dir, Seed: ledger.Seed{Rules: newest, State: state, Fleet: m.Ledger.Fleet(), Of: m.Ledger}, Outbox: m.Outbox,
		Port: m.Members.Port.Aside(), Trunk: &Trunk{m.Ledger, m.Calls}, OutKbps: m.Config.OutKbps, Operations: m.Ledger.Operations(),
		API: api.Options{Hub: options.Hub, Tokens: options.Tokens, Cluster: options.Cluster, Basemap: options.Basemap, Now: func() time.Time { return now }},
	}
	return d.Run(ctx, func() { m.front.Show(d) })
}
