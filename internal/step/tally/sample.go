package tally

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
)

// Query describes a sample of votes, drawn by hash in proportion to their
// value. A stride is the mass that one drawn vote stands for: at a stride of 1
// every vote is drawn, and a longer stride draws a subset of a shorter one.
// Only a stride of 1 draws the votes that are no report of trouble, but any
// sample brings the corrections and disputes that may have ended its own.
type Query struct {
	// Optional says that a Learn can do without a producer's sample, if its step records that.
	Optional bool

	// At Late, a query leaves out the votes up to the learning cut.
	At Moment
	// Stride applies to every vote that the query covers, unless Guards is set.
	Stride uint64
	// Unmatched, if set, limits the query to votes that match no event there.
	Unmatched *Scheme
	// Guards, if set, limits it further to votes under these guards of
	// Unmatched, each with its own stride.
	Guards map[guard.Key]uint64
	// Naming, with Unmatched, covers instead the votes with a phrase that their
	// event there, if they have one, does not go by.
	Naming bool
	// Districts, with Unmatched, shortens the stride in each district.
	Districts Strides
	// PerEvent, with Districts, covers the votes of events too, and draws at least about so many of each.
	PerEvent uint64

	// after leaves out the votes up to it.
	after uint64
	// alone leaves out the senders' later words.
	alone bool
}

// Drawn is a vote in a sample.
type Drawn struct {
	*Vote
	// Value is the vote's own value, and Weight the mass that it stands for.
	// That is zero if it came only as its sender's later word on another.
	Value, Weight uint64
	// Before is Window.Before of it.
	Before uint64
	// Floor is the stride that the sample was thinned to.
	Floor uint64
}

// Device returns the part of Reporter that travels with evidence.
func (v *Vote) Device() uint32 { return uint32(v.Reporter) }

// Voice is the same for the votes of one device, and for all forwards of one text.
func (v *Vote) Voice() uint32 { return cmp.Or(uint32(v.Forward), v.Device()) }

// maxRepeats bounds how often a thinned sample holds one sender saying one thing.
const maxRepeats = 3

// thinning is how a sample was made to fit. No vote is drawn at less than stride, but for the newest few
// of each district, which are spared so that a busy district does not crowd out a quiet one.
type thinning struct{ stride, spared uint64 }

const sparedBits = 7

// floor returns the thinning as the one number that travels, which is 1 for none.
func (t thinning) floor() uint64 { return (t.stride-1)<<sparedBits + t.spared + 1 }

func thinningOf(floor uint64) thinning {
	n := max(floor, 1) - 1
	return thinning{n>>sparedBits + 1, n % (1 << sparedBits)}
}

// Sample draws the query's votes, by rising Seq. If they are more than limit, it thins them as the returned floor says.
func (w *Window) Sample(q Query, limit int) (drawn []Drawn, floor uint64) {
	// After so many tries, the spared votes and their senders' later words must be what does not fit.
	const usualTries = 8
	for t, tries := (thinning{stride: 1}), 0; ; tries++ {
		size, lightest := 0, uint64(math.MaxUint64)
		for d := range w.draw(q, t) {
			if size, lightest = size+1, min(lightest, max(d.Weight, t.stride)); size <= limit {
				drawn = append(drawn, d)
			}
		}
		if size <= limit {
			drawn = w.withLaterWords(q, drawn)
			size = len(drawn)
		}
		switch {
		case size <= limit:
			return drawn, t.floor()
		case tries == 0:
			t.spared = w.fairShare(q, limit*3/4)
		case tries >= usualTries:
			t.spared /= 2
		}
		drawn, t.stride = nil, max(lightest+lightest/8+1, lightest*uint64(size)/uint64(max(limit, 1)))
	}
}

// fairShare returns the size of the largest district whose votes fit in some room, beside as many of each larger one and all of each smaller.
func (w *Window) fairShare(q Query, room int) uint64 {
	if q.Districts == "" {
		return 0
	}
	sizes := map[int]int{}
	for d := range w.draw(q, thinning{stride: 1}) {
		sizes[q.districtOf(&d.Features, w.Site)]++
	}
	rising := slices.Sorted(maps.Values(sizes))
	var share int
	for i, size := range rising {
		if size*(len(rising)-i) > room {
			break
		}
		share, room = size, room-size
	}
	return min(uint64(share), 1<<sparedBits-1)
}

