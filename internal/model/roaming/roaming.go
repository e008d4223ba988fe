// Package roaming lets a correction replace a report that was sent to another cloudlet.
//
// The correction stays where it was sent, and counts there. Only names travel:
//
//  1. A cloudlet posts a Claim for each correction whose target it lacks.
//  2. The leading hub's Board tells every cloudlet the names that are sought.
//  3. A cloudlet that has such a report, or gets it later, posts a Claim for it.
//  4. The Board picks the version that stands for the whole fleet, by the rule of package
//     family. A Verdict has each other cloudlet withdraw its own, and note the winner.
//  5. Once their claims show that, the family is settled.
//
// A copy that was carried by hand yields like any version, but does not stand in for its original: a family
// in which a copy has lost is settled only once the first cloudlet has answered too.
//
// The notes lead from any version to the one that stands, so a later correction finds it.
// The Board stores nothing: a cloudlet posts its claims on each link until they are settled.
package roaming

import "crest/internal/model/report"

// Key is a hash of a reporter and an ID. It is zero for a report without an ID.
type Key [16]byte

// Name is one way to find a report. Just one of its fields is set.
type Name struct {
	Origin report.OriginID
	Key    Key
}

// Ref names one report by its origin, its key or both. The zero Ref names none.
type Ref struct {
	Origin report.OriginID
	Key    Key
}

// Names returns those that r has.
func (r Ref) Names() (names []Name) {
	if !r.Origin.IsZero() {
		names = append(names, Name{Origin: r.Origin})
	}
	if r.Key != (Key{}) {
		names = append(names, Name{Key: r.Key})
	}
	return names
}

// Claim tells of a version that joins a cloudlet's family of corrections to another cloudlet's.
type Claim struct {
	// Sender is a hash of the reporter. Nobody corrects another's report.
	Sender  uint64
	Version Ref
	// Corrects is the version's target, if this cloudlet lacks it.
	Corrects Ref
	// ReplacedBy is set if the version is the note of an earlier Verdict, or if it still stands although an Ending names it.
	ReplacedBy report.OriginID

	// Standing is the version that stands for the family at this cloudlet.
	Standing    report.Origin
	StandingKey Key
	// Yielded means that Standing is itself such a note, so that it cannot win.
	Yielded bool
	// Displaced means that Version is a carried copy which has lost here, and that its first cloudlet may not know.
	Displaced bool
	// Seeks means that the family has a new version here. A claim that only answers a search starts
	// no other, or the late answers of copies could keep each other going for ever.
	Seeks bool
	// More means that more claims of this family follow. A part of them could pass for settled.
	More bool
	// Outdated, in a family's last claim, joins the Keys of the versions that their sender has replaced at this cloudlet.
	// One of those cannot win by being sent again elsewhere.
	Outdated string
	// Rival, unless zero, is the cloudlet's own version that has lost to Standing, although that is a copy which may be older.
	// Only the copy's first cloudlet can tell.
	Rival report.Origin
	// Alias, unless zero, is another origin by which Version was sought. A held retry gets one.
	Alias report.OriginID
}

func (c *Claim) standing() Ref { return Ref{c.Standing.ID, c.StandingKey} }

// Verdict answers the Claim for a version.
type Verdict struct {
	Version, Standing report.OriginID
	// LosesTo, unless zero, is the version at another cloudlet that replaces Standing.
	// If it is zero, the claim is settled for as long as Standing stands.
	LosesTo report.OriginID
	// GivenUp means that it is settled only for this Board, which has not found its target.
	GivenUp bool
	// Corrected means that Standing loses because its sender has corrected it, and not to a resend of itself.
	Corrected bool
}

// Cursor is how far a cloudlet has been told the names that one Board seeks.
type Cursor struct {
	Board, Through uint64
	// Losses counts the fleet's accepted losses. Each may have taken notes along, so settled corrections are claimed again.
	Losses uint64
}

// News is what a hub tells a cloudlet. The answer is the cloudlet's Cursor.
type News struct {
	// Sought are the names after After, through Through. Only a cloudlet at After may move on.
	After, Through Cursor
	Sought         []Name
	Verdicts       []Verdict
}
