package history

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Provisional is a ranking that a node gave by itself, under /v1/local.
type Provisional struct {
	Node string
	Ranking
	Step Step
	// Marked is its "provisional".
	Marked bool `json:"provisional"`
	// Central is what `crest rank` gives for it, from the node's steps and the cloudlets' exports. Failure says why there is none.
	Central *Ranking `json:",omitempty"`
	Failure string   `json:",omitempty"`
	// LogIsGone means that its steps counted a cloudlet which was emptied, rolled back or cloned before its reports could be exported.
	LogIsGone bool `json:",omitempty"`
}

// DecisionApart is one that a node confirmed by itself.
type DecisionApart struct {
	Node, Note string
	At         time.Time
	// Call is its row's ID, if a commander then decided on that row too.
	Call string `json:",omitempty"`
}

// Quarrel is a call that staff kept open at a cut-off node, and that a commander then closed without having seen that.
type Quarrel struct {
	// These are notes. Seen has all that the row had once it was closed.
	Reopening, Closing string
	Seen               []string
}

// IsProvisional reports whether a node that worked by itself gave an ID.
func IsProvisional(id string) bool { return strings.HasPrefix(id, "P-") }

// leads reports whether an announcement only says where a provisional ID leads.
func (c Change) leads() bool {
	return c.Type == Merge && len(c.From) == 2 && IsProvisional(c.From[0]) && slices.Equal(c.From[1:], c.To)
}

func (c Change) reshapes() bool { return c.Type == Merge && !c.leads() || c.Type == Split }

// checkProvisional holds what nodes showed by themselves to the same gates, and follows it home.
func (j *judge) checkProvisional() {
	sceneOfID := map[string]int{}
	for _, p := range j.whole.Provisionals {
		j.verdict.Provisional++
		if !p.Marked || p.Complete {
			j.fail(Partial, "%v of %s, which worked by itself, could pass for a published ranking", p.Edition, p.Node)
		}
		if len(p.Producers) > 1 {
			j.verdict.ProvisionalOfSeveral++
		}
		switch {
		case p.LogIsGone:
			j.verdict.ProvisionalUnchecked++
		case p.Central == nil:
			j.fail(Exact, "%v of %s cannot be recomputed: %s", p.Edition, p.Node, p.Failure)
		case !reflect.DeepEqual(p.Events, p.Central.Events) || !reflect.DeepEqual(p.Producers, p.Central.Producers):
			j.fail(Exact, "%v of %s has %+v, and crest rank has %+v", p.Edition, p.Node, p.Events, p.Central.Events)
		case !slices.Equal(p.Moved, p.Central.Moved) || !maps.Equal(p.Totals, p.Central.Totals) || fmt.Sprint(p.Changes) != fmt.Sprint(p.Central.Changes):
			j.fail(IDs, "%v of %s has the moves %v, totals %v and changes %v, and crest rank has %v, %v and %v",
				p.Edition, p.Node, p.Moved, p.Totals, p.Changes, p.Central.Moved, p.Central.Totals, p.Central.Changes)
		}
		for _, e := range p.Events {
			j.checkProvisionalID(p, e, sceneOfID)
		}
	}
	led := map[string]bool{}
	for _, c := range j.announced {
		if !c.leads() {
			continue
		}
		from, to := c.From[0], c.To[0]
		if led[from] {
			j.fail(IDs, "announcement %d says again where %s leads", c.Seq, from)
		}
		led[from] = true
		j.verdict.Led++
		if scene, shown := sceneOfID[from]; shown && j.standsForAnother(to, scene) {
			j.fail(IDs, "announcement %d leads %s, which was %s, to %s", c.Seq, from, j.Scenes[scene].Name, to)
		}
	}
	unled := j.unled()
	for _, id := range slices.Sorted(maps.Keys(unled)) {
		j.fail(IDs, "no announcement says where %s leads, though %v ranks its event", id, unled[id])
	}
	for _, r := range j.whole.CallLists {
		j.checkQuarrels(r)
		for _, d := range j.whole.DecisionsApart {
			// A decision names messages. With other cloudlets' messages, the hubs may sort those into several rows.
			if !slices.Contains(r.Value.Notes, d.Note) && !j.mayBeLost(d) || slices.Contains(r.Value.Repeated, d.Note) {
				j.fail(Called, "%s lacks the decision %q, or has it twice in one row", r.Hub, d.Note)
			}
		}
	}
}

// followLead requires that a provisional ID leads to one that is in use, and that every hub can then look it up.
func (j *judge) followLead(mergedInto map[string]string, c Change) {
	from, to := c.From[0], c.To[0]
	if mergedInto[to] != "" || IsProvisional(to) {
		j.fail(IDs, "announcement %d leads %s to %s, which is not in use", c.Seq, from, to)
	}
	mergedInto[from] = to
	for _, held := range j.Holdings {
		announced := slices.ContainsFunc(j.Changes, func(r Reading[Change]) bool { return r.Hub == held.Hub && r.Value.Seq == c.Seq })
		if announced && !slices.ContainsFunc(j.Leads, func(r Reading[Lookup]) bool { return r.Hub == held.Hub && r.Value.ID == from }) {
			j.fail(IDs, "%s has announced where %s leads, and cannot look it up", held.Hub, from)
		}
	}
}

