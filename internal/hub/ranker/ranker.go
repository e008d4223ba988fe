// Package ranker runs the rounds over the leader's links, and commits each step to the ledger.
// Ranker is one goroutine, which alone touches the rounds.Coordinator, and computes only the newest ranking. It waits neither for
// the ledger, which commit.go writes, nor for any other step. Asker brings it the requests for rankings on demand.
package ranker

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/gallery"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
	"crest/internal/hub/votestore"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
)

const (
	// longestSleep bounds the drift between the fleet's clock and a timer.
	longestSleep = 10 * time.Second
	// restartPause lets calls flow between two starts of the rounds.
	restartPause = 10 * time.Second
	// A ranker that wakes so late that it has stalled lets the links go first, for readersFirst.
	stalled, readersFirst = 100 * time.Millisecond, 20 * time.Millisecond
	// mostBehind bounds how long a flood of packets can hold a ranking up.
	mostBehind = 20 * time.Second
)

// Ranker does the I/O for a rounds.Coordinator.
type Ranker struct {
	// HasCallsAt says whether calls wait at a cloudlet, which then keeps its link for a while after its retirement.
	HasCallsAt func(cloudlet string) bool

	coordinator *rounds.Coordinator
	ledger      *ledger.Ledger
	votes       *votestore.Store
	gallery     *gallery.Gallery
	links       *edge.Links
	clock       *fleetclock.Clock
	// conns holds each cloudlet's open link.
	conns map[string]*link.Conn
	// linkedAt holds when each one's last link began.
	linkedAt map[string]time.Time
	// arrived holds the messages that the rounds have yet to be given.
	arrived map[string]*rounds.Arrivals
	// fleet is what the rounds were last told.
	fleet []ledger.Member
	// enrolled holds what the gallery and the listener were last told of each cloudlet.
	enrolled map[string]config.Enrolled
	// followed is the latest ranking as of then.
	followed *ranking.Ranking
	// heardAt is the time of the rounds: all that had reached the hub by then has been given to them.
	// So no cloudlet is late because the hub is.
	heardAt time.Time
	// worked is signalled when work in the background is done.
	worked    chan struct{}
	failures  *Failures
	stages    stages
	trace     *trace
	committer *committer
	// seen is what else the rounds go by in the ledger, as of their last turn.
	seen ledgerView
	// CutOff is true at a desk, which has no Canvasser.
	CutOff    bool
	Canvasser *inquiry.Canvasser
	// HubsAreFar and Understudy are nil at a lone hub.
	HubsAreFar func() bool
	Understudy *Understudy
}

// New returns a ranker that starts from the ledger.
func New(hubLedger *ledger.Ledger, votes *votestore.Store, photos *gallery.Gallery, links *edge.Links, clock *fleetclock.Clock, failures *Failures) *Ranker {
	return &Ranker{
		ledger: hubLedger, votes: votes, gallery: photos, links: links, clock: clock, conns: map[string]*link.Conn{}, linkedAt: map[string]time.Time{},
		enrolled: map[string]config.Enrolled{}, worked: make(chan struct{}, 1), failures: failures, HasCallsAt: func(string) bool { return false },
	}
}

// Run ranks until ctx ends. The rounds contain a step's panic. After one outside a step, they
// start again from the ledger, on new links, so that the hub goes on taking calls.
func (r *Ranker) Run(ctx context.Context, asker *Asker) error {
	for {
		err := contain.Run(func() error { return r.runRounds(ctx, asker) })
		if _, panicked := errors.AsType[*contain.Panic](err); !panicked {
			return err
		}
		r.failed(r.runningEpoch(), "the rounds failed, and start again", err)
		if !sleep.For(ctx, restartPause) {
			return nil
		}
		for _, conn := range r.conns {
			go conn.Close()
		}
		clear(r.conns)
	}
}

func (r *Ranker) runningEpoch() int64 { return r.ledger.FirstRules().Settings.EpochOf(r.clock.Now()) }

