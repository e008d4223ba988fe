package step

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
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
	describer := r.Before.Catalog.Describer(r.Rules)
	all := r.silencedIn("", describer, r.Before.of("", r.k), now.of("", r.k), r.threshold())
	for _, d := range r.districts.All() {
		k := r.Rules.DistrictK
		all = append(all, r.silencedIn(d.ID, describer, r.Before.of(d.ID, k), now, now.of(d.ID, k).threshold(k))...)
	}
	return all
}

func (r *run) silencedIn(district string, describer catalog.Describer, before, now *Snapshot, bar uint64) (kept []Silenced) {
	for _, e := range slices.Concat(before.Silenced, r.justSilenced(describer, before, bar)) {
		e.District, e.Bar, e.Silent = district, min(e.Bar, bar), maps.Clone(e.Silent)
		maps.DeleteFunc(e.Silent, func(id string, _ uint64) bool { return !slices.Contains(r.Absent, id) })
		heir := r.overlay().Shown(e.ID)
		if e.Ranked = now.ranks(heir); len(e.Silent) > 0 && e.presumedScore(r.Epoch, int64(r.Rules.Settings.Window), bar) > e.Bar {
			kept = append(kept, e)
		}
	}
	slices.SortStableFunc(kept, func(a, b Silenced) int { return cmp.Or(cmp.Compare(b.Row.Score, a.Row.Score), cmp.Compare(a.ID, b.ID)) })
	return kept[:min(len(kept), maxLastKnown)]
}

// justSilenced returns the events of the ranking before that have lost a holder, with the shares of those holders.
func (r *run) justSilenced(describer catalog.Describer, before *Snapshot, bar uint64) (left []Silenced) {
	absent := func(holder int) bool { return slices.Contains(r.Absent, before.Producers[holder]) }
	gone := slices.DeleteFunc(slices.Clone(before.Events), func(e Shares) bool { return !slices.ContainsFunc(e.Holders, absent) })
	for _, e := range gone {
		row := ranking.Event{
			Rank: 1 + slices.IndexFunc(before.Events, func(other Shares) bool { return other.ID == e.ID }),
			ID:   e.ID.String(), Score: e.total(), Cloudlets: len(e.Holders), Trend: ranking.Unknown, Photos: []ranking.Photo{},
			// The snapshots of earlier releases have no reporters.
			Reporters: cmp.Or(e.Reporters, r.State.Reporters[e.ID]), Disputed: e.Disputed,
		}
		row.Description, _ = describer.Describe(e.ID)
		shares := map[string]uint64{}
		for i, holder := range e.Holders {
			if absent(holder) {
				shares[before.Producers[holder]] = e.Scores[i]
			}
		}
		left = append(left, Silenced{ID: e.ID, Row: row, Epoch: before.Epoch, ClosedBy: e.ClosedBy, Silent: shares, Bar: bar})
	}
	return left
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

// lastKnown gives each unranked event once, at its heaviest, and leaves out those that have been closed since.
// The snapshot keeps those, for an undo.
func (r *run) lastKnown(silenced []Silenced, district string) (list []ranking.LastKnown) {
	listed := map[catalog.ID]bool{}
	for _, e := range silenced {
		if e.District != district || e.Ranked {
			continue
		}
		heir := r.overlay().Shown(e.ID)
		if closing, closed := r.overlay().Closing(e.ID); !listed[heir] && (!closed || closing.Seq <= e.ClosedBy) {
			listed[heir] = true
			list = append(list, ranking.LastKnown{
				Event: e.Row, Epoch: e.Epoch, EndsAt: r.Rules.Settings.End(e.Epoch), Missing: slices.Sorted(maps.Keys(e.Silent)),
			})
		}
	}
	return list
}
