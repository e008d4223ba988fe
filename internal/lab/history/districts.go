package history

import (
	"maps"
	"reflect"
	"slices"
)

// District is a rectangle that has a ranking of its own.
type District struct {
	ID                   string
	SouthWest, NorthEast Location
	// Sites means that every cloudlet stands in it, so that it is the home of events without a position.
	Sites bool
}

func (d District) holds(at Location) bool {
	return d.SouthWest.Lat < at.Lat && at.Lat < d.NorthEast.Lat && d.SouthWest.Lon < at.Lon && at.Lon < d.NorthEast.Lon
}

// homeAt returns the district of an event at a position, which may be nil.
func (r *Record) homeAt(at *Location) string {
	for _, d := range r.Districts {
		if at == nil && d.Sites || at != nil && d.holds(*at) {
			return d.ID
		}
	}
	return ""
}

// places returns "" for the whole, and then each district's ID.
func (r *Record) places() []string {
	places := []string{""}
	for _, d := range r.Districts {
		places = append(places, d.ID)
	}
	return places
}

// in returns the ranking of one of the places, or an empty one if r is nil or lacks it.
func (r *Ranking) in(place string) *Ranking {
	if r == nil {
		return &Ranking{}
	}
	for i, d := range r.Districts {
		if d.District == place {
			return &r.Districts[i]
		}
	}
	if place != "" {
		return &Ranking{}
	}
	return r
}

// Shown returns the ranking's events, and then those that only its districts rank.
func (r *Ranking) Shown() []Event {
	events := slices.Clone(r.Events)
	for _, d := range r.Districts {
		for _, event := range d.Events {
			if !r.ranks(event.ID) {
				events = append(events, event)
			}
		}
	}
	return events
}

// checkDistricts checks that each district's ranking is of the same step as the whole, and agrees with it on every event.
func (j *judge) checkDistricts() {
	for _, e := range j.ledger {
		if len(e.Districts) != len(j.Districts) {
			j.fail(Fixed, "%v has %d districts of %d", e.Edition, len(e.Districts), len(j.Districts))
			continue
		}
		for i, d := range e.Districts {
			j.verdict.Districts++
			if d.District != j.Districts[i].ID || d.Edition != e.Edition || !d.EndsAt.Equal(e.EndsAt) || !reflect.DeepEqual(d.Producers, e.Producers) {
				j.fail(Fixed, "%v gives, for %s, the ranking of %q in %v, with the cuts %v", e.Edition, j.Districts[i].ID, d.District, d.Edition, d.Producers)
			}
			if d.Complete != e.Complete || !slices.Equal(d.listed(), e.listed()) {
				j.fail(Partial, "%v of %s lacks %v and says complete: %t, and the whole lacks %v", e.Edition, d.District, d.Missing, d.Complete, e.Missing)
			}
			for _, event := range d.Events {
				j.checkHome(e, d, event)
			}
			for _, c := range e.Changes {
				told := func(own Change) bool { return reflect.DeepEqual(own, c) }
				if slices.ContainsFunc(slices.Concat(c.From, c.To), d.ranks) && !slices.ContainsFunc(d.Changes, told) {
					j.fail(IDs, "%v of %s lacks announcement %d, which names one of its events", e.Edition, d.District, c.Seq)
				}
			}
		}
	}
}

func (j *judge) checkHome(e entry, d Ranking, event Event) {
	// An event that a ruling merged lies between its parts, and has the home of one.
	if event.District != d.District || j.homeAt(event.Location) != d.District && !j.everMerged(event.ID) {
		j.fail(Exact, "%v of %s ranks %s, which is at %v and gives its home as %q", e.Edition, d.District, event.ID, event.Location, event.District)
	}
	for _, other := range e.Events {
		if other.Rank, other.Trend = event.Rank, event.Trend; other.ID == event.ID && !reflect.DeepEqual(other, event) {
			j.fail(Exact, "%v has %+v, and its district has %+v", e.Edition, other, event)
		}
	}
}

// compareDistricts recomputes each district's ranking from the totals, which it leaves as they are.
func (j *judge) compareDistricts(c *comparison, e entry, totals map[int]*total, rules effects) {
	record, sub := *j.Record, *j
	record.Settings.K, sub.Record = j.DistrictK, &record
	for _, d := range e.Districts {
		own, left, found := e, maps.Clone(totals), comparison{members: c.members}
		own.Ranking = &d
		sub.compareRanked(&found, own, left, rules)
		maps.DeleteFunc(left, func(scene int, _ *total) bool { return !j.surelyAtHome(d.District, rules.group(scene), e, rules) })
		sub.compareUnranked(&found, own, left, rules)
		for _, v := range found.violations {
			c.fail(v.Promise, "in %s, %s", d.District, v.Detail)
		}
	}
}

// surelyAtHome reports whether an event can have no other home than a district.
func (j *judge) surelyAtHome(district string, scenes []int, e entry, rules effects) bool {
	for _, event := range e.Events {
		if slices.Equal(j.scenesOf(event, rules), scenes) {
			return event.District == district
		}
	}
	return !slices.ContainsFunc(scenes, func(scene int) bool {
		var at *Location
		if j.Natures[scene].Pinned {
			at = &j.Scenes[scene].Location
		} else if slices.ContainsFunc(j.Gazetteers, func(g Gazetteer) bool { return slices.Contains(g.Scenes, scene) }) {
			return true // It has a position only while some gazetteer lists it.
		}
		return j.homeAt(at) != district
	})
}
