package step

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

// What a step does about unmatched reports before it counts. All but the last part
// needs no report after the learning cut, and so costs a ranking no time.

// Plan is how Learn sampled an epoch, and what it expects of the count. Rank samples
// alike, so that the answers in hand serve again whichever producers it has.
type Plan struct {
	Epoch int64 `json:"epoch"`
	// Stride is that of the uniform sample. Unmatched votes are drawn at UnmatchedStride:
	// those after the learning cut always, and those before it if Denser.
	Stride          uint64 `json:"stride"`
	UnmatchedStride uint64 `json:"unmatched_stride"`
	Denser          bool   `json:"denser,omitempty"`
	// Districts shortens the stride of the unmatched votes on both sides of the learning cut.
	Districts tally.Strides `json:"districts,omitempty"`

	// The rest is as in Forecast.
	Scores    map[catalog.ID]uint64 `json:"scores,omitempty"`
	Mass      uint64                `json:"mass"`
	Unmatched tally.Load            `json:"unmatched"`
	Guards    bool                  `json:"guards,omitempty"`
}

// early returns the plan's query for the unmatched votes up to the learning cut.
func (p Plan) early(s *tally.Scheme) tally.Query {
	q := tally.Query{At: tally.Early, Stride: p.Stride, Unmatched: s, Districts: p.Districts}
	if p.Denser {
		q.Stride = p.UnmatchedStride
	}
	return q
}

// ahead is what a step knows of the guards before it counts.
type ahead struct {
	// planned is the epoch's plan, once the step has one.
	planned Plan
	// early is the sample of the unmatched votes up to the learning cut.
	early []*learn.Evidence
	// latest is that of the votes since then that were unmatched under latestUnder, by producer.
	latest      [][]tally.Drawn
	latestUnder *tally.Scheme
	latestAdded bool
	gained      gained
	// putOff is true if learning has found events that might rank, and left them to the next epoch.
	putOff   bool
	deferred deferred
	// counts holds the schemes that the step has counted under, in order.
	counts []entries.Digest
	// lessons is how often it has learnt and counted again.
	lessons int
}

const (
	// crowd is the fewest sampled reporters that show a guard to hold no event.
	crowd = 6
	// dividedFor is how many epochs a guard stays divided without new evidence.
	dividedFor = 4
	// mostUnguarded is the most unmatched reports that learning takes in place of guards.
	mostUnguarded = 20_000
)

// lookAhead makes the epoch's plan. It samples the unmatched reports as densely as the
// likely threshold needs, and divides the crowded guards.
func (r *run) lookAhead() error {
	p := Plan{Epoch: r.Epoch, Stride: r.evidence.stride, UnmatchedStride: r.unmatchedStride(r.mostUnmatched()), Scores: map[catalog.ID]uint64{}}
	if r.districts != nil && p.Stride == 1 {
		p.UnmatchedStride = 1 // Districts then have no strides of their own.
	}
	p.Denser, p.Districts = r.sparserThan(p.UnmatchedStride), r.districtStrides(r.evidence.scores)
	if p.Denser || r.tooSparseFor(p.Districts) {
		denser := p.early(r.scheme)
		denser.Optional = true
		if err := cmp.Or(r.take(denser), r.grow()); err != nil {
			return err
		}
	}
	f := r.forecast()
	for i, score := range f.Scores {
		if score > 0 {
			p.Scores[r.scheme.Events[i].ID] = score
		}
	}
	p.Mass, p.Unmatched, p.Guards = f.Mass, f.Unmatched, f.Guards
	if r.planned = p; f.Guards {
		r.divideCrowded(f.Least(f.Threshold, f.Unmatched))
	}
	return r.rebuildScheme()
}

// follow takes the samples of the epoch's plan, or makes a plan if it has none.
func (r *run) follow() error {
	p, own := r.plan()
	if !own || p.UnmatchedStride == 0 {
		return r.lookAhead()
	}
	if r.planned = p; !p.Denser && p.Districts == "" {
		return nil
	}
	q := p.early(r.scheme)
	samples, err := r.source.Evidence(q)
	if err != nil {
		return err
	}
	if r.addSamples(q, r.thinned(q, samples)); r.teaches && p.Districts != "" {
		return r.grow()
	}
	return r.rebuildScheme()
}

