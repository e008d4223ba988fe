// Package guard gives the keys under which reports that match no event are
// summed. A guard that is lighter than the last ranked event cannot hide an
// event that belongs in the ranking.
//
// A report counts under each of its names, and under the map windows that hold
// its place, both for its kind and for any kind. A guard that turns out to
// hold only unrelated reports is divided: its reports then count under finer
// guards instead.
package guard

import (
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Sum is a guard and its weight.
type Sum struct {
	Key   Key
	Score uint64
}

// Divided is the set of guards that have been divided.
type Divided map[Key]bool

// Window sizes in geo units of about 1.1 m, coarsest first. Each size is laid
// out three times, shifted diagonally by thirds, so any group that spans at
// most a third of the size lies whole in one window.
var (
	kindSizes = []int64{3072, 768, 192}
	anySizes  = []int64{768, 192}
)

const (
	shifts       = 3
	districtSize = 6144
)

// Keys appends the guards that an unmatched report counts under. It may append
// a key more than once.
func (d Divided) Keys(keys []Key, f *feature.Features) []Key {
	if f.Source == feature.Pin || f.Source == feature.Gazetteer {
		keys = d.windows(keys, f.Place, 0, anySizes)
		if f.Kind != 0 {
			keys = d.windows(keys, f.Place, f.Kind, kindSizes)
		}
	}
	for _, phrase := range f.Phrases {
		for _, name := range phrase.Names {
			keys = d.name(keys, name)
		}
	}
	return keys
}

// Guarded reports whether a report is of trouble, and has a place or a name. No
// other can found an event, or counts under a guard.
func Guarded(f *feature.Features) bool {
	return f.Stance == feature.Happening && (f.Source == feature.Pin || f.Source == feature.Gazetteer || len(f.Phrases) > 0)
}

// windows appends the undivided windows around p, going on to the next size
// only if a window of this size is divided.
func (d Divided) windows(keys []Key, p geo.Point, kind feature.Kind, sizes []int64) []Key {
	const origin = 360 * geo.UnitsPerDegree // keeps coordinates positive
	x, y := int64(p.Lon)+origin, int64(p.Lat)+origin
	for level, size := range sizes {
		finer := false
		for shift := range int64(shifts) {
			offset := shift * size / shifts
			left, bottom := x-(x-offset)%size, y-(y-offset)%size
			district := Mix(0, uint64(left/districtSize), uint64(bottom/districtSize))
			corner := Mix(uint64(size)<<8|uint64(kind), uint64(left/size), uint64(bottom/size))
			key := windowKey(district, corner, Mix(uint64(kind), uint64(left), uint64(bottom)))
			if kind != 0 && level == len(sizes)-1 {
				key |= 1
			}
			if d[key] {
				finer = true
			} else {
				keys = append(keys, key)
			}
		}
		if !finer {
			break
		}
	}
	return keys
}

// name appends the guard of the name's longest word, which holds every use of
// the name, or the name's own guard if that word is too common.
func (d Divided) name(keys []Key, name string) []Key {
	longest := ""
	for word := range strings.SplitSeq(name, " ") {
		if len(word) > len(longest) {
			longest = word
		}
	}
	for _, text := range [...]string{longest, name} {
		if key := nameKey(xxhash.Sum64String(text)); !d[key] {
			return append(keys, key)
		}
	}
	return keys
}

// Mix hashes three numbers into one.
func Mix(a, b, c uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	h := uint64(0)
	for _, n := range [...]uint64{a, b, c, 0} {
		h = (h + n + 1) * odd
		h ^= h >> 29
	}
	return h
}
