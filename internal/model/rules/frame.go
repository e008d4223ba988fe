package rules

import (
	"time"

	"crest/internal/base/entries"
)

// Frame returns what a cloudlet needs of r beside a vocabulary: the settings, the
// kinds and facilities without their words, the sites, the carried runs, and the rulings that mute a
// reporter or close reports. It is small, so it travels with a question.
func (r *Rules) Frame() entries.Set {
	frame := Rules{Settings: r.Timing(), Sites: r.Sites, Carried: r.Carried}
	for _, k := range r.Lexicon.Kinds {
		frame.Lexicon.Kinds = append(frame.Lexicon.Kinds, Kind{Name: k.Name, Label: k.Label, Weight: k.Weight, Related: k.Related})
	}
	for _, f := range r.Lexicon.Facilities {
		frame.Lexicon.Facilities = append(frame.Lexicon.Facilities, Synonyms{Name: f.Name, ExtentM: f.ExtentM})
	}
	for _, ruling := range r.InForce() {
		if ruling.Action == Mute || ruling.closes() {
			frame.Rulings = append(frame.Rulings, ruling)
		}
	}
	return frame.placelessEntries()
}

// Rules returns rules that hold only the vocabulary.
func (v *Vocabulary) Rules() *Rules { return v.rules }

// Entries returns the whole vocabulary, in the form that travels.
func (v *Vocabulary) Entries() entries.Set { return v.rules.Entries() }

func (r Ruling) closes() bool { return r.Action == Resolve || r.Action == MarkFalse }

// ClosedAt returns, by Seq, when each resolve and mark-false in force was made, if
// that was within an epoch's window.
func (r *Rules) ClosedAt(epoch int64) map[uint64]time.Time {
	s, closed := r.Settings, map[uint64]time.Time{}
	for _, ruling := range r.InForce() {
		at := ruling.At.UnixMilli()
		if ruling.closes() && (s.Window == WindowAll || at > s.End(epoch-int64(s.Window)).UnixMilli()) {
			closed[ruling.Seq] = time.UnixMilli(at)
		}
	}
	return closed
}
