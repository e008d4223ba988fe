package table

import (
	"errors"
	"slices"
	"strings"
)

var errNoHeader = errors.New("the first rows hold data, and no header stands above them: add a line that names the columns")

// heading is a row that may be the header.
type heading struct {
	// names ends at the last name.
	names  []string
	fields fieldSet
	score  int
}

// newHeading rates a row by the fields that it names. full is true if the row below is as wide.
func (m *matcher) newHeading(cells []string, full bool) heading {
	// Words are no sign of a header, since any row's text may have them.
	h := heading{names: withoutTail(cells), fields: m.fieldsIn(cells, byLastStep)}
	if len(h.names) == 0 {
		return h
	}
	// A title such as "Notes" names a field too, but has no cells below it.
	if h.score = 1 + 2*h.fields.count(); len(h.names) > 1 && full {
		h.score++
	}
	// A row of data may hold a word such as "phone", but a header seldom holds a number.
	if h.score > 1 && m.lacking(h.fields) != nil && countNumbers(h.names) > 0 {
		h.score = 1
	}
	return h
}

func countNumbers(cells []string) (n int) {
	for _, cell := range cells {
		if _, ok := Number(cell); ok {
			n++
		}
	}
	return n
}

// belowData reports whether the heading is likelier a row that happens to hold a word such as "message".
func (h heading) belowData(above [][]string) bool {
	const titles = 2
	as := slices.DeleteFunc(above, func(cells []string) bool {
		return len(withoutTail(cells)) != len(h.names) || slices.Contains(withoutTail(cells), "")
	})
	return h.fields.count() == 1 && len(as) > titles
}

// holdsData is false for an empty row, a repeat of the header, a rule of dashes and a row of HXL hashtags.
func (h heading) holdsData(cells []string, first bool) bool {
	cells = withoutTail(cells)
	hashtags := first && len(cells) > 1 && !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && cell[0] != '#' })
	return !hashtags && !slices.Equal(cells, h.names) && slices.ContainsFunc(cells, func(cell string) bool { return strings.Trim(cell, "-=+:") != "" })
}

// withoutTail leaves out the empty cells at the end of a row.
func withoutTail(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}
