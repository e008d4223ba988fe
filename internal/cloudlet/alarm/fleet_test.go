package alarm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/dispatch"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// wire is one end of a link that keeps its order, takes its time, and loses what is under way when it ends.
type wire struct {
	ctx     context.Context
	in, out chan flying
	delay   time.Duration
}

type flying struct {
	msg []byte
	due time.Time
}

func (w wire) SendDispatch(msg []byte, _ bool) error {
	w.out <- flying{msg, time.Now().Add(w.delay)}
	return w.ctx.Err()
}

func (wire) PendingDispatches() int { return 0 }

func (w wire) ReceiveDispatch(context.Context) ([]byte, error) {
	select {
	case f := <-w.in:
		sleep.For(w.ctx, time.Until(f.due))
		return f.msg, w.ctx.Err()
	case <-w.ctx.Done():
		return nil, w.ctx.Err()
	}
}

func (w wire) HandleDispatches(f func([]byte, error)) {
	go func() {
		for err := error(nil); err == nil; {
			var msg []byte
			msg, err = w.ReceiveDispatch(w.ctx)
			f(msg, err)
		}
	}()
}

// failingLog fails every scan back through the log while it is told to.
type failingLog struct {
	*store.Store
	fails atomic.Bool
}

func (l *failingLog) Scan(after, through uint64, fn func(store.Saved) error) error {
	if l.fails.Load() && through-after > 1 {
		return errors.New("a planted fault of the disk")
	}
	return l.Store.Scan(after, through, fn)
}

// stallingJournal holds up each commit while it is told to.
type stallingJournal struct {
	*journal
	stalled atomic.Bool
}

func (j *stallingJournal) AddCalls(e *call.Entry) (uint64, error) {
	for j.stalled.Load() {
		time.Sleep(time.Second)
	}
	return j.journal.AddCalls(e)
}

// smallFleet is real alarms and a real leading hub, in virtual time.
type smallFleet struct {
	*testing.T
	dice      *rand.Rand
	journal   *stallingJournal
	hub       *calls.Register
	collector *calls.Collector
	postman   *calls.Postman
	term      context.Context
	depose    func()
	sites     []*site
}

type site struct {
	Options
	log   *failingLog
	alarm *Alarm
	cut   func()
	// box is in dir.
	box    *replies.Box
	dir    string
	isBusy bool
}

func newSmallFleet(t *testing.T, seed uint64, sites int) *smallFleet {
	f := &smallFleet{T: t, dice: rand.New(rand.NewPCG(seed, 1)), journal: &stallingJournal{journal: &journal{changed: make(chan struct{})}}, depose: func() {}}
	f.hub = must(calls.Open(t.TempDir(), f.journal))
	followed := make(chan error)
	go func() { followed <- f.hub.Follow(t.Context()) }()
	t.Cleanup(func() { f.depose(); time.Sleep(time.Minute); must(0, <-followed); must(0, f.hub.Close()) })
	r := rules.Default()
	for n := range sites {
		log := must(store.Open(t.TempDir(), store.WithProducer(fmt.Sprint("p", n))))
		must(0, log.SetClock(time.Now(), time.Now(), time.Millisecond))
		s := &site{log: &failingLog{Store: log}, cut: func() {}, dir: t.TempDir(), Options: Options{
			Producer: log.Producer(), Log: log, Uplink: config.Uplink{Kbps: 64, BudgetBytes: 12_000},
			Rules: func() *rules.Rules { return r }, Scheme: func() *tally.Scheme { return nil },
		}}
		s.restart()
		f.sites = append(f.sites, s)
		t.Cleanup(func() { s.cut(); time.Sleep(time.Minute); must(0, log.Close()) })
	}
	f.elect()
	return f
}

func (s *site) restart() {
	s.cut()
	s.alarm, s.box = New(s.Options), replies.Open(s.dir)
	if s.alarm.reports = s.log; s.isBusy {
		s.alarm.wholePerEpoch = 0
	}
}

// elect has a new leader take over, with every link.
func (f *smallFleet) elect() {
	f.journal.stalled.Store(false)
	f.depose()
	term, end := context.WithCancel(f.Context())
	collector, ended := calls.NewCollector(f.hub, time.Now, nil), make(chan error)
	collector.Uplink = func(string) (time.Duration, int64) { return 5 * time.Minute, 12_000 }
	f.postman = calls.NewPostman(f.hub, time.Now, collector.Uplink)
	go func() { ended <- collector.Run(term) }()
	go f.postman.Run(term, nil)
	f.collector, f.term, f.depose = collector, term, sync.OnceFunc(func() { end(); must(0, <-ended) })
	for _, s := range f.sites {
		f.link(s)
	}
}

