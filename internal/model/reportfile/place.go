package reportfile

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/geo"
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
func (b builder) setPlace(r *Row, cells []table.Cell) {
	r.Place = cells[placeField].Text
	r.Location = pin(cells[latField], cells[lonField])
	lat, lon := first(cells[latField]), first(cells[lonField])
	written := cmp.Or(cells[positionField].Text, pair(cells[positionField].List), pair(cells[placeField].List))
	if !b.own && r.Place != "" {
		// Open data portals put the position below the address.
		if fix, ok := position.Parse(r.Place, nil); ok && isFine(fix, r.Place) {
			written = cmp.Or(written, r.Place[fix.From:fix.To])
		}
	}
	if r.Location == nil || *r.Location == (report.Location{}) {
		b.setWrittenPin(r, lat, lon, written)
	}
	if l := r.Location; l != nil {
		if _, doubt := position.Mend(l.Lat, l.Lon, nil); doubt == position.OffEarth {
			r.caution(UnreadPosition)
		}
		if l.AccuracyM = cmp.Or(r.accuracy(cells[accuracyField]), b.statedAccuracy(written, l), l.AccuracyM); l.AccuracyM == 0 {
			l.AccuracyM = b.statedAccuracy(r.Place, l)
		}
		if !b.verbatim {
			// Spreadsheets drop the last digits, which must not make a row a new report.
			const perDegree = 1e6
			l.Lat, l.Lon = math.Round(l.Lat*perDegree)/perDegree, math.Round(l.Lon*perDegree)/perDegree
		}
	}
	if r.PhotoLocation = pin(cells[photoLatField], cells[photoLonField]); r.PhotoLocation != nil {
		r.PhotoLocation.AccuracyM = r.accuracy(cells[photoAccuracyField])
	}
	if name, at := cells[landmarkField].Text, pin(cells[landmarkLatField], cells[landmarkLonField]); at != nil {
		r.Landmark = &report.Landmark{Name: name, Lat: at.Lat, Lon: at.Lon}
	} else if !b.own {
		r.Place = cmp.Or(r.Place, name)
	}
	if !b.own && len(r.Place) > report.MaxLineBytes {
		r.Place = strings.ToValidUTF8(r.Place[:report.MaxLineBytes], "")
	}
}

func (b builder) setWrittenPin(r *Row, lat, lon, written string) {
	noFix := r.Location != nil
	if !noFix && written == "" && !b.own {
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
		if fix.OfShape {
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
	// lonFirstPair matches two numbers, alone or as a GeoJSON point.
	lonFirstPair = regexp.MustCompile(`^(?:\{.*coordinates["']: *)?[(\[]? *(-?\d+\.\d+)[,; ]+(-?\d+\.\d+)`)
)

// geopointNumbers is how many a survey's position has: latitude, longitude, altitude and accuracy.
const geopointNumbers = 4

// apartM is how far two of a row's positions must be to be different scenes.
const apartM = 250

// plusMinus finds an accuracy that is written after a position.
var plusMinus = regexp.MustCompile(`(?i)(?:±|\+/?-|\bacc(?:uracy)?\b|\bprecision\b|;u=)[:= ]*(\d[\d.,]* ?\pL*)`)

// statedAccuracy returns the accuracy that a written position gives a pin. That of a geopoint beside the pin counts only if it is coarse.
func (b builder) statedAccuracy(written string, pin *report.Location) float64 {
	if b.own || written == "" {
		return 0
	}
	fix, ok := position.Parse(written, nil)
	if !ok || !geo.OnEarth(pin.Lat, pin.Lon) || fix.At.Distance(geo.FromDegrees(pin.Lat, pin.Lon)) > apartM {
		return 0
	}
	if parts := plusMinus.FindStringSubmatch(written); parts != nil {
		length, _ := metres(parts[1], "", false)
		return length
	}
	if len(strings.Fields(written)) == geopointNumbers && fix.PrecisionM > apartM {
		return float64(fix.PrecisionM)
	}
	return 0
}

// pointIn reads a cell that may have a position, for comparing that with another.
func pointIn(cell table.Cell) (geo.Point, bool) {
	text := cell.Text + pair(cell.List)
	fix, ok := position.Parse(text, nil)
	return fix.At, ok && isFine(fix, text)
}

// Signed returns a coordinate's text, with the minus that a column such as "Longitude (W)" stands for.
func Signed(cell table.Cell) string {
	if lacksMinus(cell.Words()) {
		return negative(cell.Text)
	}
	return cell.Text
}

func lacksMinus(words string) bool {
	return ofName().WestOrSouth.MatchString(words) && !ofName().EitherSide.MatchString(words)
}

func negative(coordinate string) string {
	if n, ok := table.Number(coordinate); ok && n > 0 {
		return "-" + strings.TrimLeft(coordinate, "'+")
	}
	return coordinate
}

func numberCell(n float64) table.Cell { return table.Cell{Text: strconv.FormatFloat(n, 'f', -1, 64)} }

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
	// length splits a cell such as "about 1 500 m" into its number and its unit. Of a range, it takes the upper end.
	length = regexp.MustCompile(`^(?:[\pL ±~≈<>≤≥=(:]|\pL\.|\+/?-)*(?:[\d.,]+ ?[-–] ?)??(-?[.,]?\d[\d.,'\p{Zs}]*(?:[eE][-+]?\d+)?)(\pL*)[.) ]*$`)
)

// metres reads a length whose unit, unless it names one, is the given one or else the metre. The row's position settles whether 1,500 has decimals or thousands.
func metres(cell, unit string, decimalComma bool) (_ float64, ok bool) {
	parts := length.FindStringSubmatch(cell)
	if parts == nil {
		return 0, table.Missing(cell) || ofCell().Nobody.in(cell) && !ofCell().Inexact.in(cell)
	}
	number := strings.ReplaceAll(strings.Join(strings.Fields(parts[1]), ""), "'", "")
	if decimalComma && groupedByPoints.MatchString(number) {
		number = strings.ReplaceAll(number, ".", "")
	} else if !decimalComma && groupedByCommas.MatchString(number) {
		number = strings.ReplaceAll(number, ",", "")
	}
	n, ok := table.Number(number)
	each := terms().metres[cmp.Or(table.Words(parts[2]), unit, "m")]
	if each != 1 {
		n = math.Ceil(n * each)
	}
	return n, ok && each != 0 && !math.IsInf(n, 0)
}

// accuracy reads a cell of metres.
func (r *Row) accuracy(cell table.Cell) float64 {
	if n, err := strconv.ParseFloat(cmp.Or(cell.Text, "0"), 64); err == nil {
		return n
	}
	return r.length(cell, "", false)
}

// length makes the row a bad one if a cell is no length, since a coarse fix would then pass for an exact one.
func (r *Row) length(cell table.Cell, unit string, decimalComma bool) float64 {
	n, ok := metres(first(cell), unit, decimalComma)
	if !ok {
		r.fail(errors.New(noLength(cell.Column, written(cell))))
	}
	return n
}

func noLength(column, cell string) string {
	return fmt.Sprintf("%.80q is %.40q, which is no length: write one such as 30 m, or leave the column out with --column accuracy=", column, cell)
}
