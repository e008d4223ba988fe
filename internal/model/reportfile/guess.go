package reportfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// Guess returns the mapping by which the file would be read, with whatever is Undecided.
func (f *File) Guess(ctx context.Context) (*Mapping, error) {
	if f.Layout.Own {
		return nil, errors.New("the file is in crest's own format, whose names are fixed, and needs no mapping")
	}
	g, err := f.guess(ctx)
	if err != nil {
		return nil, err
	}
	return g.mapping, nil
}

// guesser makes a Mapping. It never reads a row as a report.
type guesser struct {
	builder
	options Options
	profile *profile
	// columns are in the file's order.
	columns []*candidate
	// survey is true of the export of a survey app, whose user may be someone who asks the citizens.
	survey bool
	// conflicts are what some row may show.
	conflicts []conflict

	mapping *Mapping
	// noText, unless empty, is the doubt about a file in which nothing says what happened. unsettled is that about its dates.
	noText    string
	unsettled error
}

// candidate is a column with the guess so far.
type candidate struct {
	Column
	*contents
	heading table.Heading
	// title is the name as it is understood, and words are its words.
	title, words string
	// also lists further roles.
	also  []Role
	doubt string
}

// conflict is a doubt that a row raises about some columns, by their cells.
type conflict struct {
	between []*candidate
	in      func(cells []table.Cell) bool
	doubt   string
}

func (c *candidate) doubtf(format string, args ...any) {
	if c.filled > 0 {
		c.doubt = cmp.Or(c.doubt, fmt.Sprintf(format, args...))
	}
}

func (c *candidate) named(p pattern) bool { return p.MatchString(c.words) }

// become drops the options of the role so far.
func (c *candidate) become(role Role) { c.Column = Column{Name: c.Name, As: role} }

func (f *File) guess(ctx context.Context) (*guesser, error) {
	reader, err := f.start()
	if err != nil {
		return nil, err
	}
	o := f.options
	g := &guesser{builder: o.builder(f.Layout), options: o, mapping: &Mapping{Sheet: o.Sheet, Dates: o.Dates, Zone: o.Zone, Order: o.Order}}
	if g.profile, err = profileOf(ctx, reader); err != nil {
		return nil, err
	}
	f.Layout = reader.Layout()
	for _, h := range reader.Headings() {
		if c := g.profile.column(h.Label); c.filled+len(c.marks) > 0 || h.Name != "" && (!f.Layout.JSON || h.Fields != nil) {
			g.columns = append(g.columns, g.candidate(h, c))
		}
	}
	if o.Mapping != nil {
		g.complete(o.Mapping)
	} else {
		// Each step may overrule those before it.
		for _, step := range []func(){g.checkHeader, g.dropLayerNumbers, g.guessCounts, g.guessSender, g.guessQuestions, g.guessByCells, g.guessDirection, g.guessWords, g.guessTags, g.guessOtherQuestions, g.guessScene, g.guessTimes, g.checkGroups, g.guessTheRest, g.guessNames, g.guessAmounts, g.dropSharedPhones, g.translateAnswers} {
			step()
		}
		g.list()
		if err := g.findConflicts(ctx, f); err != nil {
			return nil, err
		}
		g.list()
	}
	g.settleDates()
	return g, nil
}

// candidate gives a column the role that its name alone suggests.
func (g *guesser) candidate(h table.Heading, cells *contents) *candidate {
	c := &candidate{Column: Column{Name: h.Label}, contents: cells, heading: h, title: h.Name}
	c.As = roleOfName(h.Name, h.InList)
	if english := respell(h.Name); h.Respelt && c.As == asDetail || h.Fields == nil && c.As == asDetail && english != h.Name {
		c.title, c.As = english, roleOfName(english, h.InList)
	}
	if h.Fields != nil && (!h.Respelt || c.title != h.Name) {
		c.As = as(h.Fields[0])
		for _, field := range h.Fields[1:] {
			c.also = append(c.also, as(field))
		}
	}
	if c.title != h.Name && !c.bearsOutItsName() {
		c.title, c.As = h.Name, asDetail
	}
	c.words = table.AllWords(c.title)
	g.survey = g.survey || c.named(ofName().SurveyApp) && (strings.HasPrefix(h.Name, "_") || !strings.ContainsAny(h.Name, " _") && c.words != "uuid")
	return c
}

