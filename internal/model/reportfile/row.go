package reportfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// mapping turns a file's cells into reports.
type mapping struct {
	calendar
	// verbatim, for JSON, keeps strings as they are. own keeps the reporter too, so
	// that a report that was exported is still the same report to its cloudlet.
	verbatim, own bool
	// decided holds the fields whose columns the user chose.
	decided map[int]bool
	// survey is true of the export of a survey app, whose user may be someone who asks the citizens.
	survey bool
	// names are those of the file's columns, in order.
	names []string
	// slashes holds readSlash of each of names.
	slashes       map[string]slashReading
	withoutPhotos bool
	incoming      string
	isCall        func(string) bool
	// onlyTicksIncoming is true if a row without a direction is an outgoing one.
	onlyTicksIncoming bool
	// withSecond sets Row.Second and Row.OtherClocks.
	withSecond bool
}

// surveyName matches the columns that Kobo and ODK add.
var surveyName = regexp.MustCompile(`(?i)^(_uuid|_submission_time|_submitted_by|submissiondate|deviceid)$|instanceid$`)

func (o Options) mapping(layout table.Layout) mapping {
	m := mapping{own: layout.Own, verbatim: layout.JSON, names: layout.Names, decided: map[int]bool{}, withoutPhotos: o.leavesOutPhotos(), incoming: o.Incoming, isCall: o.IsCall}
	m.calendar, _ = o.calendar() // open has checked it
	m.from1904, m.survey = layout.Dates1904, slices.ContainsFunc(layout.Names, surveyName.MatchString)
	for field := range fields {
		_, m.decided[field] = o.choice(field)
	}
	m.slashes, m.onlyTicksIncoming = map[string]slashReading{}, onlyTicksIncoming(m.names)
	for _, name := range m.names {
		m.slashes[name] = m.readSlash(name)
	}
	return m
}

// entities are those that web forms leave in their exports.
var entities = strings.NewReplacer("&quot;", `"`, "&amp;", "&", "&lt;", "<", "&gt;", ">", "&#39;", "'", "&#039;", "'")

// rounded is a long number that a spreadsheet has cut to a few digits, so that many are now alike.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

func (m mapping) row(in table.Row) *Row {
	if in.Err != nil {
		return &Row{At: in.At, Err: in.Err}
	}
	var second *Row
	if m.withSecond && !m.own {
		second = m.secondRow(in)
	}
	c := m.choose(in)
	r := m.build(&Row{At: in.At, Cautions: c.cautions, LeftOut: c.leftOut, Apart: c.apart, Second: second}, c.cells)
	r.UnreadClock, r.EitherHalf = c.unreadClock || r.Time != "" && !m.own && r.Claimed.IsZero() && r.About.IsZero(), c.eitherHalf
	r.Err = cmp.Or(c.ambiguous, c.bad, r.Err)
	if m.withSecond && !m.own && r.Err == nil {
		r.OtherClocks = m.withOtherClocks(in)
	}
	return r
}

