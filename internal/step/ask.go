package step

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// MostAsked is the longest ranking on demand, unless the regular one is longer.
const MostAsked = 1000

// CheckQuery returns the query with its kind spelt as the rules do, and with their K if it has none.
func CheckQuery(q ranking.Query, r *rules.Rules) (ranking.Query, error) {
	if q.K = cmp.Or(q.K, r.Settings.K); q.K > max(MostAsked, r.Settings.K) {
		return q, fmt.Errorf("a ranking on demand has at most %d events: ask for fewer, or for one kind or area at a time", max(MostAsked, r.Settings.K))
	}
	names := []string{catalog.Other}
	for _, kind := range r.Lexicon.Kinds {
		names = append(names, kind.Name)
	}
	if i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, q.Kind) }); i >= 0 {
		q.Kind = names[i]
	} else if q.Kind != "" {
		slices.Sort(names)
		return q, fmt.Errorf("there is no kind %q: use one of %s", q.Kind, strings.Join(names, ", "))
	}
	return q, nil
}

// Ask is Rank for a checked query, over some producers of the ranking that in.From is of. It
// starts from that ranking's catalog, and learns the events that only the query's reports
// show. It reads no State and leaves none, so its result has no State or Snapshot either.
func Ask(in Input, q ranking.Query, source Source) (*Result, error) {
	from := in.From
	in.State = &State{Version: Version, Epoch: in.Epoch, Catalog: from.Catalog, Closings: from.Closings, Ranked: from.Plan.Scores}
	r := newRun(in, source)
	r.districts = nil
	r.k, r.filter = q.K, filterOf(q, in.Rules)
	if err := cmp.Or(r.loadScopes(), r.keepDivided(from.Divided, 0)); err != nil {
		return nil, err
	}
	if err := r.learnAsked(); err != nil {
		return nil, err
	}
	if err := r.weighAsked(); err != nil {
		return nil, err
	}

	result := r.counted()
	for i, scored := range r.top.Events {
		if id := r.scheme.Events[scored.Index].ID; id > from.Catalog.LastID {
			result.Events[i].ID = fmt.Sprintf("Q-%06x-%d", uint64(r.scheme.Digest)>>40, id-from.Catalog.LastID)
		}
	}
	return result, nil
}

// weighAsked counts the events. The sample was fitted to this threshold a moment ago, so a closer look at heavy guards would show nothing new.
func (r *run) weighAsked() error {
	heavy, err := r.weigh()
	if err == nil && r.unseen() && r.mayTakeAll() {
		heavy, err = r.weighAll()
	}
	if err != nil {
		return err
	}
	r.listUnresolved(heavy)
	return nil
}

// mayTakeAll reports whether the links have room for every unmatched report, and a hub has the memory.
func (r *run) mayTakeAll() bool {
	const mostHeld = 100_000
	var room uint64
	for _, p := range r.Producers {
		room += uint64(p.LimitFor(tally.Query{Unmatched: r.scheme}, r.Rules))
	}
	return r.top.Unmatched.Reports <= min(room, mostHeld)
}

// weighAll is for a threshold that is too low for guards to prove. It takes every unmatched
// report, founds the events among them that would rank, and weighs again.
func (r *run) weighAll() ([]guard.Sum, error) {
	if err := r.take(tally.Query{At: tally.Final, Stride: 1, Unmatched: r.scheme}); err != nil {
		return nil, err
	}
	if err := r.growLeftovers(); err != nil {
		return nil, err
	}
	return r.weigh()
}

func (r *run) growLeftovers() error {
	if err := r.rebuildScheme(); err != nil {
		return err
	}
	lesson := r.learnInput()
	heavy, _ := r.leftovers(r.evidence.unmatched)
	for _, g := range heavy[:min(len(heavy), 2*r.k)] {
		lesson.Heavy = append(lesson.Heavy, g.guard())
	}
	if len(lesson.Heavy) == 0 {
		return nil
	}
	lesson.Counted = r.countedScores()
	r.catalog = learn.Grow(r.catalog, lesson)
	return r.rebuildScheme()
}

const unexamined = "unexamined"

// withProofOf lowers an answer's bound on what it has not examined to what the regular ranking
// has proved, if that is less. That proof holds only with the groups that it left unresolved.
func withProofOf(regular *ranking.Ranking, own []ranking.Unresolved) []ranking.Unresolved {
	isBound := func(u ranking.Unresolved) bool { return u.Guard == unexamined }
	at := slices.IndexFunc(own, isBound)
	if at < 0 || len(regular.Events) == 0 {
		return own
	}
	bound := ranking.Unresolved{Guard: unexamined, Score: regular.Events[len(regular.Events)-1].Score}
	if i := slices.IndexFunc(regular.Unresolved, isBound); i >= 0 {
		bound = regular.Unresolved[i]
	}
	if own[at].Score <= bound.Score {
		return own
	}
	return append(slices.DeleteFunc(slices.Concat(own, regular.Unresolved), isBound), bound)
}

