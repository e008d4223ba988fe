package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// follower reads rows as a Mapping says. It looks at a column's name only to find its rule, and at no row but the one that it reads.
type follower struct {
	builder
	mapping *Mapping
	// rules gives the positions of each name in mapping.Columns.
	rules map[string][]int
	// marksIncoming is a column of which a citizen's message must have a cell, or empty.
	marksIncoming string
}

func newFollower(b builder, m *Mapping) *follower {
	f := &follower{builder: b, mapping: m, rules: map[string][]int{}}
	for i, c := range m.Columns {
		if f.rules[c.Name] = append(f.rules[c.Name], i); c.Incoming != nil && !isAmong(c.Incoming, "") {
			f.marksIncoming = c.Name
		}
	}
	return f
}

// entry is a filled cell with a rule for it.
type entry struct {
	table.Cell
	rule  *Column
	order int
	// taken means that the report has what it says.
	taken bool
}

// draft is a row on its way to one cell for each field. Every entry is either taken or listed as left out.
type draft struct {
	*follower
	*Row
	entries []*entry
	cells   []table.Cell
	// hasStrayCall is true if a cell has joined the text for being a call for help.
	hasStrayCall bool
}

func (f *follower) row(in table.Row) *Row {
	if in.Err != nil {
		return &Row{At: in.At, Err: in.Err}
	}
	if f.mapping.skips(in.All) {
		return nil
	}
	r := f.read(in, "")
	for _, clock := range otherClocks(r.cutClock) {
		r.OtherClocks = append(r.OtherClocks, f.read(in, clock).Row)
	}
	return r.Row
}

type reading struct {
	*Row
	// cutClock is the time's cell, if a spreadsheet may have changed it.
	cutClock string
}

// read takes a clock, unless that is empty, in place of the row's own.
func (f *follower) read(in table.Row, clock string) reading {
	d := &draft{follower: f, Row: &Row{At: in.At}, cells: make([]table.Cell, fieldCount)}
	d.gather(in.All)
	d.checkDirection()
	for _, e := range d.entries {
		if field := e.rule.As.field(); (field >= hereField || e.rule.As.isOneOf(idField, producerField, zoneField)) && !d.cells[field].Filled() {
			d.take(field, e)
		}
	}
	d.readSender()
	d.readWords()
	d.readTags()
	d.readScene()
	d.readPhotos()
	written := d.readTime(clock)
	d.readAnswers()
	d.readAmounts()
	d.readStrayCalls()
	saysNothing := !slices.ContainsFunc([]int{titleField, textField, tagsField, dangerField}, func(field int) bool { return d.cells[field].Filled() })
	if saysNothing {
		d.sayWhatIsLeft()
	}
	d.tellApart()
	d.listTelling()
	d.keepRemarks(in.Sheet)
	d.account()
	d.fail(readTicks(d.cells))
	d.build(d.Row, d.cells)
	if d.keepCall(); d.Err != nil || d.verbatim {
		written = ""
	}
	return reading{d.Row, written}
}

// fail makes the row a bad one, unless err is nil.
func (r *Row) fail(err error) { r.Err = cmp.Or(r.Err, err) }

// brokenFormula matches what a spreadsheet leaves of a value that it could not work out, or did not.
var brokenFormula = regexp.MustCompile(`^#(REF!|VALUE!|NAME\?|DIV/0!|NUM!|ERROR!|SPILL!)$|^=([A-Z][A-Z.]+\(|('[^']+'!|\w+!)?\$?[A-Z]{1,3}\$?\d|".*"&)`)

// tellsTheEvent reports whether the loss of a cell could lose a call, or the way to it.
func (r Role) tellsTheEvent() bool {
	return r == asStreet || slices.Contains(questions, r) || r.isOneOf(titleField, textField, notesField, tagsField, placeField)
}

func (r Role) isSaved() bool { return r != asRemark && !slices.Contains(unsaved, r) }

