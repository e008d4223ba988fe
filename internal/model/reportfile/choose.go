package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// choice narrows a row, in which several columns may stand for a field, to one cell for each field.
// Every filled cell is either taken or listed as left out.
type choice struct {
	mapping
	// offered holds the cells as the file has them, and cells those that the report is made of.
	offered, cells []table.Cell
	taken          []string
	spare          []table.Cell
	// apart holds cells that are not saved, and still tell the row from another.
	apart []string
	// unreadClock is true if the row has a clock, and only its day is known.
	unreadClock bool
	// eitherHalf is true of a clock such as 1:15, and twentyFourHours of one such as 01:15 or 13:15.
	eitherHalf, twentyFourHours bool

	cautions, leftOut []string
	// unclearDanger is the column, if any, that says neither yes nor no to a danger.
	unclearDanger string
	// bad costs the row. ambiguous costs the file, since only the user can say which column is meant.
	bad, ambiguous error
}

func (m mapping) choose(in table.Row) *choice {
	c := &choice{mapping: m, offered: in.Cells, cells: in.Cells}
	if m.own {
		for field, cell := range in.Cells {
			cell.Use(field)
		}
		c.checkOwn(in.Spare)
		c.chooseAnswers()
		return c
	}
	c.cells, c.spare = make([]table.Cell, len(in.Cells)), in.Spare
	c.chooseSender()
	c.chooseWords()
	c.chooseRemarks(in.Unnamed)
	c.chooseTags()
	c.checkDirection()
	c.checkID()
	c.choosePlace()
	c.chooseAddressParts()
	c.choosePhotos()
	for _, field := range []int{producerField, receivedField, zoneField} {
		c.take(field, c.offered[field])
	}
	c.chooseTime()
	for field := hereField; field < len(fields); field++ {
		c.take(field, c.offered[field])
	}
	c.chooseAnswers()
	if !slices.ContainsFunc([]int{titleField, textField, tagsField, dangerField}, func(field int) bool { return c.cells[field].Filled() }) {
		c.take(departmentField, c.offered[departmentField])
	}
	c.tellApart()
	c.account()
	return c
}

func (c *choice) caution(format string, args ...any) {
	c.cautions = append(c.cautions, fmt.Sprintf(format, args...))
}

// take makes a cell the field's.
func (c *choice) take(field int, cell table.Cell) {
	c.cells[field] = cell
	c.use(field, cell)
}

// use notes that the report has what a cell says.
func (c *choice) use(field int, cell table.Cell) {
	cell.Use(field)
	if cell.Filled() {
		c.taken = append(c.taken, cell.Column+"\n"+written(cell))
	}
}

// join adds a cell to what the field has.
func (c *choice) join(field int, joint string, cell table.Cell) {
	c.cells[field].Text = joinText(c.cells[field].Text, joint, written(cell))
	c.use(field, cell)
}

func (c *choice) isTaken(cell table.Cell) bool {
	return slices.Contains(c.taken, cell.Column+"\n"+written(cell))
}

// account lists the filled cells that were not taken.
func (c *choice) account() {
	for _, best := range slices.Concat(c.offered, c.spareOf(houseNumber, street, flat, town, halfOfDay)) {
		for _, cell := range best.All() {
			if !c.isTaken(cell) && !slices.Contains(c.leftOut, cell.Column) {
				c.leftOut = append(c.leftOut, cell.Column)
			}
		}
	}
}

// rivals refuses the file.
func (c *choice) rivals(field int, a, b table.Cell) {
	if a.Column == b.Column {
		c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("two columns are named %.80q, and they differ: rename one, and name the other with --column %s=NAME", a.Column, fields[field].Name))
	}
	c.ambiguous = cmp.Or(c.ambiguous, fmt.Errorf("both %.80q and %.80q may hold the %[3]s, and they differ: name one with --column %[3]s=NAME",
		a.Column, b.Column, fields[field].Name))
}

// written returns a cell's text, or the items of its list.
func written(cell table.Cell) string { return cmp.Or(cell.Text, strings.Join(cell.List, ", ")) }

// named reports whether the words of a cell's column match, unless the user chose that column.
func (c *choice) named(field int, cell table.Cell, words *regexp.Regexp) bool {
	return !c.decided[field] && words.MatchString(cell.Words())
}

// chooseWords keeps all that was written of the event, whichever columns it is in.
func (c *choice) chooseWords() {
	for _, cell := range c.offered[titleField].All() {
		c.join(titleField, ". ", cell)
	}
	best := c.offered[textField]
	if c.take(textField, best); !best.Filled() && !c.verbatim {
		c.cells[textField].Text = ""
	}
	if len(best.List) == 1 {
		c.cells[textField] = table.Cell{Text: best.List[0]}
	}
	for _, cell := range slices.Concat(best.Rivals, c.offered[notesField].All()) {
		// Beside the text, another object's description, or a note on the response, would pass for the citizen's words.
		aside := c.named(notesField, cell, notTheReport) || c.verbatim && objectOf(cell) != objectOf(best)
		if !aside || c.cells[textField].Text == "" {
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", written(cell))
			c.use(c.fieldOfWords(cell), cell)
		}
	}
}

// chooseRemarks takes the sentences that stand under no column's name for notes.
func (c *choice) chooseRemarks(unnamed []string) {
	for _, value := range unnamed {
		if holdsProse([]string{value}) {
			c.cells[textField].Text = joinText(c.cells[textField].Text, ". ", value)
		} else {
			c.caution("a cell that stands under no column's name is left out; give its column a name, such as Notes, to have it saved")
		}
	}
}

func (c *choice) fieldOfWords(cell table.Cell) int {
	if slices.ContainsFunc(c.offered[textField].Rivals, func(rival table.Cell) bool { return rival.Column == cell.Column }) {
		return textField
	}
	return notesField
}

// objectOf returns the path of the JSON object that holds a cell.
func objectOf(cell table.Cell) string { return cell.Column[:strings.LastIndexByte(cell.Column, '.')+1] }

// channel matches the words of a "Type" that says how a message came. As a tag, it would be taken for the name of a place.
var channel = regexp.MustCompile(`^((in|out)(bound|coming|going|box)?|received|sent|missed|entrante|saliente|recibido|enviado|` +
	`sms|mms|text|message|call|phone|voice|voicemail|e ?mail|web|online|app|chat|whatsapp|radio|walk in| )+$`)

// chooseTags reads a survey's "select many", which has a column of 0 and 1 for each choice, as the choices that were made.
func (c *choice) chooseTags() {
	var chosen []string
	for _, cell := range c.offered[tagsField].All() {
		slash := strings.LastIndexByte(cell.Column, '/')
		switch said, _ := answerOf(cell.Text); {
		case slash >= 0 && cell.List == nil && said != unclear:
			if c.use(tagsField, cell); said == yes {
				chosen = append(chosen, cell.Column[slash+1:])
			}
		case c.cells[tagsField].Filled():
		case c.decided[tagsField] || !channel.MatchString(table.Words(cell.Text)):
			c.take(tagsField, cell)
		}
	}
	if !c.cells[tagsField].Filled() {
		c.cells[tagsField].List = chosen
	}
}

func (c *choice) choosePhotos() {
	for _, cell := range c.offered[photosField].All() {
		for _, name := range slices.Concat(cell.List, splitList(cell.Text)) {
			if !slices.Contains(c.cells[photosField].List, name) {
				c.cells[photosField].List = append(c.cells[photosField].List, name)
			}
		}
		if !c.withoutPhotos {
			c.use(photosField, cell)
		}
	}
}
