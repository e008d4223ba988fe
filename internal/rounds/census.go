package rounds

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// Log is what a Responder needs of a cloudlet's disk, beyond the window that a question is about.
type Log interface {
	// CutAt returns the last report that was saved before a time that has passed.
	CutAt(t time.Time) (uint64, error)
	// Holds reports whether the log passes through a check.
	Holds(check message.Check) (bool, error)
	// Window returns the votes within some cuts. near, unless it is nil, is a task whose own window they overlap.
	Window(near *Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error)
	// Census returns the one that was kept for a scope, or nil if it is lost or was taken of other reports.
	Census(scope entries.Digest) *tally.Census
	KeepCensus(scope entries.Digest, census *tally.Census)
	// KeepBook makes the book durable, which has changed only after a seq.
	KeepBook(book *tally.Book, changedAfter uint64)
}

// closed is a Responder's part in closings.
type closed struct {
	// scopes have come for censuses that are yet to be taken.
	scopes map[entries.Digest]tally.Scope
	// seenBy gives each of those the vocabulary that its SeenBy names, if that was at hand.
	seenBy map[entries.Digest]*Vocabulary
	// censuses holds those that were needed during the newest epoch, and during the one before.
	censuses [2]tally.Censuses
	epoch    int64
	// told holds each as the hub has had it on this link.
	told map[entries.Digest]toldCensus
}

type toldCensus struct {
	ranking.Census
	whole bool
}

func (c *closed) receive(t *Task) error {
	if t.Epoch > c.epoch || c.censuses[0] == nil {
		c.epoch, c.censuses = max(c.epoch, t.Epoch), [2]tally.Censuses{{}, c.censuses[0]}
	}
	scopes, err := t.Scopes.Open(t.Under.Entries)
	for digest, scope := range scopes {
		scope.Heard = t.Heard()
		scopes[digest] = scope
	}
	if t.scopes = maps.Clone(scopes); err == nil {
		maps.Copy(scopes, c.scopes)
		c.scopes = scopes
	}
	return err
}

func (t *Task) keepScope(digest entries.Digest, scope tally.Scope) {
	if t.scopes == nil {
		t.scopes = map[entries.Digest]tally.Scope{}
	}
	t.scopes[digest] = scope
}

// TakeCensuses gives a current task the censuses that it is counted by, and must come before Prepare and Answer.
// It needs the cuts before the epoch's own, and must come again once that is known. If it returns a message, that is the answer: it asks the hub for scopes, or for larger parts of them.
func (r *Responder) TakeCensuses(t *Task, cuts ranking.Cuts, log Log) ([]byte, error) {
	if !t.Counts() {
		return nil, nil
	}
	lacks, err := r.findCensuses(t, cuts, log)
	if errors.Is(err, errUnheard) {
		return r.nextTouches(true).Encode(), nil
	}
	if lacks == nil {
		return nil, err
	}
	return r.finish(t, &message.Answer{Lacks: lacks}), nil
}

// findCensuses gives a task its censuses, but for those whose scopes it lacks.
func (r *Responder) findCensuses(t *Task, cuts ranking.Cuts, log Log) (lacks []entries.Digest, _ error) {
	needs, schemes := t.Under.Needs(cuts), *cmp.Or(t.schemes, new(tally.NewSchemes(t.Rules)))
	late, err := lateOf(t, needs, cuts, log)
	if err != nil {
		return nil, err
	}
	censuses, shared := tally.Censuses{}, sharedWork{tally.Matches{}, map[touchesOf]ranking.Census{}}
	for _, closing := range needs {
		digest := closing.Scope.Digest
		census, err := r.census(t, closing, cuts, schemes, shared, log)
		if err == nil && census != nil {
			r.closed.censuses[0][digest] = census
			census, err = r.withLate(census, t, closing, late, schemes, log)
		}
		if err != nil {
			return nil, err
		}
		if census == nil {
			lacks = append(lacks, digest)
			continue
		}
		censuses[digest], r.closed.censuses[0][digest] = census, census
		delete(r.closed.scopes, digest)
		delete(r.closed.seenBy, digest)
	}
	t.Censuses = censuses
	return lacks, nil
}

