package tally

import "crest/internal/model/report"

// Only new reporters bring a closed event back, and only the cloudlet that has a person's report knows whether they are new.
// So a correction of a report at another cloudlet never makes a new reporter. The first cloudlet speaks for that
// person: by their report until it hears of the correction, and by Sum.Moved from then on.
// That cloudlet may be dead, so a crowd of such people also counts if it is too large to be the earlier reporters.

// Roaming has flags that tie a vote to a report at another cloudlet.
type Roaming uint8

const (
	// CorrectsElsewhere is true of a correction of a report that its log lacked, and of the later versions of that.
	CorrectsElsewhere Roaming = 1 << iota
	// ReplacedElsewhere is true of a cloudlet's own note that a report was corrected at another.
	ReplacedElsewhere

	roamingBits = iota
)

// RoamingOf returns what a report itself shows. Families adds what its earlier versions show.
func RoamingOf(r *report.Report) Roaming {
	switch {
	case !r.ReplacedBy.IsZero():
		return ReplacedElsewhere
	case r.IsCorrection() && r.Corrects == 0:
		return CorrectsElsewhere
	}
	return 0
}

// noteRoaming takes a report of trouble on an event that a closing keeps out.
func (j *judge) noteRoaming(b *ballot, next successor) {
	v := &j.verdicts[b.event]
	wasNew := !b.earlier && !b.closed && !j.isSpent(b)
	switch {
	case b.roaming&CorrectsElsewhere != 0:
		v.roams = j.turn
	case wasNew && next.isElsewhere && v.moved != j.turn:
		b.moved, v.moved, v.roams = true, j.turn, j.turn
	}
}

// Newcomers returns the reporters of a closed event who had not reported it before, and their score.
// earlier is how many had, or 0 if that is unknown. Each new one among the Repeaters has their mean score.
func (s Sum) Newcomers(earlier uint64) (reporters, score uint64) {
	reporters, score = s.Reporters-s.Repeaters, s.Score-s.RepeatScore
	roamed := min(s.Moved, s.Repeaters)
	// Someone who corrects at two cloudlets is two Roamers, until the first of those hears of the second.
	if earlier > 0 && s.Roamers > 2*earlier {
		roamed = max(roamed, s.Roamers-earlier)
	}
	if roamed > 0 {
		return reporters + roamed, score + s.RepeatScore*roamed/s.Repeaters
	}
	return reporters, score
}
