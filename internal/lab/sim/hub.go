package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/link/share"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/memledger"
)

// hub is a rounds.Coordinator over a ledger in memory.
type hub struct {
	world *world
	// coordinator is nil while the hub is down.
	coordinator *rounds.Coordinator
	links       map[string]*link
	flows       map[string]*share.Flow
	nextTurn    alarm
	computing   Computing
	// busyUntil is when a step will have been computed.
	busyUntil time.Time
	// awaited counts the rankings on demand that the coordinator owes.
	awaited int

	// briefings and copies are what the successor holds.
	briefings map[string]map[string][]byte
	copies    map[string][]byte
	// understudy is nil but during an election.
	understudy *rounds.Understudy
	// putOff has the messages that the coordinator does not want yet.
	putOff map[*link][][]byte
	// ledger survives a crash.
	ledger *memledger.Ledger
	fleet  []rounds.Member
	judge  *judge
	// kinds draws the scenario's Switching.
	kinds *rand.Rand
}

func newHub(w *world) *hub {
	h := &hub{world: w, ledger: memledger.New(w.Rules)}
	h.judge = newJudge(w, h.ledger.Rules)
	for _, p := range w.Fleet.Producers {
		h.fleet = append(h.fleet, w.cloudlets[p.ID].member())
	}
	for _, ruling := range w.Rulings {
		h.amend(ruling.At, func(r *rules.Rules, from int64) {
			ruling.Seq, ruling.FromEpoch = uint64(len(r.Rulings)+1), from
			if _, state, _ := h.ledger.Head(); state != nil && ruling.Action.ClearsLate() {
				ruling.LastChange = state.LastChange
			}
			r.Rulings = append(slices.Clip(r.Rulings), ruling)
		})
	}
	for _, gazetteer := range w.Gazetteers {
		h.amend(gazetteer.At, func(r *rules.Rules, _ int64) { r.Places = gazetteer.Places })
	}
	for _, at := range w.Failovers {
		w.after(at.Sub(w.now), h.failOver)
	}
	for _, a := range w.Asks {
		w.after(a.At.Sub(w.now), func() { h.ask(a) })
	}
	h.start()
	return h
}

// amend makes a new version of the rules at a given time.
func (h *hub) amend(at time.Time, change func(r *rules.Rules, from int64)) {
	w := h.world
	w.after(at.Sub(w.now), func() {
		r, from := *h.ledger.Newest(), h.ledger.OpenEpoch(w.settings.EpochOf(at))
		change(&r, from)
		h.ledger.SetRules(&r, from)
		h.turnSoon()
	})
}

func (h *hub) start() {
	if h.understudy == nil {
		h.world.fail(h.ledger.Reopen())
	}
	setup := rounds.Config{Fleet: h.fleet, Ledger: h.ledger, Votes: h.ledger, Link: h.linkState, Failed: h.failed, Background: h.background, Cores: 4, Quiet: h.against(h.world.Switching)}
	setup.Parts = h.against(h.world.Parting)
	h.standBy(&setup)
	h.coordinator, h.links = h.takeOver(setup), map[string]*link{}
	h.putOff = map[*link][][]byte{}
	h.takeCopies()
	h.openExit()
	h.turnBy(h.world.now)
}

// against returns a choice of the rounds.Config that goes against the bytes by some chance.
func (h *hub) against(chance float64) func(string, bool) bool {
	if chance == 0 {
		return nil
	}
	if h.kinds == nil {
		h.kinds = rand.New(rand.NewPCG(h.world.Seed, 3))
	}
	return func(_ string, isCheaper bool) bool { return isCheaper != (h.kinds.Float64() < chance) }
}

// failed ends the run: the fault that a hub would go on without is a bug all the same.
func (h *hub) failed(epoch int64, effect string, cause error) {
	h.world.fail(fmt.Errorf("epoch %d: %s: %w", epoch, effect, cause))
}

func (h *hub) stop() {
	if h.coordinator != nil {
		h.coordinator.Close()
		h.coordinator, h.awaited = nil, 0
	}
}

func (h *hub) crash() {
	if h.coordinator == nil {
		return
	}
	h.stop()
	for _, p := range h.world.Fleet.Producers {
		if l := h.links[p.ID]; l != nil {
			l.close()
		}
	}
	h.links = nil
	h.world.after(h.world.upTo(longestFault), h.start)
}

// failOver kills the leader. Another is elected, and calls every cloudlet.
func (h *hub) failOver() {
	const election = 1200 * time.Millisecond
	w := h.world
	h.stop()
	for _, l := range h.links {
		l.closed = true
	}
	h.links, h.nextTurn = nil, alarm{}
	h.studyBefore(election)
	w.after(election, func() {
		h.start()
		for _, p := range w.Fleet.Producers {
			w.after(w.cloudlets[p.ID].roundTrip()/2, w.cloudlets[p.ID].dial)
		}
	})
}

