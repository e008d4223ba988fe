package bounds

import (
	"cmp"
	"slices"
	"sort"

	"crest/internal/step/guard"
)

// ProveGuards returns the guards that weigh at least least, which must be above
// zero: the heaviest first, up to limit of them. If the bounds do not prove
// them yet, it returns pulls instead, as ProveTop does.
func ProveGuards(partials []*Partial, least uint64, limit int) (heavy []guard.Sum, pulls []*Request) {
	bounds := boundGuards(partials)
	if pulls = pullEach(partials, bounds.pull(least)); pulls != nil {
		return nil, pulls
	}
	for key, score := range bounds.known {
		if score >= least {
			heavy = append(heavy, guard.Sum{Key: key, Score: score})
		}
	}
	return guard.Heaviest(heavy, limit), nil
}

// Warm returns, in rising order, the buckets whose bounds come near the threshold: the highest
// most, and any more that reach it. Opening them in the next push is cheaper than risking a pull.
func Warm(partials []*Partial, threshold uint64, most int) []guard.Bucket {
	const hundredths, mostHot = 78, 2048
	bounds := boundGuards(partials)
	// Opened buckets are judged by their ceilings too, which a push would otherwise go by.
	warm := bounds.reaching(threshold*hundredths/100, func(b bucketBound) uint64 { return b.ceilings })
	slices.SortStableFunc(warm, func(a, b guard.Bucket) int { return cmp.Compare(bounds.of(b).ceilings, bounds.of(a).ceilings) })
	hot := sort.Search(len(warm), func(i int) bool { return bounds.of(warm[i]).ceilings < threshold })
	warm = warm[:min(max(most, min(hot, mostHot)), len(warm))]
	slices.Sort(warm)
	return warm
}

// guardBounds adds up what a fleet has said of its guards.
type guardBounds struct {
	mass uint64
	// floors bounds the buckets of each district that no reply has mentioned.
	floors [guard.Districts]uint64
	// buckets holds those that some reply has, and places gives each one's index plus one.
	buckets []bucketBound
	places  [guard.Districts][]int32
	// known adds up the exact sums of opened buckets.
	known map[guard.Key]uint64
}

type bucketBound struct {
	bucket guard.Bucket
	// ceilings is the sum of all, and unopened of those that no exact sums have replaced.
	ceilings, unopened uint64
	heaviestKnown      uint64
}

func (b bucketBound) upper() uint64 { return b.unopened + b.heaviestKnown }

func boundGuards(partials []*Partial) *guardBounds {
	g := &guardBounds{known: map[guard.Key]uint64{}}
	for _, p := range partials {
		g.mass += p.summary.All.Mass
		for d, floor := range p.summary.floors() {
			g.floors[d] += floor
		}
	}
	for _, p := range partials {
		floors := p.summary.floors()
		for _, c := range p.summary.Buckets {
			bound, above := g.of(c.Of), c.Level.Value()-floors[c.Of.District()]
			bound.ceilings, bound.unopened = bound.ceilings+above, bound.unopened+above
		}
		for _, b := range p.opened {
			g.of(b).unopened -= p.summary.ceiling(b)
		}
		for _, sum := range p.guards {
			g.known[sum.Key] += sum.Score
		}
	}
	for key, score := range g.known {
		bound := g.of(key.Bucket())
		bound.heaviestKnown = max(bound.heaviestKnown, score)
	}
	return g
}

// floors returns the Floor of every district.
func (s *Summary) floors() (floors [guard.Districts]uint64) {
	for d := range floors {
		floors[d] = s.GuardFloor
	}
	for _, c := range s.Districts {
		floors[c.Of] = c.Level.Value()
	}
	return floors
}

// of returns a bucket's bound, which may move when another is first asked for.
func (g *guardBounds) of(b guard.Bucket) *bucketBound {
	d := b.District()
	if g.places[d] == nil {
		g.places[d] = make([]int32, d.Size())
	}
	place := &g.places[d][b-d.First()]
	if *place == 0 {
		g.buckets = append(g.buckets, bucketBound{bucket: b, ceilings: g.floors[d], unopened: g.floors[d]})
		*place = int32(len(g.buckets))
	}
	return &g.buckets[*place-1]
}

// reaching returns, in rising order, the buckets whose bound is at least least. It
// needs floors that are lower than that.
func (g *guardBounds) reaching(least uint64, bound func(bucketBound) uint64) (hot []guard.Bucket) {
	for _, b := range g.buckets {
		if bound(b) >= least && (b.ceilings > g.floors[b.bucket.District()] || b.heaviestKnown > 0) {
			hot = append(hot, b.bucket)
		}
	}
	slices.Sort(hot)
	return hot
}

// manyBuckets take about half a second to open, on a link of 64 kbps.
const manyBuckets = 400

// pull returns what to ask of each cloudlet so as to know every guard of at least least:
// all the guards of each bucket that could hold one, or else a push with lower floors.
func (g *guardBounds) pull(least uint64) func(*Partial) Request {
	hot, floor := g.reaching(least, bucketBound.upper), slices.Max(g.floors[:])
	if floor >= least || 4*floor >= 3*least && len(hot) > manyBuckets {
		share := ShareOf(least*windowSlack/100, g.mass)
		push := &Push{Events: Silent, Names: share, Windows: share}
		return func(p *Partial) (pull Request) {
			if p.highestFloor() > share.floor(p.summary.All.Mass) {
				pull.Push = push
			}
			return pull
		}
	}
	return func(p *Partial) (pull Request) {
		for _, b := range hot {
			if p.unknown(b) > 0 {
				pull.Buckets = append(pull.Buckets, b)
			}
		}
		return pull
	}
}
