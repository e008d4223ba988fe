// Package guard gives the keys under which reports that match no event are
// summed. A guard that is lighter than the last ranked event cannot hide an
// event that belongs in the ranking.
//
// A report counts under each of its names, and under the map windows that hold
// its place, both for its kind and for any kind. At first that is one window, the
// whole earth. A guard that turns out to hold only unrelated reports is divided: its
// reports then count under finer guards instead, down to a few houses.
package guard

import (
	"cmp"
	"math/bits"
	"slices"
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

// Heaviest sorts sums by falling score and then by key, and returns the first, up to limit.
func Heaviest(sums []Sum, limit int) []Sum {
	slices.SortFunc(sums, func(a, b Sum) int { return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Key, b.Key)) })
	return sums[:min(limit, len(sums))]
}

// Window sizes run from 98,304 geo units of about 1.1 m down to 192. Above them is one window
// for the whole earth. Each size is laid out three times, shifted diagonally by
// thirds, so any group that spans at most a third of the size lies whole in one window.
// The table holds the logarithm of a third of each size.
var thirds = [Sizes]uint32{15, 12, 10, 8, 6}

const (
	// Sizes is how many sizes of window there are.
	Sizes = 5
	// Shifts is how many windows of each size hold a point.
	Shifts       = 3
	districtSize = 6144
)

// Table is Divided for a count, which asks it some 30 times for each report.
// It has linear probing, and is so empty that the first slot nearly always answers.
type Table []uint64

// Table returns d as a Table.
func (d Divided) Table() Table {
	t := make(Table, 4<<bits.Len(uint(len(d))))
	for key, divided := range d {
		if divided {
			*t.slot(key) = entryOf(key)
		}
	}
	return t
}

func entryOf(key Key) uint64 { return uint64(key) + 1 }

// slot returns the one that holds key, or else an empty one.
func (t Table) slot(key Key) *uint64 {
	mask := uint64(len(t) - 1)
	i := uint64(key) * 0x9e3779b97f4a7c15 >> 32 & mask
	for min(t[i], t[i]^entryOf(key)) != 0 {
		i = (i + 1) & mask
	}
	return &t[i]
}

// Keys appends the guards that an unmatched report counts under. It may append
// a key more than once.
func (t Table) Keys(keys []Key, f *feature.Features) []Key {
	return walk(keys, f, func(key Key) (counts, finer bool) { divided := *t.slot(key) != 0; return !divided, divided })
}

// Held appends those of a report's guards that the table holds, as far as it holds a coarser one of the report's too.
func (t Table) Held(keys []Key, f *feature.Features) []Key {
	return walk(keys, f, func(key Key) (counts, finer bool) { held := *t.slot(key) != 0; return held, held })
}

// All appends every guard that a report could count under, whichever are divided.
func All(keys []Key, f *feature.Features) []Key {
	return walk(keys, f, everyGuard)
}

// Windows returns those around p, for a kind or else for any, from the coarsest to the finest. The whole earth is left out.
func Windows(p geo.Point, kind feature.Kind) []Key {
	return route(everyGuard).windows(nil, p, kind)[1:]
}

// OfName returns a name's own guard.
func OfName(name string) Key { return nameKey(xxhash.Sum64String(name)) }

func everyGuard(Key) (counts, finer bool) { return true, true }

// route says whether a report counts under a guard, and whether it goes on to finer ones.
type route func(Key) (counts, finer bool)

func walk(keys []Key, f *feature.Features, r route) []Key {
	if f.Distant != nil {
		f = new(f.AtDistantPin())
	}
	if f.Source == feature.Pin || f.Source == feature.Gazetteer {
		keys = r.windows(keys, f.Place, 0)
		if f.Kind != 0 {
			keys = r.windows(keys, f.Place, f.Kind)
		}
	}
	for _, phrase := range f.Phrases {
		for _, name := range phrase.Names {
			keys = r.name(keys, name)
		}
	}
	return keys
}

// Guarded reports whether a report is of trouble, and has a place or a name. No
// other can found an event, or counts under a guard.
func Guarded(f *feature.Features) bool {
	return f.Stance == feature.Happening && (f.Source == feature.Pin || f.Source == feature.Gazetteer || f.Distant != nil || len(f.Phrases) > 0)
}

// take appends a key if the report counts under it.
func (r route) take(keys []Key, key Key) (_ []Key, finer bool) {
	counts, finer := r(key)
	return append(keys, key)[:len(keys)+oneIf(counts)], finer
}

// oneIf spares a branch that the processor could not foresee.
func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Window numbers the window around p among those of one size and shift. Size 0 is the coarsest.
func Window(p geo.Point, size, shift int) uint64 {
	column, row := windowAt(p, thirds[size], uint32(shift))
	return uint64(column)<<32 | uint64(row)
}

func windowAt(p geo.Point, third, shift uint32) (column, row uint32) {
	const origin = 360 * geo.UnitsPerDegree // keeps coordinates positive
	return (uint32(p.Lon+origin)>>third - shift) / Shifts, (uint32(p.Lat+origin)>>third - shift) / Shifts
}

// windows appends the windows around p, from the coarsest on, for a kind or else for any.
func (r route) windows(keys []Key, p geo.Point, kind feature.Kind) []Key {
	keys, finer := r.take(keys, windowKey(uint64(kind), uint64(kind), 0))
	for level := 0; finer && level < len(thirds); level++ {
		divided := 0
		for shift := range uint32(Shifts) {
			third := thirds[level]
			column, row := windowAt(p, third, shift)
			left, bottom := (column*Shifts+shift)<<third, (row*Shifts+shift)<<third
			district := scatter(uint64(left/districtSize)<<32 | uint64(bottom/districtSize))
			corner := scatter(uint64(level)<<56 | uint64(kind)<<48 | uint64(column)<<24 | uint64(row))
			key := windowKey(district, corner, corner>>32+uint64(2*shift))
			if kind != 0 && level == len(thirds)-1 {
				key |= 1
			}
			keys, finer = r.take(keys, key)
			divided += oneIf(finer)
		}
		finer = divided > 0
	}
	return keys
}

// name appends the guard of the name's longest word, which holds every use of
// the name, and then the name's own guard.
func (r route) name(keys []Key, name string) []Key {
	longest := ""
	for word := range strings.SplitSeq(name, " ") {
		if len(word) > len(longest) {
			longest = word
		}
	}
	keys, finer := r.take(keys, OfName(longest))
	if finer {
		keys, _ = r.take(keys, OfName(name))
	}
	return keys
}

// scatter hashes a number.
func scatter(n uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	n = (n + 1) * odd
	n = (n ^ n>>32) * odd
	return n ^ n>>29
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
