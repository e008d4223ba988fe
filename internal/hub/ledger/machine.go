package ledger

import (
	"errors"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/packed"
	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/incident"
	"crest/internal/model/operation"
	"crest/internal/model/push"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// After these errors, a hub cannot follow the others.
var (
	errUnknownCommand = errors.New("the ledger was given a command that this crest does not know; run the same version at every hub")
	// ErrUnreadableStep is also what a ledger that has parted makes of the others' steps.
	ErrUnreadableStep = errors.New("the ledger was given a step that does not follow from its last")
)

// command is one change to the ledger. Beside the first seven, exactly one field is set.
type command struct {
	// Ticket lets the hub that proposed a replicated command find its outcome.
	Ticket string `json:"ticket,omitempty"`
	// Nonce tells a replicated command from every other, and goes into the Lineage. Earlier releases gave none.
	Nonce uint64 `json:"nonce,omitempty"`
	// Decided means that it counts among the Reach's decisions. Earlier releases counted none.
	Decided bool `json:"decided,omitempty"`
	// Warrant is that of the request which made it, if one did.
	Warrant access.Warrant `json:"warrant,omitempty"`
	// In is the operation that it is meant for.
	In operation.ID `json:"in,omitempty"`
	// Dialect is that of the release which proposed it, or 0 for one before the fourth. An entry of the hubs' log
	// must get the same verdict from every later release, so a changed rule applies only from some Dialect on.
	Dialect byte `json:"dialect,omitempty"`

	// isGrave means that the Calls go ahead of others.
	isGrave bool

	Regain      *lostDecision  `json:"regain,omitempty"`
	Step        *stepCommand   `json:"step,omitempty"`
	Draft       *draftCommand  `json:"draft,omitempty"`
	Format6Step *format6Step   `json:"publish,omitempty"`
	Rule        *ruleCommand   `json:"rule,omitempty"`
	SetRules    *RulesChange   `json:"set_rules,omitempty"`
	AcceptLoss  *Loss          `json:"accept_loss,omitempty"`
	LossFollows *int           `json:"loss_follows,omitempty"`
	Revoke      *Revocation    `json:"revoke,omitempty"`
	Reincarnate *reincarnation `json:"reincarnate,omitempty"`

	Token       *tokenCommand      `json:"token,omitempty"`
	Push        *pushFact          `json:"push,omitempty"`
	Hide        *Hiding            `json:"hide,omitempty"`
	Adopt       *[]config.Enrolled `json:"adopt,omitempty"`
	Enrol       *Enrolment         `json:"enrol,omitempty"`
	Retire      *Retirement        `json:"retire,omitempty"`
	Amend       *Amendment         `json:"amend,omitempty"`
	Settle      *Settlement        `json:"settle,omitempty"`
	Photos      *photoCommand      `json:"photos,omitempty"`
	Cluster     *clusterCommand    `json:"cluster,omitempty"`
	Custody     *custodyFact       `json:"custody,omitempty"`
	Claims      *claimsFact        `json:"claims,omitempty"`
	Handle      *handleCommand     `json:"handle,omitempty"`
	Provisional *provisionalFact   `json:"provisional,omitempty"`
	Calls       *call.Entry        `json:"calls,omitempty"`
	Marks       map[string]Mark    `json:"marks,omitempty"`

	Begin      *Beginning      `json:"begin,omitempty"`
	Operations *operationsFact `json:"operations,omitempty"`
}

// fact is the small, permanent trace of an accepted command. Beside the first three,
// at most one field is set.
type fact struct {
	Nonce   uint64 `json:"nonce,omitempty"`
	Decided bool   `json:"decided,omitempty"`
	// Regained is the ID of a parted ledger's decision, which this fact settles.
	Regained uint64 `json:"regained,omitempty"`

	Dropped   *Dropped       `json:"dropped,omitempty"`
	Published *publishedFact `json:"published,omitempty"`
	Ruled     *ruleCommand   `json:"ruled,omitempty"`
	RulesSet  *rulesFact     `json:"rules_set,omitempty"`
	Loss      *Loss          `json:"loss,omitempty"`
	Revoked   *Revocation    `json:"revoked,omitempty"`
	Reborn    *reincarnation `json:"reborn,omitempty"`

	Token       *access.Token      `json:"token,omitempty"`
	Push        *pushFact          `json:"push,omitempty"`
	Hiding      *Hiding            `json:"hiding,omitempty"`
	Adopted     *[]config.Enrolled `json:"adopted,omitempty"`
	Member      *memberFact        `json:"member,omitempty"`
	Photos      *photoCommand      `json:"photos,omitempty"`
	Cluster     *clusterCommand    `json:"cluster,omitempty"`
	Custody     *custodyFact       `json:"custody,omitempty"`
	Claims      *claimsFact        `json:"claims,omitempty"`
	Handled     *incident.Handling `json:"handled,omitempty"`
	Provisional *provisionalFact   `json:"provisional,omitempty"`
	// Expired is the idempotency key of a ruling that came too late, and is refused for good.
	Expired string `json:"expired,omitempty"`
	// Calls is the number of an entry in the journal of calls.
	Calls uint64 `json:"calls,omitempty"`
	// Continues means that the entry lacks the cursors, so no index of calls can begin there.
	Continues bool `json:"continues,omitempty"`
	// Marks is how many marks were saved between two steps.
	Marks int `json:"marks,omitempty"`
	// Drafted means that the next ranking has a draft.
	Drafted bool `json:"drafted,omitempty"`

	Began      *beganFact      `json:"began,omitempty"`
	Operations *operationsFact `json:"operations,omitempty"`
}

// effect is all that a command does. Only the fact is always there.
type effect struct {
	fact fact
	// repeated means that the command was carried out before, with this fact.
	repeated bool

	step     *ranking.Step
	ranking  *ranking.Ranking
	snapshot *step.Snapshot
	state    *step.State
	marks    map[string]Mark
	calls    *call.Entry
	// checkpoint is the step after which to keep the state for good, or 0.
	checkpoint uint64
	// texts are the parts of a step that every hub has read. Its history gets those if it is stored whole, and else the deltas.
	texts, deltas [parts][]byte
	packed        packing
	whole         bool
	// small is as in stepCommand.
	small int
	draft *draft
}

// memory is all of the ledger but its steps and older rankings.
type memory struct {
	facts uint64
	// sealed is the Lineage of the facts in volumes, and digests has that after each later fact.
	sealed  Lineage
	digests []uint64
	// ends has that of each volume, sealed or not.
	ends []Point
	// applied is the index in the replicated log of the last fact's command.
	applied uint64

	published []stepNote         // by step index, from 1
	revisions map[int64][]uint64 // each epoch's step indexes
	changes   packed.List[ranking.Change]
	// notices are the changes but for plain merges and splits, which are nearly all.
	notices []ranking.Change
	// latestStep is the step of the newest revision of the highest epoch.
	latestStep uint64
	latest     *ranking.Ranking
	// wholeStep is the last latestStep that is stored whole.
	wholeStep       uint64
	checkpointEpoch int64
	heads           [parts]head
	draft           draft
	// epochs are those that have a ranking, rising.
	epochs []int64
	// headEdition is that of the latest Learn.
	headEdition int
	state       *step.State
	register    *catalog.Register

	editions    []*edition
	rulings     []rules.Ruling          // every edition has a start of these
	keys        map[string]*ruleCommand // rulings by their idempotency keys
	expired     map[string]bool         // the keys of those that came too late
	marks       map[string]Mark
	losses      []Loss
	revocations []Revocation
	tokens      []access.Token
	pushes      map[string]push.Queue // by the hash of a webhook's token
	hidings     []Hiding
	hidden      map[string]bool
	hiddenShots []photo.Shot
	photos      photoMemory
	cluster     clusterMemory
	// callsStart is the last of the callEntries at which an index can begin.
	callEntries, callsStart uint64
	custody                 custodyMemory
	lastClaims              map[string][]byte
	decisions               decisionMemory
	incidents               incidentMemory

	// fleet is the founders, with each of members in turn on top, worked out
	// when it is first needed.
	fleet    func() []Member
	founders []config.Enrolled
	members  []Member

	// past is what lost steps may have used, and lostFacts how many facts went
	// with them. reborn means that no step has said so yet.
	past                ranking.Incarnation
	lostFacts           uint64
	reborn              bool
	rebornAt            time.Time
	recalledRetirements []recalledRetirement
	// rebornAfter is the count of facts, lost ones too, with which the incarnation began.
	rebornAfter uint64
	// remembered is what that step must also say.
	remembered step.Remembered
	// tracedSteps are from the traces of restores.
	tracedSteps []forwardStep
	lostLatest  []lostRanking

	provisional provisionalMemory
	summary     summaryMemory
	operations  operationMemory
	// branchedFrom is the state that a Branch began with, as JSON. It is nil in any other ledger.
	branchedFrom []byte
}

// apply is the one way in which a command changes a ledger. index is its place
// in the replicated log, or 0. The caller holds l.applying.
func (l *Ledger) apply(c command, index uint64) (effect, error) {
	// A write that failed may be on the disk all the same, under the next fact's number.
	if l.writeErr != nil {
		return effect{}, l.writeErr
	}
	// A command that panics is turned down. It is in the log by then, and would otherwise end every hub at each start.
	var w write
	if err := contain.Run(func() (err error) { w, err = l.prepare(c, index); return err }); err != nil || w.repeated || c.Begin != nil {
		return w.effect, err
	}
	e := w.effect
	l.writing.Start()
	replaced, err := l.disk.replace(w.records)
	if err == nil {
		err = l.witness(w.reach)
	}
	l.writing.Stop()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeErr = err; err != nil {
		close(l.failed)
		return effect{}, err
	}
	if err := contain.Run(func() error { l.mem.absorb(e); return nil }); err != nil {
		return effect{}, l.takeBack(w, replaced, err)
	}
	if e.snapshot != nil {
		l.snapshots.Add(e.step.Index, e.snapshot)
	}
	if e.step != nil && e.step.Type != ranking.Learn {
		l.steps.Add(e.step.Index, e.step) // a ranking's first reader needs it
	}
	l.mem.applied = index
	l.announce()
	return e, nil
}

// announce wakes those who wait for a change. The caller holds l.mu.
func (l *Ledger) announce() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// write is an effect that is ready to be stored.
type write struct {
	effect
	// n is the number of its fact, and index that of its command.
	n, index uint64
	records  []record
	reach    Reach
}

// prepare is all of apply that comes before the write. A Beginning needs no more.
func (l *Ledger) prepare(c command, index uint64) (w write, err error) {
	if w.effect, err = l.mem.decide(c); err != nil || w.repeated {
		return w, err
	}
	e := &w.effect
	if e.fact.Nonce, e.fact.Decided = c.Nonce, c.Decided; index == 0 {
		e.fact.Nonce = e.fingerprint()
	}
	if c.Begin != nil {
		return w, l.endOperation(c.Begin, *e, index)
	}
	if sorted := *e; contain.Run(func() error { l.sortWhileStoring(c.Step, &sorted); return nil }) == nil { // Not every hub does that, so it decides nothing.
		e.snapshot = sorted.snapshot
	}
	l.indexDraft(e.draft)
	w.n, w.index, w.reach = l.mem.facts+1, index, l.mem.reachAfter(*e)
	w.records, err = recordsOf(w.n, index, *e, &l.mem.heads)
	return w, err
}

// decide depends on nothing but m and c, and changes neither.
func (m *memory) decide(c command) (effect, error) {
	switch {
	case m.hasRevoked(c.Warrant):
		return effect{}, ErrTokenRevoked
	case c.In != m.operations.held:
		return effect{}, errEndedOperation
	case c.Begin != nil:
		return m.decideBeginning(c.Begin)
	case c.Operations != nil:
		return m.decideOperations(c.Operations)
	case c.Step != nil:
		return m.decideStep(c.Step)
	case c.Draft != nil:
		return m.decideDraft(c.Draft)
	case c.Format6Step != nil:
		return m.decideFormat6Step(c.Format6Step)
	case c.Regain != nil:
		return m.decideRegained(*c.Regain, c.Dialect), nil
	case c.Rule != nil:
		return m.decideRuling(*c.Rule)
	case c.SetRules != nil:
		return m.decideRules(*c.SetRules)
	case c.AcceptLoss != nil:
		return m.decideLoss(*c.AcceptLoss, c.LossFollows, m.isOldAcceptance(c))
	case c.Revoke != nil:
		return m.decideRevocation(*c.Revoke)
	case c.Reincarnate != nil:
		return m.decideReincarnation(c.Reincarnate), nil
	case c.Token != nil:
		return m.decideToken(*c.Token)
	case c.Push != nil:
		return m.decidePush(c.Push), nil
	case c.Hide != nil:
		return m.decideHiding(*c.Hide)
	case c.Handle != nil:
		return m.decideHandling(*c.Handle)
	case c.Adopt != nil:
		return effect{fact: fact{Adopted: c.Adopt}}, nil
	case c.Enrol != nil:
		return m.decideEnrolment(*c.Enrol)
	case c.Retire != nil:
		return m.decideRetirement(*c.Retire)
	case c.Amend != nil:
		return m.decideAmendment(*c.Amend)
	case c.Settle != nil:
		return m.decideSettlement(*c.Settle), nil
	case c.Photos != nil:
		return m.decidePhotos(c.Photos)
	case c.Cluster != nil:
		return m.decideCluster(c.Cluster)
	case c.Claims != nil:
		return effect{fact: fact{Claims: c.Claims}}, nil
	case c.Custody != nil:
		return m.decideCustody(*c.Custody)
	case c.Provisional != nil:
		return m.decideProvisional(*c.Provisional), nil
	case c.Calls != nil:
		return m.decideCalls(m.operations.withoutEnded(c.Calls))
	case c.Marks != nil:
		return effect{fact: fact{Marks: len(c.Marks)}, marks: m.marksWith(c.Marks)}, nil
	}
	return effect{}, errUnknownCommand
}

func (m *memory) absorb(e effect) {
	m.digests = append(m.digests, m.lineage(m.facts).followedBy(e.fact.Nonce))
	m.facts++
	m.noteRare(e.fact)
	m.take(e)
	m.noteEnd()
}

// take is the part of absorb that a sealed fact needs too.
func (m *memory) take(e effect) {
	m.decisions.absorb(e.fact)
	switch f := e.fact; {
	case f.Published != nil:
		m.absorbPublished(f.Published)
		m.reborn, m.remembered = false, step.Remembered{}
		if m.latestStep == uint64(len(m.published)) {
			m.latest = e.ranking
		}
		for p, text := range e.texts {
			if f.Published.Heads.has(part(p)) {
				m.heads[p].text = text
			}
		}
	case f.Handled != nil && !m.isSummarized():
		m.incidents.handlings = m.incidents.handlings.Append(*f.Handled)
	case f.Ruled != nil:
		m.absorbRuling(f.Ruled.Ruling)
		if f.Ruled.Key != "" {
			m.keys[f.Ruled.Key] = f.Ruled
		}
	case f.Expired != "":
		m.expired[f.Expired] = true
	case f.RulesSet != nil:
		m.editions = append(m.editions, m.newest().withChange(f.RulesSet))
	case f.Loss != nil:
		m.losses = append(m.losses, *f.Loss)
	case f.Revoked != nil:
		m.revocations = append(m.revocations, *f.Revoked)
	case f.Reborn != nil:
		m.absorbReincarnation(f.Reborn)
		m.heads[statePart] = head{}
	case f.Token != nil:
		m.absorbToken(*f.Token)
	case f.Push != nil:
		m.absorbPush(f.Push)
	case f.Hiding != nil:
		m.absorbHiding(*f.Hiding)
	case f.Adopted != nil:
		m.founders = *f.Adopted
	case f.Member != nil:
		m.absorbMember(f.Member)
	case f.Photos != nil:
		m.photos.absorb(f.Photos)
	case f.Cluster != nil:
		m.cluster.absorb(f.Cluster)
	case f.Claims != nil:
		m.absorbClaims(f.Claims)
	case f.Custody != nil:
		m.absorbCustody(f.Custody)
	case f.Provisional != nil:
		m.provisional.absorb(f.Provisional)
	case f.Began != nil:
		m.absorbBeginning(f.Began)
	case f.Operations != nil:
		m.operations.absorb(f.Operations)
	case f.Calls != 0:
		if m.callEntries = f.Calls; !f.Continues {
			m.callsStart = f.Calls
		}
	}
	if f := e.fact; f.Adopted != nil || f.Member != nil || f.Revoked != nil || f.Reborn != nil {
		m.fleet = sync.OnceValue((*m).listFleet)
	}
	if e.state != nil {
		m.state = withRegister(e.state, m.register)
	}
	if e.draft != nil {
		m.draft = *e.draft
	}
	if e.marks != nil {
		m.marks = e.marks
	}
}
