package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// A form may ask whether people are hurt, or safe, and never use the word danger. Such a column is like any other spare one
// wherever its answer is harmless, so that it changes the ids of only the rows that it makes calls.

const (
	harmed = `hurt|injured|injury|injuries|wounded|casualty|casualties|bleeding|unconscious|unresponsive|drowning|stranded|` +
		`herid[oa]s?|lesionad[oa]s?|inconscientes?|blessee?s?|feridos?` //nolint:misspell // Spanish
	people = `(you|we|they|anyone|anybody|someone|somebody|everyone|everybody|all|people|persons?|patient|victim|family|household|alguien|todos|personas?)`
)

var (
	// harmWords matches a question that a yes, a count or a description answers.
	harmWords = regexp.MustCompile(`\b(` + harmed + `|not breathing|medical emergency|emergencia medica|urgence medicale|` +
		`(needs?|requires?|necesitan?|requieren?|besoin d) (\w+ )?(ambulance|ambulancia|doctor|medical (help|attention|care|aid|assistance))|` +
		`(ambulance|medical (help|attention|care|aid|assistance)) (needed|required|requested)|` +
		people + ` (\w+ )?(stuck|buried|dying)|(anyone|anybody|someone|somebody) missing)\b`)
	// notOfPeople matches a name with such a word that asks something else.
	notOfPeople = regexp.MustCompile(`\b(no|not|non|nobody|without|free of|sin|sans) (one |\w+ly )?(` + harmed + `)\b|\b(animals?|pets?|livestock|wildlife|stranded (vehicles?|cars?)|filed|names?|nombres?|ages?|date|code|id|insurance|claim|previous|prior|past)\b`)
	// urgency matches a question that only a yes answers, and safety one that only a no does.
	urgency = regexp.MustCompile(`^((is|this|it|an?|es|una|est|ce|c|une) )*(emergency|urgent|emergencia|urgente|urgencia|urgence)$|\b(immediate|urgent|emergency) (help|assistance) (needed|required)$|\bneeds? (immediate|urgent|emergency) (help|assistance)$`)
	safety  = regexp.MustCompile(`^((is|are|estan?) )?((the|your) )?((` + people + `|and|your) )*(safe|unharmed|accounted for|conscious|breathing|a salvo)(( right)? now)?$|^((is|are|estan?) )?(` + people + ` )+(ok|okay|alright|bien)$`)
	// harmless matches a whole answer that tells of no harm.
	harmless = regexp.MustCompile(`^(no|nope|negative|none|nobody|not|nil|zero|0|ningun[oa]?|nadie|sin|aucun|pas de|unknown|desconocido|unsure|don t|do not|un(injured|hurt|harmed))` +
		`( (one|is|are|was|were|got|hay|hubo|se|known?|sure|reported|apparent|applicable|visible|so far|problems?|(just |only )?property damage( only)?|` + harmed + `))*$|` +
		`^(` + people + ` )+((is|are|estan?) )?(fine|ok|okay|safe|well|bien)$`)
	// unsafe matches an answer that denies a safety.
	unsafe = regexp.MustCompile(`^(no|not)\b|\b(not (\w+ )?(safe|ok|okay)|unsafe|in danger|en peligro)\b`)
	// noHarm matches a whole answer that denies a harm, or tells of its end.
	noHarm = regexp.MustCompile(`^(no|not|nobody|no one|sin) ((is|was) )?(problems?|` + harmed + `)$|^((` + people + `|i|have|has|ve|just|already) )*(were|was|been|got)( all)? rescued$`)
	// laterClauses matches what follows an answer's first stop, which its first words do not deny.
	laterClauses = regexp.MustCompile(`([,;:.–—]| -|- ).+`)
	// abbreviatedNumber matches the "No." of "No. injured".
	abbreviatedNumber = regexp.MustCompile(`(?i)^no\. `)
)

// ownQuestion returns the words of a column's name without those of its survey group.
func ownQuestion(column string) string {
	_, question := splitGroup(abbreviatedNumber.ReplaceAllString(column, ""))
	return table.NameWords(question)
}

// sortOfHarm returns the sort of a column that asks about harm, or 0.
func sortOfHarm(column string) int {
	switch words := ownQuestion(column); {
	case isNoQuestion(words) || notOfPeople.MatchString(words):
		return 0
	case harmWords.MatchString(words):
		return asksHarm
	case urgency.MatchString(words):
		return asksUrgency
	case safety.MatchString(words):
		return asksWellbeing
	}
	return 0
}