// layerNumber matches the column in which a GIS numbers a layer's features, anew each time that the layer is published.
var layerNumber = regexp.MustCompile(`^((properties|attributes) )?(object ?id|fid|oid)( \d)?$`)

// dropLayerNumbers takes for no id a layer's own numbers, nor any column that repeats them, as a GeoJSON feature's id does.
func (g *guesser) dropLayerNumbers() {
	sameText := func(a, b value) bool { return a.Text == b.Text }
	for _, numbers := range g.columns {
		if !layerNumber.MatchString(numbers.words) || g.decided(idField) {
			continue
		}
		for _, c := range g.with(as(idField), asDetail) {
			if c == numbers || c.As == as(idField) && slices.EqualFunc(c.values, numbers.values, sameText) {
				c.become(asStatus)
			}
		}
	}
}

var beginsWithDate = regexp.MustCompile(`^\W*\d{1,4}[/.-]\d{1,2}[/.-]\d{2,4}\b`)

// checkHeader doubts a first line that is dated as the others are.
func (g *guesser) checkHeader() {
	for _, c := range g.columns {
		if beginsWithDate.MatchString(c.Name) && c.most(beginsWithDate.MatchString) {
			c.doubtf("%.80q is like the cells below it, so the first line may be a report: add a line above it that names the columns", c.Name)
		}
	}
}

// bearsOutItsName guards against a word of another language that is an English one too, as "Data" and "Local" are.
func (c *candidate) bearsOutItsName() bool {
	switch {
	case c.filled == 0:
	case c.As.isOneOf(dateField, timeField, latField, lonField):
		return c.most(hasDigits)
	case c.As.isOneOf(phoneField):
		return c.any(isPhone)
	case c.As.isOneOf(placeField, tagsField, textField):
		return !c.most(isTick)
	}
	return true
}

func hasDigits(cell string) bool { return strings.ContainsAny(cell, "0123456789") }
func isPhone(cell string) bool   { return phoneKey(firstNumber(cell)) != "" }

func isTick(cell string) bool {
	said, remark := answerOf(inEnglish(cell))
	return said != unclear && remark == ""
}

// roleOfName is for a name that stands for no field. It returns asDetail for one that it does not know.
func roleOfName(name string, inList bool) Role {
	n, question := ofName(), questionIn(name)
	if question == as(dangerField) || question == asDoubt || inList {
		return cmp.Or(question, openingQuestion(name), asStatus)
	}
	name = strings.ReplaceAll(name, "#", " number ")
	group, last := splitPath(name)
	words, lastWords, ofNobody := table.NameWords(name), table.NameWords(last), !n.Somebody.MatchString(table.NameWords(group))
	for _, known := range []struct {
		Role
		pattern
	}{
		{asHouseNumber, n.HouseNumber}, {asStreet, n.Street}, {asStreetSide, n.StreetSide}, {asStreetType, n.StreetType}, {asFlat, n.Flat}, {asUnit, n.Unit}, {asTown, n.Town}, {asPostcode, n.Postcode},
		{asName, n.PersonsName}, {asHalfOfDay, n.HalfOfDay}, {asDirection, n.Direction}, {asDirection, n.CodedDirection}, {asForOthers, n.ForOthers},
	} {
		if known.MatchString(words) || known.Role != asName && ofNobody && known.MatchString(lastWords) {
			return known.Role
		}
	}
	if n.OfATown.MatchString(words) && !n.Somebody.MatchString(words) {
		return asTown
	}
	if n.Response.MatchString(words) {
		return cmp.Or(openingQuestion(name), asStatus)
	}
	return cmp.Or(question, openingQuestion(name), asDetail)
}

