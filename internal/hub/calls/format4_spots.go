package calls

import (
	"encoding/binary"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

const (
	// Calls that name the same building are of one scene up to namedM apart, unless their own pins say otherwise.
	namedM = 250
	// A cell's side is about 280 m. It lists up to mostSpots scenes, and drops those that have been quiet for longest.
	cellBits  = 8
	mostSpots = 64
	// spotBytes is a scene's part of a cell: its number, latitude and longitude, and how far off a call may join it.
	spotBytes = 17
)

// spot is where a scene is.
type spot struct {
	// Lat and Lon are the mean of Pins good pins. Without any, they are a rougher place, or zero.
	Lat  int32
	Lon  int32
	Pins int32
	// Sharp means that one of the pins could tell a house from the next.
	Sharp bool
	Name  uint64
}

func (s spot) at() geo.Point { return geo.Point{Lat: s.Lat, Lon: s.Lon} }

func nameOf(c *call.Call) uint64 {
	if c.Name == "" {
		return 0
	}
	return hashOf(c.Name)
}

// findable reports whether other calls can find the scene by its place.
func (s *scene) findable() bool {
	return s.State != call.Closed && (s.Spot.Sharp || s.Spot.Name != 0 && s.Spot.at() != geo.Point{})
}

// add moves the spot by a call. The first few pins settle it, so that it cannot wander down a street.
func (s *spot) add(c *call.Call) {
	const settledAt = 8
	switch {
	case c.Exact() && s.Pins < settledAt:
		s.Pins++
		s.Lat, s.Lon = s.Lat+(c.At.Lat-s.Lat)/s.Pins, s.Lon+(c.At.Lon-s.Lon)/s.Pins
		s.Sharp = s.Sharp || c.Sharp()
	case c.Within(namedM) && s.at() == geo.Point{}:
		s.Lat, s.Lon = c.At.Lat, c.At.Lon
	}
	if s.Name == 0 {
		s.Name = nameOf(c)
	}
}

func cellKey(row, column int32) []byte {
	return key(spotsTable, uint64(uint32(row))<<32|uint64(uint32(column)))
}

// mark lists a scene in its cell, or takes it out.
func (x index) mark(s *scene, there bool) {
	k := cellKey(s.Spot.Lat>>cellBits, s.Spot.Lon>>cellBits)
	var cell []byte
	if there {
		cell = key(0, s.number, uint64(uint32(s.Spot.Lat))<<32|uint64(uint32(s.Spot.Lon)))[1:]
		if s.Spot.Name != 0 || s.Reporters >= severalSenders {
			cell = append(cell, namedM)
		} else {
			cell = append(cell, call.SpotM)
		}
	}
	for other := range slices.Chunk(x.get(k), spotBytes) {
		if binary.BigEndian.Uint64(other) != s.number && len(cell) < mostSpots*spotBytes {
			cell = append(cell, other...)
		}
	}
	x.put(k, cell)
}

// nearest returns the nearest scene within reach that holds a call, or nil.
func (x index) nearest(c *call.Call, reachM int64) (found *scene) {
	at := c.At
	from, to := at.Move(-reachM, -reachM), at.Move(reachM, reachM)
	for row := from.Lat >> cellBits; row <= to.Lat>>cellBits; row++ {
		// Near a pole, the reach spans more cells than are worth a look.
		for column := max(from.Lon>>cellBits, at.Lon>>cellBits-8); column <= min(to.Lon>>cellBits, at.Lon>>cellBits+8); column++ {
			for listed := range slices.Chunk(x.get(cellKey(row, column)), spotBytes) {
				there := geo.Point{Lat: int32(binary.BigEndian.Uint32(listed[8:])), Lon: int32(binary.BigEndian.Uint32(listed[12:]))}
				if distance := there.Distance(at); distance <= min(reachM, int64(listed[16])) {
					if s := x.scene(binary.BigEndian.Uint64(listed)); x.holds(s, c) {
						found, reachM = s, distance-1
					}
				}
			}
		}
	}
	return found
}
