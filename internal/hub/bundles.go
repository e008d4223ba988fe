package hub

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"crest/internal/cloudlet/carrier"
	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/homeward"
)

// A hub keeps no reports, so it passes those of a bundle on to a cloudlet, which carries them as if they had been loaded there.

var carryByLeader = peers.Method[[]byte, carrier.Tally]("/carry")

var errNoCarrier = errors.New("no other cloudlet has a link, and a hub keeps no reports; load the bundle again once one has")

func (h *hub) bundles() api.Bundles {
	if h.network != nil {
		carryByLeader.Serve(h.network, func(lines []byte) (carrier.Tally, error) { return h.carry(context.Background(), lines) })
	}
	return api.Bundles{Visit: h.takeVisit, Carry: func(ctx context.Context, lines []byte) (carrier.Tally, error) {
		if h.links.Load() != nil || h.network == nil {
			return h.carry(ctx, lines)
		}
		return carryByLeader.Await(ctx, h.network, h.asker.leader(), lines)
	}}
}

// carry passes on some lines of one bundle. It leaves none out: that a ranking has counted a report does not show
// that the hubs have its call, and the carrier needs all that a caller has written to judge the rest.
func (h *hub) carry(ctx context.Context, lines []byte) (tally carrier.Tally, _ error) {
	settled, _ := h.ledger.Custody(h.clock.now())
	var from string
	for text := range bytes.Lines(lines) {
		line, err := carrier.ParseLine(text)
		if err != nil {
			return tally, err
		}
		from = line.Producer
	}
	if len(lines) == 0 {
		return tally, nil
	}
	links := h.links.Load()
	chosen := chooseCarrier(h.ledger.Fleet(), links.states(h.ledger.Fleet()), settled, from)
	if chosen == "" {
		return tally, errNoCarrier
	}
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	answer, err := links.ask(ctx, chosen, dispatch.Carry, carrier.Pack(lines))
	var carried carrier.Tally
	if err == nil {
		err = json.Unmarshal(answer, &carried)
	}
	return carried, err
}

// chooseCarrier prefers the cloudlet that carries the others of those reports, and then the one with the largest budget.
func chooseCarrier(fleet []ledger.Member, links map[string]api.LinkState, settled []ledger.Custody, from string) string {
	fit := slices.DeleteFunc(slices.Clone(fleet), func(m ledger.Member) bool {
		return m.ID == from || m.Retired != nil || !links[m.ID].Up || links[m.ID].SilentFor > link.SearchGap
	})
	for _, m := range fit {
		if slices.ContainsFunc(settled, func(c ledger.Custody) bool { return c.First.Producer == from && c.Carrier == m.ID }) {
			return m.ID
		}
	}
	if len(fit) == 0 {
		return ""
	}
	dailyCap := func(m ledger.Member) int64 { return cmp.Or(m.DailyBytes, math.MaxInt64) }
	return slices.MaxFunc(fit, func(a, b ledger.Member) int {
		return cmp.Or(cmp.Compare(dailyCap(a), dailyCap(b)), cmp.Compare(a.BudgetBytes, b.BudgetBytes))
	}).ID
}

// takeVisit commits a bundle's decisions, and returns the return bundle.
func (h *hub) takeVisit(ctx context.Context, visit homeward.Visit) (*homeward.Signed[homeward.Question], error) {
	reply := homeward.Question{Restored: h.calls.Restored()}
	for _, signed := range visit.News {
		taken, err := h.hall().TakeSigned(ctx, signed)
		if err != nil {
			return nil, err
		}
		reply.Taken = append(reply.Taken, taken...)
	}
	decisions, err := h.calls.DecisionsOn(visit.Reports)
	if err != nil {
		return nil, err
	}
	reply.Decisions = homeward.Fitting(decisions, carrier.MaxReturnBytes/2)
	return h.signByEldest(ctx, unsignedReturn{visit.Node, reply})
}