// splitPath parts a name from the survey's group or the JSON object that holds it.
func splitPath(name string) (group, last string) {
	end := strings.LastIndexAny(name, "/.") + 1
	return name[:end], name[end:]
}

// with returns the columns of some roles, those with the best names first.
func (g *guesser) with(roles ...Role) (columns []*candidate) {
	for _, c := range g.columns {
		if slices.Contains(roles, c.As) {
			columns = append(columns, c)
		}
	}
	slices.SortStableFunc(columns, func(a, b *candidate) int { return a.heading.Fit - b.heading.Fit })
	return columns
}

// filledWith is with, without the columns that are empty.
func (g *guesser) filledWith(roles ...Role) []*candidate {
	return slices.DeleteFunc(g.with(roles...), func(c *candidate) bool { return c.filled == 0 })
}

func (g *guesser) has(roles ...Role) bool { return len(g.filledWith(roles...)) > 0 }

// decided reports whether --column has named a column, or none, for any of some fields.
func (g *guesser) decided(fields ...int) bool {
	return slices.ContainsFunc(fields, func(field int) bool {
		_, decided := g.chosen[fieldNames[field]]
		return decided
	})
}

// guessTimes takes zones from names, and leaves out a column for which another stands in every row.
func (g *guesser) guessTimes() {
	for _, c := range g.with(as(receivedField), as(dateField), as(timeField)) {
		if parts := zoneInName.FindStringSubmatch(c.heading.Name); parts != nil {
			c.Zone = parts[1]
		}
	}
	datesEveryRow := func(c *candidate) bool {
		return c.filled == g.profile.rows && c.share(hasDate.MatchString) == 1 && !c.any(noDay.MatchString)
	}
	clocks := g.with(as(timeField))
	for _, field := range []int{idField, producerField, receivedField, dateField, timeField, zoneField, departmentField} {
		full := field == dateField && len(clocks) > 0 && datesEveryRow(clocks[0])
		for _, c := range g.with(as(field)) {
			if full && c.also == nil {
				c.become(asIgnore)
			}
			full = full || c.filled == g.profile.rows
		}
	}
}

// list writes the guess so far into the mapping.
func (g *guesser) list() {
	m := g.mapping
	m.Columns = nil
	columns := slices.Clone(g.columns)
	rank := func(c *candidate) int {
		if i := slices.Index(usualRoles, c.As); i >= 0 {
			return i
		}
		return slices.Index(usualRoles, asDirection)
	}
	slices.SortStableFunc(columns, func(a, b *candidate) int { return cmp.Or(rank(a)-rank(b), a.heading.Fit-b.heading.Fit) })
	for _, c := range columns {
		m.Columns = append(m.Columns, c.listed())
		for _, role := range c.also {
			m.Columns = append(m.Columns, Column{Name: c.Name, As: role})
		}
	}
	m.Marks, m.Rows = nil, nil
	g.addVerdicts(false)
	for _, v := range g.profile.totals.runOns {
		if unplacedPlea := g.isCall(v.Text) && !ofCell().Address.in(v.Text); unplacedPlea && verdictOn(m.Rows, v.Text) == "" {
			m.Rows = append(m.Rows, v)
		}
	}
}

func (c *candidate) listed() Column {
	switch column := c.Column; {
	case c.doubt != "":
		return Column{Name: c.Name, As: asDoubt, Note: c.doubt}
	case len(c.values) > 0:
		column.Note = fmt.Sprintf("%.50q", written(c.values[0].Cell))
		return column
	}
	return c.Column
}

