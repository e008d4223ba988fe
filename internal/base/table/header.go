package table

import (
	"errors"
	"slices"
	"strings"
	"unicode"
)

// maxTitles is how many filled lines may stand above a header.
const maxTitles = 20

var errNoHeader = errors.New("the first rows hold data, and no header stands above them: add a line that names the columns, or remove the rows above the header")

// heading is a row that may be the header.
type heading struct {
	// names ends at the last name.
	names []string
	// groups holds the cell that spans each name from above, if any does.
	groups []string
	// known counts the names that are in Schema.Known.
	known  int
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
	// A title such as "Notes" names a field too, but has no cells below it, and a row of groups has gaps.
	if h.score = 1 + 2*h.fields.count(); len(h.names) > 1 && full && !slices.Contains(h.names[1:], "") {
		h.score++
	}
	// A row of data may hold a word such as "phone", but a header seldom holds a number.
	if h.score > 1 && m.lacking(h.fields) != nil && countNumbers(h.names) > 0 {
		h.score = 1
	}
	for _, name := range h.names {
		if _, known := m.schema.Known[name]; known {
			h.known++
		}
	}
	h.score += h.known * 2 * (len(m.schema.Fields) + 1)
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

// headerAt returns which of a file's first rows is the header, given the one that names the most fields.
func (m *matcher) headerAt(rows [][]string, line int, best heading) int {
	if best.known > 0 {
		return line
	}
	if first := m.firstHeader(rows[:line], best); first >= 0 {
		line = first
	}
	for lower := line + 1; lower < min(len(rows), line+maxTitles); lower++ {
		switch cells := withoutTail(rows[lower]); {
		case m.isTitle(rows[line:lower], cells, rows[lower+1:]):
			line = lower
		case len(cells) > 0 && !m.isCaption(cells):
			return line
		}
	}
	return line
}

// isCaption knows a line of a title such as "Date,2026-09-14".
func (m *matcher) isCaption(cells []string) bool {
	return len(cells) == 2 && (isLabel(cells[0]) || m.lookUp(cells[0], byName) != nil)
}

// isTitle reports whether the first of the rows above is a title or a row of groups, since
// the given row is the header. A first row of answers such as "Text" and "Mobile" is none.
func (m *matcher) isTitle(above [][]string, row []string, below [][]string) bool {
	upper := withoutTail(above[0])
	fields, fieldsAbove := m.fieldsIn(row, byWords), m.fieldsIn(upper, byWords)
	if len(row) < 2 || slices.ContainsFunc(row, isValue) || m.lacking(fields) != nil || fields.count() <= fieldsAbove.count() {
		return false
	}
	if m.onlyNames(row) || fields.count() > fieldsAbove.count()+1 {
		return true
	}
	standsApart := len(above) > 1
	hasGroups := len(slices.Compact(slices.Clone(upper))) < len(upper)
	headsValues := len(below) > 0 && slices.ContainsFunc(below[0], isValue)
	return (standsApart || headsValues) && m.fieldsIn(row, byLastStep).count() > 1 || hasGroups && headsValues
}

// firstHeader takes the rows above the best heading. It returns the first of them that is
// a header too, or -1: the best is then a row of answers, or the header of a second file.
func (m *matcher) firstHeader(above [][]string, best heading) int {
	for line, cells := range above {
		names := withoutTail(cells)
		if len(names) == 0 || isLabel(names[0]) || slices.ContainsFunc(names, isValue) {
			continue
		}
		// The upper row of a header of two has gaps, and lies right above the lower.
		fields, adjacent := m.fieldsIn(names, byWords), line == len(above)-1
		outranks := countFilled(names) >= countFilled(best.names) || slices.ContainsFunc(best.names, isValue) || fields.count() > 1 && !adjacent
		if m.lacking(fields) == nil && outranks || len(names) > 1 && !adjacent && best.isRepeatedBy(names) {
			return line
		}
	}
	return -1
}

func countFilled(cells []string) (n int) {
	for _, cell := range cells {
		if cell != "" {
			n++
		}
	}
	return n
}

// isValue knows a number, a date or a phone number, which no column is named.
func isValue(cell string) bool {
	digits := 0
	for _, r := range cell {
		if unicode.IsDigit(r) {
			digits++
		}
	}
	return 2*digits > len(cell)
}

// isLabel knows the start of a title such as "Subject:,Floods".
func isLabel(cell string) bool { return strings.HasSuffix(cell, ":") }

// titles returns the filled rows above the heading, or errNoHeader if they look like data.
func (m *matcher) titles(h heading, above [][]string) (titles []string, err error) {
	const maxRowlike = 4
	rowlike, touches := 0, false
	for _, cells := range above {
		cells = withoutTail(cells)
		isRowlike := len(cells) > 1 && !isLabel(cells[0])
		if isPair := len(cells) == 2 && len(h.names) > 2; isRowlike && !isPair {
			rowlike++
		}
		touches = countFilled(cells) >= countFilled(h.names) && (isRowlike || len(cells) == 1 && len(titles) > 0) && !h.isCompletedBy(cells)
		if len(cells) > 0 {
			titles = append(titles, strings.Join(cells, " "))
		}
	}
	if touches && h.known < 2 && !m.isSurelyHeader(h.names) || rowlike > maxRowlike || len(titles) > maxTitles {
		return nil, errNoHeader
	}
	return titles, nil
}

// isCompletedBy reports whether the row above is the upper half of the header: it has the codes that the heading spells out, or the names for its gaps.
func (h heading) isCompletedBy(upper []string) bool {
	filledGaps := 0
	for i, name := range h.names {
		if name == "" && cellAt(upper, i) != "" {
			filledGaps++
		}
	}
	return !slices.ContainsFunc(upper, startsWithNumber) && (filledGaps > 1 || heading{names: upper}.isSpeltOutBy(h.names))
}

// renames reports whether a row below the heading is another header, as where two files were joined.
// It is if it repeats most of the names, or is mostly names of fields. first is true of the row next to it.
func (m *matcher) renames(h under, cells []string, first bool) bool {
	cells = withoutTail(cells)
	if slices.ContainsFunc(cells, isValue) || len(cells) < 2 && (!first || len(h.names) > 1) {
		return false
	}
	isLoneName := len(cells) == 1 && m.lacking(m.fieldsIn(cells, byName)) == nil
	if first && h.isSpeltOutBy(cells) && m.keepsFields(h.names, cells) {
		return true
	}
	return h.isRepeatedBy(cells) && m.keepsFields(h.names, cells) || m.onlyNames(cells) || isLoneName || m.interrupts(h.last, cells)
}

// keepsFields tells a header from a row whose ticks repeat their labels: that has data where the header names its fields.
func (m *matcher) keepsFields(names, cells []string) bool {
	had := m.fieldsIn(names, byWords)
	kept := m.fieldsIn(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool {
		return !slices.Contains(names, cell) && m.meanings(cell, false, byLastStep) == nil
	}), byWords)
	return had == 0 || m.lacking(kept) == nil && 2*kept.count() >= had.count() || 2*(kept&had).count() > had.count()
}