// settled reports whether every epoch up to last is published, the latest ranking is
// complete, and every report has counted.
func (h *hub) settled(last int64) bool {
	latest := h.ledger.Latest()
	return latest != nil && latest.Epoch >= last && latest.Complete && len(h.ledger.Missed()) == 0 && h.judge.uncounted == 0 &&
		h.awaited == 0 && !slices.ContainsFunc(h.world.Asks, func(a Ask) bool { return !a.At.Before(h.world.now) })
}

func (h *hub) linkOpened(l *link) {
	h.links[l.cloudlet.ID] = l
	h.coordinator.Connected(l.cloudlet.ID)
	h.turnSoon()
}

func (h *hub) linkEnded(l *link) {
	if id := l.cloudlet.ID; h.links[id] == l {
		delete(h.links, id)
		h.coordinator.Disconnected(id)
		h.turnSoon()
	}
}

func (h *hub) receive(l *link, data []byte) {
	if h.putsOff(l, data) {
		h.turnSoon()
		return
	}
	h.timed(func() { h.world.fail(h.coordinator.Receive(l.cloudlet.ID, data, h.world.now)) })
	h.turnSoon()
}

func (h *hub) timed(work func()) {
	start := time.Now()
	work()
	h.computing.Last = time.Since(start)
	h.computing.All += h.computing.Last
}

// turnSoon lets messages that arrive together share a turn, as on a busy hub.
func (h *hub) turnSoon() { h.turnBy(h.world.now.Add(2 * time.Millisecond)) }

func (h *hub) turnBy(t time.Time) {
	if !t.IsZero() {
		h.nextTurn.setBy(h.world, t, h.turn)
	}
}

func (h *hub) turn() {
	w := h.world
	if h.coordinator == nil || w.now.Before(h.busyUntil) {
		return
	}
	h.takePutOff()
	marks := h.coordinator.UnsavedMarks(w.now)
	h.ledger.SaveMarks(marks)
	h.coordinator.MarksSaved(marks)
	for w.err == nil {
		var proposal *rounds.Proposal
		var err error
		h.timed(func() { proposal, err = h.coordinator.Advance(w.now) })
		if w.fail(err); proposal == nil {
			break
		}
		if took := h.timeFor(&proposal.Step); took > 0 {
			h.finishAfter(took, proposal)
			return
		}
		if at := w.settings.End(proposal.Step.Epoch).Add(-w.LearnCommits); w.LearnCommits != 0 && proposal.Step.Type == ranking.Learn && at.After(w.now) {
			h.commitAt(at, proposal)
			break
		}
		h.commit(proposal)
	}
	if w.Rehearsed != nil {
		if rehearse := h.coordinator.Rehearsal(); rehearse != nil {
			w.Rehearsed(rehearse)
		}
	}
	h.send()
}

func (h *hub) timeFor(s *ranking.Step) time.Duration {
	switch {
	case s.Type == ranking.Learn:
		return h.world.Learning
	case s.Revision == 1:
		return h.world.Ranking
	}
	return 0
}

// finishAfter ends a turn late, unless the hub has crashed by then.
func (h *hub) finishAfter(took time.Duration, p *rounds.Proposal) {
	began := h.coordinator
	h.busyUntil = h.world.now.Add(took)
	h.world.after(took, func() {
		if h.coordinator == began {
			h.send()
			h.commit(p)
		}
		h.turn()
	})
}

// commitAt leaves the hub at work meanwhile.
func (h *hub) commitAt(at time.Time, p *rounds.Proposal) {
	began := h.coordinator
	h.world.at(at, func() {
		if h.coordinator == began {
			h.commit(p)
			h.turn()
		}
	})
}

func (h *hub) send() {
	w := h.world
	var messages []rounds.Message
	h.timed(func() { messages = h.coordinator.Outbox(w.now) })
	for _, m := range messages {
		w.fail(m.Refusal)
		h.links[m.To].atHub.send(m.Data, m.Urgent)
	}
	if len(h.coordinator.Urgent()) > 0 {
		h.turnSoon()
	}
	h.turnBy(w.now.Add(time.Second))
	h.turnBy(h.coordinator.Wake())
}

func (h *hub) commit(p *rounds.Proposal) {
	h.world.fail(h.judge.check(p, h.ledger.RulesFor(p.Step.Epoch)))
	h.ledger.Commit(&p.Step, p.State, &p.Ranking, p.Snapshot, p.Marks)
	h.coordinator.Committed(p)
	if h.world.result.Steps = append(h.world.result.Steps, p.Step); p.Step.Type == ranking.Learn {
		if !p.Step.Second {
			h.world.result.Learnt[p.Step.Epoch] = Learnt{h.world.settings.End(p.Step.Epoch).Sub(h.world.now), len(p.Step.Missing)}
		}
		h.world.stopped = !h.world.StopAt.IsZero() && time.Now().After(h.world.StopAt)
		return
	}
	published := Published{p.Ranking, p.Effort, h.coordinator.Quiet()}
	published.Districts = p.Districts
	h.world.result.Published = append(h.world.result.Published, published)
	h.world.result.Computing, h.computing = append(h.world.result.Computing, h.computing), Computing{}
}
