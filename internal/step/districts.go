package step

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// Districts share one catalog and one count. Each event has one home, and a
// district's ranking holds the highest of its own events, wherever their reports were saved.

// Quota is the question of Source.Districts.
type Quota struct {
	// Homes gives the district of each of a scheme's events, or catalog.NoHome.
	Homes []int
	// Each of so many Districts has K places.
	Districts, K int
}

// Thresholds returns the K-th highest of each district's scores, or zero if it has fewer.
func (q Quota) Thresholds(scores []uint64) []uint64 {
	own, thresholds := make([][]uint64, q.Districts), make([]uint64, q.Districts)
	for event, home := range q.Homes {
		if home != catalog.NoHome {
			own[home] = append(own[home], scores[event])
		}
	}
	for d, scores := range own {
		if slices.Sort(scores); len(scores) >= q.K {
			thresholds[d] = scores[len(scores)-q.K]
		}
	}
	return thresholds
}

// Fill gives each district the first of some events that are its own.
func (q Quota) Fill(events []Scored) [][]Scored {
	lists := make([][]Scored, q.Districts)
	for _, e := range events {
		if home := q.Homes[e.Index]; home != catalog.NoHome && len(lists[home]) < q.K {
			lists[home] = append(lists[home], e)
		}
	}
	return lists
}

// ByRank orders events by falling score, and then by age.
func ByRank(a, b Scored) int {
	return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Index, b.Index))
}

// quota returns that of the current scheme.
func (r *run) quota() Quota {
	if r.homesIn != r.catalog {
		describer := r.describer()
		r.homesIn, r.homes = r.catalog, parallel.Map(r.scheme.Events, func(e catalog.ViewEvent) int { return describer.Home(e.ID) })
	}
	return Quota{r.homes, len(r.districts.All()), r.Rules.DistrictK}
}

// homeOfEvent is Describer.Home, which it spares for an event of the last quota.
func (r *run) homeOfEvent(id catalog.ID) int {
	if r.homesIn == r.catalog {
		if at, found := slices.BinarySearchFunc(r.scheme.Events, id, func(e catalog.ViewEvent, id catalog.ID) int { return cmp.Compare(e.ID, id) }); found {
			return r.homes[at]
		}
	}
	return r.describer().Home(id)
}

// countDistricts follows the count of the whole region, and is given its highest events, closed ones included.
// A closed event that comes back in one ranking is back in all.
func (r *run) countDistricts(highest []Scored, closed map[int][]catalog.Order) error {
	q := r.quota()
	k := q.K
	q.K += len(closed)
	lists, err := r.source.Districts(r.scheme, q)
	if err != nil {
		return err
	}
	back := slices.Clone(r.top.Events)
	for _, list := range lists {
		back = append(back, r.withoutClosed(list, k, len(list) < q.K, closed)...)
	}
	firstOpen := func(list []Scored, k int) []Scored {
		list = slices.DeleteFunc(list, func(e Scored) bool {
			return closed[e.Index] != nil && !slices.ContainsFunc(back, func(other Scored) bool { return other.Index == e.Index })
		})
		return list[:min(k, len(list))]
	}
	for d := range lists {
		lists[d] = firstOpen(lists[d], k)
	}
	r.top.Events, r.leaders = firstOpen(highest, r.k), lists
	r.shown = append(slices.Concat(lists...), r.top.Events...)
	slices.SortFunc(r.shown, ByRank)
	r.shown = slices.CompactFunc(r.shown, func(a, b Scored) bool { return a.Index == b.Index })
	return nil
}

// districtRows returns each district's part of a result, but for its announcements and what is unresolved, given a row for each shown event.
func (r *run) districtRows(rows []ranking.Event, snapshot *Snapshot) []ranking.District {
	if r.districts == nil {
		return nil
	}
	rowOf := make([]*ranking.Event, len(r.scheme.Events))
	for i, e := range r.shown {
		rowOf[e.Index] = &rows[i]
	}
	now, before, both := snapshot.parts(r.k, r.Rules.DistrictK), r.Before.parts(r.k, r.Rules.DistrictK), overlapOf(snapshot, r.Before)
	all, moves := make([]ranking.District, len(r.leaders)), r.moved.listed()
	parallel.Each(len(all), func(d int) {
		own := ranking.District{ID: r.districts.All()[d].ID, Events: make([]ranking.Event, len(r.leaders[d])), Changes: []ranking.Change{}}
		for i, e := range r.leaders[d] {
			own.Events[i] = *rowOf[e.Index]
			own.Events[i].Rank = i + 1
		}
		setTrends(own.Events, r.trends(now(own.ID), before(own.ID), both, r.Rules.DistrictK))
		own.Moved, own.LastKnown = movesInto(own.Events, moves), r.lastKnown(snapshot.Silenced, own.ID)
		all[d] = own
	})
	for _, id := range r.Absent {
		if site := r.Rules.Site(id); site != nil {
			if d, ok := r.districts.At(*site); ok {
				all[d].Missing = append(all[d].Missing, id)
			}
		}
	}
	for i, portrait := range r.portraitsOf(r.shown) {
		for _, d := range portrait.touches {
			if e := &rows[i]; all[d].ID != e.District {
				all[d].Reaching = append(all[d].Reaching, ranking.Reaching{ID: e.ID, Title: e.Title, Score: e.Score, District: e.District})
			}
		}
	}
	return all
}

