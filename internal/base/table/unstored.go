package table

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A workbook shows values that it does not store: in the lower rows of a merged cell, and of a formula that a script wrote.

var (
	// formulaValue finds the end of a formula, and any value that is stored with it.
	formulaValue = regexp.MustCompile(`(?:</(?:\w+:)?f>|<(?:\w+:)?f\b[^>]*/>)\s*(?:<(?:\w+:)?v>([^<]*))?`)
	// asksToCalculate matches the settings of a workbook that was saved without being calculated.
	asksToCalculate = regexp.MustCompile(`fullCalcOnLoad="(1|true)"|calc(OnSave|Completed)="(0|false)"`)
	// volatile matches a formula that gives another value each time.
	volatile = regexp.MustCompile(`(?i)\b(NOW|TODAY|RAND\w*)\(`)
)

// isPlaceholder knows what programs store for a formula that they have not worked out.
func isPlaceholder(value string) bool { return value == "" || value == "0" || value[0] == '#' }

// findUnstored spares the other workbooks the parsing of whole sheets, which takes several times the memory.
func (w *workbook) findUnstored() {
	placeholders, values := false, false
	w.file.Pkg.Range(func(name, content any) bool {
		switch xml, _ := content.([]byte); {
		case strings.HasSuffix(fmt.Sprint(name), "workbook.xml"):
			w.stale = asksToCalculate.Match(xml)
		case strings.Contains(fmt.Sprint(name), "worksheets/"):
			w.merges = w.merges || bytes.Contains(xml, []byte("mergeCell "))
			w.links = w.links || bytes.Contains(xml, []byte("hyperlink "))
			w.linkFormulas = w.linkFormulas || bytes.Contains(xml, []byte("HYPERLINK("))
			for _, match := range formulaValue.FindAllSubmatch(xml, -1) {
				placeholder := isPlaceholder(string(match[1]))
				placeholders, values = placeholders || placeholder, values || !placeholder
			}
		}
		return true
	})
	w.formulas, w.stale = placeholders || values && w.stale, w.stale || !values
}

// merge is a cell that covers several rows.
type merge struct {
	column, top, bottom int
	value               string
}

// merges holds the merged cells below a row, highest first, and those that cover it, by their columns.
type merges struct {
	below []merge
	open  map[int]merge
}

func (w *workbook) mergedCells(sheet string) (m *merges, err error) {
	defer recoverDamage(&err)
	m = &merges{open: map[int]merge{}}
	if !w.merges {
		return m, nil
	}
	ranges, err := w.file.GetMergeCells(sheet, true)
	if err != nil {
		return nil, err
	}
	for _, r := range ranges {
		column, top, errTop := excelize.CellNameToCoordinates(r.GetStartAxis())
		_, bottom, errBottom := excelize.CellNameToCoordinates(r.GetEndAxis())
		if err := cmp.Or(errTop, errBottom); err != nil {
			return nil, err
		}
		m.below = append(m.below, merge{column: column - 1, top: top, bottom: bottom})
	}
	slices.SortFunc(m.below, func(a, b merge) int { return a.top - b.top })
	return m, nil
}

// fill takes the rows in turn, and gives one that has values of its own those of the merged cells that cover it.
func (m *merges) fill(line int, cells []string) []string {
	for ; len(m.below) > 0 && m.below[0].top <= line; m.below = m.below[1:] {
		if next := m.below[0]; next.column < len(cells) {
			next.value = cells[next.column]
			m.open[next.column] = next
		}
	}
	if len(withoutTail(cells)) == 0 {
		return cells
	}
	for column, covering := range m.open {
		if covering.bottom < line {
			delete(m.open, column)
			continue
		}
		cells = append(cells, make([]string, max(column+1-len(cells), 0))...)
		cells[column] = cmp.Or(cells[column], covering.value)
	}
	return cells
}

// calculate gives a row's formulas the values that the file lacks. It says of each that it cannot work out why.
func (w *workbook) calculate(sheet string, line int, cells []string) (unknown map[int]error) {
	for i, stored := range cells {
		if !w.formulas || !w.stale && !isPlaceholder(stored) {
			continue
		}
		name, _ := excelize.CoordinatesToCellName(i+1, line) // The library has read this cell.
		value, err := w.valueOf(sheet, name, stored)
		switch mayBeRight := !isPlaceholder(stored) || stored != "" && !w.stale; {
		case err == nil:
			cells[i] = value
		case !mayBeRight:
			if unknown == nil {
				unknown = map[int]error{}
			}
			cells[i] = ""
			unknown[i] = fmt.Errorf("the formula in %s has no stored value, and cannot be worked out (%w): open the workbook in a spreadsheet, recalculate it and save it", name, err)
		}
	}
	return unknown
}

func (w *workbook) valueOf(sheet, cell, stored string) (value string, err error) {
	defer recoverDamage(&err)
	formula, err := w.file.GetCellFormula(sheet, cell)
	switch {
	case err != nil || formula == "":
		return stored, err
	case volatile.MatchString(formula):
		return "", errors.New("its value changes each time")
	}
	return w.file.CalcCellValue(sheet, cell, excelize.Options{RawCellValue: true})
}
