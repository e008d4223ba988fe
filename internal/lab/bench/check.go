package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"crest/internal/model/ranking"
)

// violations returns every way in which the record breaks a promise.
func (r *record) violations() []string {
	found := slices.Clone(r.failures)
	if r.acknowledged() == 0 {
		found = append(found, "no report was acknowledged")
	}
	limits := r.cutLimits()
	for i, e := range r.epochs {
		for _, v := range slices.Concat(e.Failures, r.checkLiveness(i)) {
			found = append(found, fmt.Sprintf("epoch %d: %s", e.Number, v))
		}
		for _, v := range e.checkCutsStand() {
			found = append(found, fmt.Sprintf("epoch %d: %s", e.Number, v))
		}
	}
	for _, published := range r.revisions() {
		for _, v := range slices.Concat(r.checkEqual(published), r.checkFleet(published), r.checkCuts(published, limits)) {
			found = append(found, fmt.Sprintf("epoch %d revision %d: %s", published.Epoch, published.Revision, v))
		}
	}
	return append(found, r.checkBudgets()...)
}

// revisions returns every ranking that was read. Some were read more than once.
func (r *record) revisions() (all []*ranking.Ranking) {
	for _, e := range r.epochs {
		for _, seen := range e.Revisions {
			all = append(all, seen.Ranking)
		}
	}
	return append(all, r.served...)
}

// checkLiveness keeps a cluster that publishes nothing from passing.
func (r *record) checkLiveness(index int) []string {
	e := r.epochs[index]
	if _, covered := r.covering(e); covered || index < r.warmup {
		return nil
	}
	if e.newest() == nil {
		return []string{"no ranking was published"}
	}
	lacking := r.uncovered(e.Revisions[len(e.Revisions)-1])
	return []string{fmt.Sprintf("no ranking covered every healthy cloudlet; the last lacked %d, such as %s", len(lacking), lacking[0])}
}

func (r *record) checkEqual(published *ranking.Ranking) []string {
	if r.central == nil {
		return nil // the failure of crest rank is already a violation
	}
	central, ok := r.central[revisionKey{published.Epoch, published.Revision}]
	if !ok {
		return []string{"/v1/steps has no step for it"}
	}
	if diff := difference(published, central); diff != "" {
		return []string{"it differs from crest rank: " + diff}
	}
	return nil
}

// difference names the first way in which two rankings differ, apart from
// their photos and the time of publication. It is empty if they do not.
func difference(got, want *ranking.Ranking) string {
	for _, diff := range []string{
		listDifference("events", withoutPhotos(got.Events), withoutPhotos(want.Events)),
		listDifference("last_known", got.LastKnown, want.LastKnown),
		listDifference("producers", got.Producers, want.Producers),
		listDifference("missing", got.Missing, want.Missing),
		listDifference("changes", got.Changes, want.Changes),
		listDifference("unresolved", got.Unresolved, want.Unresolved),
	} {
		if diff != "" {
			return diff
		}
	}
	if got.Complete != want.Complete {
		return fmt.Sprintf("complete is %t, not %t", got.Complete, want.Complete)
	}
	return ""
}

func listDifference[T any](name string, got, want []T) string {
	for i := range min(len(got), len(want)) {
		// Both came from JSON, so they go back to it.
		a, _ := json.Marshal(got[i])
		b, _ := json.Marshal(want[i])
		if !bytes.Equal(a, b) {
			return fmt.Sprintf("%s[%d] is %s, not %s", name, i, a, b)
		}
	}
	if len(got) != len(want) {
		return fmt.Sprintf("%s has %d entries, not %d", name, len(got), len(want))
	}
	return ""
}

func withoutPhotos(events []ranking.Event) []ranking.Event {
	events = slices.Clone(events)
	for i := range events {
		events[i].Photos = nil
	}
	return events
}

