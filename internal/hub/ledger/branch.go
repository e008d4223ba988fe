package ledger

import (
	"encoding/json"
	"maps"
	"os"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// Seed is what a node that is cut off ranks from.
type Seed struct {
	Rules *rules.Rules
	State *step.State
	Fleet []Member
	// Of, unless nil, is the ledger whose hidden photos stay hidden, and that tells real callers from actors.
	Of *Ledger
	// Operations, and the Warnings of some cloudlets, do that at a node without a ledger.
	Operations operation.List
	Warnings   map[string]operation.Warning
}

// Branch starts a ledger of provisional rankings in dir, in place of whatever is there. Its seed is
// only in memory, so it cannot be opened again, and nothing of it ever enters another ledger.
func Branch(dir string, seed Seed) (*Ledger, error) {
	start, err := json.Marshal(seed.State)
	if err != nil {
		return nil, err
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	l, err := Open(dir, &rules.Rules{Settings: seed.Rules.Settings})
	if err != nil {
		return nil, err
	}
	m := &l.mem
	m.branchedFrom, m.state, m.past.LastChange = start, seed.State, seed.State.LastChange
	m.editions, m.members = []*edition{newEdition(seed.Rules, 0, nil)}, seed.Fleet
	fleet := m.listFleet()
	m.fleet = func() []Member { return fleet }
	m.operations.realAtBranch = seed.isReal
	if seed.Of != nil {
		if isReal := seed.Of.RealInTheDrill(); isReal != nil {
			m.operations.realAtBranch = isReal
		}
		trunk := seed.Of.view()
		for _, hiding := range trunk.hidings {
			m.absorbHiding(hiding)
		}
		m.hiddenShots = trunk.hiddenShots
	}
	return l, nil
}

func (seed Seed) isReal(producer string, c *call.Call) bool {
	m, drill := operation.OfCall(producer, c), seed.Operations.Running()
	warning, isKnown := seed.Warnings[producer]
	return m.NoDrill || drill.ID != 0 && (isKnown && !c.HeldInADrill && warning.Missed(c.Seq) || seed.Operations.WasRealBefore(drill.ID, m))
}

// markBranch has a branch's rankings say what they are, and its first step what it starts from.
func (m *memory) markBranch(c *stepContent) {
	if m.branchedFrom == nil {
		m.markFirstStep(&c.record.Step)
		return
	}
	if len(m.published) == 0 {
		c.record.Start = m.branchedFrom
	}
	if c.ranking != nil {
		c.ranking.Provisional, c.ranking.Complete = true, false
	}
}

// withoutGaps is for a branch, which owes no past epoch.
func withoutGaps(marks map[string]Mark) map[string]Mark {
	marks = maps.Clone(marks)
	for id, mark := range marks {
		mark.Gaps = nil
		marks[id] = mark
	}
	return marks
}

// CheckAuthor refuses a name that no decision may have.
func CheckAuthor(by string) error { return checkAuthor(by) }

// withPlacesListed returns rules whose JSON has their gazetteer. That of a cloudlet, which came over its link, has none.
func withPlacesListed(r *rules.Rules) *rules.Rules {
	if r.Received == nil {
		return r
	}
	listed := *r
	listed.Received = nil
	for n := range r.Received.Len() {
		listed.Places = append(listed.Places, r.Received.Place(n))
	}
	return &listed
}