// failed logs a failure, and has the status show it until the next try would have failed too.
func (r *Ranker) failed(epoch int64, effect string, cause error) {
	slog.Error("a step failed; this is a bug in crest", "epoch", epoch, "effect", effect, "error", cause)
	now := r.clock.Now()
	r.failures.note(ranking.Failure{Epoch: epoch, At: now.UTC(), Effect: effect}, now.Add(2*rounds.FailurePause(r.ledger.FirstRules().Settings)))
}

func (r *Ranker) linkState(id string) rounds.LinkState {
	usage := r.links.Listener.Usage(id)
	state := rounds.LinkState{OverBudget: r.links.Listener.OverBudget(id), Sent: usage.SentEpoch, Received: usage.ReceivedEpoch}
	state.DayHalfSpent = usage.DailyBytes > 0 && 2*(usage.SentDay+usage.Queued) >= usage.DailyBytes
	state.DayCap, state.DaySpent = usage.DailyBytes, max(usage.SentDay+usage.Queued, usage.ReceivedDay)
	if sign := r.links.Listener.LastSign(id); !sign.IsZero() {
		state.WasHeard, state.SilentFor = true, max(time.Since(sign)-r.clock.Now().Sub(r.heardAt), 0)
	}
	if conn := r.conns[id]; conn != nil {
		state.HandsRound = conn.HandsRound()
	}
	return state
}

func (r *Ranker) background(work func()) {
	go func() {
		if err := contain.Run(func() error { work(); return nil }); err != nil {
			r.failed(r.runningEpoch(), "the new rules cannot be prepared, so cloudlets read by their old ones", err)
		}
		r.wake()
	}()
}

// wake has another turn follow.
func (r *Ranker) wake() {
	select {
	case r.worked <- struct{}{}:
	default:
	}
}

func (r *Ranker) runRounds(ctx context.Context, asker *Asker) error {
	changed := r.ledger.Changed()
	r.fleet, r.arrived, r.trace = r.ledger.Fleet(), map[string]*rounds.Arrivals{}, newTrace()
	setup := rounds.Config{
		Fleet: roundsFleet(r.fleet, r.links), Ledger: r.ledger, Votes: r.votes, Link: r.linkState, Background: r.background, Cores: runtime.GOMAXPROCS(0), Failed: r.failed, CutOff: r.CutOff,
		WasCountedAtTheSwitch: r.ledger.WasCountedAtTheSwitch,
		StandsBy:              r.links.Listener.StandsBy, Returning: r.ledger.Returning, Briefings: r.links.TakeBriefings(),
	}
	if r.links.HasSuccessor() {
		setup.Brief = r.links.Brief
	}
	setup.Alone = !r.links.HasSuccessor() && !r.CutOff
	if r.coordinator = r.Understudy.takeOver(r.fleet, setup, r.heardThrough); r.coordinator == nil {
		r.coordinator = rounds.NewCoordinator(setup, r.heardThrough())
	}
	defer r.coordinator.Close()
	asks, stopAsks := asker.open()
	defer stopAsks()
	r.committer = startCommitter()
	defer r.committer.stop()
	r.followFleet()
	alarm := time.NewTimer(longestSleep)
	defer alarm.Stop()
	for hasNews, wakeAt := true, time.Now(); ctx.Err() == nil; {
		if time.Since(wakeAt) > stalled { // So were the goroutines that read the sockets.
			sleep.For(ctx, readersFirst)
		}
		if hasNews {
			if err := r.turn(); err != nil {
				return err
			}
			wakeAt = time.Now().Add(r.idleFor())
		}
		if now := time.Now(); now.After(wakeAt) {
			wakeAt = now
		}
		alarm.Reset(time.Until(wakeAt))
		ledgerNews := changed
		if r.committer.pending > 0 { // The rounds must keep their fleet and marks meanwhile.
			ledgerNews = nil
		}
		hasNews = true
		select {
		case <-ctx.Done():
		case <-alarm.C:
		case <-r.worked:
		case event := <-r.links.Events:
			r.handle(event)
		case request := <-asks:
			r.ask(request)
		case follow := <-r.committer.ended:
			r.committer.pending--
			if err := follow(); err != nil {
				return err
			}
			if r.committer.pending == 0 {
				r.restartAccepted()
				r.followLedger()
			}
		case <-ledgerNews:
			changed = r.ledger.Changed()
			hasNews = r.followLedger()
		}
	}
	return nil
}

