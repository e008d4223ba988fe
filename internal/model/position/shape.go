package position

import (
	"strings"

	"crest/internal/model/geo"
)

// opensShape passes the start of a line or an area in well-known text, such as "POLYGON ((".
func (c *cursor) opensShape() bool {
	next := *c
	if next.take("srid=4326;") || next.take("srid=4326") {
		next.skip("; ")
	}
	if !next.take("linestring", "polygon", "multipoint", "multilinestring", "multipolygon") {
		return false
	}
	next.skip(" ZMzm")
	if next.peek(0) != '(' {
		return false
	}
	*c = next
	return true
}

// shape returns the middle of the corners that come next, each with its longitude first.
// Its precision reaches to the furthest of them.
func (c *cursor) shape() (Fix, bool) {
	var corners []geo.Point
	for text := range strings.SplitSeq(c.rest(), ",") {
		numbers := strings.Fields(strings.Trim(text, " \t\r\n()\"'"))
		if len(numbers) < 2 {
			return Fix{}, false
		}
		lon, lonOK := Degrees(numbers[0])
		lat, latOK := Degrees(numbers[1])
		if !lonOK || !latOK || !geo.OnEarth(lat, lon) {
			return Fix{}, false
		}
		corners = append(corners, geo.FromDegrees(lat, lon))
	}
	return middleOf(corners, len(c.text))
}

// trace returns the middle of a line or an area as survey apps write it: points with their latitudes first, parted by semicolons.
func trace(field string) (Fix, bool) {
	var corners []geo.Point
	for text := range strings.SplitSeq(strings.TrimRight(field, "; \r\n"), ";") {
		numbers := strings.Fields(text)
		if len(numbers) < 2 || strings.Trim(text, "0123456789.- \r\n") != "" || !strings.Contains(numbers[0], ".") {
			return Fix{}, false
		}
		lat, latOK := Degrees(numbers[0])
		lon, lonOK := Degrees(numbers[1])
		if !latOK || !lonOK || !geo.OnEarth(lat, lon) {
			return Fix{}, false
		}
		if lat != 0 || lon != 0 {
			corners = append(corners, geo.FromDegrees(lat, lon))
		}
	}
	if len(corners) == 0 {
		return Fix{}, false
	}
	return middleOf(corners, len(field))
}

func middleOf(corners []geo.Point, to int) (Fix, bool) {
	var west, east, south, north int64
	for _, corner := range corners {
		e, n := corners[0].Offset(corner)
		west, east, south, north = min(west, e), max(east, e), min(south, n), max(north, n)
	}
	fix := Fix{At: corners[0].Move((west+east)/2, (south+north)/2), PrecisionM: finestM, To: to, OfShape: true}
	for _, corner := range corners {
		fix.PrecisionM = max(fix.PrecisionM, int32(fix.At.Distance(corner)))
	}
	return fix, fix.At != geo.Point{}
}
