package tally

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A report that is carried in after a ruling may have been saved before it. Its first cloudlet would have had it in
// its census, so the carrier's census gains it. What that means for a vote depends only on the log up to that vote,
// so a census that reaches further gives the same counts.

// lateReport is a census's finding on a report that entered the log late.
type lateReport struct {
	seq  uint64
	held catalog.Held
	// closedFor is its sender's Device if it is a closed report of trouble, and else zero.
	closedFor uint32
}

// lateReports are by rising seq. firstClosed gives each device's first closed one.
type lateReports struct {
	list        []lateReport
	firstClosed map[uint32]uint64
	// leftOut is true in an outline.
	leftOut bool
}

func (l *lateReports) add(r lateReport) {
	if l.list = append(l.list, r); r.closedFor == 0 {
		return
	}
	if l.firstClosed == nil {
		l.firstClosed = map[uint32]uint64{}
	}
	l.firstClosed[r.closedFor] = cmp.Or(l.firstClosed[r.closedFor], r.seq)
}

// OfLate returns a Reader of just the reports that entered a log late, also those that another cloudlet counts or that have lapsed.
func (r *Reader) OfLate() *Reader {
	late := *r
	late.OnlyLate = true
	return &late
}

// Standing returns what the reader takes of a report in a producer's log, or nil.
func (r *Reader) Standing(producer string, saved *report.Report) *report.Report {
	switch {
	case !r.OnlyLate:
		return r.Rules.Standing(producer, saved)
	case saved.Precedes == 0:
		return nil
	}
	return saved.Standing()
}

// LastLate returns the last vote of the window that entered the log late, or zero. A census must reach that far. For a packed window it may be too high.
func (w *Window) LastLate() (last uint64) {
	for _, block := range w.Older {
		last = max(last, min(block.lastLate, w.Cuts.Cut))
	}
	for i := range w.Votes {
		if vote := &w.Votes[i]; vote.Precedes != 0 && vote.Seq <= w.Cuts.Cut {
			last = vote.Seq
		}
	}
	if last <= Start(w.Cuts) {
		return 0
	}
	return last
}

// SavedBefore returns, by rising seq, the votes of a window that entered the log late, and were first saved in the time that a closing's census covers.
func (w *Window) SavedBefore(closing Closing, s rules.Settings) (votes []*Vote) {
	for vote := range w.Newest(Final) {
		if vote.CameBefore(closing.At) && !vote.CameBefore(spanStart(s, closing.At)) && vote.Stance != feature.Aside {
			votes = append(votes, vote)
		}
	}
	slices.Reverse(votes)
	return votes
}

// spanStart returns the time from which a census covers reports.
func spanStart(s rules.Settings, made time.Time) time.Time {
	if s.Window == rules.WindowAll {
		return time.Time{}
	}
	return s.End(s.EpochOf(made) - 1 - int64(s.Window))
}

// WithLate returns a census that has these late reports in place of any others. They are those of a window's SavedBefore.
func (c *Census) WithLate(reading ranking.LateCensus, j Judgement, w *Window, votes []*Vote) *Census {
	with := *c
	with.Late, with.late = reading, lateReports{}
	for _, vote := range votes {
		// Whether a commander has seen it is not known here, so it stays with any open event that had it.
		r := lateReport{seq: vote.Seq, held: j.Held(&Judged{Features: &vote.Features, Site: w.Site}, true)}
		if r.held.Closed && vote.Stance == feature.Happening {
			r.closedFor = vote.Device()
		}
		with.late.add(r)
	}
	return &with
}

// Reaching returns the same census for a log that has no further late reports of its time up to a seq.
func (c *Census) Reaching(seq uint64) *Census {
	further := *c
	further.Late.Through = seq
	return &further
}

func (l *lateReports) find(seq uint64) (held catalog.Held, found bool) {
	if i, found := slices.BinarySearchFunc(l.list, seq, func(r lateReport, seq uint64) int { return cmp.Compare(r.seq, seq) }); found {
		return l.list[i].held, true
	}
	return held, false
}

// closedBefore reports whether a late vote's sender has a closed late report that is no later in the log.
func (l *lateReports) closedBefore(vote *Vote) bool {
	first, closed := l.firstClosed[vote.Device()]
	return closed && vote.Precedes != 0 && first <= vote.Seq
}

func (c *Census) writeLate(w *wire.Writer) {
	w.Uint(c.Late.Through)
	w.Fixed64(c.Late.Frame)
	w.Text(c.Late.Vocabulary)
	w.Bool(c.late.leftOut)
	w.Len(len(c.late.list))
	var last uint64
	for _, r := range c.late.list {
		w.Uint(r.seq - last)
		w.Uint(uint64(r.held.Entry))
		if w.Bool(r.held.Closed); r.held.Closed {
			w.Fixed32(r.closedFor)
		}
		last = r.seq
	}
}

func (c *Census) readLate(in *wire.Reader) {
	c.Late = ranking.LateCensus{Through: in.UintUpTo(longestLog), Frame: in.Fixed64(), Vocabulary: in.Text()}
	c.late.leftOut = in.Bool()
	var r lateReport
	for range in.Len() {
		r = lateReport{seq: r.seq + in.UintUpTo(longestLog), held: catalog.Held{Ruling: c.Ruling, Entry: catalog.ID(in.Uint()), Closed: in.Bool()}}
		if r.held.Closed {
			r.closedFor = in.Fixed32()
		}
		c.late.add(r)
	}
}
