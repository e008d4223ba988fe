package rounds

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/base/contain"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// Ledger is what a Coordinator reads of the steps so far.
type Ledger interface {
	// Head returns the number of steps, the state after them, which is nil before
	// any, and the rules of the latest Learn.
	Head() (steps uint64, state *step.State, r *rules.Rules)
	// RulesFor returns an epoch's rules, as the same pointer while they are unchanged.
	RulesFor(epoch int64) *rules.Rules
	// RulesVersions returns all that cloudlets may still hold, oldest first.
	RulesVersions() []*rules.Rules
	Version(r *rules.Rules) string
	Marks() map[string]ranking.Mark
	// LostSince reports whether a loss of a cloudlet's has been accepted after a step.
	LostSince(cloudlet string, step uint64) bool

	// Latest returns the latest ranking, and Revisable an epoch's newest revision. Either may be nil.
	Latest() *ranking.Ranking
	Revisable(epoch int64) (*ranking.Ranking, error)
	// IsPartial reports whether an epoch's newest revision is not complete. It is false for an epoch without any.
	IsPartial(epoch int64) bool
	// LastStep returns the step of an epoch's newest revision, which must exist.
	LastStep(epoch int64) (*ranking.Step, error)
	Around(epoch int64) (step.Around, error)
	// Step returns the one with an index, and Snapshot its snapshot, or nil.
	Step(index uint64) (*ranking.Step, error)
	Snapshot(index uint64) (*step.Snapshot, error)
	// Missed lists the recent epochs that were passed over.
	Missed() []int64
	// LeastRevision is 1, but for an epoch whose rankings may have been lost.
	LeastRevision(epoch int64) int
}

// Config is what a Coordinator starts from.
type Config struct {
	Fleet  []Member
	Ledger Ledger
	// CutOff means that any cloudlet may be out of reach, so the first ranking waits for none, and that the past is left to the hubs.
	CutOff bool
	// Alone means that the cluster has no other hub, so that this one begins to lead only when it has been down.
	Alone bool
	// Votes may be nil.
	Votes VoteStore
	// Link describes a cloudlet's link. If it is nil, all are idle.
	Link func(id string) LinkState
	// Background runs work that may take seconds, and then has Advance called. If it
	// is nil, the work is done at once.
	Background func(work func())
	// Returning, if set, names the cloudlets that must not count yet, since carriers still count copies of their reports.
	Returning func() []string
	// Brief, if set, keeps a value for the next leader, and may be called on any core. Briefings are those of the last leader, by cloudlet and key.
	Brief     func(id, key string, data []byte)
	Briefings map[string]map[string][]byte
	// StandsBy reports whether a cloudlet had a way to this hub while that followed, for its copies. It is needed only with Briefings.
	StandsBy func(id string) bool
	// WasCountedAtTheSwitch, if set, reports whether the last ranking of the operation before counted a cloudlet.
	WasCountedAtTheSwitch func(id string) bool
	// Cores is how many the hub has.
	Cores int
	// Quiet, if set, has the last word on whether a cloudlet should send its votes, given what its bytes say.
	Quiet func(id string, isCheaper bool) bool
	// Parts is the same for whether a busy one should get parts of the schemes. Those then have only what its votes touch.
	Parts func(id string, isCheaper bool) bool
	// Failed, if set, is told of each step that fails, and of what that costs.
	Failed func(epoch int64, effect string, cause error)
}

// LinkState is what the rounds need to know of a link.
type LinkState struct {
	// SilentFor is the time since the last sign of the cloudlet, if it WasHeard at all. A handshake is a sign too.
	SilentFor time.Duration
	WasHeard  bool
	// OverBudget is true while the budget holds messages back.
	OverBudget bool
	// Sent and Received are the bytes that count against the budget now.
	Sent, Received int64
	// DayHalfSpent is true while half of a daily cap is. The rest is for calls and rankings.
	DayHalfSpent bool
	// DayCap is zero if there is none. DaySpent is what the busier direction has taken of it.
	DayCap, DaySpent int64
	// HandsRound is true while the cloudlet can get a Message's Common from its neighbours.
	HandsRound bool
}

