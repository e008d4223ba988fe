package table

import (
	"slices"
	"strings"
)

// continues reports whether a sheet has no header, and rows like those of another: its first row, and most, have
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
	text := slices.Index(words, slices.Max(words))
	fits := func(cells []string) bool {
		for i, cell := range cells {
			if cell != "" && (i >= len(lead) || lead[i] != 0 && isValue(cell) != (lead[i] > 0)) {
				return false
			}
		}
		return text < len(cells) && cells[text] != ""
	}
	rows, fitting, textWords := 0, 0, 0
	for _, cells := range s.first[top:] {
		if countFilled(cells) > 0 {
			rows++
		}
		if fits(cells) {
			fitting, textWords = fitting+1, textWords+len(strings.Fields(cells[text]))
		}
	}
	first := s.first[top]
	if !fits(first) || 2*fitting <= rows {
		return false
	}
	// Words alone fit many a sheet, so they must be sentences, in a row that is as full as the other's first.
	isFull := len(best.first) > best.line && countFilled(first) >= max(2, countFilled(best.first[best.line]))
	return slices.ContainsFunc(first, isValue) || isFull && len(strings.Fields(first[text])) > 1 && textWords >= 2*fitting
}
