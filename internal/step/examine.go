package step

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
)

const (
	// mostHeavy is how many guards a step weighs exactly, and can list.
	mostHeavy = 64
	// A closer look takes about lookVotes from each of at most lookGuards guards,
	// which is a second or two on a slow link even if one cloudlet holds them all.
	lookGuards, lookVotes = 8, 128
)

// settle scores the events, and makes sure that no other is hiding. When it returns, every guard
// and every leftover is lighter than the last ranked event, or is listed as unresolved.
//
// Each change of the scheme after the cut costs the fleet another count, so there is
// at most one after the first count, and none that takes a sample after a surge.
func (r *run) settle() error {
	surged, err := r.prepare()
	if err != nil {
		return err
	}
	weigh := r.weigh
	if surged {
		weigh = r.recount
	}
	heavy, err := weigh()
	// Districts use a sample only to list what is unresolved. The latest ranking does not wait for that.
	districtsWant := r.districts != nil && !r.seenAll() && !r.live()
	if err == nil && !r.evidence.taken && (len(heavy) > 0 || r.unseen() || districtsWant) {
		// The step needs a sample after all.
		if err := r.recall(); err != nil {
			return err
		}
		return r.settle()
	}
	switch {
	case err != nil:
	case r.seenAll():
		if len(r.counts) == 1 && r.hasLeftovers() {
			heavy, err = r.relearn()
		}
	case surged:
	case r.collapsed():
		heavy, err = r.resample()
	case len(heavy) > 0:
		heavy, err = r.examine(heavy)
	}
	if err == nil {
		r.listUnresolved(heavy)
	}
	return err
}

func (r *run) hasLeftovers() bool {
	heavy, _ := r.leftovers(r.evidence.unmatched)
	return len(heavy) > 0
}

// collapsed reports whether the count's threshold is under the bar that the evidence led learning to set.
func (r *run) collapsed() bool {
	return r.evidence.taken && learn.EnterBelow*r.threshold() < r.forecast().Threshold
}

// resample is relearn, with a sample of the unmatched votes that suits the counted threshold.
func (r *run) resample() ([]guard.Sum, error) {
	stride := max(r.strideFor(r.threshold()), r.top.Unmatched.Mass/(lookGuards*lookVotes))
	if r.top.Unmatched.Reports <= lookGuards*lookVotes {
		stride = 1
	}
	if err := r.take(tally.Query{At: tally.Final, Stride: stride, Unmatched: r.scheme}); err != nil {
		return nil, err
	}
	return r.relearn()
}

// relearn founds the events that the counted scores leave room for, and weighs again.
func (r *run) relearn() ([]guard.Sum, error) {
	if err := r.growLate(nil); err != nil {
		return nil, err
	}
	return r.recount()
}

// weigh scores the events, and returns the guards that are too heavy.
func (r *run) weigh() (heavy []guard.Sum, err error) {
	f := r.forecast()
	if err = r.countScheme(f); err != nil || r.seenAll() || !r.evidence.taken && !f.Guards {
		return nil, err
	}
	return r.source.Guards(r.scheme, r.least(), mostHeavy)
}

// countScheme is count, unless the last was of the same scheme, and notes that.
func (r *run) countScheme(f Forecast) error {
	if r.topUnder == r.scheme {
		return nil
	}
	r.topUnder = r.scheme
	if !slices.Contains(r.counts, r.scheme.Digest) {
		r.counts = append(r.counts, r.scheme.Digest)
	}
	return r.count(f)
}

// countedScores returns the ranked events' scores if the scheme is the last one counted, or else nil.
func (r *run) countedScores() map[catalog.ID]uint64 {
	if len(r.counts) == 0 || r.counts[len(r.counts)-1] != r.scheme.Digest {
		return nil
	}
	scores := map[catalog.ID]uint64{}
	for _, e := range r.shown {
		scores[r.scheme.Events[e.Index].ID] = e.Score
	}
	return scores
}

// least returns the weight from which a guard is too heavy, or its forecast until a count.
func (r *run) least() uint64 {
	f := r.forecast()
	if r.top.All.Reports == 0 {
		return f.Least(f.Threshold, f.Unmatched)
	}
	return f.Least(r.threshold(), r.top.Unmatched)
}

// seenAll reports whether the evidence holds every unmatched report. Its own are among those of the count.
func (r *run) seenAll() bool {
	return r.top.Unmatched.Reports == 0 || r.top.Unmatched.Reports == uint64(len(r.evidence.unmatched))
}

