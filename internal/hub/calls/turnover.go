package calls

import (
	"slices"
	"time"

	"crest/internal/model/call"
)

// Turnover counts the rows that began, and those that were closed, since some time. A row that is open again is not closed.
type Turnover struct {
	Opened int `json:"opened"`
	Closed int `json:"closed"`
}

// TurnoverSince goes by a query's Districts, Rules, Site and Places. It leaves out the messages that are no calls, except while someone has taken one up.
func (r *Register) TurnoverSince(since time.Time, q Query) (sum Turnover, _ error) {
	from := milliOf(since)
	err := r.view(func(x index) error {
		sum = Turnover{}
		var listed listing
		for line := range uint64(len(lineStates)) {
			if line == unreadLine || isDoubtfulLine(line) {
				continue
			}
			for stored := range x.scan(key(linesTable, line), nil, false) {
				decode(stored.Value(), listed.code)
				isNew, isClosed := listed.Since >= from, line == closedLine && listed.ClosedAt >= from
				if !isNew && !isClosed || line == closedLine && call.IsDoubt(listed.Kind) {
					continue
				}
				if len(q.Districts) > 0 {
					if at := q.positionOf(&listed); at != nil && !slices.Contains(q.Districts, q.Rules.Districts.HomeOf(*at)) {
						continue
					}
				}
				if isNew {
					sum.Opened++
				}
				if isClosed {
					sum.Closed++
				}
			}
		}
		return nil
	})
	return sum, err
}
