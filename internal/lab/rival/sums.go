package rival

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// key is an event's index in the scheme, or a guard's key plus firstGuard.
type key = uint64

const firstGuard key = 1 << 32

// sums holds the scores above zero.
type sums map[key]uint64

func (s sums) keys() []key { return slices.Sorted(maps.Keys(s)) }

func (s sums) add(other sums) {
	for k, score := range other {
		s[k] += score
	}
}

// top returns the k heaviest events, the older first in a tie.
func (s sums) top(k int) (events []key) {
	for event := range s {
		if event < firstGuard {
			events = append(events, event)
		}
	}
	slices.SortFunc(events, func(a, b key) int { return cmp.Or(cmp.Compare(s[b], s[a]), cmp.Compare(a, b)) })
	return events[:min(k, len(events))]
}

// threshold returns the score of the k-th event, or 1 if there are fewer.
func (s sums) threshold(k int) uint64 {
	if top := s.top(k); len(top) == k {
		return s[top[k-1]]
	}
	return 1
}

// count sums a window under the epoch's scheme.
func (e *epoch) count(w *tally.Window) sums {
	counted := w.Count(e.Scheme)
	s := make(sums, len(counted.Guards))
	for i, sum := range counted.Events {
		if sum.Score > 0 {
			s[key(i)] = sum.Score
		}
	}
	for guard, score := range counted.Guards {
		s[firstGuard+key(guard)] = score
	}
	return s
}

// voters counts the distinct reporters under each key, among votes by rising seq.
func (e *epoch) voters(i int, votes ...[]tally.Vote) sums {
	w := &tally.Window{Site: e.Windows[i].Site, Votes: slices.Concat(votes...)}
	w.Cuts.Cut = math.MaxUint64
	s := e.count(w)
	for k := range s {
		s[k] /= e.weight(k)
	}
	return s
}

// weight returns what a vote's value is multiplied by under a key.
func (e *epoch) weight(k key) uint64 {
	if k < firstGuard {
		return e.Scheme.Events[k].Weight
	}
	return e.guardWeight
}

// homeOf returns a key's district, or catalog.NoHome.
func homeOf(k key, q step.Quota) int {
	if k < key(len(q.Homes)) {
		return q.Homes[k]
	}
	return catalog.NoHome
}

// byDistrict gives each district the scores of its own events.
func (s sums) byDistrict(q step.Quota) []sums {
	own := make([]sums, q.Districts)
	for k, score := range s {
		if home := homeOf(k, q); home != catalog.NoHome {
			if own[home] == nil {
				own[home] = sums{}
			}
			own[home][k] = score
		}
	}
	return own
}

func (e *epoch) checkTop(totals sums, k int, want []ranking.Event) error {
	top := totals.top(k)
	if len(top) != len(want) {
		return fmt.Errorf("it ranks %d events, and the centralized computation %d", len(top), len(want))
	}
	for i, event := range top {
		if id := e.Scheme.Events[event].ID.String(); id != want[i].ID || totals[event] != want[i].Score {
			return fmt.Errorf("rank %d is %s with %d, and centrally %s with %d", i+1, id, totals[event], want[i].ID, want[i].Score)
		}
	}
	return nil
}

// checkSums checks that a rival's totals give the centralized ranking and each district's, and the
// exact weight of just those guards that reach the whole ranking's last score.
func (e *epoch) checkSums(totals sums) error {
	k := e.rules.Settings.K
	if err := e.checkTop(totals, k, e.Ranking.Events); err != nil {
		return err
	}
	for d, own := range totals.byDistrict(e.districts) {
		if err := e.checkTop(own, e.districts.K, e.Districts[d].Events); err != nil {
			return fmt.Errorf("in the district %s, %w", e.Districts[d].ID, err)
		}
	}
	if got := totals.heavyGuards(k); !maps.Equal(got, e.heavyGuards) {
		return fmt.Errorf("its %d heavy guards differ from the %d of a plain count", len(got), len(e.heavyGuards))
	}
	return nil
}

func (s sums) heavyGuards(k int) sums {
	heavy, least := sums{}, s.threshold(k)
	for guard, score := range s {
		if guard >= firstGuard && score >= least {
			heavy[guard] = score
		}
	}
	return heavy
}

// weighGuards finds the heavy guards by counting everything.
func (e *epoch) weighGuards() {
	totals := sums{}
	for _, w := range e.Windows {
		totals.add(e.count(w))
	}
	e.heavyGuards = totals.heavyGuards(e.rules.Settings.K)
}