// complete takes the user's mapping, and adds as Undecided whatever the file has beyond it.
func (g *guesser) complete(given *Mapping) {
	m := g.mapping
	m.Columns, m.Marks, m.Rows = slices.Clone(given.Columns), slices.Clone(given.Marks), slices.Clone(given.Rows)
	rules, found := newFollower(g.builder, given).rules, &Mapping{}
	for _, c := range g.columns {
		if rules[c.Name] == nil && c.filled > 0 {
			c.doubtf("the mapping lacks the column %.80q, which may be read as %s", c.Name, c.As)
			m.Columns = append(m.Columns, c.listed())
		}
		for _, i := range rules[c.Name] {
			found.Columns = append(found.Columns, given.Columns[i])
		}
	}
	if !found.saysSomething() || given.hasWords() && !found.hasWords() {
		g.noText = "the mapping reads no column of the file as text, title, notes, tags or photos"
	}
	g.addVerdicts(true)
}

// addVerdicts adds the marks in columns that are read, and the rows that may be totals, unless the mapping has them.
func (g *guesser) addVerdicts(undecided bool) {
	m, matter := g.mapping, map[string]bool{}
	for _, c := range m.Columns {
		for _, mark := range g.profile.column(c.Name).marks {
			matter[strings.ToLower(mark)] = matter[strings.ToLower(mark)] || c.As.isSaved() || c.As == asRemark && verdictOn(g.profile.marks, mark) == Ditto
		}
	}
	// Each row of an app's export has its own writer, who saw no other.
	fromApp := g.survey || slices.ContainsFunc(m.Columns, func(c Column) bool { return c.As == asDirection })
	for _, v := range g.profile.marks {
		if !matter[strings.ToLower(v.Text)] || verdictOn(m.Marks, v.Text) != "" {
			continue
		}
		if v.Is == Undecided && (fromApp || g.verbatim) {
			v.Is = Words
		} else if undecided || fromApp || v.Is == Undecided {
			v.Is, v.Note = Undecided, fmt.Sprintf("%.40q may stand for the cell above it or for another, and %s: write it out, or write %s or %s for it in the mapping", v.Text, v.Note, Ditto, Words)
		}
		m.Marks = append(m.Marks, v)
	}
	for _, v := range g.profile.totals.verdicts {
		if undecided && v.Is != Undecided {
			v.Is, v.Note = Undecided, mayBeTotal(v.Note, v.Text)
		}
		if verdictOn(m.Rows, v.Text) == "" {
			m.Rows = append(m.Rows, v)
		}
	}
}

// findConflicts reads the whole file, if there is any to look for.
func (g *guesser) findConflicts(ctx context.Context, f *File) error {
	if len(g.conflicts) == 0 {
		return nil
	}
	type found struct {
		at        table.At
		conflicts []conflict
	}
	look := func(row table.Row) *found {
		in := &found{at: row.At}
		for _, c := range g.conflicts {
			if cells := cellsOf(row, c.between); cells != nil && c.in(cells) {
				in.conflicts = append(in.conflicts, c)
			}
		}
		return in
	}
	return scan(ctx, f, g.mapping, look, func(row *found) error {
		for _, conflict := range row.conflicts {
			for _, c := range conflict.between {
				if c.doubt == "" {
					c.doubtf("%v: %s", row.at, conflict.doubt)
				}
			}
		}
		return nil
	})
}

// cellsOf returns nil unless a row fills all the columns.
func cellsOf(row table.Row, columns []*candidate) (cells []table.Cell) {
	for _, c := range columns {
		i := slices.IndexFunc(row.All, func(cell table.Cell) bool { return cell.Column == c.Name })
		if i < 0 || !row.All[i].Filled() {
			return nil
		}
		cells = append(cells, c.upright(row.All[i]))
	}
	return cells
}

func (g *guesser) settleDates() {
	m := g.mapping
	if m.Dates != "" {
		return
	}
	var dates dateSurvey
	for _, c := range m.Columns {
		if c.As.isOneOf(receivedField, dateField, timeField) {
			dates.add(g.profile.column(c.Name).dates)
		}
	}
	if m.Dates, g.unsettled = dates.order(g.options.Now); g.unsettled != nil {
		m.Dates = Undecided
	}
}

func (g *guesser) doubts() []string {
	if g.noText != "" {
		return append([]string{g.noText}, g.mapping.Doubts()...)
	}
	return g.mapping.Doubts()
}
