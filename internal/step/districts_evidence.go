package step

import (
	"cmp"
	"slices"

	"crest/internal/step/tally"
)

// A uniform sample holds next to nothing of a district with a hundredth of the load. So a step samples each
// district at a stride that suits its own threshold. That sample also stands in for guards, as under a divided one.

const (
	// A district's last ranked event gives one part in districtThinning of the usual evidence.
	districtThinning = 2
	// All districts together give about mostStrays unmatched votes, and one alone at most mostOwnStrays.
	// Each may give leastOwnStrays, so that more districts do not thin its sample further.
	mostStrays, mostOwnStrays, leastOwnStrays = 40_000, 4000, 625
)

// districtStrides returns the strides for the unmatched votes, given the likely scores of the scheme's events. It
// returns none if there are no districts, or if the uniform sample draws every vote.
func (r *run) districtStrides(scores []uint64) tally.Strides {
	if r.districts == nil || r.evidence.stride == 1 {
		return ""
	}
	strides, most := r.quota().Thresholds(scores), r.mostStraysEach()
	for d, load := range r.strayLoads() {
		strides[d] = r.strideFor(strides[d] * districtThinning)
		if load.Reports > most {
			strides[d] = max(strides[d], load.Mass/most*3/2) // which is then rounded down
		}
	}
	return tally.StridesOf(strides)
}

// mostStraysEach returns about how many unmatched votes one district may give.
func (r *run) mostStraysEach() uint64 {
	if r.districts == nil {
		return 0
	}
	return uint64(min(max(mostStrays/len(r.districts.All()), leastOwnStrays), mostOwnStrays))
}

// strayLoads estimates the load of the unmatched votes that each district's stride applies to.
func (r *run) strayLoads() []tally.Load {
	loads := make([]tally.Load, len(r.districts.All()))
	for _, item := range r.evidence.unmatched {
		near := r.scheme.SampledFor(&item.Features, item.Site)
		for i, d := range near {
			if d >= 0 && !slices.Contains(near[:i], d) {
				loads[d].Add(loadOf(item))
			}
		}
	}
	return loads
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
	scheme, err := r.stateScheme()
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
