package calls

import (
	"bytes"
	"encoding/binary"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
)

const (
	// Calls that name the same place are of one scene up to namedM apart.
	namedM = 250
	// After quietAfter without a call, only one within quietM is still of a scene: the neighbours have their own troubles.
	quietAfter = time.Hour
	quietM     = 25
	// A cell's side is about 140 m.
	cellBits = 7
)

// spot is where a scene is.
type spot struct {
	// Lat and Lon are the mean of Pins good pins. Without any, they are a rougher place, or zero.
	Lat  int32  `json:"a,omitempty"`
	Lon  int32  `json:"o,omitempty"`
	Pins int32  `json:"p,omitempty"`
	Name uint32 `json:"n,omitempty"`
	// Last is the Unix time of its newest call.
	Last int64 `json:"t"`
}

func (s spot) at() geo.Point { return geo.Point{Lat: s.Lat, Lon: s.Lon} }

func nameOf(c *call.Call) uint32 {
	if c.Name == "" {
		return 0
	}
	return uint32(hashOf(c.Name))
}

// findable reports whether other calls can find the scene by its place.
func (s *scene) findable() bool {
	return s.State != call.Closed && (s.Spot.Pins > 0 || s.Spot.Name != 0 && s.Spot.at() != geo.Point{})
}

// add moves the spot by a call. The first few pins settle it, so that it cannot wander down a street.
func (s *spot) add(c *call.Call) {
	const settledAt = 8
	switch {
	case c.Exact() && s.Pins < settledAt:
		s.Pins++
		s.Lat, s.Lon = s.Lat+(c.At.Lat-s.Lat)/s.Pins, s.Lon+(c.At.Lon-s.Lon)/s.Pins
	case c.Within(namedM) && s.at() == geo.Point{}:
		s.Lat, s.Lon = c.At.Lat, c.At.Lon
	}
	if s.Name == 0 {
		s.Name = nameOf(c)
	}
}

// holds reports whether a call is near enough to be of this scene.
func (s spot) holds(c *call.Call, name uint32) bool {
	distance := s.at().Distance(c.At)
	switch {
	case c.Received.Sub(time.Unix(s.Last, 0)).Abs() > quietAfter:
		return distance <= quietM && (c.Exact() && s.Pins > 0 || name != 0 && name == s.Name)
	case name != 0 && name == s.Name:
		return distance <= namedM
	}
	return c.Exact() && s.Pins > 0 && distance <= call.SceneM
}

func cellKey(row, column int32, number uint64) []byte {
	const sign = 1 << 31
	return key(uint64(uint32(row)^sign)<<32|uint64(uint32(column)^sign), number)
}

func (s *scene) spotKey() []byte {
	return cellKey(s.Spot.Lat>>cellBits, s.Spot.Lon>>cellBits, s.number)
}

func (s spot) encode() []byte {
	return key(uint64(uint32(s.Lat))<<32|uint64(uint32(s.Lon)), uint64(s.Pins)<<32|uint64(s.Name), uint64(s.Last))
}

func decodeSpot(b []byte) spot {
	word := func(i int) uint32 { return binary.BigEndian.Uint32(b[4*i:]) }
	return spot{int32(word(0)), int32(word(1)), int32(word(2)), word(3), int64(binary.BigEndian.Uint64(b[16:]))}
}

// nearest returns the nearest scene that holds a call and that fits, or nil.
func (x index) nearest(c *call.Call, fits func(*scene) bool) (found *scene) {
	name, reach := nameOf(c), int64(call.SceneM)
	if name != 0 {
		reach = namedM
	}
	from, to, spots := c.At.Move(-reach, -reach), c.At.Move(reach, reach), x.Bucket(spotsBucket).Cursor()
	for row := from.Lat >> cellBits; row <= to.Lat>>cellBits; row++ {
		end := cellKey(row, to.Lon>>cellBits+1, 0)
		for k, v := spots.Seek(cellKey(row, from.Lon>>cellBits, 0)); k != nil && bytes.Compare(k, end) < 0; k, v = spots.Next() {
			there := decodeSpot(v)
			if !there.holds(c, name) || found != nil && there.at().Distance(c.At) >= found.Spot.at().Distance(c.At) {
				continue
			}
			if s := x.scene(binary.BigEndian.Uint64(k[8:])); fits(s) {
				found = s
			}
		}
	}
	return found
}
