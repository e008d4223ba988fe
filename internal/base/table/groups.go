package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A header of two rows has names in one, and in the other the groups that span them. Only one row is read.

// Grouped is a column's name with the group above it, which may be empty, and the field that the name stands for, if any.
type Grouped struct{ Group, Name, Field string }

// OneRow is the remedy for a header of two rows that cannot be read.
const OneRow = "write each column's whole name in one row"

// ofATitle matches what no group is named: a date, a page's number, a label with its value, or the log's own name.
var ofATitle = regexp.MustCompile(`(?i)\b(19|20)\d\d\b|\d[/-]\d+[/-]\d|^[345]\d{4}$|^(page|p[aá]gina) \d|^[\pL ]+: +[^?]+$|\b(log|logbook|register|registro|bit[aá]cora)\b`)

// grouped pairs each lower name with the upper cell that spans it and a neighbour. spans counts the names that have one.
func (m *matcher) grouped(upper, lower []string) (columns []Grouped, spans int) {
	upper, lower = withoutTail(upper), withoutTail(lower)
	above := func(i int) string { return append(upper[min(i, len(upper)):len(upper):len(upper)], "")[0] }
	for start, end := 0, 0; start < len(lower); start = end {
		group := above(start)
		for end = start + 1; end < len(lower) && (above(end) == "" || above(end) == group); {
			end++
		}
		if isCaption := start > 0 && isLabel(above(start-1)); isCaption || countFilled(lower[start:end]) < 2 {
			group = ""
		}
		for _, name := range lower[start:end] {
			if name == "" {
				continue
			}
			column := Grouped{Group: group, Name: name}
			if is := m.meanings(name, false, byWords); len(is) > 0 {
				column.Field = m.schema.Fields[is[0].field].Name
			}
			if columns = append(columns, column); group != "" {
				spans++
			}
		}
	}
	return columns, spans
}

// checkGroups refuses a file in which the row above or below the header, at that index, changes what its names mean.
func (m *matcher) checkGroups(rows [][]string, header int) error {
	if m.schema.CheckGroups == nil || header >= len(rows) {
		return nil
	}
	if header > 0 {
		columns, spans := m.grouped(rows[header-1], rows[header])
		isTitle := countFilled(rows[header-1]) == 1 && spans == len(columns) || slices.ContainsFunc(rows[header-1], ofATitle.MatchString)
		if spans > 0 && !isTitle {
			return m.schema.CheckGroups(columns)
		}
	}
	if header+1 == len(rows) {
		return nil
	}
	// A name below a header stands under a group, or else is the header's own, merged over both rows.
	const longestName = 3
	columns, spans := m.grouped(rows[header], rows[header+1])
	isData := func(c Grouped) bool {
		if c.Group == "" {
			return !slices.Contains(rows[header], c.Name)
		}
		return isValue(c.Name) || len(strings.Fields(c.Name)) > longestName
	}
	if spans == 0 || slices.ContainsFunc(columns, isData) {
		return nil
	}
	if err := m.schema.CheckGroups(columns); err != nil {
		return err
	}
	if passesForData := spans == len(columns); passesForData && countFilled(rows[header]) > 1 && m.fieldsIn(rows[header+1], byName).count() > 1 {
		return fmt.Errorf("the header has two rows, such as %.80q above %.80q: %s", columns[0].Group, columns[0].Name, OneRow)
	}
	return nil
}
