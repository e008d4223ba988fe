package generate

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Shares of all reports. What these leave is chatter.
const (
	eventShare     = 0.70
	householdShare = 0.17
	spamShare      = 0.005
	// talkShare asks about real events, offers help there or calls them over.
	// rumourShare asks about or denies events that never happened.
	talkShare, rumourShare = 0.025, 0.02
	// levelShare of a flat workload goes to the level events, and the shares
	// above divide the rest.
	levelShare = 0.75
)

// sliceLength returns the length of a slice: the time that is generated in one
// piece, with its own dice, and over which the events' weights are fixed.
func (r *land) sliceLength() time.Duration {
	const reportsPerSlice = 8192
	return r.Epoch / time.Duration(max(10, r.reportsIn(r.Epoch)/reportsPerSlice))
}

func (r *land) sliceCount() int {
	return int((r.Duration + r.sliceLength() - 1) / r.sliceLength())
}

// arrival is a report yet to be written. Its event is nil unless a shape dictates one.
type arrival struct {
	at    time.Duration
	event *event
}

// slice returns the reports of the i-th slice, in order of arrival.
func (r *land) slice(i int) []Report {
	from := time.Duration(i) * r.sliceLength()
	a := newAuthor(r, uint64(i))
	arrivals := r.arrivals(a.dice, from, min(from+r.sliceLength(), r.Duration))
	if len(arrivals) == 0 {
		return nil
	}
	var active lottery[*event]
	for _, e := range r.events {
		active.add(e, e.weight*e.life(r.epochs(from)))
	}
	reports := make([]Report, len(arrivals))
	for n, next := range arrivals {
		a.begin(uint64(n), next.at)
		switch u := a.Float64(); {
		case next.event != nil:
			reports[n] = a.eventReport(next.event)
		case a.optional(r.chatterAt(from)):
			reports[n] = a.chatterReport()
		case a.optional(r.Pleas):
			reports[n] = a.pleaReport()
		case u < eventShare && active.total() > 0:
			reports[n] = a.eventReport(active.draw(a.dice))
		case u < eventShare+householdShare:
			reports[n] = a.householdReport()
		case u < eventShare+householdShare+spamShare:
			reports[n] = a.spamReport()
		case u > 1-rumourShare:
			reports[n] = a.talkReport(pick(a.dice, r.rumours), pick(a.dice, []string{"ask", "deny"}))
		case u > 1-rumourShare-talkShare && active.total() > 0:
			reports[n] = a.talkReport(active.draw(a.dice), pick(a.dice, []string{"ask", "allclear", "offer"}))
		default:
			reports[n] = a.chatterReport()
		}
	}
	return reports
}

func (r *land) arrivals(d dice, from, to time.Duration) (arrivals []arrival) {
	add := func(e *event, from, to time.Duration) {
		arrivals = append(arrivals, arrival{from + time.Duration(d.Int64N(int64(to-from))), e})
	}
	for serial := math.Round(r.reportsBy(from)); serial < math.Round(r.reportsBy(to)); serial++ {
		add(r.levelEvent(serial), from, to)
	}
	for _, s := range r.surges {
		start, end := max(from, s.from), min(to, s.to)
		for range int(math.Round(s.reports * float64(end-start) / float64(s.to-s.from))) {
			add(s.event, start, end)
		}
	}
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	return arrivals
}

// levelEvent returns the level event that the workload's serial-th report is
// about, if any. They take turns, as drawing lots would spread them by over 3%,
// and each sits out the share of its turns that its weight is short of 1.
func (r *land) levelEvent(serial float64) *event {
	turn, ok := nth(serial, levelShare)
	if !ok || len(r.level) == 0 {
		return nil
	}
	e := r.level[turn%len(r.level)]
	if _, ok := nth(float64(turn/len(r.level)), e.weight); !ok {
		return nil
	}
	return e
}

// nth spreads a share evenly over a sequence. It reports whether the i-th item
// is taken, and how many were taken before it.
func nth(i, share float64) (before int, taken bool) {
	before = int(math.Round(i * share))
	return before, int(math.Round((i+1)*share)) > before
}
