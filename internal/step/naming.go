package step

import (
	"time"

	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

const (
	// namingLead is the shortest lead that leaves Learn time for a second round trip.
	namingLead = 8 * time.Second
	// namingTimes is how much denser than the uniform sample the second one may be.
	namingTimes = 8
)

// takeNamingSample samples the reports with phrases that the last catalog does not explain,
// densely enough to show rare names. Cloudlets hold that catalog already, and it does not
// depend on who teaches, so the answers stand when one drops out. Where there is no
// time or no need for it, the uniform sample serves.
func (r *run) takeNamingSample() ([]learn.Evidence, error) {
	// A Learn that follows a gap may be late already.
	late := r.Rules.Settings.Lead() < namingLead || r.hurried() || r.State.Epoch != r.Epoch-1
	if late || r.evidence.stride == 1 || len(r.State.Catalog.Events) == 0 {
		return nil, nil
	}
	scheme, err := r.stateScheme()
	if err != nil {
		return nil, err
	}
	stride := r.namingStride(scheme)
	if 2*stride > r.evidence.stride {
		return nil, nil
	}
	samples, err := r.source.Evidence(tally.Query{At: tally.Early, Stride: stride, Unmatched: scheme, Naming: true})
	var items []learn.Evidence
	for i, sample := range samples {
		items = r.appendItems(items, i, sample)
	}
	return items, err
}

// namingStride returns the shortest stride that is worth its bytes. Names matter
// most where few reports have a pin, as after an evacuation.
func (r *run) namingStride(scheme *tally.Scheme) uint64 {
	var mass uint64
	pinned := 0
	for i, isUnexplained := range parallel.Map(r.evidence.items, func(item learn.Evidence) bool { return scheme.Unexplained(&item.Features, item.Site) }) {
		item := &r.evidence.items[i]
		if isUnexplained {
			mass += item.Weight
		}
		if catalog.Precise(&item.Features, r.Rules.Settings.SceneM) {
			pinned++
		}
	}
	most := r.sampleCap() / 2
	if 3*pinned < len(r.evidence.items) {
		most = 2 * r.sampleCap()
	}
	stride := max(r.evidence.stride/namingTimes, 1)
	for stride < r.evidence.stride && mass/stride > most {
		stride *= 2
	}
	return stride
}
