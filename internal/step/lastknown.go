package step

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// maxLastKnown is the most events that a ranking remembers of missing cloudlets. The lightest go first.
const maxLastKnown = 100

// Silenced is a ranked event as it stood just before cloudlets that held its reports went missing.
// An event has one for each such epoch.
type Silenced struct {
	// Row is the event as the ranking of Epoch had it, and ClosedBy the closing that it had come back from.
	ID       catalog.ID    `json:"id"`
	Row      ranking.Event `json:"row"`
	Epoch    int64         `json:"epoch"`
	ClosedBy uint64        `json:"closed_by,omitempty"`
	// Silent gives the shares of its score at the cloudlets that have been missing since.
	Silent map[string]uint64 `json:"silent"`
	// District is set if it has left a district's ranking.
	District string `json:"district,omitempty"`
	// Bar is the lowest threshold of the rankings since.
	Bar uint64 `json:"bar"`
	// Ranked is true while the other cloudlets' reports keep the event in the ranking.
	Ranked bool `json:"ranked,omitempty"`
}

// silenced returns the events that each of a step's rankings lacks, or may come to lack, because of its missing cloudlets, heaviest first.
func (r *run) silenced(now *Snapshot) []Silenced {
	if r.Before == nil || len(r.Absent) == 0 {
		return nil
	}
	gone := absence{describer: r.Before.Catalog.Describer(r.Rules), isAbsent: map[string]bool{}, hasLeft: map[string]bool{}}
	for _, id := range r.Absent {
		gone.isAbsent[id] = true
		_, gone.hasLeft[id] = slices.BinarySearch(r.Before.Producers, id)
	}
	before, partOf, rankings := r.rehomed(r.Before).parts(r.k, r.Rules.DistrictK), now.parts(r.k, r.Rules.DistrictK), r.rankings()
	all := make([][]Silenced, len(rankings))
	r.overlay() // They all read it.
	parallel.Each(len(all), func(i int) {
		district := rankings[i]
		own, ranked, k := partOf(district), now, r.Rules.DistrictK
		if district == "" {
			ranked, k = own, r.k
		}
		all[i] = r.silencedIn(district, gone, before(district), ranked, own.threshold(k))
	})
	return slices.Concat(all...)
}

// absence is what all of a step's rankings need to know of its missing cloudlets.
type absence struct {
	// describer is that of the ranking before, which counted those that have left.
	describer         catalog.Describer
	isAbsent, hasLeft map[string]bool
}

// rankings returns the district of each of a step's rankings. The whole region's has none.
func (r *run) rankings() []string {
	all := []string{""}
	for _, d := range r.districts.All() {
		all = append(all, d.ID)
	}
	return all
}

// rehomed returns a snapshot as if the borders in force had always held.
func (r *run) rehomed(s *Snapshot) *Snapshot {
	moved := *s
	homeOf := func(id catalog.ID, former string) string {
		if r.districts == nil {
			return ""
		} else if home := r.homeOfEvent(r.overlay().Shown(id)); home != catalog.NoHome {
			return r.districts.All()[home].ID
		}
		return former
	}
	move := func(events []Silenced) (all []Silenced) {
		for _, e := range events {
			home := homeOf(e.ID, cmp.Or(e.District, e.Row.District))
			isTwin := func(other Silenced) bool { return other.District != "" && other.ID == e.ID && other.Epoch == e.Epoch }
			gainsHome := home != "" && home != e.Row.District && !slices.ContainsFunc(events, isTwin)
			if e.Row.District = home; e.District == "" {
				all = append(all, e)
			}
			if e.District != "" && home != "" || gainsHome {
				e.District = home
				all = append(all, e)
			}
		}
		return all
	}
	moved.Events, moved.Silenced, moved.Shelved = slices.Clone(s.Events), move(s.Silenced), move(s.Shelved)
	for i, e := range moved.Events {
		moved.Events[i].District = homeOf(e.ID, e.District)
	}
	return &moved
}

// shelved returns the step's Snapshot.Shelved.
func (r *run) shelved() (all []Silenced) {
	isClosed := func(e Shares) bool { return r.isClosedSince(e.ID, e.ClosedBy) }
	wasClosed := func(e Silenced) bool { return r.isClosedSince(e.ID, e.ClosedBy) }
	if b := r.Before; b == nil || !slices.ContainsFunc(b.Shelved, wasClosed) && !slices.ContainsFunc(b.Silenced, wasClosed) && !slices.ContainsFunc(b.Events, isClosed) {
		return nil
	}
	whole, describer := r.rehomed(r.Before), r.Before.Catalog.Describer(r.Rules)
	partOf := whole.parts(r.k, r.Rules.DistrictK)
	for _, district := range r.rankings() {
		before := partOf(district)
		for i, e := range before.Events {
			if isClosed(e) {
				all = append(all, r.remember(describer, before, i))
				all[len(all)-1].District = district
			}
		}
	}
	for _, e := range slices.Concat(whole.Shelved, whole.Silenced) {
		isSame := func(other Silenced) bool {
			return other.ID == e.ID && other.Epoch == e.Epoch && other.District == e.District
		}
		if wasClosed(e) && r.sharesReportsWith(e.Epoch) && !slices.ContainsFunc(all, isSame) {
			all = append(all, e)
		}
	}
	return all[:min(len(all), maxLastKnown)]
}

