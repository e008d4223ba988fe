package train

import (
	_ "embed" // for the settled readings
	"errors"
	"fmt"
	"strings"

	"crest/internal/model/plight"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/sense"
)

//go:embed settled/readings.txt
var settledReadings string

//go:embed settled/pairs.txt
var settledPairs string

// Settled is a reading that no model may get wrong: a message with its label, or what it does to an earlier report.
type Settled struct {
	Message
	after *earlier
}

// AllSettled returns those in settled/, and that each entry of the lexicon means its kind.
func AllSettled() (all []Settled, _ error) {
	messages, messagesErr := Parse(settledReadings)
	for _, m := range messages {
		all = append(all, Settled{Message: m})
	}
	talks, err := parseTalks(settledPairs)
	for _, talk := range talks {
		for _, first := range talk.Reports {
			text, ticked := strings.CutPrefix(first, "!")
			for _, reply := range talk.Replies {
				for _, reply.Text = range everyChoice(reply.Text) {
					all = append(all, Settled{reply.label(), &earlier{text: text, ticked: ticked, ends: reply.Says.ends()}})
				}
			}
		}
	}
	for _, k := range rules.Default().Lexicon.Kinds {
		entry := func(format string, words []string) {
			for _, word := range words {
				all = append(all, Settled{Message: Message{Text: fmt.Sprintf(format, word), Kinds: sense.SetOf(k.Name), Maybe: anyKind, MaybeDanger: true}})
			}
		}
		entry("%s", k.Words)
		entry("%s destroyed", k.Things)
		entry("we need %s", k.Supplies)
		if len(k.Signs) > 0 {
			entry("%s "+k.Signs[0], k.Subjects)
		}
	}
	return all, errors.Join(messagesErr, err)
}

// everyChoice returns each way to fill in a text's slots.
func everyChoice(text string) (all []string) {
	before, rest, hasSlot := strings.Cut(text, "{")
	if !hasSlot {
		return []string{text}
	}
	choices, after, _ := strings.Cut(rest, "}")
	for choice := range strings.SplitSeq(choices, "/") {
		all = append(all, everyChoice(before+choice+after)...)
	}
	return all
}

func (s *Settled) lesson() lesson {
	if s.after != nil {
		return lesson{Message: s.Message, earlier: []earlier{*s.after}}
	}
	exact := s.Message
	exact.Not |= anyKind &^ (exact.Kinds | exact.Maybe)
	return lesson{Message: exact}
}

// Misreads says how a settled reading is read wrongly, if it is.
func (j *Judge) Misreads(s Settled) string {
	f, names := j.read(s.Text, s.Tags)
	if s.after != nil {
		if first := j.reader.Extract(s.after.report(), nil); f.Ends(first.Trouble()) != s.after.ends {
			return fmt.Sprintf("%q, which is %v, ends %q: %t", s.Text, f.Stance, s.after.text, !s.after.ends)
		}
		return ""
	}
	kinds, dying := sense.SetOf(names...), f.Plight.Signs&plight.Dying != 0
	rightStance := (f.Stance == feature.Happening) == (s.Stance == Trouble) && (f.Stance == feature.Disputing) == (s.Stance == Dispute)
	rightKinds := s.Kinds&^kinds == 0 && kinds&^(s.Kinds|s.Maybe&^s.Not) == 0
	rightDanger := (f.Danger == s.Danger || s.MaybeDanger) && (dying || !s.Dying) && (!dying || !s.Steady)
	rightReach := f.Over.Retracts() == s.Closes && (!s.Closes || f.Over.News.Recants == s.Recants) || !s.Closes && !s.Specific
	if (rightStance || s.Stance == Unlabelled) && rightKinds && rightDanger && rightReach {
		return ""
	}
	return fmt.Sprintf("%q %v, a %s, is read as %v %v, danger %t, dying %t, closes %t", s.Text, s.Tags, s.Stance, f.Stance, names, f.Danger, dying, f.Over.Retracts())
}
