package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/base/contain"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// Holders lists the cloudlets that have reports of an event, heaviest first.
type Holders struct {
	Event     catalog.ID
	Cloudlets []string
}

// Likely returns the events that the next ranking may hold, the likeliest first: half as many again as
// it has places. It does so once in each epoch, between learning and the cut, unless no cloudlet
// will hear of the catalog before the ranking. Their IDs may yet change. Call it after Outbox.
// The quiet cloudlets that hold any which the board lacks are then told their reports' events.
func (c *Coordinator) Likely() (events []catalog.ID) {
	if c.regular == nil || c.regular.learns || c.regular.attempt == nil || c.regular.epoch <= c.foreseen {
		return nil
	}
	a := c.regular.attempt
	if a.scheme == nil || a.uniform == nil || a.pastEnd() || c.dense && c.Quiet() == 0 {
		return nil
	}
	c.foreseen = a.in.Epoch
	likely := heaviest(len(a.scheme.Events), func(event int) uint64 { return a.expected.Scores[event] })
	for _, event := range likely[:min(len(likely), a.in.Rules.Settings.K*3/2)] {
		events = append(events, a.scheme.Events[event].ID)
	}
	if c.settings.End(a.in.Epoch).Sub(c.now) >= leastLabelsLead {
		c.labelEntrants(a, events)
	}
	return events
}

// leastLabelsLead leaves the time to list and fetch a photo before the cut.
const leastLabelsLead = 5 * time.Second

func (c *Coordinator) labelEntrants(a *attempt, likely []catalog.ID) {
	board := cmp.Or(c.config.Ledger.Latest(), &ranking.Ranking{}).Events
	entrants := slices.DeleteFunc(slices.Clone(likely), func(event catalog.ID) bool {
		return slices.ContainsFunc(board, func(e ranking.Event) bool { return e.ID == event.String() })
	})
	if len(entrants) == 0 {
		return
	}
	quiet := c.where(func(p *peer) bool { return p.link != nil && p.link.standIn != nil })
	isLabelled := parallel.Map(quiet, func(p *peer) (isLabelled bool) {
		_ = contain.Run(func() error { // The ranking's own count meets the same panic, and deals with it.
			isLabelled = p.link.standIn.labelAhead(a.in.Epoch, a.scheme, entrants)
			return nil
		})
		return isLabelled
	})
	for i, p := range quiet {
		if isLabelled[i] {
			c.standIns.markDue(p.link.standIn)
			c.wake = c.now
		}
	}
}

func (a *attempt) holdersOf(event catalog.ID, share func(i int) uint64) Holders {
	holders := Holders{Event: event}
	for _, i := range heaviest(len(a.peers), share) {
		holders.Cloudlets = append(holders.Cloudlets, a.in.Producers[i].ID)
	}
	return holders
}

// heaviest returns the numbers below n that have a weight, the heaviest first.
func heaviest(n int, weight func(int) uint64) (order []int) {
	for i := range n {
		if weight(i) > 0 {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(weight(j), weight(i)) })
	return order
}