// unseen reports whether a group could rank, although it is too light for the guards.
func (r *run) unseen() bool {
	return !r.seenAll() && (r.least() > r.threshold() || !r.evidence.taken && !r.forecast().Guards)
}

// examine learns what it can from heavy guards, and returns those that are heavy afterwards.
func (r *run) examine(heavy []guard.Sum) ([]guard.Sum, error) {
	early := r.estimateGuards(r.early, heavy)
	// Where more of the finest guards are heavy than can be listed, they hold a dense crowd, and an event would stand out from it.
	inCrowd := func(g guard.Sum) bool { return len(heavy) == mostHeavy && g.Score < 2*heavy[mostHeavy-1].Score }
	isNews := func(g guard.Sum) bool { return g.Key.Divisible() || !inCrowd(g) && !r.wellSampled(g, early[g.Key]) }
	if r.learnt && !slices.ContainsFunc(heavy, isNews) {
		return heavy, nil // learning has declined them already
	}
	least, counted := r.least(), r.scheme.Digest
	if err := r.addLatest(); err != nil {
		return nil, err
	}
	estimates, strides := r.estimateGuards(r.evidence.unmatched, heavy), map[guard.Key]uint64{}
	for _, g := range heavy {
		if !r.wellSampled(g, estimates[g.Key]) && len(strides) < lookGuards {
			strides[g.Key] = max(g.Score/r.Rules.MaxWeight()/lookVotes, 1)
		}
	}
	if len(strides) > 0 {
		if err := cmp.Or(r.take(tally.Query{At: tally.Final, Unmatched: r.scheme, Guards: strides}), r.rebuildScheme()); err != nil {
			return nil, err
		}
	}
	if err := r.growLate(heavy); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(heavy, func(g guard.Sum) bool { return g.Key.Divisible() }) {
		r.divideCrowded(least)
	}
	if err := r.rebuildScheme(); err != nil || r.scheme.Digest == counted {
		return heavy, err
	}
	return r.recount()
}

// wellSampled reports whether learning has already seen enough of a guard to
// have found an event in it.
func (r *run) wellSampled(g guard.Sum, e estimate) bool {
	return e.score == g.Score || 3*e.score >= 2*g.Score && 2*e.reporters >= r.Rules.Settings.EvidencePerEvent
}

// grow founds or extends the events that the evidence shows.
func (r *run) grow() error { return r.growBy(nil, math.MaxInt) }

// growLate is growBy after the cut, when the fleet waits for the new catalog. Once the ranking
// is full, it founds no more events than a slow link carries in half a second.
func (r *run) growLate(heavy []guard.Sum) error {
	const most = 200
	return r.growBy(heavy, max(most, r.k-len(r.catalog.Events)))
}

// worthCounting is the fraction of a heavy guard that events must take for the fleet to count again.
const worthCounting = 8

// growBy is grow, but if that would found more than most events, it founds the heaviest
// and changes no other. Given heavy guards, it keeps the catalog unless events take enough from those.
func (r *run) growBy(heavy []guard.Sum, most int) error {
	if err := r.rebuildScheme(); err != nil {
		return err
	}
	known, before := r.catalog, r.weightUnder(heavy)
	if err := r.lendLaterGround(); err != nil {
		return err
	}
	lesson := r.learnInput()
	lesson.Counted = r.countedScores()
	// Learning must see everything once, and always where it stands in for the guards.
	if len(heavy) > 0 && r.learnt && !r.evidenceIsWhole() {
		lesson.Heavy = r.focus(heavy)
	}
	r.catalog, r.learnt = learn.Grow(r.catalog, lesson), true
	if err := r.holdBack(heavy); err != nil {
		return err
	}
	isOld := func(e catalog.Event) bool { return e.ID <= known.LastID }
	if founded := slices.DeleteFunc(slices.Clone(r.catalog.Events), isOld); len(founded) > most {
		some := *known
		some.Events, some.LastID = slices.Concat(known.Events, founded[:most]), founded[most-1].ID
		r.catalog, r.putOff = &some, most < r.k
	}
	if err := r.rebuildScheme(); err != nil || len(heavy) == 0 || before >= r.weightUnder(heavy)+r.least()/worthCounting {
		return err
	}
	r.catalog = known
	return r.rebuildScheme()
}

// holdBack takes back the changes that can wait. Given heavy guards, or where a revision brings
// a cloudlet that Learn lacked, the fleet would have to count again for any other.
func (r *run) holdBack(heavy []guard.Sum) error {
	if len(heavy) > 0 {
		return r.deferLight(r.learning)
	}
	if r.teaches && r.addsToLearn() && r.forecast().Guards {
		return r.deferLight(true)
	}
	return r.pace(nil, 0, r.paceLimit())
}

