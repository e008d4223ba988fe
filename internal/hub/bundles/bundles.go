// Package bundles takes the reports and decisions that somebody has carried to a hub by hand.
package bundles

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
	"crest/internal/hub/edge"
	"crest/internal/hub/homecoming"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
)

// A hub keeps no reports, so it passes those of a bundle on to a cloudlet, which carries them as if they had been loaded there.

var carryByLeader = peers.Method[[]byte, carrier.Tally]("/carry")

var errNoCarrier = errors.New("no other cloudlet has a link, and a hub keeps no reports; load the bundle again once one has")

// Service takes bundles at one hub.
type Service struct {
	Hall   homecoming.Hall
	Router *edge.Router
	// Sign signs the return bundle for a node.
	Sign func(ctx context.Context, node string, reply homeward.Question) (*homeward.Signed[homeward.Question], error)
}

// API answers the other hubs from now on, and returns what the API calls.
func (s *Service) API() api.Bundles {
	if s.Router.Network != nil {
		carryByLeader.Serve(s.Router.Network, func(lines []byte) (carrier.Tally, error) { return s.carry(context.Background(), lines) })
	}
	return api.Bundles{Visit: s.takeVisit, Carry: func(ctx context.Context, lines []byte) (carrier.Tally, error) {
		if s.Router.Links() != nil || s.Router.Network == nil {
			return s.carry(ctx, lines)
		}
		leader := s.Router.Leader()
		if leader == "" {
			return carrier.Tally{}, edge.ErrNoLeader
		}
		return carryByLeader.Await(ctx, s.Router.Network, leader, lines)
	}}
}

// carry passes on some lines of one bundle. It leaves none out: that a ranking has counted a report does not show
// that the hubs have its call, and the carrier needs all that a caller has written to judge the rest.
func (s *Service) carry(ctx context.Context, lines []byte) (tally carrier.Tally, _ error) {
	settled, _ := s.Hall.Ledger.Custody(s.Hall.Now())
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
	links, err := s.Router.Links(), errNoCarrier
	ctx, cancel := context.WithTimeout(ctx, edge.LongestAsk)
	defer cancel()
	for _, id := range carriersFor(from, s.Hall.Ledger.Fleet(), links.States(s.Hall.Ledger.Fleet()), settled, s.Hall.Ledger.Latest()) {
		var answer []byte
		if answer, err = links.Ask(ctx, id, dispatch.Carry, carrier.Pack(lines)); err == nil {
			err = json.Unmarshal(answer, &tally)
		}
		if _, refused := errors.AsType[dispatch.Refusal](err); !refused {
			break
		}
	}
	return tally, err
}

// carriersFor lists the cloudlets that could carry another's reports, the best first: one that rankings count,
// then the one that carries the others of those reports, and then the one with the largest budget.
func carriersFor(from string, fleet []ledger.Member, links map[string]api.LinkState, settled []ledger.Custody, latest *ranking.Ranking) (ids []string) {
	linked := slices.DeleteFunc(slices.Clone(fleet), func(m ledger.Member) bool {
		return m.ID == from || m.Retired != nil || !links[m.ID].Up || links[m.ID].SilentFor > link.SearchGap
	})
	const soonCounted, uncounted = -1, -2
	standing, carries := map[string]int64{}, map[string]int64{}
	for _, missing := range cmp.Or(latest, new(ranking.Ranking)).Missing {
		if standing[missing.ID] = uncounted; ledger.MayComeBack(missing.Reason) {
			standing[missing.ID] = soonCounted
		}
	}
	for _, c := range settled {
		if c.First.Producer == from {
			carries[c.Carrier] = 1
		}
	}
	merits := func(m ledger.Member) []int64 {
		return []int64{standing[m.ID], carries[m.ID], cmp.Or(m.DailyBytes, math.MaxInt64), m.BudgetBytes}
	}
	slices.SortStableFunc(linked, func(a, b ledger.Member) int { return slices.Compare(merits(b), merits(a)) })
	for _, m := range linked {
		ids = append(ids, m.ID)
	}
	return ids
}

// takeVisit commits a bundle's decisions, and returns the return bundle.
func (s *Service) takeVisit(ctx context.Context, visit homeward.Visit) (*homeward.Signed[homeward.Question], error) {
	reply := homeward.Question{Restored: s.Hall.Calls.Restored()}
	for _, signed := range visit.News {
		taken, err := s.Hall.TakeSigned(ctx, signed)
		if err != nil {
			return nil, err
		}
		reply.Taken = append(reply.Taken, taken...)
	}
	decisions, err := s.Hall.Calls.DecisionsOn(visit.Reports)
	if err != nil {
		return nil, err
	}
	reply.Decisions = homeward.Fitting(decisions, carrier.MaxReturnBytes/2)
	return s.Sign(ctx, visit.Node, reply)
}
