package score

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"crest/internal/model/ranking"
)

// linker joins the reports of one true event as far as a pin or a name links them.
// It never joins two true events, and never forgets a link.
type linker struct {
	*truth
	// parent leads from a report to the first of its group.
	parent []int32
	// first is the first report that had a link.
	first map[link]int32
}

type link struct {
	event int32
	name  string
}

// linkedOutputs returns what a ranker with the linker's groups would show in the given epochs.
func (t *truth) linkedOutputs(epochs []int64) map[int64]*output {
	l := &linker{truth: t, parent: make([]int32, len(t.reports)), first: map[link]int32{}}
	outputs := map[int64]*output{}
	for _, epoch := range epochs {
		for _, report := range t.byEpoch[epoch] {
			l.add(report)
		}
		outputs[epoch] = l.rank(epoch)
	}
	return outputs
}

func (l *linker) add(report int32) {
	l.parent[report] = report
	for _, name := range l.links[report] {
		key := link{l.reports[report].event, name}
		if earlier, found := l.first[key]; found {
			a, b := l.group(earlier), l.group(report)
			l.parent[max(a, b)] = min(a, b)
		} else {
			l.first[key] = report
		}
	}
}

func (l *linker) group(report int32) int32 {
	for l.parent[report] != report {
		l.parent[report] = l.parent[l.parent[report]]
		report = l.parent[report]
	}
	return report
}

// rank ranks each true event's largest group, in that event's district. A report without a link is in no group.
// Lesser groups get no row, or they would fill a quiet district's list, which a real ranker can avoid.
func (l *linker) rank(epoch int64) *output {
	votes, members := map[int32]int64{}, map[int32][]int32{}
	for _, report := range l.window(epoch) {
		if len(l.links[report]) > 0 {
			g := l.group(report)
			votes[g], members[g] = votes[g]+l.vote(report, epoch), append(members[g], report)
		}
	}
	out, ranked := newOutput(), map[int32]bool{}
	out.Epoch, out.epoch = epoch, epoch
	for _, g := range slices.SortedFunc(maps.Keys(votes), func(a, b int32) int { return cmp.Or(cmp.Compare(votes[b], votes[a]), cmp.Compare(a, b)) }) {
		event := l.reports[g].event
		if ranked[event] {
			continue
		}
		ranked[event] = true
		e, home := ranking.Event{ID: strconv.Itoa(int(g))}, l.sites[event].home
		if out.districts[home] == nil {
			out.districts[home] = &ranking.Ranking{Epoch: epoch, District: home}
		}
		if len(out.Events) < l.K {
			out.Events = append(out.Events, e)
			out.show(e)
		}
		if d := out.districts[home]; home != "" && len(d.Events) < l.DistrictK {
			d.Events = append(d.Events, e)
			out.show(e)
		}
		if place, shown := out.places[e.ID]; shown {
			for _, report := range members[g] {
				out.labels = append(out.labels, label{report, int32(place)})
			}
		}
	}
	return out
}
