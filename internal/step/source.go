package step

import (
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Source answers a step's questions about the reports of one epoch and one
// set of producers. Each answer is fixed by the reports, so any two correct
// sources lead to the same step.
type Source interface {
	// Load weighs all the votes at a moment.
	Load(at tally.Moment) (tally.Load, error)
	// Evidence returns each producer's sample, in the order of Input.Producers,
	// of at most that producer's limit of votes.
	Evidence(q tally.Query) ([][]tally.Drawn, error)
	// Top returns the k events with the highest scores above zero.
	Top(s *tally.Scheme, k int, f Forecast) (Top, error)
	// Guards returns the guards that weigh at least least, heaviest first and
	// then by key, up to limit of them. It follows a Top of the same scheme.
	Guards(s *tally.Scheme, least uint64, limit int) ([]guard.Sum, error)
}

// Top is the answer to Source.Top.
type Top struct {
	// Events are by falling score, and then by index, which is by age.
	Events []Scored
	// All is every vote, and Unmatched those that count under guards.
	All, Unmatched tally.Load
}

// Scored is an event's exact total.
type Scored struct {
	// Index is the event's position in the scheme.
	Index int
	tally.Sum
	// Cloudlets is how many producers have a share in the score.
	Cloudlets int
}

// Forecast is the step's guess at what Top will say. A source may use it to
// do less work, but never to change an answer.
type Forecast struct {
	// Threshold is the last ranked score, and Mass the value of all votes.
	Threshold, Mass uint64
	// Scores is indexed like the scheme's events.
	Scores []uint64
	// Guards says whether the step is likely to ask about guards.
	Guards bool
}

// Producer is a cloudlet whose reports a step counts.
type Producer struct {
	ID string
	// Budget is its link's bytes for an epoch, or zero for no limit.
	Budget int64
}
