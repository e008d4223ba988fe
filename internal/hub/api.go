package hub

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"crest/internal/base/authority"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/bundles"
	"crest/internal/hub/fleetquery"
	"crest/internal/model/config"
)

// apiOptions connects the API to the hub's parts.
func (h *hub) apiOptions(ctx context.Context) api.Options {
	tokens := access.NewKeyring(h.cfg.Token, h.ledger)
	tokens.LapseBy(h.members.UncheckedFor, h.cfg.Dir)
	queries := &fleetquery.Service{Ledger: h.ledger, Calls: h.calls, Router: &h.router, Now: h.clock.Now}
	h.reports = queries.NewReports()
	carried := &bundles.Service{Hall: h.minority.Hall(), Router: &h.router, Sign: h.members.SignByEldest}
	options := api.Options{
		Hub: h.cfg.ID, Dir: h.cfg.Dir, Basemap: h.cfg.Basemap, Ledger: h.ledger, Gallery: h.gallery, Calls: h.calls, Tokens: tokens,
		Cluster: func() api.Identity { return api.Identity{ID: h.members.Cluster} },
		Hubs:    api.Hubs{Roster: h.members.Roster, Change: h.members.Change},
		Links:   func() map[string]api.LinkState { return h.router.Links().States(h.ledger.Fleet()) },
		Now:     h.clock.Now, Clock: h.watch.State, AcceptClock: h.watch.Accept,
		Withheld: func() error { return cmp.Or(h.recovery.Withheld(), h.operations.Withheld()) }, Operations: h.operations,
		Unready: h.monitor.Unready(time.Now()), Troubles: h.monitor.Troubles, Failure: h.failures.Shown,
		Ask: h.asker.Ask, Inquire: h.reports.Page, Album: queries.Albums(), Cloudlets: queries.Cloudlets(),
		LeadersSilences: queries.LeadersSilences(ctx), TellRetired: queries.RetirementTeller(), Bundles: carried.API(), Upgrades: h.upgrades(),
	}
	if node := h.members.Node; node != nil {
		options.HubState = func() api.HubState { return api.HubState(node.Status()) }
	}
	return options
}

// handler serves the API, and makes it anew for each roster, since the board's policy names the hubs.
func (h *hub) handler(options api.Options) http.Handler {
	type made struct {
		http.Handler
		roster *config.Roster
	}
	var last atomic.Pointer[made]
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if was, roster := last.Load(), h.members.Version(); was == nil || was.roster != roster {
			options := options
			options.Admin, options.HubURLs = h.admin(), map[string]string{}
			for _, m := range roster.Hubs {
				if m.URL != "" {
					options.HubURLs[m.ID] = m.URL
				}
			}
			last.CompareAndSwap(was, &made{api.New(options), roster})
		}
		last.Load().ServeHTTP(w, r)
	})
}

func (h *hub) hasSortedCalls() bool {
	counts, _ := h.calls.Counts()
	return !counts.Partial
}

func (h *hub) admin() api.Admin {
	hubs := h.members.Directory()
	a := api.Admin{HubKeys: hubs.Keys, Dial: hubs.Links, Form: h.cfg.Form, ReleaseKey: h.cfg.ReleaseKey}
	if h.certificate != nil {
		a.Pin = authority.PinOfChain(*h.certificate)
	}
	return a
}
