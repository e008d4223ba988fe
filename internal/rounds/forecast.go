package rounds

import (
	"cmp"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Forecast names the events that an epoch's ranking is likely to hold.
type Forecast struct {
	Epoch int64
	// Scheme is the one that gives the events their IDs, which may yet change.
	Scheme entries.Digest
	// Holders has the likeliest event first. It knows only the cloudlets whose
	// reports were in the sample.
	Holders []Holders
}

// Holders lists the cloudlets that have reports of an event, heaviest first.
type Holders struct {
	Event     catalog.ID
	Cloudlets []string
}

// Likely returns a forecast once in each epoch, between learning and the cut,
// and nil at any other time, or if the cloudlets will not hear of the catalog
// before the ranking. Call it after Advance.
func (c *Coordinator) Likely() *Forecast {
	if c.regular == nil || c.regular.learns || c.regular.attempt == nil || c.regular.epoch <= c.foreseen {
		return nil
	}
	a := c.regular.attempt
	if a.scheme == nil || a.uniform == nil || a.pastEnd() || c.dense {
		return nil
	}
	c.foreseen = a.in.Epoch
	return a.forecast(a.scheme, a.expected)
}

func (a *attempt) forecast(s *tally.Scheme, f step.Forecast) *Forecast {
	shares := make([][]uint64, len(a.peers))
	for i, sample := range a.uniform {
		shares[i] = make([]uint64, len(s.Events))
		site := a.in.Rules.Site(a.peers[i].ID)
		for _, d := range sample {
			if event := s.Match(&d.Features, site); event >= 0 {
				shares[i][event] += d.Weight
			}
		}
	}
	likely := heaviest(len(s.Events), func(event int) uint64 { return f.Scores[event] })
	forecast := &Forecast{Epoch: a.in.Epoch, Scheme: s.Digest}
	for _, event := range likely[:min(len(likely), a.in.Rules.Settings.K)] {
		forecast.Holders = append(forecast.Holders, a.holdersOf(s.Events[event].ID, func(i int) uint64 { return shares[i][event] }))
	}
	return forecast
}

func (a *attempt) holdersOf(event catalog.ID, share func(i int) uint64) Holders {
	holders := Holders{Event: event}
	for _, i := range heaviest(len(a.peers), share) {
		holders.Cloudlets = append(holders.Cloudlets, a.peers[i].ID)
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