// interrupts reports whether a row has names where the row above has numbers, and several of them are fields'.
func (m *matcher) interrupts(above, cells []string) bool {
	if len(cells) < 3 || slices.Contains(cells, "") || slices.ContainsFunc(cells, startsWithNumber) {
		return false
	}
	numbers := len(slices.DeleteFunc(slices.Clone(above), func(cell string) bool { return !startsWithNumber(cell) }))
	if numbers == 0 {
		return false
	}
	named := m.fieldsIn(cells, byWords).count()
	return named > 2 && 2*named > len(cells) || numbers > 1 && named > 1 && m.fieldsIn(cells, byLastStep) != 0 && 3*named > len(cells)
}

// startsWithNumber knows a time, a phone number and most addresses.
func startsWithNumber(cell string) bool {
	return isValue(cell) || cell != "" && unicode.IsDigit(rune(cell[0]))
}

// isRepeatedBy reports whether a row has most of the heading's names, or is mostly made of them.
func (h heading) isRepeatedBy(cells []string) bool {
	repeated := map[string]bool{}
	for _, cell := range cells[:min(len(cells), sampleRows)] {
		if cell != "" && slices.ContainsFunc(h.names, func(name string) bool { return strings.EqualFold(name, cell) }) {
			repeated[cell] = true
		}
	}
	return 2*len(repeated) > min(len(cells), len(h.names), sampleRows)
}

// isSpeltOutBy knows the second header of a survey's export, which has the questions below their codes, and "Start Date" below "StartDate".
func (h heading) isSpeltOutBy(cells []string) bool {
	const least = 3
	respelt := 0
	for i, name := range h.names {
		if cell := cellAt(cells, i); len(cell) > len(name) && fold(cell) == fold(name) {
			respelt++
		}
	}
	return respelt >= least
}

// isSurelyHeader reports whether a row names more fields than any row of answers does.
func (m *matcher) isSurelyHeader(cells []string) bool {
	fields := m.fieldsIn(cells, byWords)
	return m.onlyNames(cells) || fields.count() > 2 && m.lacking(fields) == nil && !slices.ContainsFunc(cells, isValue)
}

// onlyNames reports whether several cells each name a field, and have what rows need.
func (m *matcher) onlyNames(cells []string) bool {
	unknown := slices.ContainsFunc(cells, func(cell string) bool { return m.lookUp(cell, byName) == nil })
	return len(cells) > 1 && !unknown && m.lacking(m.fieldsIn(cells, byName)) == nil
}

// under is the header that the next row stands under.
type under struct {
	heading
	header []*column
	// next is the line below it.
	next int
	// last is the latest row of data.
	last []string
}

func (m *matcher) under(h heading, next int) under {
	return under{heading: h, header: m.header(h), next: next}
}

// take reports whether a row holds data. A row that is a header replaces u.
func (u *under) take(m *matcher, cells []string, line, span int) bool {
	first := line == u.next
	if !u.holdsData(cells, first) {
		return false
	}
	if m.renames(*u, cells, first) {
		*u = m.under(heading{names: withoutTail(cells)}, line+span)
		return false
	}
	u.last = cells
	return true
}

// holdsData is false for an empty row, a repeat of the header, a rule of dashes and a row of HXL hashtags or of a program's records.
func (h heading) holdsData(cells []string, first bool) bool {
	cells = withoutTail(cells)
	hashtags := first && len(cells) > 1 && !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && cell[0] != '#' && !strings.HasPrefix(cell, `{"`) })
	return !hashtags && !slices.Equal(cells, h.names) && slices.ContainsFunc(cells, func(cell string) bool { return strings.Trim(cell, "-=+:") != "" })
}

// withoutTail leaves out the empty cells at the end of a row.
func withoutTail(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}
