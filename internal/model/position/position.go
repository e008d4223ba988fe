// Package position reads positions as people write them: degrees in any usual
// style, map links, geo: addresses, plus codes, USNG, MGRS and UTM. Every
// processor gets the same result.
package position

import (
	"regexp"
	"strings"

	"crest/internal/model/geo"
)

// Fix is a position that was read from a text.
type Fix struct {
	At geo.Point
	// PrecisionM is the error that the notation implies or states.
	PrecisionM int32
	// From and To are the bytes of the text that gave it.
	From, To int
	// Swapped is true if the numbers had to be exchanged, or given another sign,
	// to be on earth or within reach.
	Swapped bool
	// View is true for the middle of a map's view, which marks nothing.
	View bool
	// OfShape is true for the middle of several points.
	OfShape bool
	// period, unless zero, is how often a short plus code repeats, in units of a Point.
	period int32
}

// finestM is the best precision of a written position, however many digits it has:
// it was read from a phone or picked on a map.
const finestM = 30

// Find returns the position in free text, or else the middle of the first map. near is where the text was
// received, or nil. It completes a short code, and vouches for numbers that
// could otherwise be prices or measurements.
//
// Nothing tells which of several positions is the scene, so they give their middle, with a precision that reaches them all.
func Find(text string, near *geo.Point) (Fix, bool) {
	fix, found := first(text, near)
	if !found || fix.View {
		return fix, found
	}
	if stated := statedAfter.FindStringSubmatch(text[fix.To:]); stated != nil {
		fix.PrecisionM = max(fix.PrecisionM, statedM(stated[1], 0))
	}
	corners, reachM := []geo.Point{fix.At}, int64(0)
	for rest := text[fix.To:]; ; {
		other, more := first(rest, near)
		if !more || other.View || other.To == 0 {
			break
		}
		if apartM := fix.At.Distance(other.At); apartM > sameSceneM+int64(fix.PrecisionM)+int64(other.PrecisionM) {
			corners, reachM = append(corners, other.At), max(reachM, apartM)
		}
		rest = rest[other.To:]
	}
	if len(corners) == 1 {
		return fix, true
	}
	all, _ := middleOf(corners, fix.To)
	all.From, all.PrecisionM = fix.From, int32(reachM)
	return all, true
}

// statedAfter matches the accuracy in metres that a phone writes after its position.
var statedAfter = regexp.MustCompile(`^(?i)[ ,;(]*(?:±|\+/-|acc(?:uracy)?)[:=. ]*(\d+)(?:\.\d+)? ?m\b`)

// sameSceneM is how far apart two positions of one scene may be, beyond their errors.
const sameSceneM = 100

func first(text string, near *geo.Point) (Fix, bool) {
	if !mayHold(text) {
		return Fix{}, false
	}
	var view Fix
	for i := 0; i < len(text); i++ {
		if i > 0 && isAlphanumeric(text[i-1]) || text[i] == ' ' {
			continue
		}
		c := cursor{text, i}
		if link := c.link(); link != "" {
			fix, ok := inLink(link, near)
			fix.From, fix.To = i, c.i
			if ok && !fix.View {
				return fix, true
			}
			if ok && !view.View {
				view = fix
			}
			i = c.i
		} else if fix, ok := at(text, i, near); ok {
			return fix, true
		}
	}
	return view, view.View
}

// mayHold is false for most texts: a position has four digits at least, or is a plus code.
func mayHold(text string) bool {
	digits := 0
	for i := range len(text) {
		if isDigit(text[i]) {
			digits++
		}
	}
	return digits >= 4 || strings.Contains(text, "+") || digits > 0 && strings.Contains(text, "%2B")
}

// at reads a position that starts at byte i.
func at(text string, i int, near *geo.Point) (Fix, bool) {
	for _, read := range [...]func(cursor, *geo.Point) (Fix, bool){plusCode, gridReference, pairInText} {
		if fix, ok := read(cursor{text, i}, near); ok {
			fix.From = i
			return fix, true
		}
	}
	return Fix{}, false
}

// Parse reads a field that is meant to hold a position, so that any two numbers
// will do. It also takes well-known text, such as "POINT (lon lat)", and "lat lon altitude accuracy".
func Parse(field string, near *geo.Point) (Fix, bool) {
	c := cursor{text: field}
	c.skip(" \t\"'([{")
	if c.opensShape() {
		return c.shape()
	}
	if strings.Contains(field, ";") {
		if fix, ok := trace(field); ok {
			return fix, true
		}
	}
	lonFirst := c.take("srid=4326;point", "point z", "point")
	c.skip(" (")
	p, ok := c.pair()
	more := strings.FieldsFunc(c.rest(), func(r rune) bool { return strings.ContainsRune(" \t\r\n,;\"')]}", r) })
	if !ok || len(more) > 2 || strings.Trim(strings.Join(more, ""), "0123456789.-") != "" || p.loose && !p.named {
		return Find(field, near)
	}
	if lonFirst {
		p.lat, p.lon = p.lon, p.lat
	}
	fix, ok := p.fix(near)
	if fix.To = len(field); len(more) == 2 {
		fix.PrecisionM = statedM(more[1], fix.PrecisionM)
	}
	return fix, ok
}

// Degrees reads one coordinate, such as "-89,92" or "89°55′12″W".
func Degrees(field string) (float64, bool) {
	c := cursor{text: strings.TrimSpace(field)}
	a, ok := c.angle(true)
	return float64(a.value) / degree, ok && c.rest() == ""
}

// statedM returns the metres that text gives, or otherwise if it gives none.
func statedM(text string, otherwise int32) int32 {
	c := cursor{text: text}
	if digits := c.digits(); len(digits) <= 6 && atoi(digits) > 0 {
		return int32(atoi(digits))
	}
	return otherwise
}

// Short reports whether f is of a short plus code, which names a place in every square degree.
func (f Fix) Short() bool { return f.period != 0 }

// Nearest returns the place that f names nearest to p.
func (f Fix) Nearest(p geo.Point) geo.Point {
	if !f.Short() {
		return f.At
	}
	const turn, pole = 360 * geo.UnitsPerDegree, 90 * geo.UnitsPerDegree
	nearest := func(own, to int32) int32 { return to + mod(own-to+f.period/2, f.period) - f.period/2 }
	return geo.Point{
		Lat: min(max(nearest(f.At.Lat, p.Lat), -pole), pole),
		Lon: mod(nearest(f.At.Lon, p.Lon)+turn/2, turn) - turn/2,
	}
}

func mod[T int32 | int64](n, m T) T { return (n%m + m) % m }
