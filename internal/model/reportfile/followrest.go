package reportfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// A guess may be wrong about any column. So every cell that no field has taken is still read for danger,
// shown beside a call, and compared with other rows'. Only a column that is read as ignore is spared.

// leftOver returns the entries that the report lacks.
func (d *draft) leftOver() []*entry {
	return slices.DeleteFunc(slices.Clone(d.entries), func(e *entry) bool {
		return e.rule.As == asIgnore || slices.ContainsFunc(d.entries, func(other *entry) bool { return other.taken && other.Column == e.Column })
	})
}

// readStrayCalls keeps a call for help, whichever column it was typed into.
func (d *draft) readStrayCalls() {
	for _, e := range d.leftOver() {
		isReadElsewhere := slices.Contains(questions, e.rule.As) || e.rule.As == as(departmentField)
		if isReadElsewhere {
			continue
		}
		for _, words := range answersIn(e.Cell) {
			isAName := (e.rule.Names || e.rule.As == asName) && isCapitalised(words) && !namesPeril(words) && isShort(words)
			if isAName || !d.isStrayCall(words) {
				continue
			}
			if d.hasStrayCall = true; !d.sense(&report.Report{Text: d.cells[textField].Text}).Call {
				d.say(words)
				d.caution("a cell of %.80q is a call for help, so it joins the text", e.Column)
				e.taken = len(e.List) < 2
			}
		}
	}
}

// keepCall has a row reach a commander if any of its cells would by itself, whatever the others say.
func (d *draft) keepCall() {
	if d.Danger || d.Withdraws {
		return
	}
	whole := sync.OnceValue(func() Sense { return d.sense(&d.Report) })
	isLost := func(e *entry) bool {
		words := written(e.Cell)
		switch isMessage := e.rule.As.isOneOf(titleField, textField, notesField); {
		case e.rule.As == asIgnore:
		case e.taken && isMessage && words != d.Text:
			alone := d.sense(&report.Report{Text: words})
			return alone.Call || alone.Foreign && !whole().Foreign && (isSentence(words) || e.rule.As == as(textField))
		case e.taken && (isMessage || !slices.Contains(questions, e.rule.As) && isSentence(words)):
			return namesPeril(words) && d.isCall(words)
		case e.rule.As == as(tagsField):
			return d.Text != "" && d.isStrayCall(words) && d.sense(&report.Report{Tags: d.Tags}).Call
		case !e.taken && (e.rule.As == asDetail || e.rule.As == asRemark || e.rule.As == asStatus) && ofCell().Cry.in(words):
			return true
		case !e.taken && (isSentence(words) || e.mayHoldAnything() && otherScript.MatchString(words) && !otherScript.MatchString(e.Column)):
			return d.sense(&report.Report{Text: words}).Foreign && !whole().Foreign
		}
		return false
	}
	d.Danger = (d.hasStrayCall || slices.ContainsFunc(d.entries, isLost)) && !whole().Call
	if d.Danger {
		d.caution("a cell may be a call for help, though the row as a whole reads as none, so it counts as a life in danger")
	}
}

// mayHoldAnything reports whether nothing is known of an entry's column, so that even one word in it may be a plea.
func (e *entry) mayHoldAnything() bool {
	return slices.Contains([]Role{asDetail, asRemark, asStatus}, e.rule.As) && !e.rule.Names && !appsNote.MatchString(e.Column)
}

// otherScript matches a word that is not in Latin letters. A lone unknown word in those is nearly always a name.
var otherScript = regexp.MustCompile(`[^\PL\p{Latin}]{2}`)

// answeredTag stands for a form in which nothing was written, and no answer tells of danger.
const answeredTag = "answered"

// sayWhatIsLeft keeps a row from being refused as empty, if it has unknown cells with words, or answers.
func (d *draft) sayWhatIsLeft() {
	if departments := d.of(as(departmentField)); len(departments) > 0 {
		d.take(departmentField, departments[0])
		return
	}
	if d.chosen["text"] != "" || d.cells[photosField].Filled() || d.cells[withdrawsField].Filled() || d.Reporter == "" && !d.cells[placeField].Filled() {
		return
	}
	for _, e := range d.of(asDetail, asRemark) {
		if !e.taken && hasLetters(e.Text) && !isTick(e.Text) && e.isWorthShowing() {
			d.join(textField, ". ", e)
		}
	}
	if !d.cells[textField].Filled() && len(d.of(append([]Role{asTick}, questions...)...)) > 0 {
		d.cells[tagsField].List = []string{answeredTag}
	}
}

// isSentence tells prose from a long name, whose words have capitals.
func isSentence(cell string) bool {
	return isProse(cell) && hasSmallWords(cell) || unspaced.MatchString(cell)
}

// unspaced matches more letters than a name has, in a script that puts no spaces between words.
var unspaced = regexp.MustCompile(`[\p{Han}\p{Hiragana}\p{Katakana}\p{Thai}\p{Lao}\p{Khmer}\p{Myanmar}]{5}`)

func hasSmallWords(cell string) bool {
	words := strings.Fields(cell)
	all := len(words)
	small := slices.DeleteFunc(words, func(word string) bool {
		return !hasLetters(word) || word != strings.ToLower(word) || strings.Contains(word, "_")
	})
	return all > 2 && 2*len(small) > all
}

