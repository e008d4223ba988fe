package ranker

import (
	"log/slog"
	"reflect"

	"crest/internal/hub/edge"
	"crest/internal/rounds"
)

func (r *Ranker) roundsFleet() (fleet []rounds.Member) {
	for _, m := range r.fleet {
		pace := func() rounds.Pace { return rounds.Pace(r.links.Listener.Pace(m.ID)) }
		fleet = append(fleet, rounds.Member{ID: m.ID, Kbps: m.Kbps, Budget: m.BudgetBytes, Terminal: m.Terminal, Serves: m.Serves, LastServed: m.LastServed, Pace: pace})
	}
	return fleet
}

// followFleet brings the rounds, the gallery and the links up to the ledger's fleet.
// It reports whether that was news to the rounds.
func (r *Ranker) followFleet() (changed bool) {
	fleet, latest := r.ledger.Fleet(), r.ledger.Latest()
	if changed, r.fleet = !reflect.DeepEqual(fleet, r.fleet), fleet; changed {
		r.coordinator.SetFleet(r.roundsFleet())
		for _, m := range fleet {
			r.links.TellRetired(m)
		}
	} else if latest == r.followed && len(r.enrolled) > 0 {
		return false
	}
	r.followed = latest
	keyed, shutOut := edge.Admitted(fleet, latest)
	for _, e := range keyed {
		if r.enrolled[e.ID] == e {
			continue
		}
		if r.conns[e.ID] != nil {
			r.hangUp(e.ID)
		}
		r.gallery.Enrol(e)
		if err := r.links.Listener.Enrol(e); err != nil {
			slog.Error("cannot take calls from a cloudlet", "cloudlet", e.ID, "error", err)
			continue
		}
		r.enrolled[e.ID] = e
	}
	for _, id := range edge.StillShutOut(r.ledger, shutOut, r.clock.Now()) {
		if r.links.Listener.Revoke(id); r.conns[id] != nil {
			r.hangUp(id)
		}
	}
	return changed
}
