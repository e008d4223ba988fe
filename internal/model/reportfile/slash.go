package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// A slash means "or" in "Injuries/Deaths", and ends a survey's group in "injuries/photo_taken".
// The file's other names help to tell which.

// slashReading is how a name is read that speaks of harm only before its slash.
type slashReading int

const (
	asGroup slashReading = iota
	asQuestion
	eitherWay
)

var (
	// section matches the name of a part of a form.
	section = regexp.MustCompile(`\b(survey|assessment|report|section|group|grp|form|questions|info|information|check|checklist|evaluacion|encuesta|seccion|grupo|groupe)\b`) //nolint:misspell // Spanish
	// noSubject matches a question that means nothing without its group, as in "injuries/how_many".
	noSubject = regexp.MustCompile(`^((` + people + `|any|yes|count|total|number|num|of|how|many|adults?|children|elderly|men|women|cuant[oa]s|combien)( |$))+$`)
	// wholeQuestion matches one that needs no words before it, and choiceOfNone a survey's choice such as "No one".
	wholeQuestion = regexp.MustCompile(`^(is|are|was|were|do|does|did|has|have|can|what|where|when|which|who|how|hay|tiene|que|donde) \w+ \w`)
	choiceOfNone  = regexp.MustCompile(`^(no|not|none|nobody|nadie|ningun[oa]?|sin|aucun|unknown|unsure|don t|do not)\b`)
)

func (m mapping) readSlash(column string) slashReading {
	group, question := splitGroup(column)
	if group == "" {
		return asGroup
	}
	parent := group[:len(group)-1]
	before := strings.TrimSpace(parent[strings.LastIndexByte(parent, '/')+1:])
	asked, words, sort := table.NameWords(before), table.NameWords(question), sortOfSpare(before, true)
	// A survey's "select many" has a column for each choice, beside one with the whole answer.
	isChoice := slices.Contains(m.names, parent) && m.survey || choiceOfNone.MatchString(words) || harmless.MatchString(words)
	asksElse := section.MatchString(asked) || noQuestion.MatchString(words) || notOfPeople.MatchString(words)
	hasSiblings := slices.ContainsFunc(m.names, func(name string) bool { return strings.HasPrefix(name, group) && !strings.HasPrefix(name, column) })
	switch {
	case sort != asksDanger && sort != asksHarm && sort != asksUrgency, isChoice, asksElse:
		return asGroup
	case sort != asksUrgency && (noSubject.MatchString(words) || strings.HasSuffix(before, "?") && !wholeQuestion.MatchString(words)):
		return asQuestion
	case !strings.HasSuffix(group, "/"), strings.Contains(column, "_"), wholeQuestion.MatchString(words):
		return asGroup
	case hasSiblings && (m.survey || column == strings.ToLower(column) && !strings.Contains(column, " ")):
		return asGroup
	case hasSiblings, m.survey, sort == asksUrgency:
		return eitherWay
	}
	return asQuestion
}

// harmsBeforeASlash returns the answers that tell of harm under such a name, and refuses the file if the name or the answer is in doubt.
func (c *choice) harmsBeforeASlash() (answers []table.Cell) {
	for _, cell := range answersIn(c.spareOf(other, response)) {
		reading, known := c.slashes[cell.Column]
		if !known {
			reading = c.readSlash(cell.Column)
		}
		if reading == asGroup || !tellsOfHarm(cell, asksHarm) && !c.pleads(cell) {
			continue
		}
		said, _ := answerOf(cell.Text)
		_, isCount := table.Number(cell.Text)
		switch isClear := said == yes || isCount || peril.MatchString(table.Words(cell.Text)) || c.pleads(cell); {
		case reading == asQuestion && isClear:
			answers = append(answers, cell)
		case reading == asQuestion || isClear:
			c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("%.40[2]q under %.80[1]q may mean a life in danger: if so, write \"or\" for the slash, and otherwise take out the words before it; "+
				"or name the only column that makes calls with --column danger=NAME, or none with --column danger=", cell.Column, cell.Text))
		}
	}
	return answers
}
