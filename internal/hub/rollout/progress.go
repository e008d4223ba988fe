package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/sealed"
	"crest/internal/model/health"
	"crest/internal/upgrade/release"
)

// Away is the state of a node that cannot be asked.
const Away release.State = "away"

// Progress is how the newest upgrade stands. Its Phase is "" if there has been none.
type Progress struct {
	Name     string                 `json:"name"`
	Serial   int64                  `json:"serial"`
	Programs map[string]sealed.File `json:"programs,omitempty"`
	Phase    Phase                  `json:"phase"`
	By       string                 `json:"by"`
	At       time.Time              `json:"at,omitzero"`
	Hubs     []Node                 `json:"hubs"`
	// Cloudlets is empty while no hub leads.
	Cloudlets []Node `json:"cloudlets"`
}

// Node is how far one has come.
type Node struct {
	ID    string        `json:"id"`
	State release.State `json:"state"`
	Why   string        `json:"why,omitempty"`
	// Sent is how much of a patch of Size bytes has left for it.
	Sent int64 `json:"sent_bytes,omitempty"`
	Size int64 `json:"patch_bytes,omitempty"`
}

// Progress describes the hubs and, at the leader, the cloudlets with these IDs.
func (r *Rollout) Progress(cloudlets []string) Progress {
	plan, states := r.current(), map[string]release.Standing{}
	m := plan.manifest
	p := Progress{Name: m.Name, Serial: m.Serial, Programs: m.Programs, Phase: plan.Phase, By: plan.By, At: plan.At, Hubs: []Node{}, Cloudlets: []Node{}}
	if plan.Phase == "" {
		return p
	}
	for _, w := range append(r.words(), r.word()) {
		if states[w.Hub] = w.Standing; w.Plan.manifest.Serial != m.Serial {
			states[w.Hub] = release.Standing{State: release.Lacking}
		}
	}
	for _, hub := range r.Voters() {
		p.Hubs = append(p.Hubs, Node{ID: hub, State: cmp.Or(states[hub].State, Away), Why: states[hub].Why})
	}
	if lead := r.lead.Load(); lead != nil {
		for _, id := range cloudlets {
			p.Cloudlets = append(p.Cloudlets, lead.progressOf(id, m.Serial))
		}
	}
	return p
}

func (l *Lead) progressOf(id string, serial int64) Node {
	value, _ := l.lines.Load(id)
	line, _ := value.(*line)
	if runs, _ := l.Release(id); runs == serial {
		return Node{ID: id, State: release.Running}
	}
	if line == nil || !line.isUp() {
		return Node{ID: id, State: Away}
	}
	n := Node{ID: id, State: release.Lacking, Sent: line.sent.Load(), Size: line.size.Load()}
	if last := line.last.Load(); last.serial == serial {
		n.State, n.Why = last.State, last.Why
	}
	return n
}

// Troubles names this hub, and at the leader each cloudlet, if a release has failed there or it cannot be ranked without one.
func (r *Rollout) Troubles() (troubles []health.Trouble) {
	note := func(node string, s release.Standing) {
		if slices.Contains([]release.State{release.Refused, release.Failed}, s.State) {
			troubles = append(troubles, health.UpgradeFailed.At(node, "It could not take the new release, and runs the one before. `crest upgrade --status` says why."))
		}
	}
	if r.current().Phase != Cancelled {
		note(r.Hub, r.word().Standing)
	}
	lead := r.lead.Load()
	if lead == nil {
		return troubles
	}
	remedy, version := "Run `crest upgrade` with the hubs' program.", lead.forgottenRelease()
	if version != "" {
		remedy = "Run `crest upgrade` with the program of " + version + "."
	} else if _, serial := r.Stage.InForce(); serial != 0 {
		remedy = "It is being sent theirs."
	}
	for id, value := range lead.lines.Range {
		if line := value.(*line); line.isUp() {
			if note(id.(string), line.last.Load().Standing); line.conn.Foreign() {
				troubles = append(troubles, health.OtherRelease.At(id.(string), fmt.Sprint("It runs another release than the hubs, so its calls arrive, but its reports are not ranked yet. ", remedy)))
			}
		}
	}
	if version != "" {
		troubles = append(troubles, health.OtherRelease.At(r.Hub, fmt.Sprintf(
			"It runs %s, but the cloudlets were upgraded to %s, as happens after a restore. Run `crest upgrade` with the newer program.", build.Version(), version)))
	}
	return troubles
}

// forgottenRelease names one that a linked cloudlet runs, and that the hubs neither run nor remember ordering.
func (l *Lead) forgottenRelease() string {
	for id, value := range l.lines.Range {
		serial, _ := l.Release(id.(string))
		if version := l.Version(id.(string)); value.(*line).isUp() && serial > l.current().manifest.Serial && version != build.Version() {
			return version
		}
	}
	return ""
}
