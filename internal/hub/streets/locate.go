package streets

import (
	"errors"
	"io/fs"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

const (
	// precisionM is that of an address. Files give a roof, a gate or the middle of a plot.
	precisionM = 100
	// townM is how far from its town's middle, or from its sender's cloudlet, a house may be.
	townM = 20_000
	// roughSlack is how many times its stated error a coarse fix may be off.
	roughSlack = 3
)

// Locate places those of a cloudlet's calls that have an address and no better position. The site may be nil, and the book may be missing.
// A wrong house is worse than none, so a call stays as it is unless one house alone fits all that it says.
func Locate(path string, calls []call.Call, site *geo.Point) error {
	if !slices.ContainsFunc(calls, func(c call.Call) bool { return needsPosition(&c) }) {
		return nil
	}
	b, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for i := range calls {
		c := &calls[i]
		if !needsPosition(c) {
			continue
		}
		if at, found := b.locate(c, site); found && b.err == nil {
			c.At, c.PrecisionM, c.AtSite, c.Indirect, c.Listed = at, precisionM, false, true, ""
		}
	}
	return errors.Join(b.err, b.file.Close())
}

func needsPosition(c *call.Call) bool { return feature.IsHouse(c.House) && !c.Exact() }

func (b *book) locate(c *call.Call, site *geo.Point) (_ geo.Point, found bool) {
	house := feature.HouseOf(c.House)
	if disownsAddress(c, house.Number) {
		return geo.Point{}, false
	}
	given := recordOf(house, c.Area)
	differ := func(a, b uint16) bool { return a != 0 && b != 0 && a != b }
	inTown := b.townTest(c, given.town, uint32(hash(postcodeOf(c, house.Number))), site)
	houses := slices.DeleteFunc(b.find(given.house), func(r record) bool {
		return differ(r.direction, given.direction) || differ(r.sort, given.sort) || !inTown(r)
	})
	if len(houses) == 0 || slices.ContainsFunc(houses, func(r record) bool { return r.at.Distance(houses[0].at) > 2*precisionM }) {
		return geo.Point{}, false
	}
	return houses[len(houses)/2].at, true
}

// townTest returns a test of whether a house lies where a call may be.
func (b *book) townTest(c *call.Call, town, postcode uint32, site *geo.Point) func(record) bool {
	near := func(p geo.Point, metres int64) func(record) bool {
		return func(r record) bool { return r.at.Distance(p) <= metres }
	}
	switch {
	case postcode != 0 && len(b.find(townKey(postcode))) > 0:
		return func(r record) bool { return r.town == postcode }
	case town != 0 && len(b.find(townKey(town))) > 0:
		return func(r record) bool { return r.town == town }
	case c.Listed != "":
		return near(c.At, townM)
	case postcode != 0, mayGiveAnotherPlace(c):
		return func(record) bool { return false } // The book may lack that town, and have its address in another.
	case c.PrecisionM > 0 && !c.AtSite:
		return near(c.At, roughSlack*int64(c.PrecisionM))
	case site != nil && !c.Relayed:
		return near(*site, townM)
	}
	return func(record) bool { return true }
}
