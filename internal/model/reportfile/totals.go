package reportfile

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// A sheet may have rows that sum up the others, or end a page. They show by their words, their sums and their gaps.

// onlyNumbers names a row that has nothing else.
const onlyNumbers = "(only numbers)"

// amount reads a number that is too short for a phone's.
func amount(cell string) (float64, bool) {
	if cell == "" || strings.Trim(strings.TrimPrefix(cell, "-"), "0123456789.,") != "" {
		return 0, false
	}
	n, ok := table.Number(cell)
	return n, ok && n < 1e6
}

// labelsOf returns a row's cells that are no amounts.
func labelsOf(cells []table.Cell) (labels []string) {
	for _, cell := range cells {
		if _, isAmount := amount(cell.Text); cell.Filled() && !isAmount {
			labels = append(labels, written(cell))
		}
	}
	return labels
}

// nameOfRow is what Mapping.Rows knows a row by.
func nameOfRow(labels []string) string {
	if len(labels) == 0 {
		return onlyNumbers
	}
	return strings.Join(labels, " | ")
}

func (m *Mapping) skips(cells []table.Cell) bool {
	return len(m.Rows) > 0 && verdictOn(m.Rows, nameOfRow(labelsOf(cells))) == Skip
}

// totals takes a file's rows in turn, and finds those that may be no reports.
type totals struct {
	// whole holds the other rows so far, and part those since the last total or the top of the sheet.
	whole, part tally
	sheet       string
	verdicts    []Verdict
	// runOns are the rows that may belong to the one above. A mapping that lacks one takes it for a report.
	runOns []Verdict
	// ifLast is the verdict on the latest row if no other follows it.
	ifLast *Verdict
}

type tally struct {
	rows    int
	columns map[string]*columnTally
}

type columnTally struct {
	filled, labels, addends int
	sum                     float64
}

func (t *tally) add(cells []table.Cell) {
	if t.rows++; t.columns == nil {
		t.columns = map[string]*columnTally{}
	}
	for _, cell := range cells {
		if !cell.Filled() {
			continue
		}
		c := t.columns[cell.Column]
		if c == nil {
			c = &columnTally{}
			t.columns[cell.Column] = c
		}
		c.filled++
		if n, isAmount := amount(cell.Text); !isAmount {
			c.labels++
		} else if n != 0 {
			c.sum, c.addends = c.sum+n, c.addends+1
		}
	}
}

// addends returns the most numbers that any cell is the sum of.
func (t *tally) addends(cells []table.Cell) (most int) {
	for _, cell := range cells {
		n, _ := amount(cell.Text)
		isSerial := t.rows == 2 && n == 3 && cell.Column == cells[0].Column
		if c := t.columns[cell.Column]; c != nil && n != 0 && math.Abs(n-c.sum) < 1e-6 && !isSerial {
			most = max(most, c.addends)
		}
	}
	return most
}

// lacksUsual reports whether a row has nothing where most others have something, or no words where they have words.
func (t *tally) lacksUsual(cells []table.Cell) bool {
	return slices.ContainsFunc(cells, func(cell table.Cell) bool {
		c := t.columns[cell.Column]
		if _, isAmount := amount(cell.Text); c != nil && isAmount {
			return 2*c.labels > t.rows
		}
		return c != nil && !cell.Filled() && 2*c.filled > t.rows
	})
}

// mayRunOn reports whether a row has one cell of words, and lacks two that every row above it has. Its writer may have run out of room.
func (t *tally) mayRunOn(cells []table.Cell, labels []string) bool {
	filled, lacking := 0, 0
	for _, cell := range cells {
		if c := t.columns[cell.Column]; cell.Filled() || cell.Err != nil {
			filled++
		} else if c != nil && c.filled == t.rows {
			lacking++
		}
	}
	return filled == 1 && len(labels) == 1 && lacking >= 2
}

func (t *totals) see(row table.Row, labels []string) {
	if row.At.Unit != t.sheet {
		t.end()
		t.sheet = row.At.Unit
	}
	is, ifLast := t.judge(row.All, labels)
	if is == "" && len(t.runOns) < maxValues && t.whole.mayRunOn(row.All, labels) {
		t.ifLast, t.runOns = nil, append(t.runOns, Verdict{labels[0], Undecided, mayContinue(row.At.String(), labels[0])})
		return
	}
	if t.ifLast = nil; is != "" {
		name := nameOfRow(labels)
		t.ifLast = &Verdict{name, is, row.At.String()}
		if is == Undecided {
			t.ifLast.Note = mayBeTotal(row.At.String(), name)
		}
	}
	if is != "" && !ifLast {
		t.end()
		return
	}
	t.whole.add(row.All)
	t.part.add(row.All)
}

func mayBeTotal(at, name string) string {
	return fmt.Sprintf("%s, %.80q, may be a total of the rows above it: write %s or %s for it in the mapping, or delete it", at, name, Skip, Report)
}

func mayContinue(at, name string) string {
	return fmt.Sprintf("%s has only %.80q, which may belong to the row above: if so, write %s for it in the mapping, and otherwise %s or %s", at, name, Ditto, Report, Skip)
}

// end closes a run of rows.
func (t *totals) end() {
	if v := t.ifLast; v != nil && len(t.verdicts) < maxValues {
		if i := slices.IndexFunc(t.verdicts, func(other Verdict) bool { return strings.EqualFold(other.Text, v.Text) }); i < 0 {
			t.verdicts = append(t.verdicts, *v)
		} else if v.Is == Undecided {
			t.verdicts[i] = *v
		}
	}
	t.ifLast, t.part = nil, tally{}
}

// judge returns Skip if two signs agree, Undecided if they may be chance, and otherwise nothing.
func (t *totals) judge(cells []table.Cell, labels []string) (is string, onlyIfLast bool) {
	const mostLabels, longestLabel = 3, 60
	if len(labels) > mostLabels || slices.ContainsFunc(labels, func(label string) bool { return len(label) > longestLabel }) {
		return "", false
	}
	addends, sparse := max(t.whole.addends(cells), t.part.addends(cells)), t.whole.lacksUsual(cells)
	if likeTheOthers := len(labels) > 1 && addends == 0 && !sparse; likeTheOthers {
		return "", false
	}
	isTotal, hasTotal := slices.ContainsFunc(labels, ofCell().Total.in), slices.ContainsFunc(labels, ofCell().HasTotal.in)
	switch alone := len(labels) == 1; {
	case slices.ContainsFunc(labels, ofCell().Address.in):
		return "", false
	case alone && isTotal && (sparse || addends > 0), alone && sparse && ofCell().Footer.in(labels[0]):
		return Skip, false
	case alone && isTotal, isTotal && sparse, hasTotal && addends > 1 && ofCell().HasTotal.in(labels[0]), hasTotal && sparse && addends > 0:
		return Undecided, false
	case len(labels) == 0 && sparse && addends > 0, alone && sparse && addends > 1:
		return Undecided, alone
	}
	return "", false
}
