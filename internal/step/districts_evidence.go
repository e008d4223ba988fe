package step

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// A uniform sample holds next to nothing of a district with a hundredth of the load. So a step samples each
// district at a stride that suits its own threshold. That sample also stands in for guards, as under a divided one.

const (
	// A district's last ranked event gives one part in districtThinning of the usual evidence.
	districtThinning = 2
	// All districts together give about mostStrays unmatched votes, and one alone at most mostOwnStrays.
	mostStrays, mostOwnStrays = 40_000, 4000
)

// districtStrides returns the strides for the unmatched votes, given the likely scores of the scheme's events. It
// returns none if there are no districts, or if the uniform sample draws every vote.
func (r *run) districtStrides(scores []uint64) tally.Strides {
	if r.districts == nil || r.evidence.stride == 1 {
		return ""
	}
	q := r.quota()
	strides, most := q.Thresholds(scores), uint64(min(mostStrays/q.Districts, mostOwnStrays))
	for d, strays := range r.byDistrict(r.evidence.unmatched) {
		strides[d] = r.strideFor(strides[d] * districtThinning)
		if load := loadOf(strays); load.Reports > most {
			strides[d] = max(strides[d], load.Mass/most*3/2) // which is then rounded down
		}
	}
	return tally.StridesOf(strides)
}

// byDistrict shares out some evidence, and keeps its order.
func (r *run) byDistrict(items []*learn.Evidence) [][]*learn.Evidence {
	own := make([][]*learn.Evidence, len(r.districts.All()))
	for _, item := range items {
		if d := r.scheme.DistrictOf(&item.Features, item.Site); d >= 0 {
			own[d] = append(own[d], item)
		}
	}
	return own
}

// takeDistrictSample adds enough of each known event's votes to the evidence, and of each district's
// unmatched ones. It goes by the last catalog, which cloudlets hold already.
func (r *run) takeDistrictSample() error {
	scores := make([]uint64, len(r.scheme.Events))
	for i, e := range r.scheme.Events {
		scores[i] = r.State.Ranked[e.ID]
	}
	strides := r.districtStrides(scores)
	if strides == "" {
		return nil
	}
	scheme, err := r.State.Scheme(r.Rules)
	if err != nil {
		return err
	}
	perEvent := max(r.Rules.Settings.EvidencePerEvent/districtThinning, 1)
	return cmp.Or(r.take(tally.Query{At: tally.Early, Stride: r.evidence.stride, Unmatched: scheme, Districts: strides, PerEvent: perEvent}), r.rebuildScheme())
}

// tooSparseFor reports whether the sample in hand has a quarter or less of what some strides would draw in a district.
func (r *run) tooSparseFor(strides tally.Strides) bool {
	for d := range len(strides) {
		if 4*strides.Of(d) <= min(r.evidence.districts.Of(d), r.evidence.stride) {
			return true
		}
	}
	return false
}

// unresolvedByDistrict lists the groups of unmatched reports that would rank in each district.
func (r *run) unresolvedByDistrict() [][]ranking.Unresolved {
	strays := r.evidence.unmatched
	if !r.latestAdded {
		strays = slices.SortedStableFunc(slices.Values(slices.Concat(strays, r.gained.items)), byReporter)
	}
	own := r.byDistrict(strays)
	lists := make([][]ranking.Unresolved, len(own))
	parallel.Each(len(own), func(d int) { lists[d] = r.unresolvedIn(d, own[d]) })
	return lists
}

func (r *run) unresolvedIn(d int, strays []*learn.Evidence) (list []ranking.Unresolved) {
	alone := &run{
		Input: r.Input, k: r.Rules.DistrictK, evidence: evidence{unmatched: strays}, unguarded: true,
		top: Top{Events: r.leaders[d], All: r.top.All, Unmatched: loadOf(strays)}, scheme: &tally.Scheme{},
	}
	leftovers, doubted := alone.leftovers(strays)
	for _, g := range leftovers {
		list = append(list, g.unresolved(r.Rules))
	}
	list = shortened(list, alone.least())
	if unseen := r.heaviestUnseen(d, strays); unseen > alone.threshold() {
		list = append(list, ranking.Unresolved{Guard: unexamined, Score: unseen})
	}
	return covering(list, doubted)
}

// heaviestUnseen returns the score from which a group of a district's unmatched reports is all but sure to be a crowd in its sample.
func (r *run) heaviestUnseen(d int, strays []*learn.Evidence) uint64 {
	mass := r.top.Unmatched.Mass
	if r.seenAll() {
		return 0
	}
	if r.evidence.taken {
		stride := min(r.evidence.districts.Of(d), r.evidence.stride)
		if thinned := slices.ContainsFunc(strays, func(item *learn.Evidence) bool { return item.Weight > item.Value }); stride == 1 && !thinned {
			return 0
		}
		mass = min(mass, 2*crowd*stride)
	}
	return mass * r.Rules.MaxWeight()
}
