package message

import (
	"cmp"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Ceilings are most of a push, and most of them outlast an epoch. So a summary
// is written against an earlier one that both ends hold:
//
//	the loads, floors and totals, and the districts' ceilings
//	the earlier buckets that have gone, and the changes of level of the rest
//	for each district with new buckets, their gaps; then their levels above its floor
//
// This only shortens the message. The hub gets the whole summary back, so no
// bound is carried over from one push to the next.

var highestLevel = uint64(bounds.LevelOf(bounds.MaxValue))

type bucketCeiling = bounds.Ceiling[guard.Bucket]

func bucketKey(c bucketCeiling) uint64 { return uint64(c.Of) }

func encodeSummary(w *wire.BitWriter, s, before *bounds.Summary) {
	for _, n := range [...]uint64{s.All.Reports, s.All.Mass, s.Unmatched.Reports, s.Unmatched.Mass, s.EventFloor, s.GuardFloor} {
		w.Number(n)
	}
	encodeTotals(w, s.Totals)
	encodeTotals(w, s.Closed)
	w.Rising(column(s.Districts, func(c bounds.Ceiling[guard.District]) guard.District { return c.Of }), 1)
	w.Column(column(s.Districts, func(c bounds.Ceiling[guard.District]) bounds.Level { return c.Level - bounds.LevelOf(s.GuardFloor) }))

	var earlier []bucketCeiling
	if w.Bool(before != nil) {
		earlier = before.Buckets
	}
	var changes []uint64
	fresh := subtractRows(w, s.Buckets, earlier, bucketKey, func(was, now bucketCeiling) bool {
		changes = append(changes, zigzag(uint64(now.Level), uint64(was.Level)))
		return true
	})
	encodeSparse(w, changes)

	districts := slices.Compact(column(fresh, func(c bucketCeiling) guard.District { return c.Of.District() }))
	w.Rising(districts, 1)
	rest := fresh
	for _, d := range districts {
		var offsets []uint64
		for ; len(rest) > 0 && rest[0].Of.District() == guard.District(d); rest = rest[1:] {
			offsets = append(offsets, uint64(rest[0].Of-guard.District(d).First()))
		}
		w.Rising(offsets, 1)
	}
	w.Column(column(fresh, func(c bucketCeiling) bounds.Level { return c.Level - bounds.LevelOf(s.Floor(c.Of.District())) }))
}

func decodeSummary(r *wire.BitReader, before *bounds.Summary) *bounds.Summary {
	value := func() uint64 { return r.Number(bounds.MaxValue) }
	level := func(n uint64) bounds.Level { return bounds.Level(r.UpTo(n, highestLevel)) }
	s := &bounds.Summary{
		All: tally.Load{Reports: value(), Mass: value()}, Unmatched: tally.Load{Reports: value(), Mass: value()}, EventFloor: value(), GuardFloor: value(),
	}
	s.Totals, s.Closed = decodeTotals(r), decodeTotals(r)
	districts := r.Rising(1, guard.Districts, guard.Districts)
	for i, above := range r.Column(len(districts), highestLevel) {
		s.Districts = append(s.Districts, bounds.Ceiling[guard.District]{Of: guard.District(districts[i]), Level: level(uint64(bounds.LevelOf(s.GuardFloor)) + above)})
	}

	var earlier []bucketCeiling
	if r.Bool() {
		if before == nil {
			r.Fail()
			return s
		}
		earlier = before.Buckets
	}
	s.Buckets = remainingRows(r, earlier)
	for i, change := range decodeSparse(r, len(s.Buckets)) {
		s.Buckets[i].Level = level(unzigzag(change, uint64(s.Buckets[i].Level)))
	}

	kept := len(s.Buckets)
	for _, n := range r.Rising(1, guard.Districts, guard.Districts) {
		d := guard.District(n)
		for _, offset := range r.Rising(1, d.Size(), uint64(d.Size())) {
			s.Buckets = append(s.Buckets, bucketCeiling{Of: d.First() + guard.Bucket(offset)})
		}
	}
	fresh := s.Buckets[kept:]
	for i, above := range r.Column(len(fresh), highestLevel) {
		fresh[i].Level = level(uint64(bounds.LevelOf(s.Floor(fresh[i].Of.District()))) + above)
	}
	slices.SortFunc(s.Buckets, func(a, b bucketCeiling) int { return cmp.Compare(a.Of, b.Of) })
	return s
}
