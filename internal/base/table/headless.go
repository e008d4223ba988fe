package table

import (
	"slices"
	"strings"
)

// continues reports whether a sheet has no header, and begins with a row like those of another: that row has
// words where the other's rows have the most, and numbers just where they have.
func (s *sheet) continues(best *sheet) bool {
	top := slices.IndexFunc(s.first, func(cells []string) bool { return countFilled(cells) >= min(2, len(best.names)) })
	if top < 0 || len(withoutTail(s.first[top])) > len(best.names) || top == s.line-1 && s.fields.count() > 1 {
		return false
	}
	// lead is by how many a column's numbers outnumber its other cells.
	lead, words := make([]int, len(best.names)), make([]int, len(best.names))
	for _, cells := range best.first[best.line:] {
		for i, cell := range cells[:min(len(cells), len(best.names))] {
			if isValue(cell) {
				lead[i]++
			} else if cell != "" {
				lead[i]--
				words[i] += len(strings.Fields(cell))
			}
		}
	}
	row, hasNumber := withoutTail(s.first[top]), false
	for i, cell := range row {
		if cell != "" && lead[i] != 0 && isValue(cell) != (lead[i] > 0) {
			return false
		}
		hasNumber = hasNumber || isValue(cell)
	}
	text := slices.Index(words, slices.Max(words))
	return text < len(row) && row[text] != "" && (hasNumber || len(best.names) > 1 && len(strings.Fields(row[text])) > 1 && 2*countFilled(row) > len(best.names))
}