// Coordinator is the hub's side of the rounds. It is not safe for concurrent use.
type Coordinator struct {
	// heldBack are the peers of which that is true.
	heldBack []*peer
	// spanned has, by epoch, the cloudlets that its rules span, as far as this review has asked.
	spanned map[int64][]string

	config      Config
	settings    rules.Settings
	computation computation
	// peers are by rising ID.
	peers        []*peer
	byID         map[string]*peer
	outbox       *outbox
	vocabularies *vocabularies
	standIns     standIns
	archive      *step.Archive
	// countings holds recent rankings by their steps.
	countings *simplelru.LRU[uint64, *counting]

	steps uint64
	state *step.State
	// rules are those of the latest Learn.
	rules     *rules.Rules
	committed committed

	schedule
	backlog
	keptVotes
	hints
	reviews
	costs
	markNews
	// committing is the proposal that the hub is making durable, or nil.
	committing *Proposal
	now, wake  time.Time
	// isUnderstudy is true until the hub leads.
	isUnderstudy bool
}

func (config Config) withDefaults() Config {
	if config.Link == nil {
		config.Link = func(string) LinkState { return LinkState{} }
	}
	if config.Background == nil {
		config.Background = func(work func()) { work() }
	}
	if config.Failed == nil {
		config.Failed = func(int64, string, error) {}
	}
	return config
}

// NewCoordinator returns a coordinator with no link open yet.
func NewCoordinator(config Config, now time.Time) *Coordinator {
	config = config.withDefaults()
	c := &Coordinator{config: config, byID: map[string]*peer{}, now: now, hints: hints{excess: usualExcess}}
	c.computation = computation{step.Learn, step.Rank, step.Count}
	c.steps, c.state, c.rules = config.Ledger.Head()
	c.state, c.settings = cmp.Or(c.state, step.Start()), c.rules.Timing()
	c.dense = c.state.Stride == 1
	c.outbox, c.vocabularies = newOutbox(config.Ledger.RulesVersions()), newVocabularies(config.Ledger.RulesVersions, config.Background)
	c.outbox.vocabularies = c.vocabularies
	c.archive = step.ArchiveOf(config.Ledger.Around)
	c.outbox.findScope = func(id catalog.ScopeID) (*step.Scope, error) { return c.archive.Find(id, c.state.Scopes) }
	c.countings, _ = simplelru.NewLRU[uint64, *counting](keptCountings, nil) // It fails only for a size below one.
	c.outbox.withNotes, c.outbox.isCommitted = c.withNotes, c.isCommitted
	c.outbox.standIns, c.outbox.brief, c.outbox.partsInHaste = &c.standIns, c.brief, c.partsInHaste
	// If this fails, it does so again in the background, where that is reported.
	_ = contain.Run(func() error { c.vocabularies.of(c.rules).prepare(); return nil })
	if scheme := c.committedScheme(); scheme != nil {
		c.outbox.sets.Add(scheme.Digest, scheme.Entries)
		c.standIns.follow(scheme)
	}
	c.SetFleet(config.Fleet)
	c.recall(config.Ledger.Marks(), config.Ledger.Latest())
	c.startSchedule()
	c.startBacklog()
	return c
}

// Close ends the steps in progress.
func (c *Coordinator) Close() {
	c.regular.abandon()
	for _, j := range slices.Concat(c.queue, c.asked) {
		j.abandon()
	}
}

// Receive takes a message from a cloudlet of the fleet. After an error the link
// must be closed; everything that the cloudlet said has been thrown away.
func (c *Coordinator) Receive(id string, data []byte, now time.Time) error {
	p := c.byID[id]
	err := contain.Run(func() error {
		if p.awaitsHello() {
			return c.greet(p, data, now)
		}
		if message.IsSupply(data) {
			return c.takeSupply(p, data, now)
		}
		return p.receiveFromLink(data, now)
	})
	if c.noteMark(p); err != nil {
		return c.drop(p, err)
	}
	return nil
}

