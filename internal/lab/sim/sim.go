// Package sim runs the real rounds, Step, cuts and ranking lane for a whole
// fleet in virtual time, with faults drawn from a seed, and checks every ranking
// against the centralized computation. A scenario always runs the same way.
package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/rounds"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

// Scenario is a fleet, its reports and its bad luck.
type Scenario struct {
	Seed  uint64
	Rules *rules.Rules
	Fleet *fleet.Fleet
	// Undeclared keeps the fleet's shared lines from the nodes, which must find them out.
	Undeclared bool
	// Reports are in order of arrival. The run covers their epochs.
	Reports []workload.Line
	// Rulings are made at their At, and given their Seq and FromEpoch then.
	Rulings []rules.Ruling
	// Gazetteers are loaded at their times.
	Gazetteers []Gazetteer
	Asks       []Ask
	// Background, if set, is the longest that a piece of the hub's background work takes on one of its four cores.
	Background time.Duration
	// Learning and Ranking, if set, are how long a hub that is short of CPU takes for each Learn, and for an epoch's first ranking.
	Learning, Ranking time.Duration
	// LearnCommits, if set, is how long before its epoch's end each Learn is committed at the earliest, as when its entry fills the line to the other hubs.
	LearnCommits time.Duration

	// AllBusy has no cloudlet offer to send its votes. Switching is the chance, at each hello and each epoch, that the hub chooses against a link's bytes.
	AllBusy   bool
	Switching float64
	// WholeCatalog has no cloudlet take parts of the catalog. Parting is as Switching, for the choice of those.
	WholeCatalog bool
	Parting      float64
	// CallBytes is how much each cloudlet's waiting calls would send in an epoch. They leave a third of the budget unspent.
	CallBytes int
	// Post, if set, is the ID of a cloudlet that says it is one.
	Post string

	// Faults are timed from the start of the first report's epoch.
	Faults []workload.Fault
	// Mishap is the chance that a packet is repeated and delayed, and that a
	// message meets with a broken link, a stalled one, or a crash or reboot of its
	// cloudlet. HubCrashes is how often the hub crashes.
	// Faults stop with the last report, and the run goes on until they have healed.
	Mishap     float64
	HubCrashes int
	// Burst and Fade are as in netem.Shape.
	Burst float64
	Fade  time.Duration
	// Rain, if set, is the part of its rate that each shared line keeps, for two cuts of every four from the second on.
	Rain float64
	// Failovers are when the leader dies. They do not go with HubCrashes.
	Failovers []time.Time
	// Standby gives each new leader the last one's briefings and the cloudlets' copies, of which it has missed the share StandbyLoss.
	Standby     bool
	StandbyLoss float64
	// Rehearsed, if set, is given each of the coordinator's rehearsals to run.
	Rehearsed func(rehearse func() (*rounds.Proposal, error))
	// Foresees has the coordinator asked for the likely events, as a hub's gallery does.
	Foresees bool
	// Labelled, if set, is told of each count that a quiet cloudlet is sent.
	Labelled func(cloudlet string, count rounds.Count, at time.Time)
	// Garble, if set, may replace the window from which a cloudlet answers a task, as a bug would.
	Garble func(cloudlet string, t *rounds.Task, window *tally.Window)
	// StopAt, if set, is a real time after which the run ends with the next Learn, however much is left.
	StopAt time.Time

	streamed *logs
}

// Gazetteer is a list of places that replaces the one in the rules.
type Gazetteer struct {
	At     time.Time
	Places []rules.Place
}

// Result is what a run published, and at what cost.
type Result struct {
	// Published is in ledger order.
	Published []Published
	Answers   []Answer
	// Steps are all that were committed.
	Steps []ranking.Step
	// Learnt is by epoch.
	Learnt map[int64]Learnt
	// Computing follows Published. It alone differs from run to run.
	Computing []Computing
	// Parts counts the questions that came under a part of the catalog.
	Parts int
	// Traffic is by the epoch that messages were about.
	Traffic map[int64]*Traffic
	// Excerpts gives the number of events in each quiet cloudlet's last one.
	Excerpts map[string]int
	// Transcript is a hash of every packet and its time, so that two runs can be compared.
	Transcript uint64
	// Overflowed counts the IP bytes that found a shared line's queue full.
	Overflowed int64
	// Last is the centralized computation of the last ranking.
	Last *central.Outcome

	judge *judge
}

// Published is a ranking that equals the centralized computation.
type Published struct {
	ranking.Ranking
	Effort rounds.Effort
	// Quiet is how many cloudlets had a stand-in.
	Quiet int
}

