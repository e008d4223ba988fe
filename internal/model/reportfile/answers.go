package reportfile

import (
	"cmp"
	"fmt"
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

// chooseAnswers leaves "yes" or nothing in the cells that answer a question.
func (c *choice) chooseAnswers() {
	danger := c.offered[dangerField]
	c.cells[dangerField] = table.Cell{}
	danger.Use(dangerField)
	for _, cell := range danger.All() {
		c.use(dangerField, cell)
		said, remark := answerOf(written(cell))
		if said != no {
			c.cells[dangerField].Text = "yes"
		}
		if said == unclear {
			c.unclearDanger = cell.Column
			c.caution("%.80q says neither yes nor no, so the row counts as a life in danger, and the cell's words are left out", cell.Column)
		}
		if remark != "" {
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", cell.Column+": "+written(cell))
		}
	}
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
