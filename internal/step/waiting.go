package step

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Each change of the catalog goes down every link, and after the cut the fleet must count again for it.
// So a change that learning proposes may wait for a later step. journal/second-count.md has the figures.

// proposed is an entry that learning may have founded or changed, and whose change could wait.
type proposed struct {
	// was is nil for a new one. index is its place in the scheme that has the change.
	was, now *catalog.Event
	index    int
	// most and least are its estimated scores with and without the change, in either order.
	most, least uint64

	// The rest is for districts. worth is the change of its score, in 1,024ths of its district's threshold.
	bytes  int64
	needed bool
	worth  uint64
}

func (p proposed) wasLive() bool { return p.was != nil && p.was.FadedAt == 0 }

// isSlight reports whether the change gives the event, or takes from it, under a twelfth of its score.
func (p proposed) isSlight() bool { return 12*(p.most-p.least) < max(p.most, 1) }

// proposals follows learning, and brings the scheme up to its catalog. An event that is announced or ruled on cannot wait.
func (r *run) proposals(told []ranking.Change) (all []proposed, _ error) {
	before, had := r.schemeOf.catalog, map[catalog.ID]uint64{}
	for i, e := range r.scheme.Events {
		had[e.ID] = r.evidence.scores[i]
	}
	if err := r.rebuildScheme(); err != nil {
		return nil, err
	}
	bound := map[string]bool{}
	for _, c := range told {
		for _, id := range slices.Concat(c.From, c.To) {
			bound[id] = true
		}
	}
	for _, o := range r.catalog.Orders {
		for _, id := range o.Events {
			bound[id.String()] = true
		}
	}
	rereads := r.rereads()
	for i, e := range r.scheme.Events {
		score := r.evidence.scores[i]
		p := proposed{was: before.Find(e.ID), now: r.catalog.Find(e.ID), index: i, most: max(score, had[e.ID]), least: min(score, had[e.ID])}
		leavesRegister, isReread := p.was == nil && e.ID <= before.LastID, p.wasLive() && (rereads || p.was.Stale)
		if !bound[e.ID.String()] && !leavesRegister && !isReread {
			all = append(all, p)
		}
	}
	return all, nil
}

// deferred holds the events that a Rank has found too light to count again for, and the scheme that had them.
type deferred struct {
	scheme *tally.Scheme
	events map[catalog.ID]proposed
}

// explains reports whether an unmatched report is of one of those. It is then no part of a surge.
func (d deferred) explains(item *learn.Evidence) bool {
	if len(d.events) == 0 {
		return false
	}
	event := d.scheme.Match(&item.Features, item.Site)
	return event >= 0 && d.events[d.scheme.Events[event].ID].now != nil
}

// addsToLearn reports whether the epoch's own Learn has seen all that the step would learn from, but for the cloudlets that it lacked.
func (r *run) addsToLearn() bool { return r.current() && r.State.Learned == r.Epoch && !r.rereads() }

// latecomersAreLight reports whether those cloudlets' unmatched reports of each kind weigh under a third of
// the threshold. Grouping the whole sample again would then find only changes that wait, and the guards still hold.
func (r *run) latecomersAreLight() bool {
	f, weights := r.forecast(), map[feature.Kind]uint64{}
	var heaviest uint64
	for _, item := range r.evidence.unmatched {
		if slices.Contains(r.State.Absent, r.Producers[item.Producer].ID) {
			weights[item.Kind] += item.Weight * r.Rules.MaxWeight()
			heaviest = max(heaviest, weights[item.Kind])
		}
	}
	return f.Guards && 3*heaviest < f.Threshold
}

// deferLight follows learning after the cut. It takes back the changes to events of under half the threshold, and with
// slightToo those that hardly move a score, unless the count needs them to prove a guard light.
func (r *run) deferLight(slightToo bool) error {
	threshold, unmatched := r.threshold(), r.evidence.unmatched
	if len(r.counts) == 0 {
		threshold = r.forecast().Threshold
	}
	all, err := r.proposals(nil)
	if err != nil {
		return err
	}
	lightens := r.lighteners(unmatched, threshold*3/4)
	r.deferred = deferred{r.scheme, map[catalog.ID]proposed{}}
	for _, p := range all {
		couldRank := 2*p.most >= threshold
		if (!couldRank || slightToo && p.isSlight()) && !lightens[p.index] {
			r.deferred.events[p.now.ID] = p
		}
	}
	r.catalog = without(r.catalog, r.deferred.events)
	return r.rebuildScheme()
}

// lighteners returns the scheme's events that take some formerly unmatched reports from an undivided guard which they made so heavy.
func (r *run) lighteners(unmatched []*learn.Evidence, heavy uint64) map[int]bool {
	events := parallel.Map(unmatched, func(item *learn.Evidence) int { return r.scheme.Match(&item.Features, item.Site) })
	table, keys, taken := r.divided.Table(), make([][]guard.Key, len(unmatched)), map[guard.Key]bool{}
	for i, item := range unmatched {
		if events[i] >= 0 {
			keys[i] = table.Keys(nil, &item.Features)
		}
		for _, key := range keys[i] {
			taken[key] = true
		}
	}
	weights, lightens := r.weighGuards(unmatched, guardsOf(unmatched, func(key guard.Key) bool { return taken[key] })), map[int]bool{}
	for i, event := range events {
		if slices.ContainsFunc(keys[i], func(key guard.Key) bool { return weights[key].score >= heavy }) {
			lightens[event] = true
		}
	}
	return lightens
}

// without returns a catalog in which some events match reports as they did before.
func without(c *catalog.Catalog, waiting map[catalog.ID]proposed) *catalog.Catalog {
	if len(waiting) == 0 {
		return c
	}
	next := *c
	next.Events, next.Faded = nil, slices.Clone(c.Faded)
	for _, e := range c.Events {
		switch p, waits := waiting[e.ID]; {
		case !waits:
			next.Events = append(next.Events, e)
		case p.was == nil:
		case p.was.FadedAt != 0:
			next.Faded = append(next.Faded, *p.was)
		default:
			kept := *p.was
			kept.Anchors, kept.Witnesses, kept.Parting, kept.Unreported = e.Anchors, e.Witnesses, e.Parting, e.Unreported
			next.Events = append(next.Events, kept)
		}
	}
	slices.SortFunc(next.Faded, func(a, b catalog.Event) int { return cmp.Compare(a.ID, b.ID) })
	return &next
}
