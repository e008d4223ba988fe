package position

import (
	"strings"

	"crest/internal/model/geo"
)

// Angles are counted in billionths of a degree.
const (
	degree = 1_000_000_000
	minute = degree / 60

	maxDecimals     = 9
	metresPerDegree = 111_195
)

type axis uint8

const (
	anyAxis axis = iota
	latitude
	longitude
)

// angle is one coordinate as written.
type angle struct {
	// step is what its last digit is worth.
	value, step int64
	// axis is known from a label or a point of the compass.
	axis axis
	// marked is true with a sign for degrees, and loose if it has minutes without one.
	marked, loose bool
	minus, comma  bool
}

// The marks after degrees, minutes and seconds, with what keyboards make of them.
var (
	degreeMarks = []string{"°", "º", "˚", "*", "degrees", "deg", "grados", "d"}
	minuteMarks = []string{"'", "′", "’", "‘", "´", "`", "minutes", "minutos", "min", "m"}
	secondMarks = []string{`"`, "″", "”", "“", "''", "’’", "′′", "´´", "seconds", "segundos", "sec", "seg"}
)

// angle reads a coordinate. A point of the compass may come before it, or else,
// if suffixed, after it.
func (c *cursor) angle(suffixed bool) (a angle, ok bool) {
	a.axis = c.label()
	if c.compass(&a) {
		c.skip(" .:")
		suffixed = false
	}
	if c.take("-", "−", "–", "‐", "‑", "—", "minus", "menos") {
		a.minus = true
		c.skip(" ")
	} else {
		c.take("+")
	}
	if !c.packed(&a) && !c.sexagesimal(&a) {
		return a, false
	}
	// "33° latitud sur" and "33° S latitude" have their label last.
	if next := *c; suffixed {
		next.skip(" ")
		if next.label(); next.compass(&a) {
			*c = next
			if next.skip(" "); next.axisWord() == a.axis {
				*c = next
			}
		}
	}
	if a.minus {
		a.value = -a.value
	}
	return a, true
}

// sexagesimal reads degrees, and any minutes and seconds.
func (c *cursor) sexagesimal(a *angle) bool {
	const maxDegrees = 360
	if a.value, a.step, a.comma = c.number(degree, maxDegrees); a.step == 0 {
		return false
	}
	if a.marked = c.mark(degreeMarks); !a.marked && a.step == degree && c.peek(0) == 'o' && isDigit(c.peek(1)) {
		a.marked = c.take("o")
	}
	if a.step == degree && c.sixtieths(a, minute, minuteMarks) {
		if a.loose = !a.marked; a.step == minute {
			c.sixtieths(a, minute/60, secondMarks)
		}
	}
	return true
}

// packed reads the digits of "1018.943N" and "1235308E", as ships and aircraft give them.
func (c *cursor) packed(a *angle) bool {
	next := *c
	whole := next.digits()
	if len(whole) < 4 || len(whole) > 7 {
		return false
	}
	degrees, unit := 2+len(whole)%2, int64(minute)
	value := atoi(whole[:degrees]) * degree
	if len(whole) > 5 {
		value, unit = value+atoi(whole[degrees:degrees+2])*minute, minute/60
	}
	next.i -= 2
	last, step, _ := next.number(unit, 60)
	if step == 0 || strings.IndexByte([...]string{"NS", "EW"}[degrees-2], next.peek(0)) < 0 {
		return false
	}
	a.value, a.step, a.loose, *c = value+last, step, true, next
	return true
}

func (c *cursor) axisWord() axis {
	switch {
	case c.take("latitude", "latitud", "lat", "y:", "y="):
		return latitude
	case c.take("longitude", "longitud", "long", "lon", "lng", "x:", "x="):
		return longitude
	}
	return anyAxis
}

// label reads "lat: " or the like.
func (c *cursor) label() axis {
	named := c.axisWord()
	if named != anyAxis {
		if c.skip(` .:="`); c.take("is", "es", "of", "de") {
			c.skip(" :")
		}
	}
	return named
}

// compass reads a point of the compass into a. O is for "oeste".
func (c *cursor) compass(a *angle) bool {
	switch {
	case c.peek(1) >= 0xc3 && c.peek(1) <= 0xc5: // a word such as "sí"
		return false
	case c.take("n", "north", "norte", "nord", "北纬"):
		a.axis = latitude
	case c.take("s", "south", "sur", "sud", "南纬"):
		a.axis, a.minus = latitude, true
	case c.take("e", "east", "este", "est", "东经"):
		a.axis = longitude
	case c.take("w", "west", "o", "oeste", "ouest", "西经"):
		a.axis, a.minus = longitude, true
	default:
		return false
	}
	return true
}

// number reads so many units, less than limit, with a decimal point or comma. step is 0 if there is none.
func (c *cursor) number(unit, limit int64) (value, step int64, comma bool) {
	whole := c.digits()
	if whole == "" || len(whole) > 3 || atoi(whole) >= limit {
		return 0, 0, false
	}
	value, step = atoi(whole)*unit, unit
	next := *c
	next.i++
	if mark := c.peek(0); (mark == '.' || mark == ',') && isDigit(next.peek(0)) {
		fraction := next.digits()
		if mark == ',' && next.peek(0) == '.' && isDigit(next.peek(1)) { // "29,89.6"
			return value, step, false
		}
		scale := int64(1)
		fraction = fraction[:min(len(fraction), maxDecimals)]
		for range fraction {
			scale *= 10
		}
		*c = next
		return value + atoi(fraction)*unit/scale, max(unit/scale, 1), mark == ','
	}
	return value, step, false
}