// turn gives the rounds all that has arrived, and starts whatever they ask for.
func (r *Ranker) turn() error {
	r.heardAt = r.heardThrough()
	for range len(r.links.Events) {
		r.handle(<-r.links.Events)
	}
	if r.receive(); r.committer.pending == 0 {
		if marks := r.coordinator.UnsavedMarks(r.clock.Now()); marks != nil {
			r.saveMarks(marks)
		}
	}
	proposal, err := r.coordinator.Advance(r.heardAt)
	if err != nil {
		return err
	}
	if proposal != nil {
		r.publish(proposal)
	}
	r.sendAhead()
	r.send()
	r.expectPhotos()
	return nil
}

func (r *Ranker) idleFor() time.Duration {
	if wake := r.coordinator.Wake(); !wake.IsZero() {
		return min(wake.Sub(r.heardThrough()), longestSleep)
	}
	return longestSleep
}

// heardThrough returns the time before which all that has reached the hub is in the queue of events.
func (r *Ranker) heardThrough() time.Time {
	return r.clock.Now().Add(-min(r.links.Listener.Behind(), mostBehind))
}

func (r *Ranker) handle(event edge.Event) {
	id := event.Conn.Peer()
	if a := r.arrived[id]; (event.Opened || event.Ended) && a != nil {
		r.receiveAll([]*rounds.Arrivals{a})
	}
	switch {
	case event.Cloned:
		r.coordinator.Cloned(id)
	case event.Copy:
		r.trace.note(id, "copy", len(event.Message), event.At)
		r.coordinator.TakeCopy(id, event.Message, r.clock.Now())
	case event.Opened:
		r.coordinator.Connected(id)
		r.conns[id], r.linkedAt[id] = event.Conn, r.clock.Now()
		if m, ok := r.ledger.Member(id); ok {
			r.links.TellRetired(m)
		}
	case event.Conn != r.conns[id]: // left over from a link that has been replaced
	case event.Ended:
		r.hangUp(id)
	default:
		r.trace.note(id, "in", len(event.Message), event.At)
		if r.stages.noteArrival(r.clock.Now().Add(-time.Since(event.At))); r.arrived[id] == nil {
			r.arrived[id] = &rounds.Arrivals{From: id}
		}
		r.arrived[id].Messages = append(r.arrived[id].Messages, event.Message)
	}
}

// receive gives the rounds the messages that have arrived, but for those that they put off.
func (r *Ranker) receive() {
	now := r.clock.Now()
	r.receiveAll(slices.DeleteFunc(slices.Collect(maps.Values(r.arrived)), func(a *rounds.Arrivals) bool { return r.coordinator.PutsOff(a.From, a.Messages[0], now) }))
}

func (r *Ranker) receiveAll(all []*rounds.Arrivals) {
	r.coordinator.ReceiveAll(all, r.clock.Now())
	for _, a := range all {
		if delete(r.arrived, a.From); a.Err != nil {
			slog.Warn("closing a link", "error", a.Err)
			r.hangUp(a.From)
		}
	}
}

func (r *Ranker) hangUp(id string) {
	if conn := r.conns[id]; conn != nil {
		go conn.Close()
	}
	delete(r.conns, id)
	delete(r.arrived, id)
	r.coordinator.Disconnected(id)
}

func (r *Ranker) send() {
	for _, m := range r.coordinator.Outbox(r.clock.Now()) {
		if m.Refusal != nil {
			slog.Warn("closing a link", "error", m.Refusal)
			r.hangUp(m.To)
		}
		conn := r.conns[m.To]
		if conn == nil {
			continue
		}
		r.trace.note(m.To, "out", len(m.Data), time.Now())
		if conn.SendCommon(m.Data, m.Common, m.Urgent) != nil {
			go conn.Close() // its end arrives as an event
		}
	}
	for _, id := range r.coordinator.Urgent() {
		if r.links.Listener.CallFirst(id); r.arrived[id] != nil {
			r.wake()
		}
	}
}
