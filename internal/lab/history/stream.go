package history

import (
	"reflect"
	"slices"
	"time"
)

// checkStreams checks that a hub's event stream gives the published rankings, in
// order, and keeps up with what that hub tells those who ask.
func (j *judge) checkStreams() {
	const streamLag = 2 * time.Second
	var given []Reading[Edition]
	for _, r := range j.Streamed {
		j.verdict.Streamed++
		given = append(given, Reading[Edition]{r.Hub, r.At, r.Value.Edition})
		published := func(e entry) bool {
			whole := r.Value
			whole.Districts = e.Districts // A stream has none.
			return reflect.DeepEqual(*e.Ranking, whole)
		}
		if !slices.ContainsFunc(j.ledger, published) {
			j.fail(Fixed, "%s streamed at %s a ranking of %v that is not the published one", r.Hub, clock(r.At), r.Value.Edition)
		}
	}
	j.checkOrder(given)
	for _, p := range j.Pulses {
		by := p.At.Add(-streamLag - j.Stall - j.Slack)
		i := slices.IndexFunc(j.Latest, func(r Reading[Edition]) bool {
			return r.Hub == p.Hub && r.At.Before(by) && r.Value.compare(p.Value) > 0 && !j.restoredBetween(r.At, p.At)
		})
		if i >= 0 {
			j.fail(Fixed, "the stream of %s was at %v at %s, and it had given %v at %s", p.Hub, p.Value, clock(p.At), j.Latest[i].Value, clock(j.Latest[i].At))
		}
	}
}