// SameReports reports whether two checked queries differ in their length at most.
func SameReports(a, b ranking.Query) bool { return a.Kind == b.Kind && areaOf(a) == areaOf(b) }

func areaOf(q ranking.Query) tally.Filter {
	f := tally.Filter{SouthWest: geo.FromDegrees(q.Box[1], q.Box[0]), NorthEast: geo.FromDegrees(q.Box[3], q.Box[2])}
	if q.Box != (ranking.Box{}) && f.SouthWest == f.NorthEast {
		f.NorthEast.Lat++ // a box of under a metre is still a box
	}
	return f
}

func filterOf(q ranking.Query, r *rules.Rules) *tally.Filter {
	f := new(areaOf(q))
	if q.Kind != "" {
		f.Kinds = 1 << catalog.NewKinds(r).Number(q.Kind)
	}
	return f
}

// learnAsked samples the query's unmatched reports as densely as its own threshold needs,
// however far below the ranking's that is. The epoch's uniform sample says how many they are.
func (r *run) learnAsked() error {
	if err := r.takeUniformSample(); err != nil {
		return err
	}
	if err := r.rebuildScheme(); err != nil {
		return err
	}
	const votesPerRank = 80
	most := min(max(votesPerRank*uint64(r.k), r.sampleCap()), 4*r.sampleCap())
	if err := r.take(tally.Query{At: tally.Final, Stride: r.unmatchedStride(most), Unmatched: r.scheme}); err != nil {
		return err
	}
	return r.growAsked()
}

// growAsked keeps the scheme short, since it must cross the slowest link while somebody waits. A regular
// one allows for events and guards that rise in the epochs to come, and this one is of a single moment.
func (r *run) growAsked() error {
	const few = 100
	known := r.catalog.LastID
	err := r.grow()
	if err == nil && r.catalog.LastID-known > few {
		err = r.keepContenders(known)
	}
	if err != nil {
		return err
	}
	if f := r.forecast(); f.Guards {
		r.divideCrowded(f.Least(f.Threshold, f.Unmatched) * 7 / 4)
	}
	return r.rebuildScheme()
}

// keepContenders takes back the events after a known one that weigh under half the threshold, and leaves their
// reports to the guards. One stays if heavier events would take from it a tenth of the threshold.
func (r *run) keepContenders(known catalog.ID) error {
	all, grown, threshold := r.scheme, r.catalog, r.forecast().Threshold
	light, taken := map[catalog.ID]bool{}, map[catalog.ID]uint64{}
	for i, e := range all.Events {
		light[e.ID] = e.ID > known && 2*r.evidence.scores[i] < threshold
	}
	drop := func() error {
		fewer := *grown
		fewer.Events = slices.DeleteFunc(slices.Clone(grown.Events), func(e catalog.Event) bool { return light[e.ID] && 10*taken[e.ID] < threshold })
		r.catalog = &fewer
		return r.rebuildScheme()
	}
	if err := drop(); err != nil {
		return err
	}
	for i, from := range parallel.Map(r.evidence.items, func(item learn.Evidence) catalog.ID {
		was := all.Match(&item.Features, item.Site)
		if was < 0 || !light[all.Events[was].ID] {
			return 0
		}
		if now := r.scheme.Match(&item.Features, item.Site); now < 0 || 2*r.evidence.scores[now] < threshold {
			return 0
		}
		return all.Events[was].ID
	}) {
		taken[from] += r.evidence.items[i].Weight * r.Rules.MaxWeight()
	}
	return drop()
}

// Answer returns the ranking of what Ask has found, but for the time of its publication.
// It is given the ranking that was asked about, and those of its producers that were left out.
func (r *Result) Answer(q ranking.Query, of *ranking.Ranking, leftOut []ranking.Missing) *ranking.Ranking {
	answer := *of
	answer.LastKnown = of.LastKnownFor(q)
	answer.Moved, answer.MovedWithout = nil, nil
	answer.Query, answer.Events, answer.Changes, answer.Totals, answer.Unresolved = &q, r.Events, r.Changes, r.Totals, withProofOf(of, r.Unresolved)
	answer.Missing = append(append([]ranking.Missing{}, of.Missing...), leftOut...)
	slices.SortFunc(answer.Missing, func(a, b ranking.Missing) int { return cmp.Compare(a.ID, b.ID) })
	answer.Producers = slices.DeleteFunc(slices.Clone(of.Producers), func(p ranking.Producer) bool {
		return slices.ContainsFunc(leftOut, func(m ranking.Missing) bool { return m.ID == p.ID })
	})
	answer.Complete = answer.LacksNothing()
	return &answer
}
