package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"crest/internal/report"
	"crest/internal/table"
)

// item is a row as a report to send.
type item struct {
	report.Report
	line     int
	producer string
	// photos are files in the folder of the imported file.
	photos []string
	// when orders a replay. It is zero if the row has no readable time.
	when time.Time
	// cautions say what was left out of a row that is sent all the same.
	cautions []string
}

func (it *item) json() []byte {
	data, _ := json.Append(nil, &it.Report, 0) // Strings and finite numbers always encode.
	return data
}

func (it *item) caution(text string) { it.cautions = append(it.cautions, text) }

// mapping turns a file's rows into items.
type mapping struct {
	// verbatim keeps strings as they are, so that a report that was exported is
	// still the same report to its cloudlet.
	verbatim  bool
	dateOrder string
}

// entities are those that web forms leave in their exports.
var entities = strings.NewReplacer("&quot;", `"`, "&amp;", "&", "&lt;", "<", "&gt;", ">", "&#39;", "'", "&#039;", "'")

func (m mapping) item(row table.Row) (*item, error) {
	if row.Err != nil {
		return nil, row.Err
	}
	cells := row.Cells
	if !m.verbatim {
		tidy(cells)
	}
	it := &item{line: row.Line, producer: cells[producerField].Text}
	it.ID, it.Reporter = cells[idField].Text, cells[reporterField].Text
	it.Text = joinText(cells[titleField].Text, ". ", cells[textField].Text)
	it.Tags = append(cells[tagsField].List, splitTags(cells[tagsField].Text)...)
	if it.Empty() && !m.verbatim {
		// Where a call was sent is the last clue to what it was about.
		it.Tags = splitTags(cells[departmentField].Text)
	}
	it.setPhotos(append(cells[photosField].List, splitList(cells[photosField].Text)...))
	m.setTime(it, cells)
	if err := it.setPlace(cells); err != nil {
		return nil, err
	}
	it.Normalize()
	return it, it.Validate(len(it.photos))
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

func (m mapping) setTime(it *item, cells []table.Cell) {
	it.Time = writtenTime(cells)
	if claimed, ok := readTime(it.Time, m.dateOrder); ok {
		if it.when = claimed; !m.verbatim {
			it.Time = claimed.UTC().Format(time.RFC3339Nano)
		}
	} else if it.Time != "" && !m.verbatim {
		it.caution("the time cannot be read, and is kept as written")
	}
	if received, ok := readTime(cells[receivedField].Text, m.dateOrder); ok {
		it.when = received
	}
}

// writtenPosition matches "29.31, -89.92", with or without brackets.
var writtenPosition = regexp.MustCompile(`^\(?(-?\d+\.\d+)[,; ]+(-?\d+\.\d+)\)?$`)

// setPlace pins the report, and adds a written place to its text, where the
// rules look for names.
func (it *item) setPlace(cells []table.Cell) error {
	lat, lon, place := cells[latField].Text, cells[lonField].Text, cells[placeField].Text
	if pair := writtenPosition.FindStringSubmatch(place); pair != nil {
		lat, lon, place = cmp.Or(lat, pair[1]), cmp.Or(lon, pair[2]), ""
	}
	if !it.Empty() && !strings.Contains(it.Text, place) {
		it.Text = strings.TrimSpace(it.Text + " at " + place)
	}
	if lat == "" || lon == "" {
		if lat != lon {
			it.caution("only one of lat and lon is given, so there is no position")
		}
		return nil
	}
	var err error
	it.Location = &report.Location{}
	if it.Location.Lat, it.Location.Lon, err = table.Position(lat, lon); err != nil {
		return err
	}
	it.Location.AccuracyM, err = readMetres(cells[accuracyField].Text)
	return err
}

var thousandsOrDecimals = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}$`)

func readMetres(cell string) (float64, error) {
	if cell == "" {
		return 0, nil
	}
	bare := strings.Trim(cell, "±m ")
	metres, ok := table.Number(bare)
	if !ok || thousandsOrDecimals.MatchString(bare) {
		return 0, fmt.Errorf("the accuracy %.40q is not a plain number of metres: write it like 1500 or 12.5, or leave it out with --column accuracy=", cell)
	}
	return metres, nil
}