var (
	// goesOn splits a question from the request that follows it, as in "Are you trapped? If yes, give details".
	goesOn = regexp.MustCompile(`(?i)^([^?]+?)(?:[?.,;:-]+ +(?:if (?:yes|so|not?)|please|por favor|si (?:es|s[ií]|oui))(?:\PL.*)?|\? +[^/]+|\?)$`)
	// openQuestion matches one that no yes answers.
	openQuestion = regexp.MustCompile(`^(what|where|when|which|why|how|que|donde|cuando|cual|como)\b`)
)

// sortOfOpening returns the sort of the question about harm or danger with which a column's name begins, or 0.
func sortOfOpening(column string) int {
	parts := goesOn.FindStringSubmatch(column)
	if parts == nil || openQuestion.MatchString(ownQuestion(parts[1])) {
		return 0
	}
	switch sort := sortOfName(parts[1]+"?", true); sort {
	case asksDanger: // whose answers may be the details alone
		return asksHarm
	case asksSafety:
		return 0
	default:
		return sort
	}
}

// harmAnswer is a cell, and the sort of question that it answers.
type harmAnswer struct {
	table.Cell
	sort int
}

// harmAnswers includes the text's own cells, since a question that asks for details is taken for the text.
func (c *choice) harmAnswers() (answers []harmAnswer) {
	for _, cell := range answersIn(c.spareOf(asksHarm, asksUrgency, asksWellbeing)) {
		answers = append(answers, harmAnswer{cell, cell.Spare()})
	}
	for _, cell := range c.harmsBeforeASlash() {
		answers = append(answers, harmAnswer{cell, asksHarm})
	}
	for _, cell := range answersIn(slices.Concat(c.offered[textField].All(), c.offered[notesField].All())) {
		if !strings.ContainsAny(cell.Column, "? ") {
			continue
		}
		if sort := sortOfOpening(cell.Column); sort != 0 {
			answers = append(answers, harmAnswer{cell, sort})
		}
	}
	return answers
}

// chooseHarms makes a call of a row that tells of harm to people.
func (c *choice) chooseHarms() {
	if c.decided[dangerField] {
		return
	}
	for _, answer := range c.harmAnswers() {
		cell, inText := answer.Cell, c.isTaken(answer.Cell) && answer.Spare() == 0
		said, remark := answerOf(cell.Text)
		isPlain := said != unclear && remark == ""
		if !tellsOfHarm(cell, answer.sort) && !c.pleads(cell) {
			if !isPlain && !inText {
				c.caution("a cell of %.80q is no plain yes or no, so it is left out and makes no call", cell.Column)
			}
			continue
		}
		c.use(dangerField, cell)
		c.cells[dangerField].Text = "yes"
		switch {
		case isPlain, inText:
		case answer.sort == asksWellbeing: // whose name would be read as an all-clear
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", cell.Text)
		default:
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", cell.Column+": "+report.Plain(cell.Text))
		}
	}
}

// pleads reports whether an answer's own words are a call, whatever yes or no they begin with.
func (m mapping) pleads(cell table.Cell) bool {
	switch said, remark := answerToDanger(cell.Text); {
	case m.isCall == nil:
		return false
	case said == unclear:
		return !harmless.MatchString(table.Words(cell.Text)) && m.isCall(cell.Text)
	default: // "We are all inside" is a plea only without the answer that it follows.
		return remark != "" && m.isCall("Nobody is hurt, "+remark)
	}
}

func tellsOfHarm(cell table.Cell, sort int) bool {
	said, remark := answerToDanger(cell.Text)
	words, perilFollows := table.Words(cell.Text), peril.MatchString(table.Words(laterClauses.FindString(cell.Text)))
	switch count, isCount := table.Number(cell.Text); {
	case table.Missing(cell.Text):
		return false
	case sort == asksWellbeing && said == yes:
		return reservation.MatchString(table.Words(remark)) && peril.MatchString(words)
	case sort == asksWellbeing:
		return said == no || perilFollows || !noHarm.MatchString(words) && (unsafe.MatchString(words) || peril.MatchString(words))
	case sort == asksUrgency, said == yes:
		return said == yes
	case isCount:
		return count > 0
	}
	return said == unclear && (perilFollows || !harmless.MatchString(words))
}
