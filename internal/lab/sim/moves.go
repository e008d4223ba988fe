package sim

import (
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/ops/central"
)

// label is the event that a step counted a report for.
type label struct {
	event string
	step  uint64
}

// checkMoves holds a ranking's moves to their definition. Only a cloudlet that has lost its book may have forgotten a ranking.
func (j *judge) checkMoves(record *ranking.Step, outcome *central.Outcome) error {
	got, want := map[[2]string]uint64{}, map[[2]string]uint64{}
	moved, events := outcome.Ranking.Moved, outcome.Ranking.Events
	for _, d := range outcome.Districts {
		moved, events = slices.Concat(moved, d.Moved), slices.Concat(events, d.Events)
	}
	for _, move := range moved {
		got[[2]string{move.From, move.To}] = move.Reports
	}
	ranked := map[int]string{}
	for index, e := range outcome.Scheme.Events {
		if id := e.ID.String(); slices.ContainsFunc(events, func(e ranking.Event) bool { return e.ID == id }) {
			ranked[index] = id
		}
	}
	for i, p := range record.Producers {
		log := j.logs[p.ID]
		if forgets := log.remembersFrom != 0 && p.RemembersFrom > log.remembersFrom; forgets && !j.world.cloudlets[p.ID].disk.lostBook {
			return fmt.Errorf("%s has kept its book, and has forgotten the rankings before step %d", p.ID, p.RemembersFrom)
		}
		if p.RemembersFrom != 0 {
			log.remembersFrom = p.RemembersFrom
		}
		if log.labels == nil {
			log.labels = map[uint64]label{}
		}
		for member := range outcome.Windows[i].EachMember(outcome.Scheme) {
			was, now := log.labels[member.Seq], ranked[member.Event]
			if now == "" {
				continue
			}
			if told := was.step >= log.remembersFrom && !p.MovesUnknown; told && was.event != "" && was.event != now {
				want[[2]string{was.event, now}]++
			}
			log.labels[member.Seq] = label{now, record.Index}
		}
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("it gives the moves %v, and the reports make %v", got, want)
	}
	return nil
}
