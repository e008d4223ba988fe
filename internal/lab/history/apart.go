package history

import (
	"reflect"
	"slices"
	"strings"
)

// Provisional is a ranking that a node gave by itself, under /v1/local.
type Provisional struct {
	Node string
	Ranking
	// Marked is its "provisional".
	Marked bool `json:"provisional"`
	// Central is what `crest rank` gives for it, from the node's steps and the cloudlets' exports. Failure says why there is none.
	Central *Ranking `json:",omitempty"`
	Failure string   `json:",omitempty"`
}

func isProvisional(id string) bool { return strings.HasPrefix(id, "P-") }

// leads reports whether an announcement only says where a provisional ID leads.
func (c Change) leads() bool {
	return c.Type == Merge && len(c.From) == 2 && isProvisional(c.From[0]) && slices.Equal(c.From[1:], c.To)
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
		if p.Central == nil {
			j.fail(Exact, "%v of %s cannot be recomputed: %s", p.Edition, p.Node, p.Failure)
		} else if !reflect.DeepEqual(p.Events, p.Central.Events) || !reflect.DeepEqual(p.Producers, p.Central.Producers) {
			j.fail(Exact, "%v of %s has %+v, and crest rank has %+v", p.Edition, p.Node, p.Events, p.Central.Events)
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
	for _, r := range j.whole.CallLists {
		for _, note := range j.whole.DecisionsApart {
			// A decision names messages. With other cloudlets' messages, the hubs may sort those into several rows.
			if !slices.Contains(r.Value.Notes, note) || slices.Contains(r.Value.Repeated, note) {
				j.fail(Called, "%s lacks the decision %q, or has it twice in one row", r.Hub, note)
			}
		}
	}
}

func (j *judge) checkProvisionalID(p Provisional, e Event, sceneOfID map[string]int) {
	scene := j.SceneOf(e)
	earlier, shown := sceneOfID[e.ID]
	switch {
	case scene < 0:
	case !isProvisional(e.ID) && j.standsForAnother(e.ID, scene), shown && earlier != scene:
		j.fail(IDs, "%v of %s gives %s the ID %s, which stands for another event", p.Edition, p.Node, j.Scenes[scene].Name, e.ID)
	case isProvisional(e.ID):
		sceneOfID[e.ID] = scene
	}
}

// standsForAnother reports whether the hubs have ranked an ID at another scene, and never merged or split it.
func (j *judge) standsForAnother(id string, scene int) bool {
	own, ranked := j.named[id]
	return ranked && own != scene && !j.reshaped(id)
}
