package reportfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// builder makes a report of one cell for each field.
type builder struct {
	calendar
	// verbatim, for JSON, keeps strings as they are. own keeps the reporter too, so
	// that a report that was exported is still the same report to its cloudlet.
	verbatim, own bool
	// chosen is Options.chosen.
	chosen        map[string]string
	withoutPhotos bool
	sense         func(*report.Report) Sense
}

func (o Options) builder(layout table.Layout) builder {
	b := builder{own: layout.Own, verbatim: layout.JSON, withoutPhotos: o.leavesOutPhotos(), sense: o.Read}
	b.calendar, _ = o.calendar() // open has checked both
	b.chosen, _ = o.chosen()
	if b.from1904 = layout.Dates1904; b.sense == nil {
		b.sense = func(*report.Report) Sense { return Sense{} }
	}
	return b
}

// isCall reports whether words would be a call for help as a message.
func (b builder) isCall(words string) bool {
	mayBeTag := len(words) <= report.MaxTagBytes && strings.Count(words, " ") < 3
	return b.sense(&report.Report{Text: words}).Call || mayBeTag && b.sense(&report.Report{Tags: []string{words}}).Call
}

var errListOfTexts = errors.New("the text is a list: write an object for each report")

// entities are those that web forms leave in their exports.
var entities = strings.NewReplacer("&quot;", `"`, "&amp;", "&", "&lt;", "<", "&gt;", ">", "&#39;", "'", "&#039;", "'")

// rounded is a long number that a spreadsheet has cut to a few digits, so that many are now alike.
var rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)

func (b builder) build(r *Row, cells []table.Cell) *Row {
	if len(cells[textField].List) > 1 {
		r.fail(errListOfTexts)
	}
	if b.own {
		r.Reporter, r.Contact = cells[reporterField].Text, cells[contactField].Text
	}
	if r.ID, r.Producer, r.Truth = cells[idField].Text, cells[producerField].Text, cells[truthField].Text; !b.own && rounded.MatchString(r.ID) {
		r.ID = ""
		r.caution("a spreadsheet has rounded the id, so it is left out")
	}
	if !b.verbatim {
		r.ID = strings.TrimSuffix(r.ID, ".0") // as a column of numbers may be saved
	}
	r.Text = joinText(cells[titleField].Text, ". ", cmp.Or(cells[textField].Text, strings.Join(cells[textField].List, "")))
	if r.Tags = cells[tagsField].List; cells[tagsField].Text != "" {
		r.Tags = splitTags(cells[tagsField].Text)
	}
	r.Danger, r.Here, r.Withdraws = isYes(cells[dangerField].Text), isYes(cells[hereField].Text), isYes(cells[withdrawsField].Text)
	if r.Empty() {
		// Where a call was sent is the last clue to what it was about.
		r.Tags = splitTags(cells[departmentField].Text)
	}
	r.CorrectsID, r.Corrects, r.Seq = cells[correctsIDField].Text, b.count(r, cells[correctsField]), b.count(r, cells[seqField])
	if corrects := cells[correctsField]; corrects.Filled() && r.Corrects == 0 && corrects.Text != "0" && r.Err == nil {
		r.Err = fmt.Errorf("%q is %.40q: give the seq of the report that it corrects, or its id in a column corrects_id", corrects.Column, corrects.Text)
	}
	if origin := cells[correctsOriginField]; origin.Filled() {
		r.fail(r.CorrectsOrigin.UnmarshalText([]byte(origin.Text)))
	}
	r.Relayed = b.own && isYes(cells[relayedField].Text)
	r.PhotoCount = int(min(b.count(r, cells[photoCountField]), math.MaxInt32))
	r.setPhotos(append(cells[photosField].List, splitList(cells[photosField].Text)...))
	if r.NamedPhotos = r.Photos; b.withoutPhotos {
		r.Photos = nil
	}
	b.setTimes(r, cells)
	if b.setPlace(r, cells); r.AtZero() {
		r.caution(report.NoFix)
	}
	r.Normalize()
	return r
}

func (b builder) tidy(text string) string {
	if b.verbatim || !strings.Contains(text, "&") {
		return text
	}
	return entities.Replace(text)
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
func (b builder) count(r *Row, cell table.Cell) uint64 {
	if cell.Text == "" {
		return 0
	}
	n, err := strconv.ParseUint(strings.TrimSuffix(cell.Text, ".0"), 10, 64)
	if err != nil && b.own {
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
		if strings.Contains(name, "://") || len(filepath.Ext(name)) <= len(".a") {
			r.caution("a photo is not the name of a file, and is left out")
		} else {
			r.Photos = append(r.Photos, name)
		}
	}
}