// Learnt is a Learn: how long Before the epoch's end it was committed, and how many cloudlets it lacked.
type Learnt struct {
	Before  time.Duration
	Missing int
}

// Computing is the real time that the hub's rounds and Step took for a ranking:
// in all, and between the last message and publishing.
type Computing struct {
	All, Last time.Duration
}

// Traffic counts payload bytes over all links.
type Traffic struct {
	// Evidence, Sums and quiet cloudlets' Votes go up. Catalog, with the rules, Requests and stand-ins' Results go down.
	Evidence, Sums, Votes, Catalog, Requests, Results int
	// Up is by cloudlet.
	Up map[string]int
	// Packets counts IP bytes instead, both ways, within half an epoch of the end. PacketsOf has them by cloudlet.
	Packets   int
	PacketsOf map[string]int
	// Labelled is how long after the epoch's end the last quiet cloudlet first heard of its reports' events.
	Labelled time.Duration
}

const (
	// healing is how long a run goes on after its faults have stopped, and
	// graceEpochs how much longer it may take to publish what it still owes.
	healing     = 2 * longestFault
	graceEpochs = 288
)

type world struct {
	Scenario
	logs     *logs
	settings rules.Settings
	library  *rounds.Library
	random   *rand.Rand
	result   Result
	err      error
	stopped  bool

	now       time.Time
	agenda    agenda
	calmFrom  time.Time
	hub       *hub
	cloudlets map[string]*cloudlet
	lines     []sharedLine
	uplinks   map[string]*uplink
}

// Run plays a scenario. It fails if a ranking is wrong, if an epoch is never
// published, if a report counts in no ranking, if a streamed run exceeds a budget, or if the last ranking is not complete.
func Run(s Scenario) (*Result, error) {
	logs := s.logs()
	if logs.reports == 0 {
		return nil, errors.New("the scenario has no reports")
	}
	settings := s.Rules.Settings
	first, last := s.span()
	w := &world{
		Scenario: s, logs: logs, settings: settings, random: rand.New(rand.NewPCG(s.Seed, 0)),
		result:  Result{Traffic: map[int64]*Traffic{}, Learnt: map[int64]Learnt{}, Excerpts: map[string]int{}},
		library: rounds.NewLibrary(), now: settings.End(first - 1), calmFrom: settings.End(last),
	}
	if err := w.addCloudlets(); err != nil {
		return nil, err
	}
	w.addSharedLines()
	w.hub = newHub(w)
	defer w.hub.stop()
	for _, p := range s.Fleet.Producers {
		if w.cloudlets[p.ID].dial(); s.CallBytes > 0 {
			w.cloudlets[p.ID].sendCalls()
		}
	}
	if s.Foresees {
		w.foresee()
	}
	for range s.HubCrashes {
		w.after(w.upTo(w.calmFrom.Sub(w.now)), w.hub.crash)
	}
	if s.Mishap > 0 || s.HubCrashes > 0 || len(s.Faults) > 0 && s.streamed == nil {
		last = settings.EpochOf(w.calmFrom.Add(healing)) + 1
	}

	giveUp := settings.End(last).Add(10*healing + graceEpochs*settings.Epoch())
	for w.err == nil && !w.stopped && !w.hub.settled(last) {
		next := heap.Pop(&w.agenda).(appointment)
		if w.now = next.at; w.now.After(giveUp) {
			return nil, fmt.Errorf("seed %d: the rankings up to epoch %d were never all published, with the latest complete and every report counted: "+
				"%d epochs are missed, %d reports uncounted, and the marks are %v", s.Seed, last, len(w.hub.ledger.Missed()), w.hub.judge.uncounted, w.hub.ledger.Marks())
		}
		next.do()
	}
	if w.err != nil {
		return nil, fmt.Errorf("seed %d: %w", s.Seed, w.err)
	}
	w.result.Overflowed = w.overflowed()
	return &w.result, nil
}

func (w *world) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *world) traffic(epoch int64) *Traffic {
	if w.result.Traffic[epoch] == nil {
		w.result.Traffic[epoch] = &Traffic{Up: map[string]int{}, PacketsOf: map[string]int{}}
	}
	return w.result.Traffic[epoch]
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

// foresee asks for the likely events every second.
func (w *world) foresee() {
	if c := w.hub.coordinator; c != nil && c.Likely() != nil {
		w.hub.turnSoon()
	}
	w.after(time.Second, w.foresee)
}
