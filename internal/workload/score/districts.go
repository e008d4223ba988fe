package score

import (
	"maps"
	"slices"

	"crest/internal/model/ranking"
)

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
			home := whole.sites[e.index].home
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
