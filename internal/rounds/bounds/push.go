package bounds

import (
	"cmp"
	"math/bits"
	"slices"

	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// The floors of a fleet add up to these hundredths of the threshold. Lower
// floors make a longer push, and higher ones make a pull more likely. A window
// has windowSlack from the whole fleet, and up to localSlack more from the
// cloudlets that hear of its district.
const (
	eventSlack  = 30
	nameSlack   = 44
	windowSlack = 24
	localSlack  = 31
	// watchFrom is the forecast score, in hundredths of the threshold, from
	// which the push includes an event exactly.
	watchFrom = 25
)

// Push sets a cloudlet's floors in proportion to its load, so that the floors
// of a fleet add up to a known part of the threshold however uneven it is.
type Push struct {
	// Events, Names and Windows are shares of the cloudlet's mass.
	Events, Names, Windows Share
	// Local raises the floor of each district's windows by a share of their sum.
	Local Share
}

// Outlook is what a push is planned from. None of it has to be true.
type Outlook struct {
	step.Forecast
	// Excess is by how many hundredths the forecast threshold is likely to be too high.
	Excess uint64
	// Densest is the highest sum of one district's windows, or zero if unknown.
	Densest uint64
	// Warm lists, in rising order, buckets whose ceilings came near an earlier threshold.
	Warm []guard.Bucket
	// Recount is true of a push after the epoch's end. It has no time for a pull, and lists every event.
	Recount bool
}

// Likely returns the likely threshold.
func (o Outlook) Likely() uint64 { return o.Threshold * 100 / (100 + o.Excess) }

// FirstPush returns the request that, if the outlook is near the truth, proves
// both the top events and the guards without a pull.
func FirstPush(o Outlook) *Request {
	request := &Request{Push: &Push{Events: ShareOf(o.Likely()*eventSlack/100, o.Mass), Names: Silent, Windows: Silent}}
	if o.Recount || o.Districts {
		request.Push.Events = 0
	}
	if o.Guards {
		slack := func(hundredths, of uint64) Share { return ShareOf(o.Least(o.Likely(), o.Unmatched)*hundredths/100, of) }
		request.Push.Names, request.Push.Windows = slack(nameSlack, o.Mass), slack(windowSlack, o.Mass)
		if o.Densest > 0 {
			request.Push.Local = slack(localSlack, o.Densest)
		}
		request.Buckets = o.Warm
	}
	for i, score := range o.Scores {
		if 100*score >= watchFrom*o.Threshold && !o.Districts {
			request.Events = append(request.Events, i)
		}
	}
	return request
}

// Share is a floor as a part of some mass, in units of 2^-shareBits.
type Share uint64

const shareBits = 24

// Silent is a share so high that nothing is above the floor.
const Silent Share = 1 << 48

// ShareOf returns the share at which the floors of a fleet with the given mass
// add up to at most slack.
func ShareOf(slack, mass uint64) Share {
	high, low := bits.Mul64(slack, 1<<shareBits)
	if high >= max(mass, 1) {
		return Silent
	}
	share, _ := bits.Div64(high, low, max(mass, 1))
	return min(Share(share), Silent)
}

func (s Share) floor(mass uint64) uint64 {
	high, low := bits.Mul64(uint64(s), mass)
	if high >= MaxValue>>(64-shareBits) {
		return MaxValue
	}
	return high<<(64-shareBits) | low>>shareBits
}

// Summary bounds everything that a push leaves out.
type Summary struct {
	All, Unmatched tally.Load
	Totals, Closed tally.ByKind
	// EventFloor is the highest score of an event that the reply leaves out.
	EventFloor uint64
	// A guard weighs at most its bucket's ceiling, or failing that its district's,
	// or failing that GuardFloor. Both lists are in rising order.
	Buckets    []Ceiling[guard.Bucket]
	Districts  []Ceiling[guard.District]
	GuardFloor uint64
}

// Ceiling is at least the heaviest guard that it stands for.
type Ceiling[K guard.Bucket | guard.District] struct {
	Of    K
	Level Level
}

// Level is a number rounded up to four significant bits, so that it fits a byte.
type Level uint16

// LevelOf returns the lowest level whose value is at least n.
func LevelOf(n uint64) Level {
	shift := max(bits.Len64(n)-4, 0)
	return Level(uint64(shift)*8 + (n+1<<shift-1)>>shift)
}

// Value returns the number that l stands for.
func (l Level) Value() uint64 {
	shift := max(int(l)/8-1, 0)
	return uint64(int(l)-shift*8) << shift
}

func (p *Push) summarize(sums *tally.Sums) *Summary {
	var floors [guard.Districts]uint64
	for key, score := range sums.Guards {
		floors[key.Bucket().District()] += score
	}
	lowest := min(p.Names, p.Windows).floor(sums.All.Mass)
	for d, sum := range floors {
		floors[d] = p.Windows.floor(sums.All.Mass) + p.Local.floor(sum)
	}
	floors[guard.Names] = p.Names.floor(sums.All.Mass)

	summary := &Summary{All: sums.All, Unmatched: sums.Unmatched, Totals: slices.Clone(sums.Totals), Closed: slices.Clone(sums.Closed)}
	buckets, districts := map[guard.Bucket]uint64{}, map[guard.District]uint64{}
	for key, score := range sums.Guards {
		switch b := key.Bucket(); {
		case score <= lowest:
			summary.GuardFloor = max(summary.GuardFloor, score)
		case score <= floors[b.District()]:
			districts[b.District()] = max(districts[b.District()], score)
		default:
			buckets[b] = max(buckets[b], score)
		}
	}
	summary.Buckets, summary.Districts = ceilings(buckets), ceilings(districts)
	return summary
}

func ceilings[K guard.Bucket | guard.District](heaviest map[K]uint64) (all []Ceiling[K]) {
	for of, score := range heaviest {
		all = append(all, Ceiling[K]{of, LevelOf(score)})
	}
	slices.SortFunc(all, func(a, b Ceiling[K]) int { return cmp.Compare(a.Of, b.Of) })
	return all
}

// Find returns the level that ceilings, in rising order, give to of.
func Find[K guard.Bucket | guard.District](ceilings []Ceiling[K], of K) (Level, bool) {
	i, found := slices.BinarySearchFunc(ceilings, of, func(c Ceiling[K], of K) int { return cmp.Compare(c.Of, of) })
	if !found {
		return 0, false
	}
	return ceilings[i].Level, true
}

// Floor returns the bound on a district's buckets that have no ceiling.
func (s *Summary) Floor(d guard.District) uint64 {
	if level, ok := Find(s.Districts, d); ok {
		return level.Value()
	}
	return s.GuardFloor
}

func (s *Summary) ceiling(b guard.Bucket) uint64 {
	if level, ok := Find(s.Buckets, b); ok {
		return level.Value()
	}
	return s.Floor(b.District())
}
