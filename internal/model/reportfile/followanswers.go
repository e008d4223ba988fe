package reportfile

import (
	"fmt"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// answers returns a cell's text, or one for each member of a survey's repeated group.
func answersIn(cell table.Cell) []string {
	if cell.List == nil {
		return []string{cell.Text}
	}
	return cell.List
}

func tickIf(ticked bool) table.Cell {
	if ticked {
		return table.Cell{Text: "yes"}
	}
	return table.Cell{}
}

// readAnswers makes a call of a row that tells of danger, or of harm to people.
func (d *draft) readAnswers() {
	danger := false
	for _, e := range d.of(questions...) {
		for _, answer := range answersIn(e.Cell) {
			if e.rule.As == as(dangerField) && d.readDanger(e, answer) || e.rule.As != as(dangerField) && d.readHarm(e, answer) {
				danger, e.taken = true, true
			}
		}
	}
	d.cells[dangerField] = tickIf(danger)
}

// isUnsure knows those marks of a missing value by which somebody answers that they cannot tell.
func isUnsure(answer string) bool { return answer == "?" || strings.EqualFold(answer, "unknown") }

func (d *draft) readDanger(e *entry, answer string) bool {
	said, remark := answerToDanger(answer)
	if isUnsure(answer) {
		said = unclear
	}
	if _, isCount := table.Number(answer); said == unclear && !isCount {
		d.caution("%.80q says neither yes nor no, so the row counts as a life in danger; a cell of one word is left out", e.Column)
	}
	// After a no, the column's name would be read as a call.
	if saysMore := remark != "" || said == unclear && strings.ContainsAny(table.Words(answer), " 0123456789"); said != no && saysMore {
		remark = e.name() + ": " + report.Plain(answer)
	}
	d.say(remark)
	return said != no
}

func (d *draft) readHarm(e *entry, answer string) bool {
	said, remark := answerOf(answer)
	needsNoWords := said != unclear && remark == "" || len(d.rules[e.Column]) > 1 && strings.Contains(d.cells[textField].Text, answer)
	if !tellsOfHarm(answer, e.rule.As) && !d.pleads(answer) {
		if !needsNoWords {
			d.caution("a cell of %.80q is no plain yes or no, so it is left out and makes no call", e.Column)
		}
		return false
	}
	switch {
	case needsNoWords:
	case e.rule.As == asSafe: // whose name would be read as an all-clear
		d.say(answer)
	default:
		d.say(e.name() + ": " + report.Plain(answer))
	}
	return true
}

// readTicks leaves "yes" or nothing in the cells of crest's own that are ticked.
func readTicks(cells []table.Cell) (err error) {
	for _, field := range []int{hereField, withdrawsField} {
		cell := cells[field]
		said, remark := answerOf(written(cell))
		if cells[field] = tickIf(said == yes); said == unclear || remark != "" {
			err = fmt.Errorf("%.80q is %.40q: write yes or no, or leave the column out with --column %s=", cell.Column, written(cell), fieldNames[field])
		}
	}
	return err
}
