package calls

import (
	"math"
	"time"
)

// DecidedAfter returns all of a query's rows whose state or charge a decision has changed after some time, the latest first.
// A decision from a cut-off node counts from when it came.
func (r *Register) DecidedAfter(after time.Time, q Query) (rows []Row, _ error) {
	err := r.view(func(x index) error {
		rows = nil
		isListed := map[uint64]bool{}
		for outcome := range x.scan(key(outcomesTable), nil, true) {
			var v verdict
			x.getJSON(outcome.Key(), &v)
			if made := x.storedDecision(v.Key); made.Site == "" && made.At.Before(after) {
				break
			}
			for change := range x.scan(key(changesTable, lastNumber(outcome.Key())), nil, false) {
				number := lastNumber(change.Key())
				if found := x.row(number); found != nil && !isListed[number] && x.fits(&q, found) {
					if shown := x.present(found, math.MaxInt, q.History); q.Also == nil || q.Also(&shown) {
						rows, isListed[number] = append(rows, shown), true
					}
				}
			}
		}
		return nil
	})
	return rows, err
}