// prepare learns from any surge since the learning cut, and reports whether that changed the scheme.
func (r *run) prepare() (surged bool, err error) {
	if !r.evidence.taken {
		return false, nil
	}
	if err := r.follow(); err != nil {
		return false, err
	}
	f := r.forecast()
	r.early = r.evidence.unmatched
	r.workAhead()
	counted, seen := r.scheme.Digest, len(r.evidence.items)
	latest, err := r.source.Latest(r.scheme, r.planned.UnmatchedStride, r.planned.Districts, f)
	if err != nil {
		return false, err
	}
	r.latest = r.thinned(tally.Query{At: tally.Final, Unmatched: r.scheme, Districts: r.planned.Districts}, latest)
	r.latestUnder, r.gained = r.scheme, gained{}
	var surges []guard.Sum
	if f.Guards {
		// A surge to twice the likely threshold needs no count to show it, and that might take a pull.
		if f.Threshold == 0 || len(r.surges(2*r.least())) == 0 {
			if err = r.countScheme(f); err != nil {
				return false, err
			}
		}
		// An estimate may be low by an eighth. A guard that is heavy after all costs a round more.
		if surges = r.surges(r.least() * 7 / 8); len(surges) == 0 {
			return false, nil
		}
	}
	if err = r.addLatest(); err == nil && (len(r.evidence.items) > seen || !r.learnt) {
		err = r.growLate(surges)
	}
	return r.scheme.Digest != counted, err
}

func (r *run) addLatest() error {
	r.latestAdded = true
	r.addEvidence(r.latest)
	return r.rebuildScheme()
}

// unmatchedStride returns the stride that draws the usual evidence from a group as heavy
// as the likely threshold, or the shortest that draws about most votes.
func (r *run) unmatchedStride(most uint64) uint64 {
	f := r.forecast()
	if f.Unmatched.Reports > most && r.Rules.Settings.EvidencePerEvent > 0 {
		return max(r.strideFor(f.Threshold), f.Unmatched.Mass/most)
	}
	return r.strideFor(f.Threshold)
}

// sparserThan reports whether a sample of the unmatched votes at the stride would
// be twice the one in hand, or would complete it.
func (r *run) sparserThan(stride uint64) bool {
	if stride == 1 {
		// A thin sample may hold no unmatched vote at all.
		return slices.ContainsFunc(r.evidence.items, func(item learn.Evidence) bool { return item.Weight > item.Value })
	}
	const one = 16
	var drawn uint64
	for _, item := range r.evidence.unmatched {
		drawn += one * item.Weight / max(item.Value, stride)
	}
	return drawn > 2*one*uint64(len(r.evidence.unmatched))
}

// evidenceIsWhole reports whether the unmatched votes seem to have been drawn without exception.
func (r *run) evidenceIsWhole() bool {
	return !slices.ContainsFunc(r.evidence.unmatched, func(item *learn.Evidence) bool { return item.Weight > item.Value })
}

// loadOf estimates the load that some evidence stands for.
func loadOf(items ...*learn.Evidence) (load tally.Load) {
	for _, item := range items {
		load.Add(tally.Load{Reports: (item.Weight + item.Value/2) / item.Value, Mass: item.Weight})
	}
	return load
}

// forecast estimates the scores from the evidence, or repeats the plan's if there is none.
func (r *run) forecast() Forecast {
	f := Forecast{Districts: r.districts != nil, weight: r.Rules.MaxWeight(), light: lightestGuard(r.Rules)}
	p, _ := r.plan()
	if r.evidence.taken {
		f.Scores, f.Mass, f.Unmatched = r.evidence.scores, r.evidence.mass, r.evidence.unmatchedLoad
	} else {
		f.Mass, f.Unmatched = p.Mass, p.Unmatched
		for _, event := range r.scheme.Events {
			f.Scores = append(f.Scores, p.Scores[event.ID])
		}
	}
	if len(f.Scores) >= r.k {
		f.Threshold = slices.Sorted(slices.Values(f.Scores))[len(f.Scores)-r.k]
	}
	// Without guards, every late report is learnt after the cut, which only a small load has time for.
	f.Guards = r.strideFor(f.Threshold) > 1 || !r.evidenceIsWhole() || f.Unmatched.Reports > mostUnguarded && r.Rules.Settings.EvidencePerEvent > 0
	if !r.evidence.taken {
		f.Guards = p.Guards
	}
	return f
}

