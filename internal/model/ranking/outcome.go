package ranking

import "strings"

// Outcome is what an announcement says has become of a ruling. Its Note carries that, and only Outcome and Note translate.
type Outcome uint8

const (
	// NoOutcome is that of any other announcement.
	NoOutcome Outcome = iota
	// CarriedOut means that the step has done as it says.
	CarriedOut
	// NotCarriedOut means that the step could not, or not yet.
	NotCarriedOut
	// Lapses means that a closed event is ranked again.
	Lapses
	// HoldsAgain means that only partial rankings had brought it back, and that it is out again.
	HoldsAgain
)

// Note returns that of Lapses or HoldsAgain.
func (o Outcome) Note() string {
	if o == HoldsAgain {
		return "holds again: only partial rankings had brought the event back"
	}
	return "no longer holds: the event is reported again by new people, so it is ranked again"
}

// Outcome returns that of the ruling with the Seq c.Ruling.
func (c Change) Outcome() Outcome {
	switch {
	case c.Type != Ruling:
		return NoOutcome
	case c.Note == "":
		return CarriedOut
	case strings.HasPrefix(c.Note, "no longer holds"):
		return Lapses
	case strings.HasPrefix(c.Note, "holds again"):
		return HoldsAgain
	}
	return NotCarriedOut
}
