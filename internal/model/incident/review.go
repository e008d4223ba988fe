package incident

import (
	"cmp"
	"math"
	"slices"
	"time"

	"crest/internal/model/rules"
)

// Review says when an incident reopens that was closed while its event stays ranked.
type Review struct {
	// Reporters is how many the event had.
	Reporters uint64 `json:"reporters"`
	// Epoch is the first in which one new reporter is enough: that whose window has no report from before the closing.
	Epoch int64 `json:"epoch"`
	// ClosedIn is the closing's own epoch.
	ClosedIn int64 `json:"closed_in,omitempty"`
	// at is the time of the first handling of a sum, in Unix nanoseconds.
	at int64
}

// Shut names a closing of an event's incident that has a Review.
type Shut struct {
	Event string
	at    int64
}

// At returns its time. Of merged incidents, it is that of the one that was closed first.
func (s Shut) At() time.Time { return timeOf(s.at) }

// Due is a closing that one new reporter would end, if its event stays ranked.
type Due struct {
	Shut
	FirstRanked time.Time
	// Early means that it would not by the next epoch. Grew means that the event has more reporters than at the closing.
	Early, Grew bool
}

// Finding says that an event of an epoch's ranking has had a new reporter since a closing, or may have.
type Finding struct {
	Shut
	RankedIn int64
}

// Count is what a ranking says of an event's reporters.
type Count struct {
	Event     string
	Reporters uint64
	// Shown returns how many reporters the event had in that epoch by the earlier rankings.
	Shown func() uint64
}

// NewReview returns that of a closing in an epoch.
func NewReview(reporters uint64, epoch int64, window int) *Review {
	if window == rules.WindowAll {
		return &Review{Reporters: reporters, Epoch: math.MaxInt64, ClosedIn: epoch}
	}
	return &Review{Reporters: reporters, Epoch: epoch + int64(window), ClosedIn: epoch}
}

// Uncounted returns r for an event whose reporters at the closing are unknown. One new reporter is then enough at once.
func (r *Review) Uncounted() *Review {
	return &Review{Reporters: r.Reporters, Epoch: r.ClosedIn, ClosedIn: r.ClosedIn}
}

func (r *Review) reopens(epoch int64, c Count) bool {
	newOutnumberOld := c.Reporters > 2*r.Reporters
	switch {
	case epoch < r.ClosedIn: // The event may have dwindled before it was closed.
		return newOutnumberOld && c.Reporters > 2*c.Shown()
	case epoch < r.Epoch:
		return newOutnumberOld
	}
	return c.Reporters > r.Reporters
}

// reviewOf sums up those of the handlings that closed some parts. It leaves out the parts that a ruling has closed, and is nil if none is left.
func (p *replay) reviewOf(events []string) *Review {
	sum, counted := &Review{}, map[*Step]bool{}
	for _, event := range events {
		own := p.part(event)
		if own.isRuledClosed() {
			continue
		}
		if by := own.statusBy; by != nil && by.Review != nil && !counted[by] {
			review := by.Review
			if hasParted := slices.ContainsFunc(by.Events, func(part string) bool { return !slices.Contains(events, part) }); hasParted {
				review = review.Uncounted()
			}
			counted[by], sum.Reporters, sum.Epoch = true, sum.Reporters+review.Reporters, max(sum.Epoch, review.Epoch)
			sum.ClosedIn, sum.at = max(sum.ClosedIn, by.Review.ClosedIn), min(cmp.Or(sum.at, math.MaxInt64), nanos(by.At))
		}
	}
	if len(counted) == 0 {
		return nil
	}
	return sum
}

// underReview returns an event's incident, if handlings keep that closed.
func (b *Book) underReview(event string) (Incident, bool) {
	if n, known := b.lookUp(event); !known || b.events[n].status != codeOf(Closed) {
		return Incident{}, false
	}
	in, _ := b.find(event, workings{})
	return in, in.review != nil
}

// DueIn returns those of the events of an epoch's ranking. Each is due from its closing on, since a new reporter's cloudlet may be gone by the time that one is enough.
func (b *Book) DueIn(s *Story, epoch int64, counts []Count) (due []Due) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	for _, c := range counts {
		if in, is := b.underReview(c.Event); is && epoch >= in.review.ClosedIn && in.review.Epoch != math.MaxInt64 {
			due = append(due, Due{Shut{c.Event, in.review.at}, in.FirstRanked, epoch+1 < in.review.Epoch, c.Reporters > in.review.Reporters})
		}
	}
	return due
}

// Grown returns the events whose incidents their Reviews reopen, given the counts of an epoch's ranking, and findings on earlier rankings.
func (b *Book) Grown(s *Story, epoch int64, counts []Count, found []Finding) (grown []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	rankedIn := map[string]int64{}
	for _, c := range counts {
		if in, is := b.underReview(c.Event); is && in.review.reopens(epoch, c) {
			grown = append(grown, c.Event)
		}
		rankedIn[c.Event] = epoch
	}
	for _, f := range found {
		in, is := b.underReview(f.Event)
		if isOfThisClosing := is && in.review.at == f.at; !isOfThisClosing || slices.Contains(grown, f.Event) {
			continue
		}
		if max(f.RankedIn, rankedIn[f.Event]) >= in.review.Epoch {
			grown = append(grown, f.Event)
		}
	}
	return grown
}