// tellDistricts gives each the announcements that concern it.
func (r *run) tellDistricts(all []ranking.District, changes []ranking.Change) {
	if len(all) == 0 {
		return
	}
	for _, change := range changes {
		concerned := r.concernedBy(change)
		for d := range all {
			if len(change.From)+len(change.To) == 0 || concerned[all[d].ID] {
				all[d].Changes = append(all[d].Changes, change)
			}
		}
	}
}

// touchedBy returns the districts in which an event has ground.
func (r *run) touchedBy(e ranking.Description) (districts []int) {
	if e.Location != nil && e.Area == nil {
		return r.districts.Touching(geo.FromDegrees(e.Location.Lat, e.Location.Lon), e.ExtentM)
	}
	for _, circle := range e.Area {
		districts = append(districts, r.districts.Touching(geo.FromDegrees(circle.Lat, circle.Lon), circle.RadiusM)...)
	}
	slices.Sort(districts)
	return slices.Compact(districts)
}

// concernedBy returns the IDs of the districts that are home to an event which an announcement names, or that showed one last.
func (r *run) concernedBy(change ranking.Change) map[string]bool {
	concerned := map[string]bool{}
	for _, name := range slices.Concat(change.From, change.To) {
		id, _ := catalog.ParseID(name) // One that is no event's has no home.
		if home := r.homeOfEvent(id); home != catalog.NoHome {
			concerned[r.districts.All()[home].ID] = true
		}
		concerned[r.Before.homeOf(id)], concerned[r.From.homeOf(id)] = true, true
	}
	return concerned
}

// of returns the part of a snapshot that belongs to one ranking of k places: a district's, or else the whole region's.
func (s *Snapshot) of(district string, k int) *Snapshot {
	if s == nil {
		return nil
	}
	part := *s
	part.Events, part.Plan.Scores = nil, map[catalog.ID]uint64{}
	for _, e := range s.Events {
		if len(part.Events) < k && (district == "" || e.District == district) {
			part.Events, part.Plan.Scores[e.ID] = append(part.Events, e), s.Plan.Scores[e.ID]
		}
	}
	own := func(all []Silenced) (some []Silenced) {
		for i := range all {
			if all[i].District == district {
				some = append(some, all[i])
			}
		}
		return some
	}
	part.Silenced, part.Shelved = own(s.Silenced), own(s.Shelved)
	return &part
}

// parts returns what gives the part of any ranking, as of does, but looks through the events only once.
func (s *Snapshot) parts(k, districtK int) func(district string) *Snapshot {
	if s == nil {
		return func(string) *Snapshot { return nil }
	}
	events, silenced := map[string][]Shares{}, map[string][]Silenced{}
	for _, e := range s.Events {
		events[e.District] = append(events[e.District], e)
	}
	for _, e := range s.Silenced {
		silenced[e.District] = append(silenced[e.District], e)
	}
	return func(district string) *Snapshot {
		if district == "" {
			return s.of("", k)
		}
		own := *s
		own.Events, own.Silenced = events[district], silenced[district]
		return own.of(district, districtK)
	}
}

// threshold returns the score in place k, or zero if that is empty.
func (s *Snapshot) threshold(k int) uint64 {
	if len(s.Events) < k {
		return 0
	}
	return s.Events[k-1].total()
}

// homeOf returns the ID of a shown event's district, or nothing. The snapshot may be nil.
func (s *Snapshot) homeOf(id catalog.ID) string {
	if s != nil {
		for i := range s.Events {
			if s.Events[i].ID == id {
				return s.Events[i].District
			}
		}
	}
	return ""
}

// homeID returns the ID of the district of one of the scheme's events, or nothing.
func (r *run) homeID(event int) string {
	if r.districts == nil || r.quota().Homes[event] == catalog.NoHome {
		return ""
	}
	return r.districts.All()[r.homes[event]].ID
}
