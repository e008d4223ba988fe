package bounds

import (
	"slices"

	"crest/internal/step/guard"
)

// One pull turns a page in at most bucketPage buckets, and asks for at most
// guardPage exact sums. A bucket's first page lists firstTake guards.
const (
	bucketPage = 48
	guardPage  = 128
	firstTake  = 6
)

// ProveGuards returns the guards that weigh at least least, which must be above
// zero: the heaviest first, up to limit of them. If the bounds do not prove
// them yet, it returns pulls instead, as ProveTop does.
func ProveGuards(partials []*Partial, least uint64, limit int) (heavy []guard.Sum, pulls []*Request) {
	unnamed, floors := boundUnnamed(partials)
	named, threshold := contenders(boundNamed(partials, unnamed), limit, least)

	// With floors this high, most buckets would have to be opened.
	if 4*floors >= 3*threshold {
		return nil, lowerFloors(partials, threshold)
	}

	var hot []interval[guard.Bucket]
	for b, upper := range unnamed {
		if upper >= threshold {
			hot = append(hot, interval[guard.Bucket]{key: guard.Bucket(b), upper: upper})
		}
	}
	hot, _ = contenders(hot, guard.Buckets+1, threshold)
	buckets, keys := open(hot, bucketPage), open(named, guardPage)
	if len(buckets)+len(keys) > 0 {
		slices.Sort(buckets)
		return nil, pullEach(partials, func(p *Partial) Request { return p.pullGuards(buckets, keys) })
	}

	for _, g := range named[:min(limit, len(named))] {
		heavy = append(heavy, guard.Sum{Key: g.key, Score: g.lower})
	}
	return heavy, nil
}

// boundUnnamed returns, for each bucket, the most that a guard in it can weigh
// if no cloudlet has named it. Floors is that bound where none gave a ceiling.
func boundUnnamed(partials []*Partial) (upper []uint64, floors uint64) {
	for _, p := range partials {
		floors += p.guardFloor
	}
	upper = slices.Repeat([]uint64{floors}, guard.Buckets)
	for _, p := range partials {
		for b, listed := range p.buckets {
			upper[b] = upper[b] - p.guardFloor + listed.ceiling
		}
	}
	return upper, floors
}

// boundNamed bounds each guard that some cloudlet has named: that cloudlet's
// exact value takes the place of its ceiling.
func boundNamed(partials []*Partial, unnamed []uint64) (named []interval[guard.Key]) {
	position := map[guard.Key]int{}
	for _, p := range partials {
		for key, score := range p.guards {
			i, ok := position[key]
			if !ok {
				i = len(named)
				position[key] = i
				named = append(named, interval[guard.Key]{key: key, upper: unnamed[key.Bucket()]})
			}
			named[i].lower += score
			named[i].upper = named[i].upper - p.bucket(key.Bucket()).ceiling + score
		}
	}
	return named
}

func lowerFloors(partials []*Partial, threshold uint64) []*Request {
	var mass uint64
	for _, p := range partials {
		mass += p.all.Mass
	}
	push := &Push{Events: Silent, Guards: ShareOf(threshold*guardSlack/100, mass)}
	return pullEach(partials, func(p *Partial) (pull Request) {
		if p.guardFloor > push.Guards.floor(p.all.Mass) {
			pull.Push = push
		}
		return pull
	})
}

// pullGuards asks about those of the buckets and keys where the cloudlet could
// hold something that the hub does not know.
func (p *Partial) pullGuards(buckets []guard.Bucket, keys []guard.Key) (pull Request) {
	for _, b := range buckets {
		if listed := p.bucket(b); listed.ceiling > 0 {
			pull.Pages = append(pull.Pages, Page{b, listed.paged, max(firstTake, 3*listed.paged)})
		}
	}
	for _, key := range keys {
		if lower, upper := p.Guard(key); lower < upper {
			pull.Guards = append(pull.Guards, key)
		}
	}
	return pull
}
