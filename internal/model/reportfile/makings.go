package reportfile

import (
	"slices"
	"strings"
	"time"

	"github.com/araddon/dateparse"

	"crest/internal/base/table"
	"crest/internal/model/position"
)

// Makings is all that a report could be made of from one row, under any mapping.
type Makings struct {
	// Pieces are texts that a report has either whole or not at all.
	Pieces []string
	// Degrees are coordinates, with either sign.
	Degrees []float64
}

// Makings lets an import know a row that was saved under another reading.
func (f *File) Makings(r *Row) Makings {
	m := Makings{Pieces: slices.Concat(r.Tags, []string{r.Text, r.Place, r.Contact, r.Reporter, "at", "apt"})}
	if r.Location != nil {
		m.Degrees = []float64{r.Location.Lat, r.Location.Lon}
	}
	for _, cell := range r.Cells {
		text := entities.Replace(cell.Text)
		said, remark := answerToDanger(text)
		m.Pieces = append(m.Pieces, cell.Text, cell.Mark, text, remark, phoneKey(firstNumber(text)), strings.Join(splitTags(text), " "))
		if _, choice := splitPath(cell.Column); said != no {
			m.Pieces = append(m.Pieces, cell.Column, choice)
		}
		if n, ok := Degrees(text); ok {
			m.Degrees = append(m.Degrees, n)
		}
		if fix, ok := position.Parse(text, nil); ok {
			lat, lon := fix.At.Degrees()
			m.Degrees = append(m.Degrees, lat, lon)
		}
	}
	// A formula's placeholder may have been taken for its value.
	if f.Layout.Workbook {
		m.Pieces = append(m.Pieces, "0")
	}
	return m
}

// Times lists what a report that was made from a row may have as its time, the likeliest first.
func (f *File) Times(r *Row) []string {
	const longest = 64
	c := f.options.builder(f.Layout).calendar
	times := append([]string{r.Time}, c.readings(r.WrittenTime)...)
	if !r.About.IsZero() {
		times = append(times, r.About.Format(time.RFC3339))
	}
	for _, cell := range r.Cells {
		if _, isNumber := table.Number(cell.Text); len(cell.Text) > longest || !hasDigits(cell.Text) {
			continue
		} else if isNumber {
			times = append(times, cell.Text)
		}
		times = append(times, c.readings(cell.Text)...)
		if t, err := dateparse.ParseIn(cell.Text, time.UTC); err == nil { // which takes a clock for a date
			times = append(times, t.Format(time.RFC3339))
		}
	}
	return times
}

// IDs lists the cells that a report which was made from a row may have as its id.
func (f *File) IDs(r *Row) (ids []string) {
	for _, cell := range r.Cells {
		if slices.Contains(f.mayBeID, cell.Column) {
			ids = append(ids, cell.Text)
		}
	}
	return ids
}

// namedLikeIDs returns the columns whose names end as that of an id does.
func (m *Mapping) namedLikeIDs() (names []string) {
	endings := strings.Fields("id " + fields()[idField].Synonyms)
	for _, c := range m.Columns {
		if slices.ContainsFunc(endings, func(ending string) bool { return strings.HasSuffix(squashed(c.Name), ending) }) {
			names = append(names, c.Name)
		}
	}
	return names
}

func squashed(name string) string { return strings.ReplaceAll(table.NameWords(name), " ", "") }
