package hub

import (
	"log/slog"
	"reflect"
	"slices"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
)

// admitted returns the cloudlets that have a key, and the IDs of those among
// them whose calls are to be ignored.
func admitted(fleet []ledger.Member, latest *ranking.Ranking) (keyed []config.Enrolled, shutOut []string) {
	for _, m := range fleet {
		if m.PublicKey == "" {
			continue
		}
		m.Name = "" // A new one is no reason to end a link.
		if keyed = append(keyed, m.Enrolled); isShutOut(m, latest) {
			shutOut = append(shutOut, m.ID)
		}
	}
	return keyed, shutOut
}

// stillShutOut leaves out the retired cloudlets from which a restore must fetch calls again.
func stillShutOut(l *ledger.Ledger, ids []string, now time.Time) []string {
	return slices.DeleteFunc(ids, func(id string) bool {
		m, _ := l.Member(id)
		return l.OwesCalls(m, now)
	})
}

// isShutOut is false of a retired cloudlet until its last epoch has been published.
func isShutOut(m ledger.Member, latest *ranking.Ranking) bool {
	return m.Revoked || latest != nil && m.RetiredBy(latest.Epoch)
}

func (r *ranker) roundsFleet() (fleet []rounds.Member) {
	for _, m := range r.fleet {
		pace := func() rounds.Pace { return rounds.Pace(r.links.listener.Pace(m.ID)) }
		fleet = append(fleet, rounds.Member{ID: m.ID, Kbps: m.Kbps, Budget: m.BudgetBytes, Terminal: m.Terminal, Serves: m.Serves, LastServed: m.LastServed, Pace: pace})
	}
	return fleet
}

// followFleet brings the rounds, the gallery and the links up to the ledger's fleet.
// It reports whether that was news to the rounds.
func (r *ranker) followFleet() (changed bool) {
	fleet, latest := r.ledger.Fleet(), r.ledger.Latest()
	if changed, r.fleet = !reflect.DeepEqual(fleet, r.fleet), fleet; changed {
		r.coordinator.SetFleet(r.roundsFleet())
		for _, m := range fleet {
			r.links.tellRetired(m)
		}
	} else if latest == r.followed && len(r.enrolled) > 0 {
		return false
	}
	r.followed = latest
	keyed, shutOut := admitted(fleet, latest)
	for _, e := range keyed {
		if r.enrolled[e.ID] == e {
			continue
		}
		if r.conns[e.ID] != nil {
			r.hangUp(e.ID)
		}
		r.gallery.Enrol(e)
		if err := r.links.listener.Enrol(e); err != nil {
			slog.Error("cannot take calls from a cloudlet", "cloudlet", e.ID, "error", err)
			continue
		}
		r.enrolled[e.ID] = e
	}
	for _, id := range stillShutOut(r.ledger, shutOut, r.clock.now()) {
		if r.links.listener.Revoke(id); r.conns[id] != nil {
			r.hangUp(id)
		}
	}
	return changed
}
