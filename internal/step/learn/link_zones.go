package learn

import (
	"crest/internal/model/geo"
	"crest/internal/step/parallel"
)

// Most of an event's reports come to the cloudlets around it, and the rest to any in its region. Those bunch, since a
// town's people flee to the same few shelters.

const (
	// zoneM is the radius of a zone.
	zoneM = 4000
	// Half as many write to a cloudlet at localM from an event as to one beside it, and hardly any beyond nearbyM.
	// Those who write from afar thin out from distantM.
	localM, nearbyM, distantM = 6000, 18_000, 150_000
	// fullWeight is that of a cloudlet beside an event.
	fullWeight = 1 << 20
)

// zone is some cloudlets that stand together.
type zone struct {
	standpoint
	// number is its place among those of its region.
	number int
	// reports counts those that were sent there.
	reports int64
	// distant is the logarithm of the reports in all zones, as distantWeight counts them from here.
	distant odds
	// nearby lists the zones within nearbyM, itself included.
	nearby []*zone
	// in is the sample of its neighbourhood.
	in *sample
}

// standpoint is a point as the cloudlets around it see it.
type standpoint struct {
	at geo.Point
	// zone is the nearest.
	zone *zone
	// local is the logarithm of the reports in the zones around, as localWeight counts them.
	local odds
}

// zones are those of a region.
type zones struct {
	all  []*zone
	near *grid[*zone]
	// of gives that of each cloudlet's site.
	of map[geo.Point]*zone
}

// zonesOf returns the zones of some items' cloudlets.
func zonesOf(items []*item) *zones {
	z := &zones{near: newGrid[*zone](nearbyM), of: map[geo.Point]*zone{}}
	for _, it := range items {
		if it.Site == nil {
			continue
		}
		own := z.of[*it.Site]
		if own == nil {
			if own = z.nearestWithin(*it.Site, zoneM); own == nil {
				own = &zone{standpoint: standpoint{at: *it.Site}, number: len(z.all)}
				z.all = append(z.all, own)
				z.near.add(own.at, own)
			}
			z.of[*it.Site] = own
		}
		// A pin may have taken an item to another neighbourhood.
		if own.reports++; own.in == nil || !showsTown(it) {
			own.in = it.in
		}
	}
	parallel.Map(z.all, func(own *zone) bool {
		var distant int64
		for _, other := range z.all {
			squared := own.at.DistanceSquared(other.at)
			if distant += other.reports * distantWeight(squared); squared <= square(nearbyM) {
				own.nearby = append(own.nearby, other)
			}
		}
		own.distant = ln(distant)
		own.zone, own.local = own, own.localAt(own.at)
		return true
	})
	return z
}

func localWeight(squared int64) int64 {
	const one = 64
	return fullWeight * one * one / (one*one + square(min(one*squared/square(localM), fullWeight)))
}

func distantWeight(squared int64) int64 {
	return fullWeight * square(distantM) / (square(distantM) + squared)
}

func (z *zones) nearestWithin(p geo.Point, radiusM int64) (best *zone) {
	var least int64
	z.near.near(p, radiusM, func(own *zone, squared int64) {
		if best == nil || squared < least {
			best, least = own, squared
		}
	})
	return best
}

func (z *zones) standpoint(p geo.Point) standpoint {
	var nearest *zone
	for radiusM := int64(zoneM); nearest == nil; radiusM *= 4 {
		nearest = z.nearestWithin(p, radiusM)
	}
	return standpoint{p, nearest, nearest.localAt(p)}
}

// anywhere stands for the place of a report that shows none. Its town is the whole region.
func (z *zones) anywhere() standpoint { return standpoint{z.all[0].at, z.all[0], z.all[0].distant} }

// localAt returns the local of a standpoint at p, which is near z.
func (z *zone) localAt(p geo.Point) odds {
	local := int64(fullWeight / 4)
	for _, other := range z.nearby {
		local += other.reports * localWeight(p.DistanceSquared(other.at))
	}
	return ln(local)
}

// troubles returns the logarithm of how many events the town around a point has, of all kinds.
func (p *standpoint) troubles() odds {
	const usualReports = 4
	return lnSum(p.local-ln(fullWeight)-ln(usualReports), 0)
}

// share returns the logarithm of the part of the reports of an event at p that are expected in z, before any is seen.
func (k *linker) share(z *zone, p *standpoint) odds {
	afar, local := lnRatio(3, 10), lnRatio(7, 10)
	if k.hasFled {
		afar, local = lnRatio(8, 10), lnRatio(2, 10)
	}
	squared := z.at.DistanceSquared(p.at)
	share := ln(fullWeight) + lnRatio(square(distantM), square(distantM)+squared) - p.zone.distant + afar
	if squared < square(4*nearbyM) {
		share = lnSum(share, ln(localWeight(squared))-p.local+local)
	}
	return ln(z.reports) + share
}

// zoneOdds returns the likelihood of some statements' cloudlets, for an event at p. A zone that has told of the event
// is likely to do so again, and the more zones have, the likelier is another.
func (k *linker) zoneOdds(home *bundle, p *standpoint, few []*statement, without *statement) (total odds) {
	// The expected shares count as so many statements.
	const weight = 10
	all, zones := home.zones.total, len(home.zones.all)
	for i, st := range few {
		if st.from == nil {
			continue
		}
		same := home.zones.of(st.from) + count(few[:i], func(earlier *statement) bool { return earlier.from == st.from })
		if without != nil {
			same, all = same-1, all-1
		}
		share := k.share(st.from, p) + ln(weight+zones/2)
		if same > 0 {
			share = lnSum(share, lnRatio(2*same-1, 2))
		} else {
			zones++
		}
		total, all = total+share-ln(all+weight), all+1
	}
	return total
}