// sharedWork is what the censuses of one task need not each do again for every vote.
type sharedWork struct {
	matches tally.Matches
	// checked gives the stretch of the log whose touches have been required.
	checked map[touchesOf]ranking.Census
}

type touchesOf struct {
	heard  uint64
	seenBy string
}

// unchecked returns the part of a span whose touches have yet to be required, and notes that they now will be.
func (s sharedWork) unchecked(of touchesOf, span ranking.Census) ranking.Cuts {
	done := s.checked[of]
	if goesOn := done.After <= span.After && span.After <= done.Through; !goesOn {
		done = ranking.Census{After: span.After, Through: span.After}
	}
	s.checked[of] = ranking.Census{After: done.After, Through: max(done.Through, span.Through)}
	return ranking.Census{After: min(done.Through, span.Through), Through: span.Through}.Cuts()
}

// census returns nil if it has yet to be taken, and the scope has not come.
func (r *Responder) census(t *Task, closing tally.Closing, cuts ranking.Cuts, schemes tally.Schemes, shared sharedWork, log Log) (*tally.Census, error) {
	digest := closing.Scope.Digest
	if census := cmp.Or(r.closed.censuses[0][digest], r.closed.censuses[1][digest]); census != nil {
		return census, nil
	}
	if census := log.Census(digest); census != nil {
		return census, nil
	}
	span, err := spanOf(t, closing, log)
	scope, known := r.closed.scopes[digest]
	switch {
	case err != nil:
		return nil, err
	case span.Through == span.After:
		return &tally.Census{Census: ranking.Census{Ruling: closing.Ruling}}, nil
	case !known:
		return nil, nil
	}
	judgement, err := schemes.Judgement(closing.Ruling, scope)
	if err != nil {
		return nil, err
	}
	span.Frame, span.Vocabulary = uint64(t.frame), t.Words.Version
	near := t
	if span.Through <= tally.Start(cuts) {
		near = nil
	}
	now, err := log.Window(near, t.Reader, span.Cuts())
	asSeen := now
	if former := r.closed.seenBy[digest]; err == nil && former != nil && former.Version != t.Words.Version {
		span.SeenBy = former.Version
		asSeen, err = log.Window(nil, tally.ReaderBy(t.Rules, former.shared), span.Cuts())
	}
	if err == nil && judgement.IsOfParts() {
		rest := shared.unchecked(touchesOf{scope.Heard, span.SeenBy}, span)
		err = r.touches.require(scope.Heard, t.Rules, nil, now.Within(rest), asSeen.Within(rest))
	}
	if err != nil {
		return nil, err
	}
	census := shared.matches.TakeCensus(span, judgement, scope.Seen, asSeen, now)
	log.KeepCensus(digest, census)
	return census, nil
}

func spanOf(t *Task, closing tally.Closing, log Log) (span ranking.Census, err error) {
	span = tally.SpanOf(t.Rules.Settings, closing.Ruling, closing.At, func(at time.Time) (cut uint64) {
		if err == nil {
			cut, err = log.CutAt(at)
		}
		return cut
	})
	return span, err
}

// untold returns those of a task's censuses that the hub has yet to hear of. They are whole as far as the task has room for that.
func (c *closed) untold(t *Task) (news tally.Censuses) {
	room := t.CensusBytes
	for _, digest := range slices.Sorted(maps.Keys(t.Censuses)) {
		census := t.Censuses[digest]
		told, known := c.told[digest]
		if census.Size() > room {
			census = census.Outline()
		}
		if known && told.Census == census.Census && (told.whole || !census.Whole()) {
			continue
		}
		if news == nil {
			news = tally.Censuses{}
		}
		news[digest], c.told[digest], room = census, toldCensus{census.Census, census.Whole()}, room-census.Size()
	}
	return news
}