// drop throws away a link, and all that the cloudlet has said.
func (c *Coordinator) drop(p *peer, cause error) error {
	if p.link != nil && p.link.standIn != nil {
		c.noteFailedStandIn(p)
	}
	p.link = nil
	clear(p.epochs)
	return fmt.Errorf("cloudlet %s: %w", p.ID, cause)
}

func (c *Coordinator) greet(p *peer, data []byte, now time.Time) error {
	hello, err := message.DecodeHello(data)
	if err != nil {
		return err
	}
	c.calledAt[p] = now
	p.greet(hello, c.vocabularies)
	c.chooseAtHello(p, hello, now)
	if c.checkBook(p); hello.Resumed != nil {
		c.resume(p, hello.Resumed, nil, now)
	}
	return nil
}

// Connected must be called before any message from a new link. What a copy has brought serves until its Hello.
func (c *Coordinator) Connected(id string) {
	if p := c.byID[id]; !p.awaitsHello() {
		p.link = nil
	} else if p.link != nil {
		p.link.hasCalled = false
	}
}

// Disconnected must be called when a cloudlet's link ends.
func (c *Coordinator) Disconnected(id string) { c.byID[id].link = nil }

// Advance carries the steps on. It returns a proposal if one has finished, and then does
// nothing more until it is told what became of that. Messages can be received meanwhile.
func (c *Coordinator) Advance(now time.Time) (proposal *Proposal, err error) {
	if !c.startReview(now) {
		return nil, nil
	}
	c.forgiveStall(now)
	c.noteCommitted(now)
	c.now, c.wake = now, time.Time{}
	c.holdBackReturning()
	switch proposal, err = c.advanceRegular(); {
	case proposal != nil || err != nil:
	case len(c.outbox.queue) > 0: // Questions leave first, so that the backlog's work overlaps their round trip.
		c.again()
	default:
		proposal, err = c.advanceBacklog()
	}
	if c.committing = proposal; proposal != nil {
		c.proposedAt, c.proposedLearn = now, proposal.job.learns
	}
	return proposal, err
}

// forgiveStall moves deadlines back by any time for which the hub itself was
// paused or starved, which is no fault of the cloudlets.
func (c *Coordinator) forgiveStall(now time.Time) {
	const noticed = 100 * time.Millisecond
	if c.wake.IsZero() || now.Sub(c.wake) < noticed {
		return
	}
	c.noteBehind(now.Sub(later(c.wake, c.turnEndedAt)), now)
	c.eachQuestion(func(q *question) {
		if q.deadline.After(c.now) && q.deadline.Before(now.Add(patience)) {
			lost := min(now.Sub(c.wake), now.Add(patience).Sub(q.deadline))
			q.lagsAt, q.deadline = q.lagsAt.Add(lost), q.deadline.Add(lost)
		}
	})
}

func (c *Coordinator) eachQuestion(f func(*question)) {
	for _, p := range c.peers {
		if p.link != nil {
			for _, q := range p.link.asked {
				f(q)
			}
		}
	}
}

// Outbox returns the messages to send now.
func (c *Coordinator) Outbox(now time.Time) []Message {
	messages := append(c.outbox.flush(now), c.runStandIns(now)...)
	if c.reviewed {
		c.noteBehind(now.Sub(c.now), now)
		c.turnEndedAt = now
		if c.noteComputing(now.Sub(c.now)); c.committing != nil {
			c.reviewed, c.proposedAt = false, now
		} else {
			messages = append(messages, c.parcels(now)...)
			c.endReview()
		}
	}
	return slices.DeleteFunc(messages, func(m Message) bool { link := c.byID[m.To].link; return link != nil && link.inherits })
}

// Wake returns when Advance must next be called, if nothing happens before. It is zero during a commit.
func (c *Coordinator) Wake() time.Time {
	if c.committing != nil {
		return time.Time{}
	}
	return c.wake
}

func (c *Coordinator) wakeAt(t time.Time) {
	if t.After(c.now) && (c.wake.IsZero() || t.Before(c.wake)) {
		c.wake = t
	}
}

// reached reports whether it is t or later, and if not, wakes the hub then.
func (c *Coordinator) reached(t time.Time) bool {
	c.wakeAt(t)
	return !c.now.Before(t)
}
