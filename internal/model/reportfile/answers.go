package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// answer is what a cell says to a question of yes or no.
type answer int

const (
	unclear answer = iota
	no
	yes
)

var (
	yeses = strings.Fields("true yes y t 1 -1 x on checked si oui wi verdadero vrai ✓ ✔ ☑ ✅")
	noes  = strings.Fields("false no n f 0 off unchecked non falso faux ☐")
)

// answerOf also returns what follows a yes, as in "Yes - 2 people". A no with a remark is unclear.
func answerOf(cell string) (said answer, remark string) {
	if table.Missing(cell) {
		return no, ""
	}
	first, remark := strings.TrimSpace(cell), ""
	if end := strings.IndexAny(first, " ,;:("); end > 0 {
		first, remark = first[:end], strings.Trim(first[end:], " ,;:-–—()")
	}
	first = strings.TrimSuffix(strings.TrimRight(first, ".!\uFE0F"), ".0")
	is := func(word string) bool { return word == first || word == table.Words(first) }
	switch {
	case slices.ContainsFunc(yeses, is):
		return yes, remark
	case slices.ContainsFunc(noes, is) && remark == "":
		return no, ""
	}
	return unclear, ""
}

var (
	// denial matches the words of a whole answer that denies a danger. "No idea" and "No way out" are none.
	denial = regexp.MustCompile(`^(no|not|none|nobody|no one|noone|sin|nadie|ninguno|aucun|pas de|personne)` +
		`( (is|are|in|at|en|a|any|immediate|current|currently|life|lives|to|danger|risk|threat|threatening|peligro|riesgo|now|right|present|this|the|time|moment))*$`)
	// noThenRemark splits a no from what follows it after a stop.
	noThenRemark = regexp.MustCompile(`^(\pL+) *(?:[,;:.(/|–—]| -|- )(.*)$`)
	// reservation matches a remark that takes back some of a no.
	reservation = regexp.MustCompile(`\b(but|except|unless|though|although|however|yet|yes|si|oui|maybe|may|might|could|possibly|probably|think|hope|sure|unsure|know|unknown|unclear|unconfirmed|pero|mais|quizas?|se)\b`)
	// peril matches a remark that speaks of harm to people, and negated one that begins by denying it.
	peril   = regexp.MustCompile(`\b(trap|stuck|strand|injur|hurt|bleed|missing|unconscious|drown|rescue|help|inside|atrapad|herid|ayuda|piege|blesse)`)
	negated = regexp.MustCompile(`^(no|not|none|nobody|nadie|sin|aucun|pas)( \w+){1,3}$`)
)

// answerToDanger is answerOf for a question that people answer in their own words.
func answerToDanger(cell string) (said answer, remark string) {
	if said, remark = answerOf(cell); said != unclear {
		return said, remark
	}
	if strings.Contains(cell, "?") {
		return unclear, ""
	}
	if denial.MatchString(table.Words(cell)) {
		return no, ""
	}
	parts := noThenRemark.FindStringSubmatch(strings.TrimSpace(cell))
	if parts == nil || !slices.Contains(noes, table.Words(parts[1])) {
		return unclear, ""
	}
	remark = strings.Trim(parts[2], " ()")
	switch words := table.Words(remark); {
	case slices.Contains(noes, words), denial.MatchString(words):
		return no, ""
	case reservation.MatchString(words), peril.MatchString(words) && !negated.MatchString(words):
		return unclear, ""
	}
	return no, remark
}

// chooseAnswers leaves "yes" or nothing in the cells that answer a question.
func (c *choice) chooseAnswers() {
	danger := c.offered[dangerField]
	c.cells[dangerField] = table.Cell{}
	danger.Use(dangerField)
	for _, cell := range slices.Concat(danger.All(), c.otherDangers()) {
		c.use(dangerField, cell)
		said, remark := answerToDanger(written(cell))
		if said != no {
			c.cells[dangerField].Text = "yes"
		}
		hasWords := remark != "" || said == unclear && strings.Contains(table.Words(written(cell)), " ")
		if said == unclear {
			c.unclearDanger = cell.Column
			c.caution("%.80q says neither yes nor no, so the row counts as a life in danger; a cell of one word is left out", cell.Column)
		}
		// After a no, the column's name would be read as a call.
		if said != no && hasWords {
			remark = cell.Column + ": " + written(cell)
		}
		c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", remark)
	}
	c.chooseHarms()
	for _, field := range []int{hereField, withdrawsField} {
		cell := c.cells[field]
		c.cells[field] = table.Cell{}
		switch said, remark := answerOf(written(cell)); {
		case said == unclear || remark != "":
			c.bad = cmp.Or(c.bad, fmt.Errorf("%.80q is %.40q: write yes or no, or leave the column out with --column %s=", cell.Column, written(cell), fields[field].Name))
		case said == yes:
			c.cells[field].Text = "yes"
		}
	}
}
