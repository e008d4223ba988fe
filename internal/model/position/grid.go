package position

import (
	"strings"

	"crest/internal/model/geo"
)

// The letters of the military grid, which USNG shares. Bands are 8 degrees high from
// 80° south. Squares are 100 km wide: each zone uses 8 of the column letters in turn,
// and the row letters repeat every 2,000 km, 5 letters on in even zones.
const (
	bands   = "cdefghjklmnpqrstuvwx"
	columns = "abcdefghjklmnpqrstuvwxyz"
	rows    = "abcdefghjklmnpqrstuv"

	zones     = 60
	squareM   = 100_000
	rowCycleM = 2_000_000
	// southM is the northing of the equator, seen from the south.
	southM = 10_000_000
)

// gridReference reads "16R BT 4011 7427", with or without spaces, and
// "16R 240110 3274270". Near its square, a reference may leave out the zone.
func gridReference(c cursor, near *geo.Point) (Fix, bool) {
	number := c.digits()
	if number == "" {
		return localReference(c, near)
	}
	apart := c.peek(0) == ' '
	c.skip(" ")
	zone, band := atoi(number[:min(len(number), 3)]), int64(strings.IndexByte(bands, lower(c.peek(0))))
	if len(number) > 2 || zone < 1 || zone > zones || band < 0 || apart && c.peek(1) != ' ' { // "4 per 100,000"
		return Fix{}, false
	}
	c.i++
	c.skip(" -,")
	if isDigit(c.peek(0)) {
		return utm(c, zone, band, near)
	}
	east, north, fix, ok := c.inSquare(zone, 3)
	if !ok {
		return Fix{}, false
	}
	fix.At = fromUTM(zone, east, nearestNorthing(north, (8*band-76)*geo.UnitsPerDegree))
	return fix, inBand(fix.At, band)
}

func localReference(c cursor, near *geo.Point) (Fix, bool) {
	if near == nil || c.peek(0) > 'Z' || c.peek(1) > 'Z' || !isLetter(c.peek(0)) || !isLetter(c.peek(1)) || isLetter(c.peek(2)) {
		return Fix{}, false
	}
	own := int64(near.Lon+180*geo.UnitsPerDegree) / (6 * geo.UnitsPerDegree)
	for _, zone := range [...]int64{own, own - 1, own + 1} {
		zone, c := mod(zone, zones)+1, c
		if east, north, fix, ok := c.inSquare(zone, 4); ok {
			fix.At = fromUTM(zone, east, nearestNorthing(north, int64(near.Lat)))
			return fix, near.Distance(fix.At) <= squareM/2
		}
	}
	return Fix{}, false
}

// inSquare reads a square's letters, and at least so many digits each way. It returns
// the middle of that cell, with its northing known only within a cycle of rows.
func (c *cursor) inSquare(zone int64, least int) (east, north int64, fix Fix, ok bool) {
	column := int64(strings.IndexByte(columns, lower(c.peek(0)))) - (zone-1)%3*8
	row := int64(strings.IndexByte(rows, lower(c.peek(1))))
	if column < 0 || column >= 8 || row < 0 {
		return 0, 0, fix, false
	}
	c.i += 2
	c.skip(" -")
	const most = 5
	e, n := c.digits(), ""
	if len(e) <= most {
		c.skip(" ,-")
		n = c.digits()
	} else {
		e, n = e[:len(e)/2], e[len(e)/2:]
	}
	if len(e) != len(n) || len(e) < least || len(e) > most || !c.atEnd() {
		return 0, 0, fix, false
	}
	cell := int64(squareM)
	for range e {
		cell /= 10
	}
	east = (column+1)*squareM + atoi(e)*cell + cell/2
	north = (row-(zone+1)%2*5)*squareM + atoi(n)*cell + cell/2
	return east, north, Fix{PrecisionM: int32(max(cell, finestM)), To: c.i}, true
}

// nearestNorthing returns the northing of a row that is nearest to a latitude.
func nearestNorthing(north, lat int64) int64 {
	about := lat * metresPerDegree / geo.UnitsPerDegree
	return about + mod(north-about+rowCycleM/2, rowCycleM) - rowCycleM/2
}

func inBand(p geo.Point, band int64) bool {
	const margin = geo.UnitsPerDegree / 10
	south, height := (8*band-80)*geo.UnitsPerDegree, int64(8*geo.UnitsPerDegree)
	if bands[band] == 'x' {
		height = 12 * geo.UnitsPerDegree
	}
	return south-margin <= int64(p.Lat) && int64(p.Lat) <= south+height+margin
}

// utm reads an easting and a northing. The letter before them is a band, or N or S for a
// hemisphere. Where S could be either, near decides.
func utm(c cursor, zone, band int64, near *geo.Point) (Fix, bool) {
	metres := func(units ...string) int64 {
		digits := c.digits()
		if c.peek(0) == '.' && isDigit(c.peek(1)) {
			c.i++
			c.digits()
		}
		if c.mark(units); len(digits) < 5 || len(digits) > 7 {
			return -1
		}
		return atoi(digits)
	}
	east := metres("m e", "me", "e")
	c.skip(" ,")
	north := metres("m n", "mn", "n")
	if east < squareM || east > 9*squareM || north < 0 || !c.atEnd() {
		return Fix{}, false
	}
	const polarM = 9_400_000
	fix := Fix{At: fromUTM(zone, east, min(north, polarM)), PrecisionM: finestM, To: c.i}
	if letter := bands[band]; letter < 'n' || letter == 's' && (!inBand(fix.At, band) || near != nil && near.Lat < 0) {
		fix.At = fromUTM(zone, east, max(north-southM, -polarM))
	}
	return fix, inBand(fix.At, band) || bands[band] == 'n' || bands[band] == 's'
}