// weightUnder estimates the unmatched weight under any of some guards.
func (r *run) weightUnder(guards []guard.Sum) (weight uint64) {
	if len(guards) == 0 {
		return 0
	}
	for i, keys := range guardsOf(r.evidence.unmatched, among(guards)) {
		if len(keys) > 0 {
			weight += r.evidence.unmatched[i].Weight * r.Rules.MaxWeight()
		}
	}
	return weight
}

func (r *run) listUnresolved(heavy []guard.Sum) {
	r.weighLatest()
	if !r.seenAll() {
		heavy = slices.Concat(heavy, slices.DeleteFunc(r.surges(r.least()), func(g guard.Sum) bool { return !r.divided[g.Key] }))
	}
	under := r.under(heavy)
	for _, g := range heavy {
		r.unresolved = append(r.unresolved, describe(g, under[g.Key]))
	}
	guards := r.unresolved
	leftovers, doubted := r.leftovers(r.withPatches())
	for _, g := range leftovers {
		if !slices.ContainsFunc(guards, func(u ranking.Unresolved) bool { return u.Guard == g.guard().String() }) {
			r.unresolved = append(r.unresolved, g.unresolved(r.Rules))
		}
	}
	slices.SortStableFunc(r.unresolved, func(a, b ranking.Unresolved) int { return cmp.Compare(b.Score, a.Score) })
	r.unresolved = shortened(r.unresolved, r.least())
	if r.unseen() || r.putOff && r.seenAll() {
		r.unresolved = append(r.unresolved, ranking.Unresolved{Guard: unexamined, Score: min(r.least(), r.top.Unmatched.Mass*r.Rules.MaxWeight())})
	}
	r.unresolved = covering(r.unresolved, doubted)
}

const more = "more"

// covering returns a list that ends with a bound on the groups that it leaves out, if any of those has a score.
func covering(list []ranking.Unresolved, score uint64) []ranking.Unresolved {
	switch last := len(list) - 1; {
	case score == 0:
	case last >= 0 && (list[last].Guard == more || list[last].Guard == unexamined):
		list[last].Score = max(list[last].Score, score)
	default:
		list = append(list, ranking.Unresolved{Guard: more, Score: score})
	}
	return list
}

// shortened sums up the end of a long list, which is heaviest first, as "more". That
// is what passes mostHeavy, or all that is lighter than least if it is a crowd of small troubles.
func shortened(list []ranking.Unresolved, least uint64) []ranking.Unresolved {
	const mostLight = 8
	light := slices.IndexFunc(list, func(u ranking.Unresolved) bool { return u.Score < least })
	switch {
	case light >= 0 && light < mostHeavy && len(list)-light > mostLight:
		return covering(list[:light], list[light].Score)
	case len(list) >= mostHeavy:
		return covering(list[:mostHeavy], list[mostHeavy-1].Score)
	}
	return list
}

// under returns the unmatched evidence that each of some guards holds, the latest first.
func (r *run) under(guards []guard.Sum) map[guard.Key][]*learn.Evidence {
	if len(guards) == 0 {
		return nil
	}
	items, held := slices.Concat(r.gained.items, r.evidence.unmatched), map[guard.Key][]*learn.Evidence{}
	for i, keys := range guardsOf(items, among(guards)) {
		for n, key := range keys {
			if !slices.Contains(keys[:n], key) {
				held[key] = append(held[key], items[i])
			}
		}
	}
	return held
}

// describe gives an unresolved guard a place from its evidence, and the name that a third of the named evidence begins with, if any.
func describe(g guard.Sum, items []*learn.Evidence) ranking.Unresolved {
	u, uses, named := ranking.Unresolved{Guard: g.Key.String(), Score: g.Score}, map[string]int{}, 0
	for _, item := range items {
		if u.Location == nil && item.Source != feature.Nowhere {
			lat, lon := item.Place.Degrees()
			u.Location = &ranking.Location{Lat: lat, Lon: lon}
		}
		if len(item.Phrases) > 0 {
			uses[item.Phrases[0].Names[0]]++
			named++
		}
	}
	isUsual := func(item *learn.Evidence) bool {
		return len(item.Phrases) > 0 && 3*uses[item.Phrases[0].Names[0]] >= named
	}
	if i := slices.IndexFunc(items, isUsual); i >= 0 {
		u.Name = items[i].Phrases[0].Text
	}
	return u
}