// divideCrowded divides the guards that the evidence shows to be getting heavy
// although learning found no event in them. A guard that was divided before
// stays so until it is much lighter, which keeps the links quiet.
func (r *run) divideCrowded(threshold uint64) {
	for key, e := range r.crowdedGuards(r.evidence.unmatched, crowd/2, (threshold+3)/4) {
		if !key.Divisible() {
			continue
		}
		if _, wasDivided := r.State.Divided[key]; wasDivided || 5*e.score >= 2*threshold && e.reporters >= crowd {
			r.divided[key], r.crowdedIn[key] = true, max(r.Epoch, r.State.Epoch)
		}
	}
}

// gained is what the latest sample holds under a scheme.
type gained struct {
	under *tally.Scheme
	items []*learn.Evidence
	// guards has those that a crowd of the items count under, if they weigh at least bar. before is what those held before.
	guards, before map[guard.Key]estimate
	bar            uint64
	// pace is the items' mass, in 1,024ths of the earlier ones'.
	pace uint64
}

// weighLatest brings r.gained's items up to the scheme.
func (r *run) weighLatest() {
	if r.gained.under != r.scheme {
		r.gained = gained{under: r.scheme, items: r.latestUnmatched(), bar: math.MaxUint64}
		r.gained.pace = whole * loadOf(r.gained.items...).Mass / max(loadOf(r.early...).Mass, 1)
	}
}

// weighGains brings r.gained up to the guards that have gained at least so much. It goes lower, since the next call's gain may be less.
func (r *run) weighGains(gain uint64) {
	if r.weighLatest(); gain >= r.gained.bar {
		return
	}
	g, wanted := &r.gained, guard.Divided{}
	g.bar = gain / 3
	g.guards = r.crowdedGuards(g.items, crowd, g.bar)
	for key := range g.guards {
		wanted[key] = true
	}
	g.before = r.weighGuards(r.early, guardsBy(r.early, wanted.Table().Held))
}

// surges returns the guards that seem to weigh least, and have gained far more since the learning cut than
// their share of all unmatched votes would give them. Of a divided guard, only that gain is weighed.
func (r *run) surges(least uint64) (surges []guard.Sum) {
	r.weighGains(least / 3)
	for key, e := range r.gained.guards {
		usual := r.gained.before[key].score * r.gained.pace / whole
		if e.score < usual+max(least/3, usual/2) {
			continue
		}
		weight := e.score + r.gained.before[key].score
		if r.divided[key] {
			weight = e.score - usual
		}
		if weight >= least {
			surges = append(surges, guard.Sum{Key: key, Score: weight})
		}
	}
	return guard.Heaviest(surges, mostHeavy)
}

// focus returns the guards under which to seek what makes some heavy, and any lesser surge. A divided
// guard holds a crowd, so it is left out if the finer ones explain its surge.
func (r *run) focus(heavy []guard.Sum) []guard.Key {
	least, wanted, unexplained := r.least()/2, map[guard.Key]bool{}, map[guard.Key]uint64{}
	for _, g := range slices.Concat(heavy, r.surges(least)) {
		if r.divided[g.Key] {
			unexplained[g.Key] = g.Score
		} else {
			wanted[g.Key] = true
		}
	}
	for i, keys := range guardsOf(r.gained.items, func(key guard.Key) bool { return wanted[key] || unexplained[key] > 0 }) {
		if slices.ContainsFunc(keys, func(key guard.Key) bool { return wanted[key] }) {
			for _, key := range keys {
				if left := unexplained[key]; left > 0 {
					unexplained[key] = left - min(left, r.gained.items[i].Weight*r.Rules.MaxWeight())
				}
			}
		}
	}
	for key, left := range unexplained {
		if left >= least {
			wanted[key] = true
		}
	}
	return slices.Sorted(maps.Keys(wanted))
}

// latestUnmatched returns the votes since the learning cut that still count under guards.
func (r *run) latestUnmatched() (unmatched []*learn.Evidence) {
	items := r.itemsOf(r.latest)
	for i := range items {
		if item := &items[i]; r.scheme == r.latestUnder || r.scheme.Guards(&item.Features, item.Site) && !r.deferred.explains(item) {
			unmatched = append(unmatched, item)
		}
	}
	slices.SortStableFunc(unmatched, func(a, b *learn.Evidence) int { return cmp.Compare(a.Reporter, b.Reporter) })
	return unmatched
}
