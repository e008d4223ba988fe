package rounds

import (
	"slices"
	"sync"

	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

// lateEntries are the reports that entered a log late, as far as a count needs them in its censuses.
type lateEntries struct {
	// through is the last that is a vote of the window, or zero.
	through uint64
	// window reads them, once for all closings.
	window func() (*tally.Window, error)
}

func lateOf(t *Task, needs []tally.Closing, cuts ranking.Cuts, log Log) (late lateEntries, _ error) {
	if len(needs) == 0 {
		return late, nil
	}
	cuts.Cut = max(cuts.Cut, cuts.LearnCut)
	counted, err := log.Window(t, t.Reader, cuts)
	if err != nil {
		return late, err
	}
	late.through = counted.LastLate()
	late.window = sync.OnceValues(func() (*tally.Window, error) {
		oldest := slices.MinFunc(needs, func(a, b tally.Closing) int { return a.At.Compare(b.At) })
		var span ranking.Census
		if !oldest.At.IsZero() {
			if span, err = spanOf(t, oldest, log); err != nil {
				return nil, err
			}
		}
		span.After, span.Through = min(span.After, late.through), late.through
		return log.Window(nil, t.Reader.OfLate(), span.Cuts())
	})
	return late, nil
}

// withLate returns a census that covers the late entries, or nil if that takes the scope, and the scope has not come.
func (r *Responder) withLate(census *tally.Census, t *Task, closing tally.Closing, late lateEntries, schemes tally.Schemes, log Log) (*tally.Census, error) {
	if census.Late.Through >= late.through {
		return census, nil
	}
	window, err := late.window()
	if err != nil {
		return nil, err
	}
	votes := window.SavedBefore(closing, t.Rules.Settings)
	scope, known := r.closed.scopes[closing.Scope.Digest]
	if !known {
		scope, known = t.scopes[closing.Scope.Digest]
	}
	switch {
	case len(votes) == 0 || votes[len(votes)-1].Seq <= census.Late.Through:
		census = census.Reaching(late.through)
	case !known:
		return nil, nil
	default:
		judgement, err := schemes.Judgement(closing.Ruling, scope)
		if err == nil && judgement.IsOfParts() {
			err = r.touches.require(scope.Heard, t.Rules, nil, window)
		}
		if err != nil {
			return nil, err
		}
		census = census.WithLate(ranking.LateCensus{Through: late.through, Frame: uint64(t.frame), Vocabulary: t.Words.Version}, judgement, window, votes)
	}
	log.KeepCensus(closing.Scope.Digest, census)
	return census, nil
}
