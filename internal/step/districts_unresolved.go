package step

import (
	"slices"
	"sort"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// A district has no guards, so its sample says what may be missing. Strides follow a forecast, and a full link lengthens
// them. So a group is weighed by the most that it could score, given the strides at which it was really drawn.

// sparseness gives each district the longest stride at which its unmatched votes were drawn.
type sparseness []uint64

// sparsenessOf returns that of the answer to a query. Any cloudlet may hold reports of any district, so one's floor counts for all.
func (r *run) sparsenessOf(q tally.Query, samples [][]tally.Drawn) sparseness {
	floor := uint64(1)
	for _, sample := range samples {
		floor = max(floor, tally.FloorOf(sample))
	}
	strides := make(sparseness, len(r.districts.All()))
	for d := range strides {
		strides[d] = max(min(q.Stride, q.Districts.Of(d)), floor)
	}
	return strides
}

// within lowers s to what it is together with an earlier sample, whose sparseness may be nil.
func (s sparseness) within(earlier sparseness) sparseness {
	for d, stride := range earlier {
		s[d] = min(s[d], stride)
	}
	return s
}

// gap is the most score that one sampled report stands for beside its own. It is zero if the sample is whole.
type gap uint64

// ceiling returns the most that a group can be believed to score, given its estimate: three deviations more, and a crowd that was not drawn.
func (g gap) ceiling(estimate uint64) uint64 {
	const deviations = 3
	return estimate + deviations*uint64(geo.Sqrt(int64(estimate*uint64(g)))) + crowd*uint64(g)
}

// bar returns the highest estimate that need not be listed: one whose ceiling is within a threshold, or that is short of a crowd.
func (g gap) bar(threshold uint64) uint64 {
	within := sort.Search(int(threshold), func(estimate int) bool { return g.ceiling(uint64(estimate+1)) > threshold })
	return max(uint64(within), (crowd-1)*uint64(g))
}

// gaps returns each district's, over both sides of the learning cut.
func (r *run) gaps() []gap {
	gaps := make([]gap, len(r.districts.All()))
	if r.seenAll() {
		return gaps
	}
	latest := tally.Query{Stride: r.planned.UnmatchedStride, Unmatched: r.latestUnder, Districts: r.planned.Districts}
	for d, late := range r.sparsenessOf(latest, r.latest) {
		stride := r.evidence.sparse[d]
		if thinsNewVotes := late > uint64(r.Rules.Settings.Window); thinsNewVotes {
			stride = max(stride, late)
		}
		gaps[d] = gap((stride - 1) * r.Rules.MaxWeight())
	}
	return gaps
}

// unresolvedByDistrict lists the groups of unmatched reports that might rank in each district.
func (r *run) unresolvedByDistrict() [][]ranking.Unresolved {
	if r.districts == nil {
		return nil
	}
	lists := make([][]ranking.Unresolved, len(r.leaders))
	if !r.evidence.taken {
		for d := range lists {
			lists[d] = r.withUnseen(nil, d, r.top.Unmatched.Mass*r.Rules.MaxWeight())
		}
		return lists
	}
	strays := r.evidence.unmatched
	if !r.latestAdded {
		strays = slices.SortedStableFunc(slices.Values(slices.Concat(strays, r.gained.items)), byReporter)
	}
	gaps, gone := r.gaps(), r.faded()
	own := r.byHome(r.straysOf(strays), gaps)
	parallel.Each(len(own), func(d int) { lists[d] = r.unresolvedIn(d, own[d], gaps[d], gone) })
	return lists
}

// byHome gives each district the strays that an event of its own could have, and keeps their order.
func (r *run) byHome(all []*stray, gaps []gap) [][]*stray {
	strays := make([]*stray, len(all))
	for i, item := range all {
		strays[i] = item.inDistricts
	}
	own, guestOf := make([][]*stray, len(gaps)), r.acrossBorders(strays, gaps)
	for _, item := range strays {
		for _, d := range guestOf[item] {
			own[d] = append(own[d], item)
		}
		if item.home != catalog.NoHome {
			own[item.home] = append(own[item.home], item)
		}
	}
	return own
}

func (r *run) unresolvedIn(d int, strays []*stray, g gap, gone faded) (list []ranking.Unresolved) {
	bar := g.bar(r.thresholdIn(d))
	s := sieve{rules: r.Rules, threshold: bar, least: max(r.thresholdIn(d), bar, lightestGuard(r.Rules)), few: loadOf(evidenceOf(strays)...).Reports <= smallLoad}
	if s.winsTie = r.tieBreak(nil, gone); g == 0 { // An estimate makes no tie.
		s.winsTie = r.tieBreak(r.leaders[d], gone)
	}
	leftovers, doubted := s.sift(s.groupsOf(strays))
	for _, leftover := range leftovers {
		u := leftover.unresolved(r.Rules)
		u.Score = g.ceiling(u.Score)
		list = append(list, u)
	}
	list = r.withUnseen(shortened(list, s.least), d, g.ceiling(bar))
	if doubted == 0 {
		return list
	}
	return covering(list, g.ceiling(doubted))
}

// withUnseen ends a district's list with the most that an unlisted group may score, if that would rank.
func (r *run) withUnseen(list []ranking.Unresolved, d int, score uint64) []ranking.Unresolved {
	if score <= r.thresholdIn(d) {
		return list
	}
	return append(list, ranking.Unresolved{Guard: unexamined, Score: score})
}

// thresholdIn returns a district's last ranked score, or 0 if its ranking is not full.
func (r *run) thresholdIn(d int) uint64 { return lastOf(r.leaders[d], r.Rules.DistrictK) }
