package reportfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// A log that people keep by hand has marks that stand for the cell above.

var (
	dittoSigns = regexp.MustCompile(`^[-–— ]*((("|[“”„‟″〃＂↑^]|''|,,|’’|´´) *)+|\|\||//)[-–— ]*$|^(?i:- ?do ?-|do\.)$`)
	// markEnds finds where a mark ends and a remark begins, as in "ditto, and a baby".
	markEnds = regexp.MustCompile(` *([,;+(:]| [-–—] | (and|but|plus|with) )`)
	// numberAndDitto matches a house on the street above.
	numberAndDitto = regexp.MustCompile(`^(\d+\pL?)\b +(.+)$`)
	firstNumberOf  = regexp.MustCompile(`^\d+\pL?\b`)
)

// longestMark is in bytes.
const longestMark = 48

// splitMark parts a cell into what may be a mark, and the house number before it or the remark after it.
func splitMark(cell string) (number, mark, remark string) {
	if len(cell) <= longestMark && dittoSigns.MatchString(cell) {
		return "", cell, ""
	}
	if parts := numberAndDitto.FindStringSubmatch(cell); parts != nil && len(cell) <= longestMark {
		return parts[1], parts[2], ""
	}
	if dittoAndWords(cell) {
		return "", cell, cell[len(Ditto):]
	}
	if !strings.ContainsAny(cell, ",;+(: ") {
		return "", cell, ""
	}
	if end := markEnds.FindStringIndex(cell[:min(len(cell), longestMark)]); end != nil {
		return "", cell[:end[0]], cell[end[0]:]
	}
	return "", cell, ""
}

// dittoAndWords reports whether a cell is the word ditto with others straight after it. That may be a remark, or a name such as "Ditto Landing",
// so the whole cell is a mark of its own, which the user decides.
func dittoAndWords(cell string) bool {
	word, _, more := strings.Cut(cell, " ")
	if !more || !strings.EqualFold(word, Ditto) {
		return false
	}
	end := markEnds.FindStringIndex(cell)
	return end == nil || end[0] != len(word)
}

// guessMark returns the mark that a cell has, with Ditto or Undecided, or else nothing.
func guessMark(cell string) (mark, is string) {
	if dittoAndWords(cell) {
		return cell, Undecided
	}
	_, mark, _ = splitMark(cell)
	if len(mark) > longestMark || strings.TrimSpace(mark) == "" {
		return "", ""
	}
	switch words := table.Words(mark); {
	case mark == cell && slices.Contains([]string{`""`, "'", "’", "="}, mark): // which programs write too
		return mark, Undecided
	case dittoSigns.MatchString(mark), ofCell().Ditto.MatchString(words):
		return mark, Ditto
	case mark == cell && ofCell().MaybeDitto.MatchString(words), ofCell().OtherRow.MatchString(words):
		return mark, Undecided
	}
	return "", ""
}

// dittos takes a file's rows in turn, and writes out their ditto marks.
type dittos struct {
	marks, rows []Verdict
	above       map[string]table.Cell
}

// newDittos returns nil if the mapping has none.
func newDittos(m *Mapping) *dittos {
	if !slices.ContainsFunc(slices.Concat(m.Marks, m.Rows), func(v Verdict) bool { return v.Is == Ditto }) {
		return nil
	}
	return &dittos{marks: m.Marks, rows: m.Rows, above: map[string]table.Cell{}}
}

func (d *dittos) writeOut(row table.Row) {
	runsOn := len(d.rows) > 0 && verdictOn(d.rows, nameOfRow(labelsOf(row.All))) == Ditto
	for i, cell := range row.All {
		if above := d.above[cell.Column]; runsOn && !cell.Filled() && above.Filled() {
			row.All[i] = above
		}
		number, mark, remark := splitMark(cell.Text)
		if cell.Text == "" || verdictOn(d.marks, mark) != Ditto {
			continue
		}
		row.All[i].Mark = cell.Text
		switch above := d.above[cell.Column]; {
		case above.Err != nil:
			row.All[i] = above
		case number != "" && !houseAddress.MatchString(above.Text): // as in 14 " of water
		case number != "":
			row.All[i].Text = firstNumberOf.ReplaceAllLiteralString(above.Text, number)
		case above.Text == "":
			row.All[i].Text, row.All[i].Err = "", softError{fmt.Errorf("%.80q is %.40q, and the cell above is empty or cannot be read: write it out", cell.Column, cell.Text)}
		default:
			row.All[i].Text = above.Text + remark
		}
	}
	clear(d.above)
	for _, cell := range row.All {
		d.above[cell.Column] = cell
	}
}