// SampleFrom draws the query's votes as thinned by a floor. Run on
// any part of the window's votes that holds the whole result, it gives that
// same result, so a hub can cache votes and need not be sent one twice.
func (w *Window) SampleFrom(q Query, floor uint64) []Drawn {
	return w.withLaterWords(q, slices.Collect(w.draw(q, thinningOf(floor))))
}

// withLaterWords completes what draw has yielded, and puts it in order of rising Seq.
func (w *Window) withLaterWords(q Query, drawn []Drawn) []Drawn {
	if !q.alone {
		drawn = append(drawn, w.laterWords(q.At, drawn)...)
	}
	slices.SortFunc(drawn, bySeq)
	return drawn
}

// draw yields a sample, newest first.
func (w *Window) draw(q Query, t thinning) iter.Seq[Drawn] {
	if q.At == Late {
		q.after = w.Cuts.LearnCut
	}
	return func(yield func(Drawn) bool) {
		var keys []guard.Key
		repeats, taken := map[uint32]int{}, map[int]uint64{}
		densest := q.Stride
		if len(q.Guards) > 0 {
			densest = slices.Min(slices.Collect(maps.Values(q.Guards)))
		}
		strideOf := func(*Vote) uint64 { return q.Stride }
		if q.Districts != "" {
			densest, strideOf = 1, q.strideByDistrict(w.Site)
		}
		if t.spared == 0 {
			densest = max(densest, t.stride)
		}
		for vote, value := range w.narrowed(q).newest(q.At, q.after, func(h head, value uint64) bool { return wins(h.lot(), value, densest) }) {
			stride, district := strideOf(vote), 0
			if t.spared > 0 {
				district = q.districtOf(&vote.Features, w.Site)
			}
			if q.Guards != nil {
				keys = q.Unmatched.divided.Keys(keys[:0], &vote.Features)
				if stride = shortest(q.Guards, keys); stride == 0 {
					continue
				}
			}
			if taken[district] >= t.spared {
				stride = max(stride, t.stride)
			}
			if stride > 1 && vote.Stance != feature.Happening {
				continue
			}
			lot := vote.lot()
			if !wins(lot, value, stride) {
				continue
			}
			if !q.covers(vote, w) {
				continue
			}
			if stride > 1 {
				if repeats[lot]++; repeats[lot] > maxRepeats {
					continue
				}
			}
			if taken[district]++; !yield(Drawn{w.keep(vote), value, max(value, stride), w.Before(vote.Seq), t.stride}) {
				return
			}
		}
	}
}

func wins(lot uint32, value, stride uint64) bool {
	return stride <= value || uint64(lot) < value<<32/stride
}

// Guarded reports whether the query covers only votes that count under guards.
func (q Query) Guarded() bool { return q.Unmatched != nil && !q.Naming && q.PerEvent == 0 }

func (q Query) covers(v *Vote, w *Window) bool {
	switch s := q.Unmatched; {
	case q.PerEvent > 0:
		return v.Stance == feature.Happening
	case q.Naming:
		return v.Stance == feature.Happening && s.Unexplained(&v.Features, w.Site)
	}
	return q.Unmatched == nil || q.Unmatched.Guards(&v.Features, w.Site)
}

// shortest returns the shortest stride of any of the keys, or 0 if none has one.
func shortest(strides map[guard.Key]uint64, keys []guard.Key) (stride uint64) {
	for _, key := range keys {
		if s, ok := strides[key]; ok && (stride == 0 || s < stride) {
			stride = s
		}
	}
	return stride
}

// lot is the number that decides whether a vote is drawn. One sender's reports
// of one kind in one district, or under one name, share a lot.
func (v *Vote) lot() uint32 {
	const district = 512 // geo units
	var about uint64
	switch {
	case v.Source == feature.Pin || v.Source == feature.Gazetteer:
		about = uint64(uint32(v.Place.Lat/district))<<32 | uint64(uint32(v.Place.Lon/district))
	case len(v.Phrases) > 0:
		about = xxhash.Sum64String(v.Phrases[0].Text)
	}
	return uint32(guard.Mix(uint64(v.Voice()), uint64(v.Kind), about) >> 32)
}

// Unexplained reports whether a report has a phrase that its event, if it has one, does not go by.
func (s *Scheme) Unexplained(f *feature.Features, site *geo.Point) bool {
	return s.matcher.Unexplained(f, site)
}
