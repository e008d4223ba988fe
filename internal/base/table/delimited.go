package table

import (
	"bufio"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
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
	under
	in        *lines
	matcher   *matcher
	separator string
	// width is how many cells a row has, with the empty ones that some programs add.
	width int
}

// newDelimited takes for the header the first of the sampled lines that names
// the most fields, unless another header stands above that. It drops the lines up to the header.
func newDelimited(in *lines, m *matcher, layout *Layout) (*delimited, error) {
	d, line := &delimited{in: in, matcher: m}, 0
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
				d.heading, d.separator, line = h, separator, offset
			}
		}
	}
	rows := d.firstRows(line)
	if at := m.headerAt(rows, line, d.heading); at != line {
		d.heading, line = m.newHeading(rows[at], true), at
	}
	switch {
	case !isText(strings.Join(d.names, "")), m.lacking(m.fieldsIn(d.names, byWords)) != nil && !isText(strings.Join(sample, "")):
		return nil, errNotText
	case d.score == 0:
		return nil, cmp.Or(in.err(), ErrEmpty)
	}
	var err error
	if layout.Titles, err = m.titles(d.heading, rows[:line]); err != nil {
		return nil, err
	}
	if layout.Format = "CSV"; line > 0 {
		layout.Format = fmt.Sprintf("CSV, below the header on line %d", line+1)
	}
	d.heading, line = m.withGroups(d.heading, rows, line)
	cells, span, _ := split(in, line, d.separator)
	in.drop(line + span)
	if d.width = max(len(cells), len(d.names)); d.width == 1 {
		d.separator = noSeparator
	}
	d.under, d.width = m.under(d.heading, line+span+1), max(d.width, d.usualWidth())
	return d, nil
}

// firstRows splits the lines up to the given one, and some below it while each is a row of its own.
func (d *delimited) firstRows(line int) (rows [][]string) {
	sample := d.in.sample()
	for offset := 0; d.score > 0 && offset < min(len(sample), line+maxTitles); offset++ {
		cells, span, err := split(d.in, offset, d.separator)
		if err != nil {
			cells = sample[offset : offset+1]
		}
		if rows = append(rows, cells); offset >= line && span > 1 {
			break
		}
	}
	return rows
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
	ahead := *d // which may meet another header
	for offset, sampled := 0, len(d.in.sample()); offset < sampled; {
		rec, span, holdsData := ahead.peek(offset)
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

// peek returns the row that starts at an offset, and how many lines it takes. Call it for each row in turn.
func (d *delimited) peek(offset int) (rec record, span int, holdsData bool) {
	rec = record{at: At{"line", d.in.taken + offset + 1}, header: d.header}
	if line, _ := d.in.peek(offset); len(line) >= maxRowBytes {
		rec.err = errTooLong
		return rec, 1, true
	}
	rec.values, span, rec.err = split(d.in, offset, d.separator)
	if cells := d.withDittos(offset); cells != nil && (len(rec.values) != len(cells) || span > 1 && d.withDittos(offset+span-1) != nil) {
		rec.values, span, rec.err = cells, 1, nil
	}
	if span > 1 && d.areRows(offset, span) {
		rec.values, span = d.unquoted(offset), 1
	}
	holdsData = rec.err != nil || d.take(d.matcher, rec.values, rec.at.N, span)
	if renamed := d.next == rec.at.N+span; renamed {
		d.width = len(rec.values)
	}
	if n := len(rec.values); holdsData && rec.err == nil && (n < len(d.names) || n > d.width) {
		// If the row ran over several lines, a stray quote may have joined good rows to it.
		span, rec.err = 1, fmt.Errorf("the row has %d cells and the header %d: give each column a cell, and quote a cell that holds %q",
			n, len(d.names), d.separator)
	}
	return rec, span, holdsData
}

// areRows reports whether lines that two quotes would make one row are rows of their own: the first and
// another have the header's cells. Prose has commas by chance, so with those the two must also have numbers in the same columns.
func (d *delimited) areRows(offset, span int) bool {
	first := d.unquoted(offset)
	sameShape := func(a, b string) bool { return a == "" || b == "" || isValue(a) == isValue(b) }
	for line := offset + 1; line < offset+span && len(first) == len(d.names) && len(first) > 1; line++ {
		other, numbers := d.unquoted(line), false
		for i, cell := range first {
			numbers = numbers || startsWithNumber(cell) && startsWithNumber(cellAt(other, i))
		}
		isFullOfTabs := d.separator == "\t" && len(first) > 2 && !slices.ContainsFunc(slices.Concat(first, other), func(cell string) bool { return Words(cell) == "" })
		if len(other) == len(first) && (isFullOfTabs || numbers && slices.EqualFunc(first, other, sameShape)) {
			return true
		}
	}
	return false
}

// unquoted splits a line whose quotes are part of its text.
func (d *delimited) unquoted(offset int) []string {
	line, _ := d.in.peek(offset)
	cells := strings.Split(line, d.separator)
	for i, cell := range cells {
		cells[i] = strings.TrimFunc(cell, isPadding)
	}
	return cells
}

// withDittos returns the cells of a line that is a whole row if its lone quotes are taken for ditto marks, as a person types them.
func (d *delimited) withDittos(offset int) []string {
	line, _ := d.in.peek(offset)
	if !strings.Contains(line, `"`) || !strings.ContainsFunc(line, unicode.IsDigit) && !strings.Contains(strings.TrimSpace(line), " ") {
		return nil
	}
	parts := strings.Split(line, d.separator)
	if !slices.Contains(parts, `"`) {
		return nil
	}
	for i, part := range parts {
		if part == `"` {
			parts[i] = `""""`
		}
	}
	alone := &lines{scanner: bufio.NewScanner(strings.NewReader("")), ahead: []string{strings.Join(parts, d.separator)}}
	if cells, _, _ := split(alone, 0, d.separator); len(cells) == len(d.names) && len(cells) > 1 {
		return cells
	}
	return nil
}