// checkFleet wants each cloudlet listed once, as a producer or as missing.
func (r *record) checkFleet(published *ranking.Ranking) (found []string) {
	listed := map[string]int{}
	for _, p := range published.Producers {
		listed[p.ID]++
	}
	for _, m := range published.Missing {
		listed[m.ID]++
	}
	for _, p := range r.fleet.Producers {
		if listed[p.ID] != 1 {
			found = append(found, fmt.Sprintf("producers and missing list %s %d times", p.ID, listed[p.ID]))
		}
		delete(listed, p.ID)
	}
	for _, id := range slices.Sorted(maps.Keys(listed)) {
		found = append(found, fmt.Sprintf("it lists %s, which is not in the fleet", id))
	}
	if published.Complete != (len(published.Missing) == 0) {
		found = append(found, fmt.Sprintf("complete is %t with %d cloudlets missing", published.Complete, len(published.Missing)))
	}
	if end := r.end(published.Epoch); !published.EndsAt.Equal(end) {
		found = append(found, fmt.Sprintf("ends_at is %s, not %s", published.EndsAt.UTC(), end.UTC()))
	}
	return found
}

// cutRange is where the receipts allow one cut to lie.
type cutRange struct {
	// must is the last report acknowledged before the epoch's end - ε, and
	// mustNot the first that was sent after its end + ε.
	must, mustNot uint64
}

// cutLimits returns, for each cloudlet, a range for each of r.epochs.
func (r *record) cutLimits() map[string][]cutRange {
	limits := make(map[string][]cutRange, len(r.fleet.Producers))
	first, n := r.epochs[0].Number, len(r.epochs)
	for _, p := range r.fleet.Producers {
		ranges := slices.Repeat([]cutRange{{mustNot: math.MaxUint64}}, n)
		// Each receipt binds one epoch directly, and the rest follow from that.
		for seq, receipt := range r.receipts[p.ID] {
			if i := max(int(r.epochOf(receipt.ackedAt().Add(r.epsilon()))-first), 0); i < n {
				ranges[i].must = max(ranges[i].must, seq)
			}
			if i := min(int(r.epochOf(receipt.sentAt().Add(-r.epsilon()-1))-1-first), n-1); i >= 0 {
				ranges[i].mustNot = min(ranges[i].mustNot, seq)
			}
		}
		for i := 1; i < n; i++ {
			ranges[i].must = max(ranges[i].must, ranges[i-1].must)
			ranges[n-1-i].mustNot = min(ranges[n-1-i].mustNot, ranges[n-i].mustNot)
		}
		limits[p.ID] = ranges
	}
	return limits
}

func (r *record) checkCuts(published *ranking.Ranking, limits map[string][]cutRange) (found []string) {
	end, index := r.end(published.Epoch), published.Epoch-r.epochs[0].Number
	if index < 0 || index >= int64(len(r.epochs)) {
		return nil // no report was due in it
	}
	for _, p := range published.Producers {
		ranges, known := limits[p.ID]
		if !known {
			continue // checkFleet names it
		}
		receipts := r.receipts[p.ID]
		switch allowed := ranges[index]; {
		case p.Cut < allowed.must:
			found = append(found, fmt.Sprintf("the cut %d of %s leaves out seq %d, acknowledged %s before the end",
				p.Cut, p.ID, allowed.must, end.Sub(receipts[allowed.must].ackedAt())))
		case p.Cut >= allowed.mustNot:
			found = append(found, fmt.Sprintf("the cut %d of %s holds seq %d, sent %s after the end",
				p.Cut, p.ID, allowed.mustNot, receipts[allowed.mustNot].sentAt().Sub(end)))
		}
	}
	return found
}

// checkCutsStand wants a cloudlet's cut to be the same in every revision.
func (e *epochRecord) checkCutsStand() (found []string) {
	cuts := map[string]uint64{}
	for _, seen := range e.Revisions {
		for _, p := range seen.Producers {
			if earlier, ok := cuts[p.ID]; ok && earlier != p.Cut {
				found = append(found, fmt.Sprintf("the cut of %s moved from %d to %d in revision %d", p.ID, earlier, p.Cut, seen.Revision))
			}
			cuts[p.ID] = p.Cut
		}
	}
	return found
}

func (r *record) checkBudgets() (found []string) {
	for _, p := range r.fleet.Producers {
		found = append(found, overspent("the link of "+p.ID, p.Budget(r.epoch), r.traffic[p.ID])...)
	}
	return append(found, r.checkTerminalBudgets()...)
}
