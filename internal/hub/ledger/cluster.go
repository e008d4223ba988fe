package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/config"
)

// clusterCommand records something about the cluster as a whole. Unset fields change nothing.
type clusterCommand struct {
	ID string `json:"id,omitempty"`
	// Born begins the history, unless it has begun.
	Born int64 `json:"born,omitempty"`
	// Heard is the Reach.Guessed after which the cloudlets were asked what they remember.
	Heard int64            `json:"heard,omitempty"`
	Clock *ClockCorrection `json:"clock,omitempty"`
	// Doubted is when the ledger was found to be a copy, and Cleared the Doubted after which the cloudlets were asked.
	Doubted int64 `json:"doubted,omitempty"`
	Cleared int64 `json:"cleared,omitempty"`
}

type clusterMemory struct {
	id                   string
	born, guessed, heard int64
	doubted, cleared     int64
	lost                 bool
	clock                *corrections
}

// corrections are the last one of the clock, and those before it.
type corrections struct {
	*ClockCorrection
	before *corrections
}

// ClockCorrection is an operator's word that the time was To when the fleet's clock read At.
type ClockCorrection struct {
	access.Act
	To time.Time `json:"to"`
}

// Integrity says whether a ledger may be shown and added to.
type Integrity int

// The degrees of integrity.
const (
	// Whole means that nothing is known to be missing.
	Whole Integrity = iota
	// Unconfirmed means that the ledger is new, restored or copied, with no witness to
	// vouch for it, and the cloudlets have yet to say what they remember.
	Unconfirmed
	// Lost means that they remember a history that it lacks. Only a restore ends this.
	Lost
)

// Integrity returns what is known of the ledger's losses.
func (l *Ledger) Integrity() Integrity {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch c := l.mem.cluster; {
	case c.lost:
		return Lost
	case c.guessed > c.heard, c.doubted > c.cleared, c.born == 0 && countersOf(l.mem.state).Epoch == 0:
		return Unconfirmed
	}
	return Whole
}

// CheckCluster refuses a ledger of another cluster than the one with this ID and
// these first cloudlets. One from before clusters had IDs is known by its cloudlets' keys.
func (l *Ledger) CheckCluster(id string, founders []config.Enrolled) error {
	m := l.view()
	known := func(e config.Enrolled) bool {
		return slices.ContainsFunc(founders, func(f config.Enrolled) bool { return f.PublicKey == e.PublicKey })
	}
	if m.cluster.id == id || m.cluster.id == "" && (len(m.founders) == 0 || slices.ContainsFunc(m.founders, known)) {
		return nil
	}
	return fmt.Errorf("this ledger is of cluster %s, and the settings are of cluster %s", cmp.Or(m.cluster.id, "(one with other keys)"), id)
}

// Claim marks the ledger as a cluster's own.
func (l *Ledger) Claim(id string) error { return l.changeCluster(clusterCommand{ID: id}) }

// Confirm makes an Unconfirmed ledger Whole, and begins its history at now if it has none.
func (l *Ledger) Confirm(now time.Time) error {
	was := l.view().cluster
	return l.changeCluster(clusterCommand{Born: max(now.UnixMilli(), 1), Heard: was.guessed, Cleared: was.doubted})
}

// Doubt makes a ledger Unconfirmed that was copied along with its witness. The original may have gone
// on, so no revision gets a number that it may have given by now.
func (l *Ledger) Doubt(now time.Time) error {
	return l.changeCluster(clusterCommand{Doubted: max(now.UnixMilli(), l.view().cluster.doubted+1)})
}

// CorrectClock records a correction, which every hub then makes.
func (l *Ledger) CorrectClock(c ClockCorrection) error {
	return l.changeCluster(clusterCommand{Clock: &c})
}

// ClockCorrection returns the last correction, or nil.
func (l *Ledger) ClockCorrection() *ClockCorrection {
	if all := l.view().cluster.clock; all != nil {
		return all.ClockCorrection
	}
	return nil
}

// ForwardStepsSince returns how far operators have put the fleet's clock forward, as far as a cloudlet that was last heard at some time may not know.
func (l *Ledger) ForwardStepsSince(heard time.Time) (sum time.Duration) {
	for _, step := range new(l.view()).forwardSteps() {
		if !step.To.Before(heard) || step.LostAt.After(heard) {
			sum += step.By
		}
	}
	return sum
}

// forwardStep is a correction that put the fleet's clock forward. The clock stays so after a restore, so the Trace keeps these.
type forwardStep struct {
	To time.Time     `json:"to"`
	By time.Duration `json:"by_ns"`
	// LostAt is when a restore lost it. That also lost since when each cloudlet has been away.
	LostAt time.Time `json:"lost_at,omitzero"`
}

func (s forwardStep) key() string { return fmt.Sprint(s.To.UnixNano(), s.By) }

// forwardSteps includes those that restores have lost.
func (m *memory) forwardSteps() []forwardStep {
	var own []forwardStep
	for c := m.cluster.clock; c != nil; c = c.before {
		if c.To.After(c.At) {
			own = append(own, forwardStep{To: c.To, By: c.To.Sub(c.At)})
		}
	}
	return union(own, m.tracedSteps, forwardStep.key)
}

func (l *Ledger) changeCluster(c clusterCommand) error {
	if was := l.view().cluster; was.with(&c) == was {
		return nil
	}
	_, err := l.submit(command{Cluster: &c})
	return err
}

func (m *memory) decideCluster(c *clusterCommand) (effect, error) {
	if c.Clock != nil {
		if err := checkAuthor(c.Clock.By); err != nil {
			return effect{}, err
		}
	}
	return effect{fact: fact{Cluster: c}, repeated: m.cluster.with(c) == m.cluster}, nil
}

func (m *clusterMemory) absorb(c *clusterCommand) { *m = m.with(c) }

func (m clusterMemory) with(c *clusterCommand) clusterMemory {
	m.id, m.born, m.heard = cmp.Or(m.id, c.ID), cmp.Or(m.born, c.Born), max(m.heard, c.Heard)
	if c.Clock != nil {
		m.clock = &corrections{c.Clock, m.clock}
	}
	m.doubted, m.cleared = max(m.doubted, c.Doubted), max(m.cleared, c.Cleared)
	return m
}
