package tally

import (
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/report"
)

// A device that corrects its report at another cloudlet is a stranger there. Neither cloudlet can tell alone that
// it is no new reporter. So one counts its Visitors, the other its Departed, and the step sets them against each other.

// Roaming says how a vote is tied to a report at another cloudlet, if it is. Its upper bits are then a hash of the device, alike at all cloudlets.
type Roaming uint8

const (
	// Visits is true of a correction of a report that its log lacked.
	Visits Roaming = iota + 1
	// Departs is true of a cloudlet's note that a report was corrected elsewhere.
	Departs

	wayBits, roamingBits = 2, 8
)

func (r Roaming) way() Roaming { return r % (1 << wayBits) }

// Badges is a set of those hashes. Two people whose badges differ are not the same.
type Badges uint64

func (r Roaming) badge() Badges { return 1 << (r >> wayBits) }

// IsVisit reports whether it Visits, whatever its device.
func (r Roaming) IsVisit() bool { return r.way() == Visits }

func roamingOf(r *report.Report) Roaming {
	device := Roaming(xxhash.Sum64String(r.Reporter)) << wayBits
	switch {
	case !r.ReplacedBy.IsZero():
		return device | Departs
	case r.IsCorrection() && r.Corrects == 0:
		return device | Visits
	}
	return 0
}

// sumOf returns what a scoring ballot adds to its event, given its score.
func (w *Window) sumOf(b *ballot, score, times uint64) Sum {
	sum := Sum{Score: score, Reporters: times}
	// Until the other cloudlet has heard, the report that a visitor corrects still counts there, unless it is closed.
	switch otherMayNotKnow := b.visit > w.lastEpochsCut(); {
	case b.earlier || b.keptOut && otherMayNotKnow:
		sum.Repeaters, sum.RepeatScore = times, score
	case b.keptOut && b.visit != 0:
		sum.Visitors, sum.VisitScore, sum.VisitorBadges = times, score, b.visitor.badge()
	}
	return sum
}

// lastEpochsCut returns the cut of the epoch before, or the learning cut if nothing fades.
func (w *Window) lastEpochsCut() uint64 {
	if len(w.Cuts.Earlier) == 0 {
		return w.Cuts.LearnCut
	}
	return w.Cuts.Earlier[0]
}

// addDeparted counts a reporter, given their ballots, for each closed event that they had reported before they left.
func (c closedIn) addDeparted(events []Sum, ballots []ballot, times uint64) {
	if len(c.earlier) == 0 {
		return
	}
	note := slices.IndexFunc(ballots, func(b ballot) bool { return b.roaming.way() == Departs })
	if note < 0 {
		return
	}
	for event := range c.earlier {
		if c.reportedBefore(event, &Vote{Reporter: ballots[0].reporter}) {
			events[event].Departed += times
			events[event].DepartedBadges |= ballots[note].roaming.badge()
		}
	}
}

// noteVisits gives each of a reporter's ballots its visit.
func noteVisits(ballots []ballot) {
	var visit uint64
	var visitor Roaming
	for i := range slices.Backward(ballots) {
		b := &ballots[i]
		if b.roaming.way() == Visits && visit == 0 {
			visit, visitor = b.seq, b.roaming
		}
		b.visit, b.visitor = visit, visitor
	}
}

// Newcomers returns the reporters of a closed event who had not reported it before, and their score.
func (s Sum) Newcomers() (reporters, score uint64) {
	reporters, score = s.Reporters-s.Repeaters, s.Score-s.RepeatScore
	surelyOthers := min(uint64(bits.OnesCount64(uint64(s.VisitorBadges&^s.DepartedBadges))), s.Visitors)
	earlier := min(s.Departed, s.Visitors-surelyOthers)
	if earlier == s.Visitors {
		return reporters - s.Visitors, score - s.VisitScore
	}
	return reporters - earlier, score - s.VisitScore/s.Visitors*earlier
}

// NewcomersBeyond is Newcomers if as many Visitors as possible are among some number of earlier reporters.
func (s Sum) NewcomersBeyond(earlier uint64) (reporters, score uint64) {
	s.Departed, s.VisitorBadges = max(s.Departed, earlier), 0
	return s.Newcomers()
}
