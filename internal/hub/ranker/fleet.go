package ranker

import (
	"log/slog"
	"math"
	"reflect"
	"slices"
	"time"

	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/model/rules"
	"crest/internal/rounds"
)

// roundsFleet takes nil links at a hub that does not lead.
func roundsFleet(members []ledger.Member, links *edge.Links) (fleet []rounds.Member) {
	for _, m := range members {
		member := rounds.Member{ID: m.ID, Kbps: m.Kbps, Budget: m.BudgetBytes, Terminal: m.Terminal, Serves: m.Serves, LastServed: m.LastServed}
		if links != nil {
			member.Pace = func() rounds.Pace { return rounds.Pace(links.Listener.Pace(m.ID)) }
		}
		fleet = append(fleet, member)
	}
	return fleet
}

// ledgerView is what the rounds go by in the ledger, beside the fleet and their own steps.
type ledgerView struct {
	newestRules *rules.Rules
	losses      int
	returning   []string
}

// followLedger takes in the ledger's changes, and reports whether they concern the rounds. Most are calls and photos, which do not.
func (r *Ranker) followLedger() bool {
	was := r.seen
	r.seen = ledgerView{r.ledger.RulesFor(math.MaxInt64), len(r.ledger.Losses()), r.ledger.Returning()}
	if r.seen.losses != was.losses {
		r.restartAccepted()
	}
	return r.followFleet() || r.seen.newestRules != was.newestRules || r.seen.losses != was.losses || !slices.Equal(r.seen.returning, was.returning)
}

// restartAccepted lets cloudlets whose loss an operator has accepted start afresh.
func (r *Ranker) restartAccepted() {
	for _, id := range r.coordinator.SetMarks(r.ledger.Marks()) {
		r.hangUp(id)
	}
}

// followFleet brings the rounds, the gallery and the links up to the ledger's fleet.
// It reports whether that was news to the rounds.
func (r *Ranker) followFleet() (changed bool) {
	fleet, latest := r.ledger.Fleet(), r.ledger.Latest()
	if changed, r.fleet = !reflect.DeepEqual(fleet, r.fleet), fleet; changed {
		r.coordinator.SetFleet(roundsFleet(fleet, r.links))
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
	for _, id := range edge.StillShutOut(r.ledger, shutOut, r.clock.Now(), r.mayHaveCallsAt) {
		if r.links.Listener.Revoke(id); r.conns[id] != nil {
			r.hangUp(id)
		}
	}
	return changed
}

// mayHaveCallsAt is false only of a cloudlet that has been linked for long enough to say that calls wait there, and says none.
func (r *Ranker) mayHaveCallsAt(id string) bool {
	const noticesWithin = 15 * time.Second
	saysBy := r.linkedAt[id].Add(noticesWithin + r.ledger.FirstRules().Settings.Epoch())
	return r.HasCallsAt(id) || r.conns[id] == nil || r.clock.Now().Before(saysBy)
}
