package table

import (
	"cmp"
	"slices"
	"strings"
)

// A header of two rows has names in one, and in the other the groups that span them. A title above a header
// looks the same, so a column is named by one row alone, and the caller judges what its group may mean.

func cellAt(cells []string, i int) string {
	if i < 0 || i >= len(cells) {
		return ""
	}
	return cells[i]
}

// spread gives each of a number of columns the upper cell that spans it. The value of a label, as in "Operator:,Jo", spans none.
func spread(upper []string, width int) []string {
	groups := make([]string, width)
	for i := range groups {
		if groups[i] = cmp.Or(cellAt(upper, i), cellAt(groups, i-1)); cellAt(upper, i) != "" && isLabel(cellAt(upper, i-1)) {
			groups[i] = ""
		}
	}
	return groups
}

// withGroups completes the heading at an index of a file's first rows by the row above or below it. It returns the index of the header's last row.
func (m *matcher) withGroups(h heading, rows [][]string, at int) (_ heading, last int) {
	var upper, lower []string
	switch last = at; {
	case at+1 < len(rows) && m.isLowerRow(h.names, withoutTail(rows[at+1])):
		upper, lower, last = h.names, withoutTail(rows[at+1]), at+1
	case at > 0 && at <= len(rows):
		upper, lower = withoutTail(rows[at-1]), h.names
	}
	if len(upper) == 0 {
		return h, last
	}
	width := len(lower)
	if last > at || slices.Contains(upper, "") && !slices.ContainsFunc(upper[min(width, len(upper)):], isValue) && len(rowAt(rows, at+1)) >= len(upper) {
		width = max(width, len(upper))
	}
	h.names, h.groups = make([]string, width), spread(upper, width)
	for i := range h.names {
		if h.names[i] = cellAt(lower, i); h.names[i] == "" && countFilled(upper) > 1 {
			h.names[i] = cellAt(upper, i)
		}
		if h.names[i] == h.groups[i] {
			h.groups[i] = ""
		}
	}
	return h, last
}

func rowAt(rows [][]string, i int) []string {
	if i >= len(rows) {
		return nil
	}
	return rows[i]
}

// isLowerRow reports whether the row below a header names the columns under its groups, and holds no data.
func (m *matcher) isLowerRow(header, row []string) bool {
	const longestName = 4
	groups := spread(header, len(row))
	var spanning []string
	for i, name := range row {
		shared := cellAt(groups, i-1) == groups[i] && cellAt(row, i-1) != "" || cellAt(groups, i+1) == groups[i] && cellAt(row, i+1) != ""
		switch {
		case name == "" || name == cellAt(header, i): // merged over both rows
		case !shared || groups[i] == "" || isValue(name) || len(strings.Fields(name)) > longestName:
			return false
		default:
			spanning = append(spanning, groups[i])
		}
	}
	mayBeData := m.lacking(m.fieldsIn(spanning, byWords)) == nil
	namesFields := countFilled(header) > 1 && m.fieldsIn(row, byName).count() > 1
	return len(spanning) > 0 && (!mayBeData || namesFields)
}
