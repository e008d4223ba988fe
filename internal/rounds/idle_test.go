package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/memledger"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// idleFleet is a hub whose cloudlets get no new reports, and answer on the cut.
type idleFleet struct {
	*Coordinator
	t          *testing.T
	ledger     *memledger.Ledger
	clock      time.Time
	library    *Library
	responders map[string]*Responder
	tasks      map[string][]*Task
	// deaf says which epochs a cloudlet leaves unanswered.
	deaf func(id string, epoch int64) bool
	// reply makes a cloudlet's answer from its votes, which are none unless set.
	reply func(id string, t *Task, window *tally.Window) []byte
	votes map[string][]tally.Vote
	// commitTakes is how long the ledger takes to save a ranking, and learnTakes a Learn.
	commitTakes, learnTakes time.Duration
	// commitsBeside, if set, is how long any step takes to save, while the fleet goes on.
	commitsBeside time.Duration
	// agenda holds what is to be done later, in the order of its asking.
	agenda []appointment
	// common holds the common parts of the messages to each cloudlet.
	common map[string][]string
	// steps follows published.
	published []ranking.Ranking
	steps     []ranking.Step
	// cutAt, if set, gives the votes their times.
	cutAt func(id string, t time.Time) uint64
}

type appointment struct {
	at time.Time
	do func()
}

func (f *idleFleet) later(after time.Duration, do func()) {
	f.agenda = append(f.agenda, appointment{f.clock.Add(after), do})
}

func newIdleFleet(t *testing.T, size int, changes ...func(*rules.Rules)) *idleFleet {
	r := rules.Default()
	r.Settings.EpochMs = 10_000
	for _, change := range changes {
		change(r)
	}
	ledger := memledger.New(r)
	config := Config{Ledger: ledger}
	for i := range size {
		config.Fleet = append(config.Fleet, Member{ID: fmt.Sprint("p", i), Kbps: 64, Budget: 60_000})
	}
	f := &idleFleet{
		Coordinator: NewCoordinator(config, benchStart), t: t, ledger: ledger, clock: benchStart, library: NewLibrary(),
		responders: map[string]*Responder{}, tasks: map[string][]*Task{}, deaf: func(string, int64) bool { return false },
	}
	f.reply = func(id string, t *Task, window *tally.Window) []byte { return f.responders[id].Answer(t, window, 0) }
	t.Cleanup(f.Close)
	for _, m := range config.Fleet {
		f.call(m.ID)
	}
	return f
}

func (f *idleFleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *idleFleet) call(id string) {
	f.hangUp(id)
	f.responders[id] = NewResponder(id, f.library, f.ledger.RulesFor(0), Sets{}, nil)
	f.must(f.Receive(id, f.responders[id].Hello(message.Hello{Log: 1}), f.clock))
}

// amend changes the rules from the first epoch that is still open.
func (f *idleFleet) amend(change func(*rules.Rules)) {
	r := *f.ledger.Newest()
	change(&r)
	f.ledger.SetRules(&r, f.ledger.OpenEpoch(f.settings.EpochOf(f.clock)))
}

func epochsOf(length time.Duration) func(*rules.Rules) {
	return func(r *rules.Rules) { r.Settings.EpochMs = length.Milliseconds() }
}

func (f *idleFleet) hangUp(id string) {
	f.Disconnected(id)
	delete(f.tasks, id)
}

// runUntil plays up to a time after the start, in ticks of 100 ms.
func (f *idleFleet) runUntil(elapsed time.Duration) {
	for ; f.clock.Before(benchStart.Add(elapsed)); f.clock = f.clock.Add(100 * time.Millisecond) {
		for id, tasks := range f.tasks {
			f.tasks[id] = slices.DeleteFunc(tasks, func(t *Task) bool { return f.answer(id, t) })
		}
		f.agenda = slices.DeleteFunc(f.agenda, func(a appointment) bool {
			isDue := !a.at.After(f.clock)
			if isDue {
				a.do()
			}
			return isDue
		})
		for f.turn(); f.Wake().Equal(f.clock); {
			f.turn()
		}
	}
}

func (f *idleFleet) turn() {
	marks := f.UnsavedMarks(f.clock)
	f.ledger.SaveMarks(marks)
	f.MarksSaved(marks)
	for {
		p, err := f.Advance(f.clock)
		if f.must(err); p == nil {
			break
		}
		if f.commitsBeside > 0 {
			f.later(f.commitsBeside, func() { f.commit(p) })
		} else {
			f.commit(p)
		}
	}
	for _, m := range f.Outbox(f.clock) {
		f.deliver(m)
	}
}

func (f *idleFleet) commit(p *Proposal) {
	f.ledger.Commit(&p.Step, p.State, &p.Ranking, p.Snapshot, p.Marks)
	if f.Committed(p); p.Step.Type == ranking.Rank {
		f.published, f.clock = append(f.published, p.Ranking), f.clock.Add(f.commitTakes)
		f.steps = append(f.steps, p.Step)
	} else {
		f.clock = f.clock.Add(f.learnTakes)
	}
}

func (f *idleFleet) deliver(m Message) {
	if f.common != nil && m.Common != nil {
		f.common[m.To] = append(f.common[m.To], string(m.Common))
	}
	got, err := f.responders[m.To].Receive(m.Data)
	if f.must(err); got.Task != nil {
		f.tasks[m.To] = append(f.tasks[m.To], got.Task)
		return
	}
	if got.Download != nil {
		v, err := got.Download.Build()
		f.must(err)
		got.Receipt = f.responders[m.To].Install(got.Download, v)
	}
	f.must(f.Receive(m.To, got.Receipt, f.clock))
}

func (f *idleFleet) answer(id string, t *Task) bool {
	if f.clock.Before(t.Due(f.settings)) || f.deaf(id, t.Epoch) {
		return false
	}
	if f.responders[id].Current(t) && f.byID[id].link != nil {
		last := uint64(len(f.votes[id]))
		window := &tally.Window{Cuts: ranking.Cuts{Cut: last, LearnCut: last, Earlier: make([]uint64, f.settings.Window)}, Votes: f.votes[id]}
		if f.cutAt != nil {
			window.Cuts = tally.CutsOf(t.Rules, t.Epoch, func(at time.Time) uint64 { return f.cutAt(id, at) })
		}
		if err := f.Receive(id, f.reply(id, t, window), f.clock); id != liar {
			f.must(err)
		}
	}
	return true
}

func (f *idleFleet) epoch(n int64) int64 { return f.settings.EpochOf(benchStart) + n }

// sizes gives the producers and the missing of each revision of the nth epoch.
func (f *idleFleet) sizes(n int64) (sizes [][2]int) {
	for _, r := range f.published {
		if r.Epoch == f.epoch(n) {
			sizes = append(sizes, [2]int{len(r.Producers), len(r.Missing)})
		}
	}
	return sizes
}

// succeed replaces the hub, at a time after the start, by one that knows only the ledger.
func (f *idleFleet) succeed(elapsed time.Duration) {
	config := f.config
	f.must(f.ledger.Reopen())
	f.Close()
	clear(f.tasks)
	f.clock = benchStart.Add(elapsed)
	f.Coordinator = NewCoordinator(config, f.clock)
	f.t.Cleanup(f.Close)
}