// gather lists the entries in the mapping's order.
func (d *draft) gather(cells []table.Cell) {
	for _, cell := range cells {
		if cell.Text == "" && cell.List == nil && cell.Err == nil {
			continue
		}
		d.Cells = append(d.Cells, Written{cell.Column, written(cell), cell.Mark})
		if cell.Text != "" && strings.ContainsAny(cell.Text[:1], "#=") && brokenFormula.MatchString(cell.Text) {
			cell.Text, cell.Err = "", softError{fmt.Errorf("%.80q is %.40q, and not the formula's value: correct it in a spreadsheet, and save the file again", cell.Column, cell.Text)}
		}
		if d.rules[cell.Column] == nil && cell.Filled() {
			d.fail(fmt.Errorf("the mapping lacks the column %.80q: the file has changed while it was read", cell.Column))
		}
		for _, i := range d.rules[cell.Column] {
			d.add(&entry{Cell: cell, rule: &d.mapping.Columns[i], order: i})
		}
	}
	slices.SortStableFunc(d.entries, func(a, b *entry) int { return a.order - b.order })
}

// softError is of a cell that the file itself shows to have no value. That costs the row only where the cell tells the event.
type softError struct{ error }

func (d *draft) add(e *entry) {
	if e.rule.Values != nil {
		e.Text, e.List = e.rule.translate(e.Text), slices.Clone(e.List)
		for i, item := range e.List {
			e.List[i] = e.rule.translate(item)
		}
	}
	e.Text = d.tidy(e.Text)
	switch _, soft := e.Err.(softError); { //nolint:errorlint // It is never wrapped.
	case e.Err == nil:
		if e.Filled() || e.rule.As == as(dangerField) && isUnsure(e.Text) || d.verbatim && e.rule.As == as(textField) {
			d.entries = append(d.entries, e)
		}
	case !e.rule.As.isSaved():
	case soft && !e.rule.As.tellsTheEvent():
		d.caution("a cell of %.80q shows no value of its own, and is left out", e.Column)
	default:
		d.fail(e.Err)
	}
}

func (c *Column) translate(cell string) string {
	if other, listed := c.Values[cell]; listed {
		return other
	}
	return cell
}

// of returns the entries of some roles.
func (d *draft) of(roles ...Role) (entries []*entry) {
	for _, e := range d.entries {
		if slices.Contains(roles, e.rule.As) {
			entries = append(entries, e)
		}
	}
	return entries
}

// take makes an entry the field's cell.
func (d *draft) take(field int, e *entry) { d.cells[field], e.taken = e.Cell, true }

// join adds an entry to what the field has.
func (d *draft) join(field int, joint string, e *entry) {
	d.cells[field].Text, e.taken = joinText(d.cells[field].Text, joint, written(e.Cell)), true
}

func (d *draft) say(words string) {
	d.cells[textField].Text = joinText(d.cells[textField].Text, ". ", words)
}

// name is what stands for an entry's column in a report.
func (e *entry) name() string { return cmp.Or(e.rule.Says, e.Column) }

// written returns a cell's text, or the items of its list.
func written(cell table.Cell) string { return cmp.Or(cell.Text, strings.Join(cell.List, ", ")) }

func isAmong(cells []string, cell string) bool {
	return slices.ContainsFunc(cells, func(other string) bool {
		return strings.EqualFold(strings.TrimSuffix(other, ".0"), strings.TrimSuffix(cell, ".0"))
	})
}

// checkDirection keeps what a hotline wrote to a phone from passing for a citizen's words.
func (d *draft) checkDirection() {
	marked := d.marksIncoming == ""
	for _, e := range d.entries {
		if isAmong(e.rule.Outgoing, e.Text) || e.rule.Incoming != nil && !isAmong(e.rule.Incoming, e.Text) {
			d.fail(fmt.Errorf("%.80q is %.40q, so these may be words to the citizen, and not theirs: delete the row, or else that cell", e.Column, e.Text))
		}
		marked, e.taken = marked || e.Column == d.marksIncoming, e.rule.As == asDirection
	}
	if !marked {
		d.fail(fmt.Errorf("%.80q does not mark the row as incoming, so these may be words to the citizen, and not theirs: delete the row, or else mark it", d.marksIncoming))
	}
}