// unled returns each provisional ID that staff saw and that leads nowhere, with a ranking of that
// time which has its event. The ID may be lost with its node's disk, or by a restore.
func (j *judge) unled() map[string]Edition {
	unled := map[string]Edition{}
	for _, p := range j.whole.Provisionals {
		lostDisk := slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.tookDiskSince(p.Node, p.EndsAt) })
		if p.LogIsGone || lostDisk || j.Lost(p.Epoch) {
			continue
		}
		for _, e := range j.ledger {
			if e.Epoch != p.Epoch || slices.ContainsFunc(p.Producers, func(heard Producer) bool { return !e.Counts(heard.ID) }) {
				continue
			}
			for _, own := range p.Events {
				scene := j.SceneOf(own)
				if IsProvisional(own.ID) && slices.ContainsFunc(e.Shown(), func(ranked Event) bool { return j.SceneOf(ranked) == scene }) {
					unled[own.ID] = e.Edition
				}
			}
		}
	}
	for _, r := range j.Changes {
		if r.Value.leads() {
			delete(unled, r.Value.From[0])
		}
	}
	return unled
}

func (f Fault) tookDiskSince(node string, t time.Time) bool {
	return f.LosesDisk && f.To.After(t) && slices.Contains(f.Nodes, node)
}

// mayBeLost reports whether a decision had had no chance to come home when its node lost its disk, or before a backup that was restored.
func (j *judge) mayBeLost(d DecisionApart) bool {
	if slices.ContainsFunc(j.Homecomings, func(r Reading[string]) bool {
		_, doubtful := j.takenBack(r.At)
		return r.Value == d.Note && !doubtful
	}) {
		return false
	}
	wasAway := func(until time.Time) bool {
		wellFrom := func(t time.Time) bool {
			home := t.Add(j.Rejoin())
			return !t.Before(d.At) && home.Before(until) && j.faulty(append([]string{d.Node}, j.Hubs...), t, home) == 0
		}
		return !wellFrom(d.At) && !slices.ContainsFunc(j.Faults, func(f Fault) bool { return wellFrom(f.To) })
	}
	return slices.ContainsFunc(j.Restores, func(r Restore) bool { return d.At.Before(r.At) && wasAway(r.Backup) }) ||
		slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.tookDiskSince(d.Node, d.At) && wasAway(f.To) })
}

// checkQuarrels requires that such a call is open, unless someone else has decided on it since.
func (j *judge) checkQuarrels(r Reading[CallList]) {
	for _, q := range j.whole.Quarrels {
		for id, history := range r.Value.Histories {
			has := func(note string) bool {
				return slices.ContainsFunc(history, func(p CallPast) bool { return p.Note == note })
			}
			isLater := func(p CallPast) bool {
				return p.State != "" && p.Note != q.Reopening && !slices.Contains(q.Seen, p.Note)
			}
			if !has(q.Reopening) || !has(q.Closing) || slices.ContainsFunc(history, isLater) {
				continue
			}
			if j.verdict.Quarrels++; r.Value.States[id] != "open" {
				j.fail(Called, "%s is %s at %s, though whoever closed it had not seen %q", id, r.Value.States[id], r.Hub, q.Reopening)
			}
		}
	}
}

func (j *judge) checkProvisionalID(p Provisional, e Event, sceneOfID map[string]int) {
	scene := j.SceneOf(e)
	earlier, shown := sceneOfID[e.ID]
	switch {
	case scene < 0:
	// A node that is cut off has not heard that a restore took a merge back.
	case !IsProvisional(e.ID) && j.standsForAnother(e.ID, scene) && !j.mayHaveLostMerge(e.ID, scene), shown && earlier != scene:
		j.fail(IDs, "%v of %s gives %s the ID %s, which stands for another event", p.Edition, p.Node, j.Scenes[scene].Name, e.ID)
	case IsProvisional(e.ID):
		sceneOfID[e.ID] = scene
	}
}

// mayHaveLostMerge reports whether a restore may have taken back a merge of an ID with a scene's event.
func (j *judge) mayHaveLostMerge(id string, scene int) bool {
	mayBeAtScene := func(other string) bool {
		own, ranked := j.named[other]
		return !ranked || own == scene
	}
	return slices.ContainsFunc(j.whole.Rulings, func(r Ruling) bool {
		_, doubtful := j.whole.takenBack(cmp.Or(j.whole.Confirmed[r.Note], r.At))
		return doubtful && r.Action == Merge && slices.Contains(r.Events, id) && slices.ContainsFunc(r.Events, mayBeAtScene)
	})
}

// standsForAnother reports whether the hubs have ranked an ID at another scene, and never merged or split it.
func (j *judge) standsForAnother(id string, scene int) bool {
	own, ranked := j.named[id]
	return ranked && own != scene && !j.reshaped(id)
}
