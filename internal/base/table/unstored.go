package table

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/xuri/excelize/v2"
)

// A workbook shows values that it does not store: in the lower rows of a merged cell, and of a formula that a script wrote.

var formulaWithoutValue = regexp.MustCompile(`(</(\w+:)?f>|<(\w+:)?f\b[^>]*/>)\s*(</(\w+:)?c>|<(\w+:)?v\s*(/>|></))`)

// findUnstored spares the other workbooks the parsing of whole sheets, which takes several times the memory.
func (w *workbook) findUnstored() {
	w.file.Pkg.Range(func(name, content any) bool {
		if xml, ok := content.([]byte); ok && strings.Contains(fmt.Sprint(name), "worksheets/") {
			w.merges = w.merges || bytes.Contains(xml, []byte("mergeCell "))
			w.links = w.links || bytes.Contains(xml, []byte("hyperlink "))
			w.linkFormulas = w.linkFormulas || bytes.Contains(xml, []byte("HYPERLINK("))
			w.formulas = w.formulas || formulaWithoutValue.Match(xml)
		}
		return true
	})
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

// calculate gives a row's formulas the values that the file lacks.
func (w *workbook) calculate(sheet string, line int, cells []string) (err error) {
	defer recoverDamage(&err)
	for i := range cells {
		if !w.formulas || cells[i] != "" {
			continue
		}
		name, _ := excelize.CoordinatesToCellName(i+1, line) // The library has read this cell.
		formula, err := w.file.GetCellFormula(sheet, name)
		if err == nil && formula != "" {
			cells[i], err = w.file.CalcCellValue(sheet, name, excelize.Options{RawCellValue: true})
		}
		if err != nil {
			return fmt.Errorf("the formula in %s has no stored value, and cannot be worked out (%w): open the workbook in a spreadsheet, and save it", name, err)
		}
	}
	return nil
}