// isClosedSince reports whether an event has a later closing than the one that it had come back from.
func (r *run) isClosedSince(id catalog.ID, closedBy uint64) bool {
	closing, closed := r.overlay().Closing(id)
	return closed && closing.Seq > closedBy
}

func (r *run) silencedIn(district string, gone absence, before, now *Snapshot, bar uint64) (kept []Silenced) {
	for _, e := range slices.Concat(before.Silenced, r.justSilenced(gone, before, bar)) {
		e.District, e.Bar, e.Silent = district, min(e.Bar, bar), maps.Clone(e.Silent)
		maps.DeleteFunc(e.Silent, func(id string, _ uint64) bool { return !gone.isAbsent[id] })
		heir := r.overlay().Shown(e.ID)
		if e.Ranked = now.ranks(heir); len(e.Silent) > 0 && e.presumedScore(r.Epoch, int64(r.Rules.Settings.Window), bar) > e.Bar {
			kept = append(kept, e)
		}
	}
	slices.SortStableFunc(kept, func(a, b Silenced) int { return cmp.Or(cmp.Compare(b.Row.Score, a.Row.Score), cmp.Compare(a.ID, b.ID)) })
	return kept[:min(len(kept), maxLastKnown)]
}

// justSilenced returns the events of the ranking before, ranked or shelved, that have lost a holder, with the shares of those holders.
func (r *run) justSilenced(gone absence, before *Snapshot, bar uint64) (left []Silenced) {
	isBack := func(e Silenced) bool { return before.ranks(e.ID) }
	events := slices.DeleteFunc(slices.Clone(before.Shelved), isBack)
	for i, e := range before.Events {
		if slices.ContainsFunc(e.Holders, func(holder int) bool { return gone.hasLeft[before.Producers[holder]] }) {
			events = append(events, r.remember(gone.describer, before, i))
		}
	}
	for _, e := range events {
		e.Bar, e.Silent = bar, maps.Clone(e.Silent)
		if maps.DeleteFunc(e.Silent, func(id string, _ uint64) bool { return !gone.hasLeft[id] }); len(e.Silent) > 0 {
			left = append(left, e)
		}
	}
	return left
}

// remember returns the event in some place of a ranking, with all its shares.
func (r *run) remember(describer catalog.Describer, ranked *Snapshot, place int) Silenced {
	e, shares := ranked.Events[place], map[string]uint64{}
	row := ranking.Event{
		Rank: place + 1, ID: e.ID.String(), Score: e.total(), Cloudlets: len(e.Holders), Trend: ranking.Unknown, Photos: []ranking.Photo{},
		// The snapshots of earlier releases have no reporters.
		Reporters: cmp.Or(e.Reporters, r.State.Reporters[e.ID]), Disputed: e.Disputed,
	}
	row.Description, _ = describer.Describe(e.ID)
	for i, holder := range e.Holders {
		shares[ranked.Producers[holder]] = e.Scores[i]
	}
	return Silenced{ID: e.ID, Row: row, Epoch: ranked.Epoch, ClosedBy: e.ClosedBy, Silent: shares}
}

// presumedScore is what e would score in an epoch if nothing had changed at its silent cloudlets. Their
// shares never age, since silence is no news. The rest fades over the window, and has not passed the bar.
func (e Silenced) presumedScore(epoch, window int64, bar uint64) (score uint64) {
	for _, share := range e.Silent {
		score += share
	}
	heard := e.Row.Score - score
	if window > 0 {
		high, low := bits.Mul64(heard, uint64(max(window-(epoch-e.Epoch), 0)))
		heard, _ = bits.Div64(high, low, uint64(window))
	}
	return score + min(heard, bar)
}

// lastKnown gives each unranked event once, at its heaviest and with its present title, and leaves out those that have been closed since.
// The snapshot keeps those, for an undo.
func (r *run) lastKnown(silenced []Silenced, district string) (list []ranking.LastKnown) {
	listed := map[catalog.ID]bool{}
	for i := range silenced {
		if silenced[i].District != district || silenced[i].Ranked {
			continue
		}
		e := silenced[i]
		if heir := r.overlay().Shown(e.ID); !listed[heir] && !r.isClosedSince(e.ID, e.ClosedBy) {
			listed[heir] = true
			if now, known := r.describer().Describe(e.ID); known && heir == e.ID {
				e.Row.Title = cmp.Or(now.Title, e.Row.Title)
			}
			list = append(list, ranking.LastKnown{
				Event: e.Row, Epoch: e.Epoch, EndsAt: r.Rules.Settings.End(e.Epoch), Missing: slices.Sorted(maps.Keys(e.Silent)),
			})
		}
	}
	return list
}
