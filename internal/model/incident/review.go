package incident

import (
	"math"

	"crest/internal/model/rules"
)

// Review says when an incident reopens that was closed while its event stays ranked.
type Review struct {
	// Reporters is how many the event had.
	Reporters uint64 `json:"reporters"`
	// Epoch is the first whose window has no report from before the closing.
	Epoch int64 `json:"epoch"`
	// ClosedIn is the closing's own epoch.
	ClosedIn int64 `json:"closed_in,omitempty"`
}

// Count is what a ranking says of an event's reporters.
type Count struct {
	Event     string
	Reporters uint64
	// Joined is the last epoch in which a new person reported it.
	Joined int64
	// Shown returns how many reporters the event had in that epoch by the earlier rankings.
	Shown func() uint64
}

// NewReview returns that of a closing in an epoch.
func NewReview(reporters uint64, epoch int64, window int) *Review {
	if window == rules.WindowAll {
		return &Review{reporters, math.MaxInt64, epoch}
	}
	return &Review{reporters, epoch + int64(window), epoch}
}

func (r *Review) reopens(epoch int64, c Count) bool {
	newOutnumberOld := c.Reporters > 2*r.Reporters
	switch {
	case epoch < r.ClosedIn: // The event may have dwindled before it was closed.
		return newOutnumberOld && c.Reporters > 2*c.Shown()
	case epoch < r.Epoch:
		return newOutnumberOld
	}
	return c.Reporters > r.Reporters || c.Joined > r.ClosedIn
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
			sum.ClosedIn = max(sum.ClosedIn, by.Review.ClosedIn)
		}
	}
	if len(counted) == 0 {
		return nil
	}
	return sum
}

// Grown returns the events of an epoch's ranking whose incidents their Reviews reopen.
func (b *Book) Grown(s *Story, epoch int64, counts []Count) (grown []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	for _, c := range counts {
		if n, known := b.lookUp(c.Event); known && b.events[n].status == codeOf(Closed) {
			if in, _ := b.find(c.Event, workings{}); in.review != nil && in.review.reopens(epoch, c) {
				grown = append(grown, c.Event)
			}
		}
	}
	return grown
}
