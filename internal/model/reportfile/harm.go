package reportfile

import (
	"regexp"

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
	case noQuestion.MatchString(words) || notOfPeople.MatchString(words):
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

// chooseHarms makes a call of a row that tells of harm to people.
func (c *choice) chooseHarms() {
	if c.decided[dangerField] {
		return
	}
	for _, cell := range append(answersIn(c.spareOf(asksHarm, asksUrgency, asksWellbeing)), c.harmsBeforeASlash()...) {
		said, remark := answerOf(cell.Text)
		isPlain := said != unclear && remark == ""
		if !tellsOfHarm(cell) && !c.pleads(cell) {
			if !isPlain {
				c.caution("a cell of %.80q is no plain yes or no, so it is left out and makes no call", cell.Column)
			}
			continue
		}
		c.use(dangerField, cell)
		c.cells[dangerField].Text = "yes"
		switch {
		case isPlain:
		case cell.Spare() == asksWellbeing: // whose name would be read as an all-clear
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

func tellsOfHarm(cell table.Cell) bool {
	said, remark := answerToDanger(cell.Text)
	words, perilFollows := table.Words(cell.Text), peril.MatchString(table.Words(laterClauses.FindString(cell.Text)))
	switch count, isCount := table.Number(cell.Text); {
	case table.Missing(cell.Text):
		return false
	case cell.Spare() == asksWellbeing && said == yes:
		return reservation.MatchString(table.Words(remark)) && peril.MatchString(words)
	case cell.Spare() == asksWellbeing:
		return said == no || perilFollows || !noHarm.MatchString(words) && (unsafe.MatchString(words) || peril.MatchString(words))
	case cell.Spare() == asksUrgency, said == yes:
		return said == yes
	case isCount:
		return count > 0
	}
	return said == unclear && (perilFollows || !harmless.MatchString(words))
}
