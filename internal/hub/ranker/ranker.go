// Package ranker runs the rounds over the leader's links, and commits each step to the ledger.
// Ranker is one goroutine, which alone touches the rounds.Coordinator. Asker brings it the requests for rankings on demand.
package ranker

import (
	"context"
	"errors"
	"fmt"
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
	// longestSleep lets the hub notice a wall clock that has stepped forward.
	longestSleep = time.Second
	// restartPause lets calls flow between two starts of the rounds.
	restartPause = 10 * time.Second
	// mostBehind bounds how long a flood of packets can hold a ranking up.
	mostBehind = 20 * time.Second
)

// Ranker does the I/O for a rounds.Coordinator.
type Ranker struct {
	coordinator *rounds.Coordinator
	ledger      *ledger.Ledger
	votes       *votestore.Store
	gallery     *gallery.Gallery
	links       *edge.Links
	clock       *fleetclock.Clock
	// conns holds each cloudlet's open link.
	conns map[string]*link.Conn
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
	worked   chan struct{}
	failures *Failures
	stages   stages
	// CutOff is true at a desk, which has no Canvasser.
	CutOff    bool
	Canvasser *inquiry.Canvasser
}

// New returns a ranker that starts from the ledger.
func New(hubLedger *ledger.Ledger, votes *votestore.Store, photos *gallery.Gallery, links *edge.Links, clock *fleetclock.Clock, failures *Failures) *Ranker {
	return &Ranker{
		ledger: hubLedger, votes: votes, gallery: photos, links: links, clock: clock, conns: map[string]*link.Conn{},
		enrolled: map[string]config.Enrolled{}, worked: make(chan struct{}, 1), failures: failures,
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
	if conn := r.conns[id]; conn != nil {
		state.SilentFor, state.HandsRound = max(time.Since(conn.LastHeard())-r.clock.Now().Sub(r.heardAt), 0), conn.HandsRound()
	}
	return state
}

func (r *Ranker) background(work func()) {
	go func() {
		if err := contain.Run(func() error { work(); return nil }); err != nil {
			r.failed(r.runningEpoch(), "the new rules cannot be prepared, so cloudlets read by their old ones", err)
		}
		select {
		case r.worked <- struct{}{}:
		default:
		}
	}()
}

func (r *Ranker) runRounds(ctx context.Context, asker *Asker) error {
	changed := r.ledger.Changed()
	r.fleet, r.arrived = r.ledger.Fleet(), map[string]*rounds.Arrivals{}
	setup := rounds.Config{
		Fleet: r.roundsFleet(), Ledger: r.ledger, Votes: r.votes, Link: r.linkState, Background: r.background, Cores: runtime.GOMAXPROCS(0), Failed: r.failed, CutOff: r.CutOff,
		Returning: r.ledger.Returning, Briefings: r.links.TakeBriefings(),
	}
	if r.links.HasSuccessor() {
		setup.Brief = r.links.Brief
	}
	r.coordinator = rounds.NewCoordinator(setup, r.heardThrough())
	defer r.coordinator.Close()
	asks, stopAsks := asker.open()
	defer stopAsks()
	r.followFleet()
	for ctx.Err() == nil {
		r.heardAt = r.heardThrough()
		for range len(r.links.Events) {
			r.handle(<-r.links.Events)
		}
		r.receive()
		if err := r.saveMarks(); err != nil {
			return err
		}
		behind, err := r.advance()
		if err != nil {
			return err
		}
		r.send()
		r.expectPhotos()

		idle := longestSleep
		if behind {
			idle = 0
		} else if wake := r.coordinator.Wake(); !wake.IsZero() {
			idle = min(idle, wake.Sub(r.heardThrough()))
		}
		wakeAt := time.Now().Add(idle)
		select {
		case <-ctx.Done():
		case event := <-r.links.Events:
			r.handle(event)
			sleep.For(ctx, min(r.gatherTime(), time.Until(wakeAt)))
		case <-time.After(idle):
		case <-r.worked:
		case request := <-asks:
			r.ask(request)
		case <-changed:
			changed = r.ledger.Changed()
			r.restartAccepted()
			r.followFleet()
		}
	}
	return nil
}

// heardThrough returns the time before which all that has reached the hub is in the queue of events.
func (r *Ranker) heardThrough() time.Time {
	return r.clock.Now().Add(-min(r.links.Listener.Behind(), mostBehind))
}

// gatherTime is how long a message waits for others, since each turn of the rounds looks at the whole fleet. None waits while a ranking is due.
func (r *Ranker) gatherTime() time.Duration {
	const perCloudlet, longest = 40 * time.Microsecond, 40 * time.Millisecond
	if latest := r.ledger.Latest(); latest == nil || latest.Epoch < r.runningEpoch()-1 {
		return 0
	}
	return min(time.Duration(len(r.fleet))*perCloudlet, longest)
}

func (r *Ranker) handle(event edge.Event) {
	id := event.Conn.Peer()
	if (event.Opened || event.Ended) && r.arrived[id] != nil {
		r.receive()
	}
	switch {
	case event.Cloned:
		r.coordinator.Cloned(id)
	case event.Copy:
		r.coordinator.TakeCopy(id, event.Message, r.clock.Now())
	case event.Opened:
		r.coordinator.Disconnected(id)
		r.conns[id] = event.Conn
		if m, ok := r.ledger.Member(id); ok {
			r.links.TellRetired(m)
		}
	case event.Conn != r.conns[id]: // left over from a link that has been replaced
	case event.Ended:
		r.hangUp(id)
	default:
		if r.stages.noteArrival(r.clock.Now().Add(-time.Since(event.At))); r.arrived[id] == nil {
			r.arrived[id] = &rounds.Arrivals{From: id}
		}
		r.arrived[id].Messages = append(r.arrived[id].Messages, event.Message)
	}
}

// receive gives the rounds the messages that have arrived.
func (r *Ranker) receive() {
	all := slices.Collect(maps.Values(r.arrived))
	r.arrived = map[string]*rounds.Arrivals{}
	r.coordinator.ReceiveAll(all, r.clock.Now())
	for _, a := range all {
		if a.Err != nil {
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
	r.coordinator.Disconnected(id)
}

// restartAccepted lets cloudlets whose loss an operator has accepted start afresh.
func (r *Ranker) restartAccepted() {
	for _, id := range r.coordinator.SetMarks(r.ledger.Marks()) {
		r.hangUp(id)
	}
}

func (r *Ranker) saveMarks() error {
	marks := r.coordinator.UnsavedMarks(r.clock.Now())
	if marks == nil {
		return nil
	}
	if err := r.ledger.SaveMarks(marks); err != nil {
		return fmt.Errorf("cannot save what the cloudlets have said of their logs: %w", err)
	}
	r.coordinator.MarksSaved(marks)
	return nil
}

// advance publishes the steps that have finished. On a slow disk there is always another, so it
// breaks off to let the links be heard, and reports that it is behind. A ledger that cannot be
// written stops the hub, which then starts again from what is on disk.
func (r *Ranker) advance() (behind bool, err error) {
	for began := time.Now(); time.Since(began) < longestSleep; {
		p, err := r.coordinator.Advance(r.heardAt)
		if p == nil {
			return false, err
		}
		if r.stages.computed = r.clock.Now(); p.Step.Type == ranking.Rank {
			p.Ranking.PublishedAt, p.Ranking.Districts = r.stages.computed.UTC(), p.Districts
			r.announceProvisional(p)
		}
		found := r.Canvasser.Found()
		err = r.ledger.Commit(ledger.Entry{Step: p.Step, Ranking: p.Ranking, Snapshot: p.Snapshot, State: p.State, Rules: p.Rules, Marks: p.Marks, Found: found})
		if errors.Is(err, ledger.ErrStale) && (r.followFleet() || r.ledger.RulesFor(p.Step.Epoch) != p.Rules) {
			continue // a ruling or an enrolment came in at the last moment
		}
		if _, refused := errors.AsType[*ledger.Refusal](err); refused {
			r.coordinator.Refused(p, err)
			continue
		}
		if err != nil {
			return false, fmt.Errorf("cannot publish epoch %d: %w", p.Step.Epoch, err)
		}
		if p.Step.Type == ranking.Rank {
			p.State = r.ledger.Sharing(p.State)
		}
		committed := r.clock.Now()
		if r.coordinator.Committed(p); p.Step.Type == ranking.Learn {
			r.stages.learnt = committed
			slog.Log(context.Background(), learntLevel(p), "learnt", "epoch", p.Step.Epoch, "missing", len(p.Step.Missing), "ahead", p.Rules.Settings.End(p.Step.Epoch).Sub(r.clock.Now()), "effort", p.Effort)
			continue
		}
		r.wantPhotos(p)
		r.Canvasser.Taken(found)
		r.Canvasser.Note(&p.Ranking, p.Snapshot)
		what := "published"
		if r.CutOff {
			what = "ranked provisionally"
		}
		slog.Info(what, "epoch", p.Step.Epoch, "revision", p.Step.Revision, "events", len(p.Ranking.Events),
			"missing", len(p.Ranking.Missing), "quiet", r.coordinator.Quiet(), "delay", p.Ranking.PublishedAt.Sub(p.Ranking.EndsAt).Round(time.Millisecond),
			"effort", p.Effort, "stages_ms", r.stages.published(p.Ranking.EndsAt, committed))
	}
	return true, nil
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
		if conn.SendCommon(m.Data, m.Common, m.Urgent) != nil {
			go conn.Close() // its end arrives as an event
		}
	}
}

// learntLevel has the log show where the time goes in a large fleet's long lead.
func learntLevel(p *rounds.Proposal) slog.Level {
	if p.Rules.Timing().FleetLead > 0 {
		return slog.LevelInfo
	}
	return slog.LevelDebug
}
