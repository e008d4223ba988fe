package report

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

// Marks is marksStart and then, for each of some cells, a hash of its column's name and one of its
// text. It is empty if no import made the report, or one that kept no marks.
type Marks string

const (
	marksStart = "m"
	hashDigits = 8
	mostMarks  = 200
)

// MarksOf takes cells by the names of their columns.
func MarksOf(cells map[string]string) Marks {
	marks := []string{marksStart}
	for _, column := range slices.Sorted(maps.Keys(cells)) {
		marks = append(marks, fmt.Sprintf("%08x%08x", uint32(keyOf(column)), uint32(keyOf(cells[column]))))
	}
	return Marks(strings.Join(marks[:min(len(marks), mostMarks)], ""))
}

// Any reports whether some cell is marked.
func (m Marks) Any() bool { return len(m) > len(marksStart) }

// Contradict reports whether two rows have different cells in one column. A cell that only one has may have been filled in since.
func (m Marks) Contradict(other Marks) bool {
	if m == other {
		return false
	}
	cells := maps.Collect(other.all())
	for column, cell := range m.all() {
		if theirs, filled := cells[column]; filled && theirs != cell {
			return true
		}
	}
	return false
}

func (m Marks) all() iter.Seq2[string, string] {
	return func(yield func(column, cell string) bool) {
		rest := strings.TrimPrefix(string(m), marksStart)
		for len(rest) >= 2*hashDigits && yield(rest[:hashDigits], rest[hashDigits:2*hashDigits]) {
			rest = rest[2*hashDigits:]
		}
	}
}
