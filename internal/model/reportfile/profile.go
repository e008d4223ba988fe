package reportfile

import (
	"context"
	"fmt"
	"slices"

	"crest/internal/base/table"
)

// maxValues is how many different cells of a column a guess goes by, and maxProfileBytes bounds those of all columns.
const maxValues, maxProfileBytes = 1000, 32 << 20

// profile is what one reading shows of a whole file.
type profile struct {
	rows, badRows int
	columns       map[string]*contents
	marks         []Verdict
	totals        totals
	bytes         int
}

// contents is what a column holds. Ditto marks are no part of it.
type contents struct {
	filled int
	// values holds its first different cells, and counts how often each came.
	values []value
	counts map[string]int
	dates  dateSurvey
	// marks are those of profile.marks that it has.
	marks []string
}

type value struct {
	table.Cell
	at table.At
}

// share returns the part of the cells that pass a test.
func (c *contents) share(test func(string) bool) float64 {
	passed, all := 0, 0
	for _, v := range c.values {
		n := c.counts[written(v.Cell)]
		if all += n; test(written(v.Cell)) {
			passed += n
		}
	}
	return float64(passed) / float64(max(all, 1))
}

func (c *contents) most(test func(string) bool) bool { return c.share(test) > 0.5 }

// find returns the first cell, or item of a list, that passes a test.
func (c *contents) find(test func(string) bool) (text string, at table.At, found bool) {
	for _, v := range c.values {
		if all := answersIn(v.Cell); slices.ContainsFunc(all, test) {
			return all[slices.IndexFunc(all, test)], v.at, true
		}
	}
	return "", table.At{}, false
}

func (c *contents) any(test func(string) bool) bool {
	_, _, found := c.find(test)
	return found
}

// glimpse is a row with what can be worked out of it alone.
type glimpse struct {
	table.Row
	labels []string
	// marks holds the guessMark of each cell that has one.
	marks map[int]Verdict
}

func glance(row table.Row) glimpse {
	g := glimpse{Row: row, labels: labelsOf(row.All)}
	g.All = slices.Clone(row.All)
	for i, cell := range row.All {
		if mark, is := guessMark(cell.Text); is != "" {
			if g.marks == nil {
				g.marks = map[int]Verdict{}
			}
			g.marks[i] = Verdict{Text: mark, Is: is, Note: fmt.Sprintf("%v has it under %.80q", row.At, cell.Column)}
		}
	}
	return g
}

func profileOf(ctx context.Context, reader *table.Reader) (*profile, error) {
	p := &profile{columns: map[string]*contents{}}
	for row := range table.Convert(reader, glance) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if row.Err != nil {
			p.badRows++
			continue
		}
		p.rows++
		if row.Object == "" { // No program ends its JSON with a total, or runs out of room in it.
			p.totals.see(row.Row, row.labels)
		}
		for i, cell := range row.All {
			if mark, isMark := row.marks[i]; isMark {
				p.addMark(cell.Column, mark)
			}
			if row.marks[i].Is != Ditto && (cell.Filled() || cell.Err != nil) {
				p.add(value{cell, row.At})
			}
		}
	}
	p.totals.end()
	return p, reader.Err()
}

func (p *profile) column(name string) *contents {
	if p.columns[name] == nil {
		p.columns[name] = &contents{counts: map[string]int{}}
	}
	return p.columns[name]
}

func (p *profile) add(v value) {
	c, text := p.column(v.Column), written(v.Cell)
	c.filled++
	c.dates.see(v.Text, v.at)
	switch {
	case c.counts[text] > 0:
		c.counts[text]++
	case text != "" && len(c.values) < maxValues && (p.bytes < maxProfileBytes || len(c.values) == 0):
		c.values, c.counts[text], p.bytes = append(c.values, v), 1, p.bytes+len(text)+200
	}
}

func (p *profile) addMark(column string, mark Verdict) {
	if verdictOn(p.marks, mark.Text) == "" && len(p.marks) < maxValues {
		p.marks = append(p.marks, mark)
	}
	if c := p.column(column); !slices.Contains(c.marks, mark.Text) && len(c.marks) < maxValues {
		c.marks = append(c.marks, mark.Text)
	}
}
