package table

import (
	"fmt"
	"slices"
	"strings"
)

// Layout says how a file is read.
type Layout struct {
	// Format is its name in words, with where the rows are.
	Format         string
	JSON, Workbook bool
	// Own is true if only Schema.Own's names are read.
	Own bool
	// Dates1904 is true for a workbook that counts its days from 1904.
	Dates1904 bool
	// Titles are the lines above the header, which are not read.
	Titles []string
	// Used lists the columns of each field that has some.
	Used []Use
	// Ignored lists the other columns, and IgnoredParts the sheets and lists that are not read.
	Ignored, IgnoredParts []string
	// Attached names a workbook's comments and links, and Beside the values of a JSON envelope. Neither is read.
	Attached, Beside []string
}

// Use is the columns that a field was taken from.
type Use struct {
	Field   string
	Columns []string
}

// Layout describes the file. Its columns are those of the rows read so far.
func (r *Reader) Layout() Layout {
	l, m := r.layout, r.matcher
	m.mu.Lock()
	defer m.mu.Unlock()
	byField := make([][]string, len(m.schema.Fields))
	for _, c := range r.ordered() {
		usedAs := c.usedAs.Load()
		for field := range byField {
			if usedAs&(1<<field) != 0 {
				byField[field] = append(byField[field], c.label)
			}
		}
		if usedAs == 0 && !c.replaced.Load() && c.name != "" {
			l.Ignored = append(l.Ignored, c.label)
		}
	}
	for field, names := range byField {
		if names != nil {
			l.Used = append(l.Used, Use{m.schema.Fields[field].Name, names})
		}
	}
	return l
}

// Has reports whether a column was used for the field.
func (l Layout) Has(field string) bool {
	return slices.ContainsFunc(l.Used, func(u Use) bool { return u.Field == field })
}

// Heading is a column's name, with the fields that it suggests.
type Heading struct {
	// Label is the Cell.Column of its cells, and Name is as written.
	Label, Name string
	// Group is the cell that spans it in the row above the header. That may be a title.
	Group string
	// InList is true for a member of a JSON list of objects.
	InList bool
	// Fields are positions in Schema.Fields. Of two columns for a field, the one with the lower Fit has the better name.
	Fields []int
	Fit    int
	// Respelt is true if only Schema.Respell's spelling suggests them.
	Respelt bool
}

// Headings returns those of the rows read so far.
func (r *Reader) Headings() (all []Heading) {
	const ranks = 1 << 10
	r.matcher.mu.Lock()
	defer r.matcher.mu.Unlock()
	for _, c := range r.ordered() {
		h := Heading{Label: c.label, Name: c.name, Group: c.group, InList: c.inList}
		for _, is := range c.meanings {
			h.Fields, h.Fit, h.Respelt = append(h.Fields, is.field), is.way*ranks+is.rank, is.way == byRespelling
		}
		all = append(all, h)
	}
	return all
}

func (r *Reader) ordered() []*column {
	columns := slices.Clone(r.matcher.columns)
	if r.layout.JSON { // whose names are met in no set order
		slices.SortFunc(columns, func(a, b *column) int { return strings.Compare(a.name, b.name) })
	}
	return columns
}

// Columns lists what was used and what was ignored, a line each.
func (l Layout) Columns() string {
	var text strings.Builder
	for _, use := range l.Used {
		fmt.Fprintf(&text, "  %-11s %s\n", use.Field, quoted(use.Columns))
	}
	if len(l.Ignored) > 0 {
		fmt.Fprintf(&text, "Ignored columns: %s\n", quoted(l.Ignored))
	}
	if len(l.IgnoredParts) > 0 {
		fmt.Fprintf(&text, "Ignored sheets or lists: %s\n", quoted(l.IgnoredParts))
	}
	if len(l.Attached) > 0 {
		fmt.Fprintf(&text, "Ignored, unless copied into a column: %s\n", strings.Join(l.Attached, "; "))
	}
	if len(l.Beside) > 0 {
		fmt.Fprintf(&text, "Ignored beside the list: %s\n", quoted(l.Beside))
	}
	if len(l.Titles) > 0 {
		fmt.Fprintf(&text, "Ignored above the header: %s\n", quoted(l.Titles))
	}
	return text.String()
}

func quoted(names []string) string {
	each := make([]string, len(names))
	for i, name := range names {
		each[i] = fmt.Sprintf("%.200q", name)
	}
	return strings.Join(each, ", ")
}
