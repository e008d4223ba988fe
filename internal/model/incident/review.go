package incident

import (
	"math"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Review says when an incident reopens that was closed while its event stays ranked. A ranking does not say who its
// reporters are, so only a higher count shows that there are new ones.
type Review struct {
	// Reporters is how many the event had.
	Reporters uint64 `json:"reporters"`
	// Epoch is the first whose window has no report from before the closing.
	Epoch int64 `json:"epoch"`
}

// NewReview returns that of a closing in an epoch.
func NewReview(reporters uint64, epoch int64, window int) *Review {
	if window == rules.WindowAll {
		return &Review{reporters, math.MaxInt64}
	}
	return &Review{reporters, epoch + int64(window)}
}

func (r *Review) reopens(epoch int64, reporters uint64) bool {
	newOutnumberOld, stillGrows := reporters > 2*r.Reporters, epoch >= r.Epoch && reporters > r.Reporters
	return newOutnumberOld || stillGrows
}

// reviewOf sums up those of the handlings that closed some parts. It is nil if there are none, or if a ruling has closed any part.
func (p *replay) reviewOf(events []string) *Review {
	sum, counted := &Review{}, map[*Step]bool{}
	for _, event := range events {
		own := p.part(event)
		if own.isRuledClosed() {
			return nil
		}
		if by := own.statusBy; by != nil && by.Review != nil && !counted[by] {
			counted[by], sum.Reporters, sum.Epoch = true, sum.Reporters+by.Review.Reporters, max(sum.Epoch, by.Review.Epoch)
		}
	}
	if len(counted) == 0 {
		return nil
	}
	return sum
}

// Grown returns the events of an epoch's ranking whose incidents their Reviews reopen.
func (b *Book) Grown(s *Story, epoch int64, events []ranking.Event) (grown []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	for i := range events {
		if n, known := b.lookUp(events[i].ID); known && b.events[n].status == codeOf(Closed) {
			if in, _ := b.find(events[i].ID, workings{}); in.review != nil && in.review.reopens(epoch, events[i].Reporters) {
				grown = append(grown, events[i].ID)
			}
		}
	}
	return grown
}
