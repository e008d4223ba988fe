package reportfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
)

// A workload or an export needs no mapping. Its names are exact, and its unknown fields mean nothing, as they mean nothing to a cloudlet.

// ownNames gives the field for each of its names.
var ownNames = func() map[string]string {
	names := map[string]string{"location.lat": "lat", "location.lon": "lon", "location.accuracy_m": "accuracy"}
	for _, name := range slices.Concat(strings.Fields("id reporter contact producer received time text tags danger place photos"), fieldNames[hereField:]) {
		names[name] = name
	}
	return names
}()

func isOwn(names []string) bool {
	has := func(wanted ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(wanted, name) })
	}
	return has("producer") && has("received", "seq") &&
		(has("text") || !has("message", "description")) && (has("location.lat") || !has("lat", "latitude"))
}

func (b builder) ownRow(in table.Row) *Row {
	if in.Err != nil {
		return &Row{At: in.At, Err: in.Err}
	}
	if danger := &in.Cells[dangerField]; danger.Filled() {
		said, _ := answerToDanger(written(*danger))
		*danger = tickIf(said != no)
	}
	err := cmp.Or(readTicks(in.Cells), b.checkOwn(in))
	r := b.build(&Row{At: in.At}, in.Cells)
	r.Err = cmp.Or(err, r.Err)
	for _, cell := range in.All {
		if cell.Column == People || cell.Column == WaterCm {
			r.setAmount(cell.Column, cell.Text)
		}
	}
	if slices.ContainsFunc(in.All, isCloudletsNote) {
		r.fail(json.Unmarshal([]byte(in.Object), &r.Report))
		r.Normalize()
	}
	return r
}

// isCloudletsNote knows what only a cloudlet adds to a report. A line with that was written by crest, and is read back exactly.
func isCloudletsNote(cell table.Cell) bool {
	switch name, _, _ := strings.Cut(cell.Column, "."); name {
	case "crest_origin", "crest_format", "import_row", "import_marks", "import_remarks", "photos_only", "former_site", "replaced", "replaced_by", "precedes", "counted_elsewhere", "again":
		return true
	}
	return false
}

var longCoordinate = regexp.MustCompile(`(?i)^location\.(latitude|longitude|lng)$`)

// checkOwn refuses a line that has a danger or a position under a name which the format lacks.
func (b builder) checkOwn(in table.Row) error {
	_, dangerChosen := b.chosen["danger"]
	_, positionChosen := b.chosen["lat"]
	lacksDanger, lacksPosition := !dangerChosen && !in.Cells[dangerField].Filled(), !positionChosen && !in.Cells[lonField].Filled()
	for _, cell := range in.All {
		switch {
		case !cell.Filled() || ownNames[cell.Column] != "":
		case lacksDanger && isYes(cell.Text) && questionIn(cell.Column) == as(dangerField):
			return fmt.Errorf("%.80[1]q is no field of an export: add --column danger=%.80[1]q, or leave it out with --column danger=danger", cell.Column)
		case lacksPosition && longCoordinate.MatchString(cell.Column):
			return fmt.Errorf("%.80q is no field of an export: name the position with --column lat=NAME --column lon=NAME, or take none with --column lat=", cell.Column)
		}
	}
	return nil
}
