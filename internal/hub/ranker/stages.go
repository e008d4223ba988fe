package ranker

import (
	"log/slog"
	"slices"
	"time"

	"crest/internal/hub/edge"
)

// stages times the way to each ranking, for the line that the hub logs about it. Package lab/bench explains the figures.
type stages struct {
	// arrivals holds when the link got each message, since the epoch's end. It is bounded, for a hub that cannot publish.
	arrivals []time.Time
	// learnt is when the last Learn was committed, and computed when the latest step was ready for that.
	learnt, computed time.Time
}

func (s *stages) noteArrival(at time.Time) {
	s.arrivals = append(s.arrivals[max(len(s.arrivals)-4*edge.QueuedEvents, 0):], at)
}

// published returns when each stage of a ranking was over, in milliseconds after its epoch's end, and starts anew.
func (s *stages) published(end, now time.Time) slog.Value {
	arrivals := slices.DeleteFunc(s.arrivals, func(at time.Time) bool { return at.Before(end) })
	if s.arrivals = nil; len(arrivals) == 0 {
		arrivals = []time.Time{end}
	}
	slices.SortFunc(arrivals, time.Time.Compare)
	after := func(name string, t time.Time) slog.Attr {
		if t.IsZero() { // another hub has learnt
			return slog.Attr{}
		}
		return slog.Int64(name, t.Sub(end).Milliseconds())
	}
	return slog.GroupValue(after("learnt", s.learnt), after("half_heard", arrivals[len(arrivals)/2]), after("heard", arrivals[len(arrivals)-1]),
		after("computed", s.computed), after("committed", now))
}
