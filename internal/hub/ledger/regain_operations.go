package ledger

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// Since two ledgers parted, either may have ended the operation and begun others. So each operation of the parted one is gone through in turn.
// What outlasts an operation comes back from any of them: rules, places, tokens, hidden photos, and real calls with their decisions.
// A decision on an event comes back only from the operation that runs. All else that a person decided is listed as Dropped.

// regainingDir, in the parted ledger's folder, holds the ended operations that are being compared.
const regainingDir = "regaining"

// quotesPerEntry keeps an entry of regained messages small.
const quotesPerEntry = 256

var errNotRepeated = errors.New("the hubs never repeat that unasked")

// Regain submits again each decision and message that a ledger recorded after it parted from this one, and returns how many decisions there are.
// It can be repeated, at any hub, since none is taken twice. Revocations, enrolments and retirements come back with the Reach.
func (l *Ledger) Regain(parted *Ledger) (decisions int, _ error) {
	return l.RegainWith(parted, Trust{})
}

// RegainWith is Regain for a ledger that may be in other hands.
func (l *Ledger) RegainWith(parted *Ledger, trust Trust) (decisions int, _ error) {
	if l.HoldsEndedOperation() {
		return 0, ErrNextOperation
	}
	for _, o := range parted.operationsSinceParting(l) {
		n, err := l.regainOperation(parted, o, trust)
		if decisions += n; err != nil {
			return decisions, fmt.Errorf("in the operation %s: %w", o.Title(), err)
		}
	}
	return decisions, nil
}

// operationsSinceParting returns the last operation whose beginning both ledgers share, and each that this one has held since.
func (l *Ledger) operationsSinceParting(other *Ledger) []operation.Operation {
	m, othersEnds := l.view(), other.view().ends
	ids := []operation.ID{0}
	for _, began := range m.operations.began {
		at := l.disk.shelf.lineage(began.N)
		if slices.ContainsFunc(othersEnds, func(p Point) bool { return p.Facts == at.Facts && p.Digest == at.Digest }) {
			ids = nil
		}
		ids = append(ids, began.Fact.Operations.Running().ID)
	}
	return slices.DeleteFunc(slices.Clone(m.listOperations()), func(o operation.Operation) bool { return !slices.Contains(ids, o.ID) })
}

// holding returns a ledger of one of its operations, which is nil if it has no record of that.
func (l *Ledger) holding(id operation.ID, dir string) (_ *Ledger, release func(), _ error) {
	if l.Operation().ID == id {
		return l, func() {}, nil
	}
	ended, err := l.OpenEnded(id, dir)
	if errors.Is(err, ErrNoRecord) {
		return nil, func() {}, nil
	}
	if err != nil {
		return nil, nil, err
	}
	return ended, func() { ended.Close() }, nil
}

func (l *Ledger) regainOperation(parted *Ledger, o operation.Operation, trust Trust) (decisions int, _ error) {
	scratch := filepath.Join(filepath.Dir(parted.disk.path), regainingDir)
	defer os.RemoveAll(scratch)
	lost, releaseLost, err := parted.holding(o.ID, filepath.Join(scratch, "lost"))
	if lost == nil {
		return 0, err
	}
	defer releaseLost()
	kept, releaseKept, err := l.holding(o.ID, filepath.Join(scratch, "kept"))
	if err != nil {
		return 0, err
	}
	defer releaseKept()

	submit := func(d *lostDecision) error {
		decisions++
		_, err := l.submit(command{Regain: d})
		return err
	}
	if _, isKnown := l.Operations().Index(o.ID); !isKnown {
		start := &Dropped{What: fmt.Sprintf("start of the operation %q", o.Name), By: o.By, At: o.ID.Time(), Why: errNotRepeated.Error()}
		if err := submit(&lostDecision{ID: uint64(o.ID), Refused: start}); err != nil {
			return decisions, err
		}
	}
	p := &parting{lost: lost, kept: kept, running: l, twins: map[string]string{}, rulingIDs: map[uint64]uint64{}}
	shared, err := p.findFork()
	if err == nil {
		err = p.chooseMessages()
	}
	if err == nil {
		err = p.regainMessages(shared)
	}
	if err == nil {
		err = p.regainOpened(shared)
	}
	if err != nil {
		return decisions, err
	}
	err = lost.disk.eachFact(shared, lost.view().facts, func(_ uint64, f fact) error {
		d, err := p.decisionOf(f)
		if err == nil {
			d, err = trust.limit(d, f)
		}
		if err != nil || d == nil {
			return err
		}
		return submit(d)
	})
	return decisions, err
}

func (p *parting) isPurged() bool {
	return slices.Contains(p.running.Operations().Purged(), p.lost.Operation().ID)
}

// regainMessages commits those that only the lost ledger has, since their cloudlets may be gone.
func (p *parting) regainMessages(shared uint64) error {
	lacking, err := p.lost.messagesAfter(shared)
	if err != nil || len(lacking) == 0 {
		return err
	}
	known := map[uint64]bool{}
	if p.kept != nil {
		own, err := p.kept.messagesAfter(max(min(shared, p.kept.view().facts), p.kept.view().operations.last().N))
		if err != nil {
			return err
		}
		for _, q := range own {
			known[q.Key] = true
		}
	}
	lacking = slices.DeleteFunc(lacking, func(q *call.Quote) bool { return known[q.Key] || !p.takesMessage(q.Key) })
	return p.commitMessages(lacking, p.chosen != nil)
}

// messagesAfter returns the messages that came after so many facts. Those that the operation began with are the last one's.
func (l *Ledger) messagesAfter(facts uint64) (messages []*call.Quote, _ error) {
	err := l.disk.eachFact(facts, l.view().facts, func(_ uint64, f fact) error {
		if wasCarried := f.Nonce == 0 && l.Operation().ID != 0; f.Calls == 0 || wasCarried {
			return nil
		}
		entry, err := l.CallEntry(f.Calls)
		if err == nil {
			messages = append(messages, entry.Messages()...)
		}
		return err
	})
	return messages, err
}

// isAboutTheMap reports whether a ruling outlasts its operation.
func isAboutTheMap(r rules.Ruling) bool {
	return r.Action == rules.AddPlace || r.Action == rules.AddAlias && len(r.Events) == 0
}

// describeElsewhere names a decision on an event of an operation that the hubs do not run.
func describeElsewhere(f fact) *Dropped {
	c := command{Rule: f.Ruled}
	if f.Handled != nil {
		c.Handle = &handleCommand{Handling: *f.Handled}
	}
	dropped := c.describe()
	dropped.Why = errElsewhere.Error()
	return &dropped
}
