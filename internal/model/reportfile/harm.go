package reportfile

import (
	"regexp"
	"strings"

	"crest/internal/base/table"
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
	notOfPeople = regexp.MustCompile(`\b(no|not|non|nobody|without|sin|sans) (one |\w+ly )?(` + harmed + `)\b|\b(animals?|pets?|livestock|wildlife|names?|nombres?|ages?|date|code|id|insurance|claim|previous|prior|past)\b`)
	// urgency matches a question that only a yes answers, and safety one that only a no does.
	urgency = regexp.MustCompile(`^((is|this|it|an?|es|una|est|ce|c|une) )*(emergency|urgent|emergencia|urgente|urgencia|urgence)$|\b(immediate|urgent|emergency) (help|assistance) (needed|required)$|\bneeds? (immediate|urgent|emergency) (help|assistance)$`)
	safety  = regexp.MustCompile(`^((is|are|estan?) )?((the|your) )?(` + people + ` )*(safe|unharmed|accounted for|conscious|breathing|a salvo)( now)?$|^((is|are|estan?) )?(` + people + ` )+(ok|okay|alright|bien)$`)
	// harmless matches a whole answer that tells of no harm.
	harmless = regexp.MustCompile(`^(no|none|nobody|not|nil|zero|ninguno|ninguna|nadie|sin|aucun|pas de|unknown|unsure|don t|do not)( (one|se|known?|sure|reported|apparent|applicable|visible|so far|` + harmed + `))*$`)
)

// ownQuestion returns the words of a column's name without those of its survey group.
func ownQuestion(column string) string {
	if parts := surveyGroup.FindStringSubmatch(column); parts != nil {
		column = column[len(strings.Join(parts[1:], "")):]
	}
	return table.NameWords(column)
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
	for _, cell := range answersIn(c.spareOf(asksHarm, asksUrgency, asksWellbeing)) {
		said, remark := answerOf(cell.Text)
		isPlain := said != unclear && remark == ""
		if !tellsOfHarm(cell) {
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
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", cell.Column+": "+cell.Text)
		}
	}
}

func tellsOfHarm(cell table.Cell) bool {
	said, _ := answerToDanger(cell.Text)
	switch count, isCount := table.Number(cell.Text); {
	case table.Missing(cell.Text):
		return false
	case cell.Spare() == asksWellbeing:
		first, _, _ := strings.Cut(table.Words(cell.Text), " ")
		return said == no || first == "no" || first == "not"
	case cell.Spare() == asksUrgency:
		return said == yes
	case isCount:
		return count > 0
	}
	return said == yes || said == unclear && !harmless.MatchString(table.Words(cell.Text))
}