// build makes a report of one cell for each field.
func (m mapping) build(r *Row, cells []table.Cell) *Row {
	if len(cells[textField].List) > 1 {
		r.Err = errors.New("the text is a list: write an object for each report")
		return r
	}
	if r.Reporter, r.Contact = cells[reporterField].Text, cells[contactField].Text; !m.own {
		r.setReporter(cells)
	}
	if !m.own && !m.second {
		r.Reporter = report.Plain(r.Reporter)
		if cells[phoneField].Filled() && serviceNumber.MatchString(r.Reporter) && r.Reporter != cells[reporterField].Text {
			r.Reporter = ""
		}
	}
	if !m.verbatim {
		tidy(cells)
	}
	if r.ID, r.Producer, r.Truth = cells[idField].Text, cells[producerField].Text, cells[truthField].Text; !m.own && rounded.MatchString(r.ID) {
		r.ID = ""
		r.caution("a spreadsheet has rounded the id, so it is left out")
	}
	if !m.verbatim {
		r.ID = strings.TrimSuffix(r.ID, ".0") // as a column of numbers may be saved
	}
	r.Text = joinText(cells[titleField].Text, ". ", cmp.Or(cells[textField].Text, strings.Join(cells[textField].List, ""), cells[notesField].Text))
	if r.Tags = cells[tagsField].List; cells[tagsField].Text != "" {
		r.Tags = splitTags(cells[tagsField].Text)
	}
	r.Danger, r.Here, r.Withdraws = isYes(cells[dangerField].Text), isYes(cells[hereField].Text), isYes(cells[withdrawsField].Text)
	if r.Empty() {
		// Where a call was sent is the last clue to what it was about.
		r.Tags = splitTags(cells[departmentField].Text)
	}
	r.CorrectsID, r.Corrects, r.Seq = cells[correctsIDField].Text, m.count(r, cells[correctsField]), m.count(r, cells[seqField])
	if corrects := cells[correctsField]; corrects.Filled() && r.Corrects == 0 && corrects.Text != "0" && r.Err == nil && !m.second {
		r.Err = fmt.Errorf("%q is %.40q: give the seq of the report that it corrects, or its id in a column corrects_id", corrects.Column, corrects.Text)
	}
	if m.own {
		r.RecordHash, r.Relayed = cells[recordHashField].Text, isYes(cells[relayedField].Text)
		r.HereAt, r.Lapsed = cells[hereAtField].Text, isYes(cells[lapsedField].Text)
		r.PhotosOnly = isYes(cells[photosOnlyField].Text)
		if site := cells[formerSiteField]; site.Filled() {
			r.FormerSite = new(report.Site)
			r.Err = cmp.Or(r.Err, r.FormerSite.UnmarshalText([]byte(site.Text)))
		}
	}
	r.PhotoCount = int(min(m.count(r, cells[photoCountField]), math.MaxInt32))
	r.setPhotos(append(cells[photosField].List, splitList(cells[photosField].Text)...))
	if r.NamedPhotos = r.Photos; m.withoutPhotos {
		r.Photos = nil
	}
	m.setTimes(r, cells)
	if m.setPlace(r, cells); r.AtZero() {
		r.caution(report.NoFix)
	}
	r.Normalize()
	return r
}

func tidy(cells []table.Cell) {
	for i := range cells {
		if text := cells[i].Text; table.Missing(text) {
			cells[i].Text = ""
		} else if strings.Contains(text, "&") {
			cells[i].Text = entities.Replace(text)
		}
	}
}

// joinText leaves out a part that the other one already says.
func joinText(first, joint, second string) string {
	switch {
	case strings.Contains(second, first):
		return second
	case strings.Contains(first, second):
		return first
	}
	return first + joint + second
}

func isYes(cell string) bool {
	switch strings.ToLower(cell) {
	case "true", "yes", "y", "1", "1.0", "x", "ok", "si", "sí", "oui", "wi", "verdadero", "vrai":
		return true
	}
	return false
}

// count reads a whole number. Another system's column of the same name may hold anything.
func (m mapping) count(r *Row, cell table.Cell) uint64 {
	if cell.Text == "" {
		return 0
	}
	n, err := strconv.ParseUint(strings.TrimSuffix(cell.Text, ".0"), 10, 64)
	if err != nil && m.own {
		r.Err = fmt.Errorf("%q is %.40q: give a whole number that is not negative", cell.Column, cell.Text)
	}
	if err != nil {
		return 0
	}
	return n
}

// setPhotos keeps the names of files. Other values are common in such a
// column, and must not cost the report.
func (r *Row) setPhotos(names []string) {
	for _, name := range names {
		if strings.Contains(name, "://") || filepath.Ext(name) == "" {
			r.caution("a photo is not the name of a file, and is left out")
		} else {
			r.Photos = append(r.Photos, name)
		}
	}
}
