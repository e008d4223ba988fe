package table

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// noSeparator, which no line holds, leaves the commas in a file of one column.
const noSeparator = "\n"

var (
	separators = []string{",", ";", "\t", "|"}
	// rareSeparators count only if the row below the header bears them out.
	rareSeparators = []string{":", "~", "^", "\x1f"}
)

// delimited is CSV with any of the separators.
type delimited struct {
	heading
	in        *lines
	header    []*column
	separator string
	// width is how many cells a row has, with the empty ones that some programs add.
	width int
	// end is the header's last line.
	end int
}

// newDelimited takes for the header the first of the sampled lines that names
// the most fields, and drops the lines up to it.
func newDelimited(in *lines, m *matcher, layout *Layout) (*delimited, error) {
	d, line := &delimited{in: in}, 0
	sample, tried := in.sample(), slices.Concat(separators, rareSeparators)
	if len(sample) > 0 && len(sample[0]) == len("sep=;") && strings.HasPrefix(sample[0], "sep=") {
		tried = []string{sample[0][len("sep="):]}
	}
	searched := 0
	for offset, text := range sample {
		// Titles are short, so a header lies near the start.
		if searched > headBytes/4 {
			break
		}
		searched += len(text)
		for i, separator := range tried {
			if i > 0 && !strings.Contains(text, separator) {
				continue
			}
			cells, span, _ := split(in, offset, separator)
			below, _, _ := split(in, offset+span, separator)
			full := len(below) == len(cells)
			if h := m.newHeading(cells, full); h.score > d.score && (full || i < len(separators)) {
				d.heading, d.separator, d.width, d.end, line = h, separator, len(cells), offset+span, offset
			}
		}
	}
	above := make([][]string, line)
	for offset := range above {
		above[offset], _, _ = split(in, offset, d.separator)
	}
	switch {
	case !isText(strings.Join(d.names, "")), m.lacking(d.fields) != nil && !isText(strings.Join(sample, "")):
		return nil, errNotText
	case d.score == 0:
		return nil, cmp.Or(in.err(), ErrEmpty)
	case d.belowData(above):
		return nil, errNoHeader
	}
	if layout.Format = "CSV"; line > 0 {
		layout.Format = fmt.Sprintf("CSV, below the header on line %d", line+1)
	}
	in.drop(d.end)
	if d.width == 1 {
		d.separator = noSeparator
	}
	d.header, d.width = m.header(d.names), max(d.width, d.usualWidth())
	return d, nil
}

// usualWidth returns the median width of the first rows, or 0 if they have
// values beyond the header.
func (d *delimited) usualWidth() int {
	widths := []int{0}
	for offset := range len(d.in.sample()) {
		cells, _, _ := split(d.in, offset, d.separator)
		switch filled := len(withoutTail(cells)); {
		case filled > d.width:
			widths = append(widths, 0)
		case filled > 0:
			widths = append(widths, len(cells))
		}
	}
	slices.Sort(widths)
	return widths[len(widths)/2]
}

func (d *delimited) sample() (records []record) {
	for offset, sampled := 0, len(d.in.sample()); offset < sampled; {
		rec, span, holdsData := d.peek(offset)
		if offset += span; holdsData {
			records = append(records, rec)
		}
	}
	return records
}

func (d *delimited) each(yield func(record) bool) error {
	for _, ok := d.in.peek(0); ok; _, ok = d.in.peek(0) {
		rec, span, holdsData := d.peek(0)
		if d.in.drop(span); holdsData && !yield(rec) {
			return nil
		}
	}
	return d.in.err()
}

// peek returns the row that starts at an offset, and how many lines it takes.
func (d *delimited) peek(offset int) (rec record, span int, holdsData bool) {
	rec = record{at: At{"line", d.in.taken + offset + 1}, header: d.header}
	if line, _ := d.in.peek(offset); len(line) >= maxRowBytes {
		rec.err = errTooLong
		return rec, 1, true
	}
	rec.values, span, rec.err = split(d.in, offset, d.separator)
	holdsData = rec.err != nil || d.holdsData(rec.values, rec.at.N == d.end+1)
	if n := len(rec.values); holdsData && rec.err == nil && (n < len(d.names) || n > d.width) {
		// If the row ran over several lines, a stray quote may have joined good rows to it.
		span, rec.err = 1, fmt.Errorf("the row has %d cells and the header %d: give each column a cell, and quote a cell that holds %q",
			n, len(d.names), d.separator)
	}
	return rec, span, holdsData
}
