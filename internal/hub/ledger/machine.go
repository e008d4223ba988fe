package ledger

import (
	"errors"

	"crest/internal/ranking"
	"crest/internal/step"
)

// command is one change to the ledger. Exactly one field is set.
type command struct {
	Publish    *publishCommand `json:"publish,omitempty"`
	Rule       *ruleCommand    `json:"rule,omitempty"`
	SetRules   *RulesChange    `json:"set_rules,omitempty"`
	AcceptLoss *Loss           `json:"accept_loss,omitempty"`
}

// fact is the small, permanent trace of an accepted command. Exactly one field
// is set.
type fact struct {
	Published *publishedFact `json:"published,omitempty"`
	Ruled     *ruleCommand   `json:"ruled,omitempty"`
	RulesSet  *rulesFact     `json:"rules_set,omitempty"`
	Loss      *Loss          `json:"loss,omitempty"`
}

// effect is all that a command does. Only the fact is always there.
type effect struct {
	fact fact
	// repeated means that the command was carried out before, with this fact.
	repeated bool

	step    *ranking.Step
	ranking *ranking.Ranking
	state   *step.State
	marks   map[string]Mark
}

// memory is all of the ledger but its steps and older rankings.
type memory struct {
	facts uint64

	published []*publishedFact   // by step index, from 1
	revisions map[int64][]uint64 // each epoch's step indexes
	// lastRanked is the step of the highest epoch that ranked each event.
	lastRanked map[string]uint64
	changes    []ranking.Change
	// latestStep is the step of the newest revision of the highest epoch.
	latestStep uint64
	latest     *ranking.Ranking
	firstEpoch int64
	state      *step.State

	editions []*edition
	keys     map[string]*ruleCommand // rulings by their idempotency keys
	marks    map[string]Mark
	losses   []Loss
}

// apply is the one way in which a ledger changes.
func (l *Ledger) apply(c command) (effect, error) {
	l.applying.Lock()
	defer l.applying.Unlock()
	e, err := l.mem.decide(c)
	if err != nil || e.repeated {
		return e, err
	}
	err = l.disk.write(l.mem.facts+1, e)

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeErr = err; err != nil {
		return effect{}, err
	}
	l.mem.absorb(e)
	close(l.changed)
	l.changed = make(chan struct{})
	return e, nil
}

// decide depends on nothing but m and c, and changes neither.
func (m *memory) decide(c command) (effect, error) {
	switch {
	case c.Publish != nil:
		return m.decidePublish(c.Publish)
	case c.Rule != nil:
		return m.decideRuling(*c.Rule)
	case c.SetRules != nil:
		return m.decideRules(*c.SetRules)
	case c.AcceptLoss != nil:
		return m.decideLoss(*c.AcceptLoss)
	}
	return effect{}, errors.New("the ledger was given an empty command")
}

func (m *memory) absorb(e effect) {
	m.facts++
	switch f := e.fact; {
	case f.Published != nil:
		m.absorbPublished(f.Published)
		m.state = e.state
		if m.latestStep == uint64(len(m.published)) {
			m.latest = e.ranking
		}
	case f.Ruled != nil:
		m.editions = append(m.editions, m.newest().withRuling(f.Ruled.Ruling))
		if f.Ruled.Key != "" {
			m.keys[f.Ruled.Key] = f.Ruled
		}
	case f.RulesSet != nil:
		m.editions = append(m.editions, m.newest().withChange(f.RulesSet))
	case f.Loss != nil:
		m.losses = append(m.losses, *f.Loss)
	}
	if e.marks != nil {
		m.marks = e.marks
	}
}