func (c *cursor) mark(marks []string) bool {
	next := *c
	if next.skip(" "); !next.take(marks...) {
		return false
	}
	*c = next
	return true
}

// sixtieths adds minutes or seconds to a, if they come next.
func (c *cursor) sixtieths(a *angle, unit int64, marks []string) bool {
	next := *c
	if !next.take(":", "-") {
		next.skip(" ")
	}
	value, step, _ := next.number(unit, 60)
	if following := next; step == 0 || following.mark(degreeMarks) {
		return false
	}
	// The s of "29d31m52s N" is not south.
	if !next.mark(marks) && unit < minute && lower(c.peek(-1)) == 'm' && lower(next.peek(0)) == 's' {
		next.i++
	}
	a.value, a.step, *c = a.value+value, step, next
	return true
}

// pair is a latitude and a longitude as written.
type pair struct {
	lat, lon int64
	// step is that of the coarser.
	step int64
	// named is true if the text says which is which.
	named bool
	// marked is true of both angles, and loose, minus and comma of either.
	marked, loose, minus, comma bool
	// listed is true if a comma or the like stands between them, and dashed if a dash may.
	listed, dashed bool
}

func (c *cursor) pair() (p pair, ok bool) {
	// "Lat/Lon: 18.3, -73.8" gives both labels first.
	var first axis
	if both := *c; both.label() != anyAxis {
		if both.skip(" /,&-"); both.take("and", "y") {
			both.skip(" ")
		}
		if second := both.label(); second != anyAxis {
			first, *c = latitude+longitude-second, both
			c.skip(" (")
		}
	}
	start := *c
	start.label()
	prefixed := start.compass(new(angle))
	a, ok := c.angle(true)
	if !ok {
		return p, false
	}
	end := c.i
	c.skip(" \t\r\n")
	if labelled := *c; labelled.label() == anyAxis {
		p.listed = c.take(",", ";", "/", "|", "~", "&", "and", "y", "x", "by", "，", "،")
	}
	c.skip(" \t\r\n\"")
	if p.dashed = !p.listed && c.take("- ", "– "); c.i == end && isDigit(c.peek(0)) && isDigit(c.peek(-1)) {
		return p, false
	}
	next := *c
	b, ok := c.angle(!prefixed)
	if a.axis == anyAxis && b.axis != anyAxis { // the O of "29.45, -89.60 o cerca" is a word
		*c = next
		b, ok = c.angle(false)
		if last := *c; b.axis != anyAxis { // "29.45 lat -89.60 lon"
			if last.skip(" "); last.axisWord() == latitude+longitude-b.axis {
				a.axis, b.axis, *c = b.axis, latitude+longitude-b.axis, last
			}
		}
	}
	if first != anyAxis && a.axis == anyAxis {
		a.axis, b.axis = first, latitude+longitude-first
	}
	if !ok || a.axis != anyAxis && a.axis == b.axis {
		return p, false
	}
	if a.axis == longitude || b.axis == latitude {
		a, b = b, a
	}
	p.lat, p.lon, p.step = a.value, b.value, max(a.step, b.step)
	p.named, p.marked = a.axis != anyAxis && b.axis != anyAxis, a.marked && b.marked
	p.loose, p.minus, p.comma = a.loose || b.loose, a.minus || b.minus, a.comma || b.comma
	return p, true
}

// fix is false for 0,0 and for what is not on earth.
func (p pair) fix(near *geo.Point) (Fix, bool) {
	at, doubt := Mend(float64(p.lat)/degree, float64(p.lon)/degree, near)
	precision := max(p.step*metresPerDegree/degree/2, finestM)
	return Fix{At: at, PrecisionM: int32(precision), Swapped: doubt == Swapped}, at != geo.Point{}
}

// pairInText reads two angles, if they are likelier a position than anything else.
// The less their notation shows it, the more they must agree with near.
func pairInText(c cursor, near *geo.Point) (Fix, bool) {
	before := c.peek(-1)
	if strings.IndexByte("$#", before) >= 0 || strings.IndexByte(".,-/:", before) >= 0 && isDigit(c.peek(-2)) {
		return Fix{}, false
	}
	inList := before == ' ' && c.peek(-2) == ',' && isDigit(c.peek(-3))
	p, ok := c.pair()
	if !ok || p.step > minute || !c.atEnd() && !isLetter(c.peek(-1)) {
		return Fix{}, false
	}
	fix, ok := p.fix(near)
	fix.To = c.i
	local := inReach(fix.At, near)
	switch {
	case p.loose:
		ok = ok && (p.named && (local || p.step < minute) || local && p.minus && !fix.Swapped && p.step < minute/60)
	case p.named, p.marked && (local || p.step < degree/100 || p.step == minute):
	case p.step <= degree/10_000:
		ok = ok && (local || !p.dashed && (p.minus || (p.listed || p.step < degree/10_000) && !inList) && !c.measures())
	case p.step <= degree/1000 && !p.comma:
		ok = ok && (local || p.minus && p.listed) && !c.measures()
	default:
		ok = ok && local && p.minus && !fix.Swapped && !c.measures()
	}
	return fix, ok
}

// measures reports whether a unit or a further number comes next.
func (c cursor) measures() bool {
	c.skip(" ,;")
	if c.take("km", "m", "cm", "mm", "mi", "miles", "ft", "feet", "metres", "meters", "metros", "kg", "l", "mg", "ppm", "mhz", "khz",
		"million", "billion", "usd", "dollars", "pesos", "euros", "€", "%") {
		return true
	}
	c.take("-")
	_, step, _ := c.number(degree, 1000)
	return step != 0 && step <= degree/1000
}
