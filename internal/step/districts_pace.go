package step

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Districts make the catalog thirty times as large, and each change of it goes down every link but a light producer's. Most changes that
// learning proposes for light events alter no ranking. A step makes those that would, as far as the thinnest
// link and the hub's line allow, and a few of the others. The rest wait for an epoch in which they matter.

const (
	// spareBytes is what a Learn spends on changes that no ranking needs yet, on average over the fleet's links.
	spareBytes = 250
	// All changes for districts take at most one part in paceShare of the smallest budget.
	paceShare = 4
	// A change is needed if it is not slight, and its event comes within one part in nearBy of its district's threshold.
	nearBy = 4
	// leaderVotes is how many fresh votes make an event one that its district must show, however quiet that is.
	leaderVotes = 5
)

// paceLimit returns the most bytes of a catalog's update that districts may take. They take none from a Rank
// whose cloudlets would have to count again, unless it is of a past epoch.
func (r *run) paceLimit() int64 {
	if fleetWaits := !r.learning && r.current() && r.forecast().Guards; fleetWaits {
		return 0
	}
	heavy := r.heavyProducers()
	limit := r.Rules.CatalogRoom(len(heavy))
	for _, p := range heavy {
		if p.Budget > 0 {
			limit = min(limit, p.Budget/paceShare)
		}
	}
	return limit
}

// heavyProducers returns those that are not light, and so may be sent the catalog.
func (r *run) heavyProducers() (heavy []Producer) {
	for i, size := range r.source.Sizes() {
		if size > tally.LightVotes {
			heavy = append(heavy, r.Producers[i])
		}
	}
	return heavy
}

// spareLimit returns the most bytes of a catalog's update that a Learn spends on changes which no ranking needs yet.
func (r *run) spareLimit() int64 {
	if heavy := len(r.heavyProducers()); heavy > 0 {
		return spareBytes * int64(len(r.Producers)) / int64(heavy)
	}
	return math.MaxInt32
}

// pace follows learning, whose catalog the scheme has yet to follow. It takes back the changes that can wait. Those
// that are not needed may take spare bytes, and all of the step's may take limit. An event that is announced goes as it is.
func (r *run) pace(told []ranking.Change, spare, limit int64) error {
	if r.districts == nil {
		return nil
	}
	all, err := r.proposals(told)
	if err != nil {
		return err
	}
	all, regionBytes := r.weighForDistricts(all)
	if isFirst := len(r.State.Catalog.Events) == 0; isFirst {
		limit = min(limit, max(r.Rules.CatalogRoom(len(r.heavyProducers()))-regionBytes, 0))
	}
	slices.SortStableFunc(all, func(a, b proposed) int { return cmp.Compare(b.worth, a.worth) })
	waiting := map[catalog.ID]proposed{}
	for _, needed := range []bool{true, false} {
		if !needed {
			limit = min(limit, r.paced+spare)
		}
		for _, p := range all {
			switch {
			case p.needed != needed:
			case r.paced+p.bytes <= limit:
				r.paced += p.bytes
			default:
				waiting[p.now.ID] = p
			}
		}
	}
	r.catalog = without(r.catalog, waiting)
	return r.rebuildScheme()
}

// weighForDistricts returns the changes that only a district could rank, with what each costs and gains for
// its bytes. It also returns the bytes of the other changes.
func (r *run) weighForDistricts(all []proposed) (light []proposed, regionBytes int64) {
	q, kinds, ofRegion := r.quota(), catalog.NewKinds(r.Rules), r.forecast().Threshold
	thresholds := q.Thresholds(r.evidence.scores)
	for _, p := range all {
		p.bytes = updateBytes(p.was, p.now, kinds)
		if concernsRegion := 3*p.most >= ofRegion; concernsRegion || p.bytes == 0 {
			regionBytes += p.bytes
			continue
		}
		if home := q.Homes[p.index]; home != catalog.NoHome {
			p.needed = nearBy*p.most >= (nearBy-1)*thresholds[home] && !p.isSlight() || p.wasLive() && isElsewhere(p.was, p.now)
			// A district with empty places has no threshold, but a lone report there matters less than a leader anywhere.
			bar := max(thresholds[home], leaderVotes*uint64(max(r.Rules.Settings.Window, 1)))
			p.worth = whole * min(p.most-p.least, 2*bar) / bar * whole / uint64(p.bytes)
		}
		light = append(light, p)
	}
	return light, regionBytes
}

// isElsewhere reports whether a commander would send help of another kind, or to another place.
func isElsewhere(was, now *catalog.Event) bool {
	if was.Kind != now.Kind || len(was.Shape) == 0 || len(now.Shape) == 0 {
		return was.Kind != now.Kind || len(was.Shape) != len(now.Shape)
	}
	return !catalog.Outline(now.Shape).Holds(catalog.Outline(was.Shape).Centre, 0)
}

// updateBytes returns about what it takes to turn one entry into another, once compressed.
func updateBytes(was, now *catalog.Event, kinds *catalog.Kinds) (bytes int64) {
	entriesOf := func(e *catalog.Event) []string {
		if e == nil || e.FadedAt != 0 {
			return nil
		}
		return (&catalog.View{Events: []catalog.ViewEvent{e.Viewed(kinds)}}).Entries()
	}
	held := entriesOf(was)
	for _, entry := range entriesOf(now) {
		if !slices.Contains(held, entry) {
			bytes += int64(len(entry)+2) / 4
		}
	}
	return bytes
}
