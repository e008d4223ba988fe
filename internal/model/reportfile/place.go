package reportfile

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/position"
	"crest/internal/model/report"
)

// UnreadPosition is the caution for a row whose position makes no sense.
const UnreadPosition = "the position cannot be read as degrees, and is kept as written"

// widestShapeM limits the accuracy that a line or an area gets for its size. Its middle is
// surely part of the event, but a coarser pin would start no event in a ranking.
const widestShapeM = 2000

// setPlace takes the pin from two columns, or else from one that holds a position.
// What it cannot read goes in the place, where a cloudlet or a responder may make sense of it.
func (m mapping) setPlace(r *Row, cells []table.Cell) {
	r.Place = cells[placeField].Text
	r.Location = pin(cells[latField], cells[lonField])
	lat, lon := first(cells[latField]), first(cells[lonField])
	written := cmp.Or(cells[positionField].Text, pair(cells[positionField].List), pair(cells[placeField].List))
	if written != "" {
		written = latFirst(written, cells[positionField].Column)
	}
	if !m.own && r.Place != "" {
		// Open data portals put the position below the address.
		if fix, ok := position.Parse(r.Place, nil); ok && (m.second || isFine(fix, r.Place)) {
			if written = cmp.Or(written, r.Place[fix.From:fix.To]); isPosition(r.Place) {
				r.Place = ""
			}
		}
	}
	if r.Location == nil || *r.Location == (report.Location{}) {
		m.setWrittenPin(r, lat, lon, written)
	}
	if l := r.Location; l != nil {
		if _, doubt := position.Mend(l.Lat, l.Lon, nil); doubt == position.OffEarth {
			r.caution(UnreadPosition)
		}
		l.AccuracyM = cmp.Or(r.accuracy(cells[accuracyField].Text, strings.Contains(lat+lon, ",")), l.AccuracyM)
		if !m.verbatim {
			// Spreadsheets drop the last digits, which must not make a row a new report.
			const perDegree = 1e6
			l.Lat, l.Lon = math.Round(l.Lat*perDegree)/perDegree, math.Round(l.Lon*perDegree)/perDegree
		}
	}
	if r.PhotoLocation = pin(cells[photoLatField], cells[photoLonField]); r.PhotoLocation != nil {
		r.PhotoLocation.AccuracyM = r.accuracy(cells[photoAccuracyField].Text, false)
	}
	if name, at := cells[landmarkField].Text, pin(cells[landmarkLatField], cells[landmarkLonField]); at != nil {
		r.Landmark = &report.Landmark{Name: name, Lat: at.Lat, Lon: at.Lon}
	} else if !m.own {
		r.Place = cmp.Or(r.Place, name)
	}
	if !m.own && len(r.Place) > report.MaxLineBytes {
		r.Place = strings.ToValidUTF8(r.Place[:report.MaxLineBytes], "")
	}
}

func (m mapping) setWrittenPin(r *Row, lat, lon, written string) {
	const geopointNumbers = 4
	noFix := r.Location != nil
	if !noFix && written == "" && !m.own {
		written = strings.TrimSpace(lat + " " + lon) // One of the two may hold both.
	}
	switch fix, ok := position.Parse(written, nil); {
	case ok:
		r.Location = &report.Location{}
		r.Location.Lat, r.Location.Lon = fix.At.Degrees()
		// A geopoint states its accuracy, and a grid square has one. Decimals tell little, since programs drop their last zeros.
		if len(strings.Fields(written)) == geopointNumbers || !strings.ContainsAny(written, ".,") {
			r.Location.AccuracyM = float64(fix.PrecisionM)
		}
		if shape.MatchString(written) {
			r.Location.AccuracyM = min(float64(fix.PrecisionM), widestShapeM)
		}
	case noFix || strings.Trim(written+lat+lon, "0.,; ") == "":
	case (lat == "") != (lon == ""):
		r.caution("only one of lat and lon is given, so there is no position")
	default:
		r.Place = joinText(r.Place, ", ", written)
		r.caution(UnreadPosition)
	}
}

var (
	// shape matches a line or an area in WKT.
	shape        = regexp.MustCompile(`(?i)multipoint|linestring|polygon`)
	lonFirstName = regexp.MustCompile(`(?i)(lon|lng)[a-z]*[\W_]*lat`)
	// lonFirstPair matches two numbers, alone or as a GeoJSON point.
	lonFirstPair = regexp.MustCompile(`^(?:\{.*coordinates["']: *)?[(\[]? *(-?\d+\.\d+)[,; ]+(-?\d+\.\d+)`)
)

// latFirst turns a position round if its column's name or its notation puts the longitude first.
func latFirst(written, column string) string {
	if strings.HasPrefix(written, "{") || lonFirstName.MatchString(column) {
		if parts := lonFirstPair.FindStringSubmatch(written); parts != nil {
			return parts[2] + ", " + parts[1]
		}
	}
	return written
}

// pair writes out a JSON list of a latitude and a longitude.
func pair(list []string) string {
	if len(list) >= 2 {
		if l := pin(table.Cell{Text: list[0]}, table.Cell{Text: list[1]}); l != nil {
			return fmt.Sprintf("%f, %f", l.Lat, l.Lon)
		}
	}
	return strings.TrimSpace(strings.Join(list, " "))
}

// isFine tells a position in an address from a corner such as "23 y 12", or the block "50 N 100 W".
func isFine(fix position.Fix, text string) bool {
	const coarsestM = 5000
	return fix.PrecisionM <= coarsestM || decimalPair.MatchString(text)
}

var decimalPair = regexp.MustCompile(`\d\.\d.*\d\.\d`)

// isPosition reports whether a text is a position and nothing more.
func isPosition(text string) bool {
	fix, ok := position.Parse(text, nil)
	return ok && strings.Trim(text[:fix.From]+text[fix.To:], " ()[]") == ""
}

// first returns a cell's value, or the first of several.
func first(cell table.Cell) string {
	if len(cell.List) > 0 {
		cell.Text = cell.List[0]
	}
	if table.Missing(cell.Text) {
		return ""
	}
	return cell.Text
}

// pin returns nil unless both cells are degrees. A cloudlet takes a pin that is off the earth, and may mend it.
func pin(latCell, lonCell table.Cell) *report.Location {
	lat, latOK := Degrees(first(latCell))
	lon, lonOK := Degrees(first(lonCell))
	if !latOK || !lonOK {
		return nil
	}
	return &report.Location{Lat: lat, Lon: lon}
}

// Degrees reads a cell that holds one coordinate, in any notation.
func Degrees(cell string) (float64, bool) {
	if cell == "" {
		return 0, false
	}
	if n, ok := table.Number(cell); ok {
		return n, true
	}
	return position.Degrees(cell)
}

var (
	groupedByCommas = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	groupedByPoints = regexp.MustCompile(`^[1-9]\d{0,2}(\.\d{3})+(,\d+)?$`)
)

// accuracy lets the row's position settle whether 1,500 has decimals or thousands.
func (r *Row) accuracy(cell string, decimalComma bool) float64 {
	if cell == "" {
		return 0
	}
	cell = strings.Join(strings.Fields(strings.Trim(cell, "±m")), "")
	if decimalComma && groupedByPoints.MatchString(cell) {
		cell = strings.ReplaceAll(cell, ".", "")
	} else if !decimalComma && strings.Contains(cell, ",") && groupedByCommas.MatchString(cell) {
		cell = strings.ReplaceAll(cell, ",", "")
	}
	metres, ok := table.Number(cell)
	if !ok {
		r.caution("the accuracy is not a number of metres, and is left out")
		return 0
	}
	return metres
}