func (f *smallFleet) link(s *site) {
	s.cut()
	ctx, cut := context.WithCancel(f.term)
	up, down, served, stream := make(chan flying, 1<<12), make(chan flying, 1<<12), make(chan struct{}), s.alarm.Stream
	delay := func() time.Duration { return time.Duration(f.dice.IntN(3000)) * time.Millisecond }
	cloudletsEnd := wire{ctx, down, up, delay()}
	handlers := map[dispatch.Topic]dispatch.Handler{dispatch.Replies: s.box.Take}
	go func() { dispatch.Serve(ctx, cloudletsEnd, stream, handlers); close(served) }()
	asker := dispatch.NewAsker(ctx, wire{ctx, up, down, delay()})
	f.collector.Meet(f.term, s.Producer, asker)
	f.postman.Meet(s.Producer, asker)
	s.cut = func() { cut(); <-served }
}

// upset does one thing at random to a cloudlet, its link or the hub.
func (f *smallFleet) upset() {
	switch s := f.sites[f.dice.IntN(len(f.sites))]; f.dice.IntN(10) {
	case 0:
		s.cut()
	case 1, 2, 3:
		s.log.fails.Store(false)
		f.link(s)
	case 4:
		s.restart()
	case 5:
		s.restart()
		f.link(s)
	case 6:
		f.elect()
	case 7, 8:
		s.log.fails.Store(true)
	case 9:
		f.journal.stalled.Store(!f.journal.stalled.Load())
	}
}

// heal ends every fault.
func (f *smallFleet) heal() {
	f.journal.stalled.Store(false)
	for _, s := range f.sites {
		s.log.fails.Store(false)
		f.link(s)
	}
	time.Sleep(10 * time.Minute)
}

func (f *smallFleet) texts() map[string]string {
	must(0, f.hub.CatchUp(f.Context(), time.Minute))
	rows, _, err := f.hub.Page(calls.Query{States: []call.State{call.Open}, Limit: 1000, History: 1000})
	must(0, err)
	senders := map[string]string{}
	for _, row := range rows {
		for _, past := range row.History {
			if past.Message != nil {
				senders[past.Text] = row.Reporter
			}
		}
	}
	return senders
}

type writing struct {
	report.Report
	at time.Time
}

// The model: a message is in a row of its sender's if it is a call, or was written from call.LeadIn before one on. Nobody closes a row.
func TestEveryWordThatGoesWithACallReachesItsRowThroughAnyFault(t *testing.T) {
	gaps := []time.Duration{0, 30 * time.Millisecond, time.Second, 4 * time.Second, 20 * time.Second, time.Minute, 4 * time.Minute, 9 * time.Minute}
	for _, seed := range []uint64{0, 1, 2, 3, 5, 6, 10, 11, 142, 591} { // the last six found faults
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newSmallFleet(t, seed, 2)
				var all []writing
				for step := range 60 {
					w := writing{report.Report{Reporter: fmt.Sprint("phone-", step/4+f.dice.IntN(3)), Text: fmt.Sprint("good morning ", step), Danger: f.dice.IntN(3) == 0}, time.Now()}
					_, _, err := f.sites[f.dice.IntN(len(f.sites))].Log.Save(t.Context(), new(w.Report), nil)
					all = append(all, must(w, err))
					if time.Sleep(gaps[f.dice.IntN(len(gaps))]); f.dice.IntN(2) == 0 {
						f.upset()
					}
				}
				f.heal()
				shown := f.texts()
				for _, w := range all {
					called := func(c writing) bool { return c.Danger && c.Reporter == w.Reporter }
					goesWith := func(c writing) bool {
						return called(c) && c.at.Sub(w.at) < call.LeadIn
					}
					if slices.ContainsFunc(all, goesWith) && shown[w.Text] != w.Reporter || !slices.ContainsFunc(all, called) && shown[w.Text] != "" {
						t.Errorf("%q of %s is in a row of %q", w.Text, w.Reporter, shown[w.Text])
					}
				}
			})
		})
	}
}