// programsOwn matches what no person has typed: a time, a hash or a record.
var programsOwn = regexp.MustCompile(`^\d{4}-\d\d-\d\d[T ][\d:.+Z-]+$|^(uuid:)?\{?[[:xdigit:]-]{24,}\}?$|^[A-Z]{2}[[:xdigit:]]{32}$`)

// isWorthShowing is false for what says nothing to whoever reads a call.
func (e *entry) isWorthShowing() bool {
	words := written(e.Cell)
	switch {
	case programsOwn.MatchString(words), appsNote.MatchString(e.Column) && !isProse(words):
		return false
	case e.rule.As.isOneOf(positionField, latField, lonField, accuracyField), e.rule.As == asName, e.rule.As == asCaller && !mayBeADevice(words):
		return hasSmallWords(words) || !isShort(words) && hasLetters(words) || namesPeril(words) || houseAddress.MatchString(words)
	case e.rule.As == asStatus, e.rule.As.isOneOf(idField, dateField, timeField, receivedField, zoneField, departmentField, producerField):
		return hasLetters(words) && strings.Contains(words, " ") || isSentence(words)
	}
	return true
}

// SheetRemark begins the remark that names a row's sheet, which may be its town.
const SheetRemark = "Sheet: "

// keepRemarks puts addresses and sentences first, since a long call is cut short.
func (d *draft) keepRemarks(sheet string) {
	shown := slices.DeleteFunc(d.leftOver(), func(e *entry) bool { return !e.isWorthShowing() })
	weight := func(e *entry) int {
		if e.rule.As == as(placeField) {
			return report.MaxTextBytes
		}
		return min(strings.Count(written(e.Cell), " "), 3)
	}
	slices.SortStableFunc(shown, func(a, b *entry) int { return cmp.Compare(weight(b), weight(a)) })
	var remarks []string
	for _, e := range shown {
		said, remark := answerOf(written(e.Cell))
		if isPlainAnswer := slices.Contains(questions, e.rule.As) && said != unclear && remark == ""; !isPlainAnswer {
			remarks = append(remarks, e.Column+": "+written(e.Cell))
		}
	}
	if sheet != "" {
		remarks = append(remarks, SheetRemark+sheet)
	}
	if d.Remarks = strings.Join(slices.Compact(remarks), "; "); len(d.Remarks) > report.MaxTextBytes {
		d.Remarks = strings.ToValidUTF8(d.Remarks[:report.MaxTextBytes], "")
		d.caution("the cells that are not read take over %d KiB, so they are cut short", report.MaxTextBytes>>10)
	}
}

// Telling is a cell that may tell one household from another. It is Sure if it is a name, a number to ring or a part of an address.
type Telling struct {
	Column, Text string
	Sure         bool
}

func (d *draft) listTelling() {
	sure := append([]Role{asName, as(reporterField), asSender, asCaller, asOtherTel, as(placeField)}, addressParts...)
	for _, e := range d.leftOver() {
		words, isSure := written(e.Cell), slices.Contains(sure, e.rule.As)
		isUnknown := (e.rule.As == asDetail || e.rule.As == asRemark) && e.List == nil && !appsNote.MatchString(e.Column)
		if minute := d.minuteIn(words); isUnknown && minute != "" {
			d.Telling = append(d.Telling, Telling{e.Column, minute, false})
		} else if !isNobody(words) && (isSure && !rounded.MatchString(words) || isUnknown && (isLasting(words) || isCode(words)) && table.Words(e.Column) != "") {
			d.Telling = append(d.Telling, Telling{e.Column, words, isSure})
		}
	}
	for _, e := range d.of(as(photosField)) {
		d.Telling = append(d.Telling, Telling{e.Column, strings.Join(slices.DeleteFunc(slices.Concat(e.List, splitList(e.Text)), isLink), " "), true})
	}
}

// minuteIn returns what a spreadsheet keeps of a cell that may be the time of a row which has no other, or nothing. That lacks the order of day and month.
func (d *draft) minuteIn(cell string) string {
	isTimed := d.cells[dateField].Filled() || d.cells[timeField].Filled()
	if _, isNumber := table.Number(cell); isTimed || !hasDigits(cell) || isCode(cell) && !hasDate.MatchString(cell) || isNumber && !serialDate.MatchString(cell) {
		return ""
	}
	t, isTime := calendar{from1904: d.from1904}.parse(cell)
	if !isTime {
		return ""
	}
	return fmt.Sprint(min(t.Day(), int(t.Month())), max(t.Day(), int(t.Month())), t.Hour(), t.Minute())
}

// isLink knows a photo's address, which may be signed anew in each export.
func isLink(name string) bool { return strings.Contains(name, "://") }

// isCode knows a phone number, or a whole number that a spreadsheet neither rounds nor makes of a date.
func isCode(cell string) bool {
	const longest = 11
	return mayBePhone(cell) && writtenAsPhone.MatchString(cell) || len(cell) <= longest && strings.Trim(cell, "0123456789") == "" && !serialDate.MatchString(cell)
}