// readWords keeps all that was written of the event, whichever columns it is in.
func (d *draft) readWords() {
	for _, e := range d.of(as(titleField)) {
		d.join(titleField, ". ", e)
	}
	words, fallbacks := byRank(d.of(as(textField), as(notesField)))
	if len(words) == 0 {
		words = fallbacks[:min(1, len(fallbacks))]
	}
	for i, e := range words {
		if i == 0 && len(e.List) > 1 && e.rule.As == as(textField) {
			d.fail(errListOfTexts)
		}
		d.join(textField, ". ", e)
	}
}

// byRank parts the entries that count from those that do only if there are none.
func byRank(all []*entry) (first, fallbacks []*entry) {
	for _, e := range all {
		if e.rule.Fallback {
			fallbacks = append(fallbacks, e)
		} else {
			first = append(first, e)
		}
	}
	return first, fallbacks
}

func (d *draft) readTags() {
	var tags []string
	for _, e := range d.of(as(tagsField)) {
		for _, tag := range slices.Concat(e.List, splitTags(e.Text)) {
			if len(tags) <= maxTags && (e.List != nil || !slices.Contains(tags, tag)) {
				tags = append(tags, tag)
			}
		}
		e.taken = true
	}
	for _, e := range d.of(asTick) {
		said, remark := answerOf(written(e.Cell))
		if said != no && !hasWords(strings.Join(tags, " "), e.name()) {
			tags = append(tags, e.name())
		}
		if e.taken = true; said == unclear || remark != "" {
			d.say(e.name() + ": " + written(e.Cell))
		}
	}
	d.cells[tagsField].List = tags
}

func hasWords(text, part string) bool {
	return strings.Contains(" "+table.Words(text)+" ", " "+table.Words(part)+" ")
}

func (d *draft) readPhotos() {
	photos := &d.cells[photosField].List
	for _, e := range d.of(as(photosField)) {
		for _, name := range slices.Concat(e.List, splitList(e.Text)) {
			if !slices.Contains(*photos, name) {
				*photos = append(*photos, name)
			}
		}
		e.taken = true
	}
}

// tellApart lists the cells that are not saved, and may be all that tells one household's row from another's: a name or a
// part of an address, and in a row with no sender that is ticked as a danger or has no text, any detail that a spreadsheet leaves alone.
func (d *draft) tellApart() {
	roles := slices.Concat([]Role{asName, as(reporterField), asSender, asCaller}, addressParts[:len(addressParts)-1])
	hasSender := d.cells[idField].Filled() || d.cells[phoneField].Filled() || d.cells[reporterField].Filled()
	apart := d.of(roles...)
	if !hasSender && (d.cells[dangerField].Filled() || !d.cells[textField].Filled()) {
		apart = append(apart, slices.DeleteFunc(d.of(asDetail, asRemark, asHarm, asUrgent, asSafe), func(e *entry) bool { return !isLasting(e.Text) })...)
	}
	for _, e := range apart {
		if !e.taken && !isNobody(e.Text) && !ofCell().Role.in(e.Text) {
			d.Apart = append(d.Apart, e.Text)
		}
	}
	slices.Sort(d.Apart)
}

// reformatted matches a fraction, a long number, a date or a clock.
var reformatted = regexp.MustCompile(`\d[.,:/-]\d|\d-\pL{3}|\pL{3}-\d|^\d{5,}$|^[\d\s]*[%$€£]`)

// isLasting reports whether a spreadsheet saves a cell as it found it.
func isLasting(cell string) bool {
	return !reformatted.MatchString(cell) && !slices.Contains([]string{"true", "false"}, strings.ToLower(cell))
}

// account names the cells that are not in the report, though their columns are read.
func (d *draft) account() {
	for _, e := range d.entries {
		if !e.taken && e.rule.As.isSaved() && e.rule.As != as(departmentField) && !slices.Contains(questions, e.rule.As) {
			d.caution("a cell of %.80q is left out, since another stands for the same thing, or it says nothing of the event; a call shows it if it has words", e.Column)
		}
	}
}
