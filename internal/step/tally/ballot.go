package tally

import (
	"cmp"
	"iter"
	"slices"

	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// ballot is what a count needs of a vote of the window, under a scheme.
type ballot struct {
	seq, reporter uint64
	kinds         feature.KindSet
	// keys are its guards, if it is unmatched and they were asked for.
	keys  []guard.Key
	value uint32
	// event is the one that the vote speaks of, or -1.
	event  int32
	kind   feature.Kind
	stance feature.Stance
	// named is true if it has a phrase, and unmatched if it counts under guards.
	named, unmatched bool
	// replaced is true if a correction, or a newer forward of the same text, took its place.
	replaced bool
	// outside is true of a report of trouble that the scheme's filter leaves out.
	outside bool
	// closed and closing are as in catalog.Placing.
	closed  bool
	closing uint64
	role    role
}

// role is what a ballot does for its event. One that was withdrawn or replaced, or says nothing, has none.
type role uint8

const (
	// scoring is a reporter's newest statement on the event, if it is of trouble.
	scoring role = iota + 1
	// backing is an earlier report of trouble by a reporter who scores.
	backing
	// disputing is a reporter's newest statement, if it denies the event or ends it.
	disputing
	// closed is a reporter's newest statement before a ruling closed the event, if it is of trouble.
	closed
)

// judge gives ballots their roles, one reporter after another.
type judge struct {
	window *Window
	scheme *Scheme
	// verdicts is indexed like the events. turn counts the reporters.
	verdicts []verdict
	turn     int
	// spent holds the closings that closed a report of this turn's reporter, who has no further say under them.
	spent []uint64
}

// verdict holds the last turn in which each thing was true of an event.
type verdict struct {
	// spoken: a newer statement has been seen. ended: no older one matters.
	// ruled: a newer one from before the closing ruling has been seen.
	// restated: so has a newer report of trouble that the filter leaves out.
	spoken, ended, ruled, restated int
}

func (j *judge) decide(ballots []ballot) {
	j.turn++
	j.follow(ballots)
	for i := range ballots {
		b := &ballots[i]
		if b.event < 0 || b.replaced {
			continue
		}
		v := &j.verdicts[b.event]
		switch {
		case b.closed:
			if v.ruled != j.turn && b.stance == feature.Happening {
				b.role = closed
			}
			v.ruled = j.turn
		case v.ended == j.turn, slices.Contains(j.spent, b.closing):
		case b.outside:
			v.restated = j.turn
		case b.stance == feature.Disputing:
			if v.ended = j.turn; v.spoken != j.turn && v.restated != j.turn {
				b.role = disputing
			}
		case v.spoken == j.turn:
			b.role = backing
		default:
			b.role, v.spoken = scoring, j.turn
		}
	}
}

// follow finds the event of each dispute that names none, and the reporter's spent closings.
func (j *judge) follow(ballots []ballot) {
	var last *ballot
	j.spent = j.spent[:0]
	for i := range slices.Backward(ballots) {
		b := &ballots[i]
		if b.closed && b.stance == feature.Happening && !slices.Contains(j.spent, b.closing) {
			j.spent = append(j.spent, b.closing)
		}
		switch {
		case b.replaced:
		case b.stance == feature.Happening:
			last = b
		case b.stance == feature.Disputing && b.event < 0 && last != nil && takesBack(b, last):
			b.event, b.closing, b.closed = last.event, last.closing, b.seq <= j.window.Cuts.Closed[last.closing]
		}
	}
}

// takesBack reports whether a dispute that matches no event, such as "false alarm"
// or "we are safe now", is about its sender's last report of trouble.
func takesBack(dispute, last *ballot) bool {
	return !dispute.named && (dispute.kind == 0 || dispute.kinds&last.kinds != 0)
}

// Member is a vote that counts for an event.
type Member struct {
	Seq uint64
	// Event is an index of the scheme's events.
	Event int
}

// Members returns the votes that count for the scheme's events, newest first. A
// vote that matches an event is left out if it is no report of trouble, or was
// corrected, withdrawn, forwarded again, or closed by a ruling.
func (w *Window) Members(s *Scheme) []Member {
	return slices.SortedFunc(w.EachMember(s), func(a, b Member) int { return cmp.Compare(b.Seq, a.Seq) })
}

// EachMember is Members in no order, which takes less memory.
func (w *Window) EachMember(s *Scheme) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for ballots := range (poll{window: w, scheme: s}).byReporter() {
			for _, b := range ballots {
				if (b.role == scoring || b.role == backing) && !yield(Member{b.seq, int(b.event)}) {
					return
				}
			}
		}
	}
}
