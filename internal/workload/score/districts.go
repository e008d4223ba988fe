package score

import (
	"maps"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// mostPins is how many of a true event's first pins decide its district.
const mostPins = 200

// notePin counts a pin of a true event for the district that holds it.
func (t *truth) notePin(event int32, pin *report.Location) {
	if t.Districts == nil || pin == nil || event == noEvent || len(t.pins[event]) == mostPins {
		return
	}
	if d, inside := t.Districts.At(geo.FromDegrees(pin.Lat, pin.Lon)); inside {
		t.pins[event] = append(t.pins[event], int16(d))
	}
}

// homeOf returns the ID of the district that has most of a true event's pins, or nothing.
func (t *truth) homeOf(event int32) (id string) {
	counts, most := map[int16]int{}, 0
	for _, d := range t.pins[event] {
		if counts[d]++; counts[d] > most {
			id, most = t.Districts.All()[d].ID, counts[d]
		}
	}
	return id
}

// addDistrict adds a district's ranking to its epoch's.
func (out *output) addDistrict(r *ranking.Ranking) {
	out.districts[r.District] = r
	for _, e := range r.Events {
		out.show(e)
	}
}

func (out *output) show(e ranking.Event) {
	if _, known := out.places[e.ID]; !known {
		out.places[e.ID], out.shown = len(out.shown), append(out.shown, e)
	}
}

// addDistricts scores each district of an epoch, whose own comparison it uses up.
func (r *Result) addDistricts(whole *comparison, histories map[string]*history) {
	own := map[string][]*trueEvent{}
	for _, e := range whole.events[noEvent+1:] {
		if e != nil && e.phones >= fewestPhones {
			home := whole.homeOf(e.index)
			own[home] = append(own[home], e)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(histories)) {
		for _, ranked := range whole.shown {
			if ranked.shows != nil {
				ranked.shows.fragments = nil
			}
		}
		c := &comparison{truth: whole.truth, events: whole.events, output: &output{Ranking: ranking.Ranking{Epoch: whole.output.Epoch, District: id}}}
		if given := whole.output.districts[id]; given != nil {
			c.output.Ranking = *given
		}
		c.rankTruth(own[id], c.DistrictK)
		for i, e := range c.output.Events {
			ranked := whole.shown[whole.output.places[e.ID]]
			ranked.Event, c.ranked = &c.output.Events[i], append(c.ranked, ranked)
			c.identify(ranked)
		}
		wanted, shownOnce := r.Wanted, r.ShownOnce
		r.add(c)
		r.byDistrict[id] = [2]int{r.byDistrict[id][0] + r.ShownOnce - shownOnce, r.byDistrict[id][1] + r.Wanted - wanted}
		histories[id].follow(c, r)
	}
}

// Shares returns, in rising order, the part of its true leaders that each district which had any has shown once.
func (r *Result) Shares() (shares []float64) {
	for _, counts := range r.byDistrict {
		if counts[1] > 0 {
			shares = append(shares, ratio(counts[0], counts[1]))
		}
	}
	slices.Sort(shares)
	return shares
}
