package tally

import (
	"cmp"
	"iter"
	"slices"

	"crest/internal/step/feature"
)

// ballot is a vote of the window under a scheme.
type ballot struct {
	*Vote
	reporter, value uint64
	// event is the one that the vote speaks of, or -1.
	event int32
	// replaced is true if a correction, or a newer forward of the same text, took its place.
	replaced bool
	// outside is true of a report of trouble that the scheme's filter leaves out.
	outside bool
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

// blocksAtOnce is about how many packed blocks' worth of votes a count unpacks at a time.
const blocksAtOnce = 4

// byReporter yields each reporter's ballots, newest first. If only is not nil,
// it skips the reporters who are not in it.
func (w *Window) byReporter(s *Scheme, only map[uint64]bool) iter.Seq[[]ballot] {
	return func(yield func([]ballot) bool) {
		judge, parts := judge{window: w, scheme: s, verdicts: make([]verdict, len(s.Events))}, uint64(1)
		if only == nil {
			parts += uint64(len(w.Older) / blocksAtOnce)
		}
		for part := range parts {
			ballots := w.ballots(func(reporter uint64) bool {
				return (parts == 1 || reporter%parts == part) && (only == nil || only[reporter])
			})
			for len(ballots) > 0 {
				n := 1
				for n < len(ballots) && ballots[n].reporter == ballots[0].reporter {
					n++
				}
				if judge.decide(ballots[:n]); !yield(ballots[:n]) {
					return
				}
				ballots = ballots[n:]
			}
		}
	}
}

// ballots returns those of some reporters: each one's together, the newest first.
func (w *Window) ballots(wanted func(reporter uint64) bool) (ballots []ballot) {
	type target struct{ reporter, seq uint64 }
	corrected, forwarded, replaced := map[target]bool{}, map[uint32]bool{}, false
	for vote, value := range w.newest(Final, 0, func(vote head, _ uint64) bool {
		if replaced = corrected[target{vote.Reporter, vote.Seq}]; vote.Corrects != 0 {
			corrected[target{vote.Reporter, vote.Corrects}] = true
		}
		if vote.Forward != 0 && !replaced {
			replaced, forwarded[vote.Forward] = forwarded[vote.Forward], true
		}
		return wanted(vote.Reporter)
	}) {
		ballots = append(ballots, ballot{Vote: vote, reporter: vote.Reporter, value: value, replaced: replaced})
	}
	slices.SortFunc(ballots, func(a, b ballot) int {
		if a.reporter != b.reporter {
			return cmp.Compare(a.reporter, b.reporter)
		}
		return cmp.Compare(b.Seq, a.Seq)
	})
	return ballots
}

// judge gives ballots their events and roles, one reporter after another.
type judge struct {
	window *Window
	scheme *Scheme
	// verdicts is indexed like the events. turn counts the reporters.
	verdicts []verdict
	turn     int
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
	j.match(ballots)
	for i := range ballots {
		b := &ballots[i]
		if b.event < 0 || b.replaced {
			continue
		}
		v := &j.verdicts[b.event]
		switch {
		case j.closed(b):
			if v.ruled != j.turn && b.Stance == feature.Happening {
				b.role = closed
			}
			v.ruled = j.turn
		case v.ended == j.turn:
		case b.outside:
			v.restated = j.turn
		case b.Stance == feature.Disputing:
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

// match finds each ballot's event, and ends the reporter's say in those that a
// ruling closed with their vote in it.
func (j *judge) match(ballots []ballot) {
	var last *ballot
	for i := range slices.Backward(ballots) {
		b := &ballots[i]
		if b.event = -1; b.Stance != feature.Aside {
			b.event = int32(j.scheme.Match(&b.Features, j.window.Site))
		}
		b.outside = b.Stance == feature.Happening && !j.scheme.admits(&b.Features, j.window.Site, int(b.event))
		switch {
		case b.replaced:
		case b.Stance == feature.Happening:
			if last = b; b.event >= 0 && j.closed(b) {
				j.verdicts[b.event].ended = j.turn
			}
		case b.Stance == feature.Disputing && b.event < 0 && last != nil && takesBack(b.Vote, last.Vote):
			b.event = last.event
		}
	}
}

func (j *judge) closed(b *ballot) bool {
	ruling := j.scheme.Events[b.event].ClosedBy
	return ruling != 0 && b.Seq <= j.window.Cuts.Closed[ruling]
}

// takesBack reports whether a dispute that matches no event, such as "false alarm"
// or "we are safe now", is about its sender's last report of trouble.
func takesBack(dispute, last *Vote) bool {
	return len(dispute.Phrases) == 0 && (dispute.Kind == 0 || dispute.Kinds&last.Kinds != 0)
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
		for ballots := range w.byReporter(s, nil) {
			for _, b := range ballots {
				if (b.role == scoring || b.role == backing) && !yield(Member{b.Seq, int(b.event)}) {
					return
				}
			}
		}
	}
}
