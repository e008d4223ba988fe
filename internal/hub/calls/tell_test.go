package calls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/alarm"
	cloudletstore "crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// exchange is the cloudlet p0 and a hub whose clock the test moves.
type exchange struct {
	*desk
	t        *testing.T
	log      *cloudletstore.Store
	alarm    *alarm.Alarm
	follower *follower
	link     *testLink
	now      time.Time
	unlink   func()
	// sent counts how often each text has come on this link. up and down are the most that some names and some news took.
	sent     map[string]int
	up, down int
	told     []call.Caller
}

// testLink is a dispatch.Stream that delivers at once, and the hub's end of it.
type testLink struct {
	ctx           context.Context
	frames, notes chan []byte
	codec         call.Codec
	taken         uint64
	teller        *teller
}

func (l *testLink) Send(frame []byte) (int64, error) {
	select {
	case l.frames <- frame:
	case <-l.ctx.Done():
	}
	return 0, nil
}

func (l *testLink) Delivered() int64 { return 0 }

func (l *testLink) Notes() <-chan []byte { return l.notes }

const leastBudget = 12_000

func leastUplink(string) (time.Duration, int64) { return 5 * time.Minute, leastBudget }

func newExchange(t *testing.T) *exchange {
	e := &exchange{desk: openDesk(t, t.TempDir(), t.TempDir()), t: t, follower: newFollower(), log: check(cloudletstore.Open(t.TempDir())), now: time.Now(), unlink: func() {}}
	t.Cleanup(func() { e.unlink(); e.stop(); e.log.Close() })
	e.restart()
	return e
}

func (e *exchange) restart() {
	newest := rules.Default()
	newest.Settings.EpochMs = 200
	e.alarm = alarm.New(alarm.Options{
		Producer: "p0", Log: e.log, Uplink: config.Uplink{Kbps: 10_000, BudgetBytes: leastBudget}, Rules: func() *rules.Rules { return newest }, Scheme: func() *tally.Scheme { return nil },
	})
	e.relink()
}

func (e *exchange) relink() {
	e.unlink()
	var cursor []byte
	must(e.viewWhole(e.t.Context(), func(x index) error { cursor = x.cursor("p0").Encode(); return nil }))
	ctx, cancel := context.WithCancel(context.Background())
	link, ended, served := &testLink{ctx: ctx, frames: make(chan []byte, 1000), notes: make(chan []byte)}, make(chan struct{}), e.alarm
	go func() { _ = served.Stream(ctx, cursor, link); close(ended) }()
	e.link, e.unlink, e.sent = link, func() { cancel(); <-ended; link.teller.ended.Store(true) }, map[string]int{}
	e.drain()
}

func (e *exchange) commit(producer string, b call.Batch) {
	check(e.book.AddCalls(&call.Entry{At: e.now, Deliveries: []call.Delivery{{Producer: producer, Batch: b}}}))
}

func (e *exchange) write(reporter, text string, danger bool) uint64 {
	seq, _, err := e.log.Save(e.t.Context(), &report.Report{Reporter: reporter, Text: text, Danger: danger}, nil)
	must(err)
	return seq
}

// tell returns once the cloudlet has taken the news in, which it has when it takes the next.
func (e *exchange) tell(news *call.News) {
	e.down, e.told = max(e.down, len(news.Encode())), slices.Concat(e.told, news.Found, news.Late)
	e.link.notes <- news.Encode()
	e.link.notes <- new(call.News).Encode()
}

// drain commits all that the cloudlet has to send, and takes all its names.
func (e *exchange) drain() {
	name := fmt.Sprint("sentinel-", e.log.Head())
	e.write(name, "nice day", false)
	for l, last, through, named := e.link, e.write("", "sentinel", true), uint64(0), false; through < last || !named; {
		f := check(l.codec.Decode(<-l.frames))
		if l.taken++; f.Standing != nil {
			l.teller = newTeller("p0", *f.Standing, e.tell)
			l.teller.gap, l.teller.bytes = call.Pace(leastUplink("p0"))
			e.follower.post(l.teller, nil)
		}
		if f.Names != nil {
			e.follower.post(l.teller, f.Names)
			e.up = max(e.up, len(new(call.Codec).Encode(&call.Frame{Names: f.Names})))
			named = named || slices.Contains(f.Names.Writers, call.WriterOf(call.SenderKey(name), f.Names.Bits))
		}
		if f.Batch == nil {
			continue
		}
		for i, c := range f.Batch.Calls {
			e.sent[c.Text]++
			f.Batch.Calls[i].Received = e.now
		}
		e.commit("p0", *f.Batch)
		e.tell(&call.News{Confirmed: l.taken})
		if through = f.Batch.Through.Seq; through < last { // a report that was being read again held the cursor, which only the next call moves
			e.write("", "sentinel", true)
		}
	}
}

// turn is one of the follower's, some time after the last.
func (e *exchange) turn(after time.Duration) {
	e.now = e.now.Add(after)
	must(e.viewWhole(e.t.Context(), func(x index) error { e.follower.turn(x, e.now); return nil }))
	if offers := e.follower.takeUnsaved(e.now); offers != nil {
		e.follower.save(e.t.Context(), e.book, offers, e.now)
	}
}

func (e *exchange) callOf(reporter string, at time.Time) call.Call {
	return e.from(reporter, 0, func(c *call.Call) { c.Received = at })
}

const someCallers = 40

// Phones call far away and write at p0. Their calls come at once or much later, among many others, while links end, p0 restarts and the leader changes.
func TestALaterWordReachesItsCallFromAnyCloudlet(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			e, dice, began := newExchange(t), rand.New(rand.NewPCG(seed, 9)), time.Now().Add(-time.Second)
			var waiting, others []call.Call
			words := map[string]string{}
			for step := range 30 {
				phone := fmt.Sprint("phone-", step)
				waiting, words[phone], others = append(waiting, e.callOf(phone, began)), fmt.Sprint("hello from ", phone), nil
				e.write(phone, words[phone], false)
				e.write(fmt.Sprint("bystander-", step), "no caller wrote this", false)
				for n := range (someCallers + 1) * min(dice.IntN(5), 1) {
					others = append(others, e.callOf(fmt.Sprint("house-", step, "-", n), e.now))
				}
				if dice.IntN(2) == 0 {
					n := dice.IntN(len(waiting))
					others, waiting = append(others, waiting[n:]...), waiting[:n]
				}
				e.commit("far", call.Batch{Calls: others})
				e.drain()
				e.turn([]time.Duration{time.Second, time.Minute, 6 * time.Minute}[dice.IntN(3)])
				if fault := dice.IntN(16); fault < 3 {
					[]func(){e.restart, e.relink, func() { e.follower = newFollower(); e.relink() }}[fault]()
				}
			}
			e.commit("far", call.Batch{Calls: waiting})
			for range 4 {
				e.turn(11 * time.Minute)
			}
			e.drain()
			e.drain()
			must(e.CatchUp(t.Context(), time.Minute))
			rows, _, err := e.Page(Query{States: []call.State{call.Open}, Limit: 5000})
			must(err)
			for _, row := range rows {
				if row.LatestText == words[row.Reporter] && row.Version == 2 {
					delete(words, row.Reporter)
				}
			}
			if len(words) > 0 || e.sent["no caller wrote this"] > 0 || e.up+e.down > leastBudget/8 {
				t.Errorf("no row has %v; %d bystanders' reports came; an exchange took %d bytes", words, e.sent["no caller wrote this"], e.up+e.down)
			}
		})
	}
}

func TestACloudletIsToldOfItsOwnCallerOnlyOnceItHasLostItsLog(t *testing.T) {
	e := newExchange(t)
	e.write("ana", "good morning", false)
	e.drain()
	e.turn(time.Second)
	e.write("ana", "Help", true)
	e.write("ana", "hello", false)
	e.drain()
	if e.turn(time.Second); len(e.told) > 0 {
		t.Error("it is told of its own caller")
	}
	e.restart()
	e.turn(time.Second)
	if e.drain(); e.sent["hello"] > 0 {
		t.Errorf("after a restart it sent %v", e.sent)
	}
	defer e.log.Close()
	e.log = check(cloudletstore.Open(t.TempDir()))
	e.restart()
	e.write("ana", "18 Example Lane", false)
	e.drain()
	e.turn(time.Second)
	if e.drain(); e.sent["18 Example Lane"] != 1 {
		t.Errorf("with a new log it sent %v", e.sent)
	}
}

func TestACallerWhoIsToldOfAgainHasNoWordSentAgain(t *testing.T) {
	e, began := newExchange(t), time.Now().Add(-time.Hour)
	for n := range 4 {
		e.write("ana", fmt.Sprint("hello ", n), false)
		e.commit("far", call.Batch{Calls: []call.Call{e.callOf("ana", began.Add(time.Duration(n)*call.RetellAfter))}})
		e.drain()
		e.turn(time.Second)
		e.drain()
	}
	e.drain()
	for n := range 4 {
		if text := fmt.Sprint("hello ", n); e.sent[text] != 1 {
			t.Errorf("%q was sent %d times", text, e.sent[text])
		}
	}
}

// The journal has no names from before a restore, or from an earlier release.
func TestACloudletIsToldOfEachLateCallerOnceAcrossLinks(t *testing.T) {
	e := newExchange(t)
	must(e.CatchUp(t.Context(), time.Minute))
	e.mu.Lock()
	e.head.NamesFrom = e.now
	e.mu.Unlock()
	e.turn(0)
	e.turn(watchFor)
	var want []call.Caller
	for round := range 8 {
		var batch call.Batch
		for range someCallers {
			c := e.callOf(fmt.Sprint("house-", len(want)), time.Unix(time.Now().Add(-5*time.Hour).Unix(), 0))
			batch.Calls, want = append(batch.Calls, c, e.callOf(c.Reporter, c.Received)), append(want, call.Caller{Sender: call.SenderKey(c.Reporter), At: c.Received})
		}
		e.commit("far", batch)
		if e.turn(2 * time.Minute); round%2 == 1 {
			e.relink()
		}
	}
	if !slices.Equal(e.told, want) || e.down > leastBudget/8 {
		t.Errorf("it was told of %d callers, in up to %d bytes at a time, and %d have called", len(e.told), e.down, len(want))
	}
}

func TestTheFilterRulesOutNoCaller(t *testing.T) {
	dice, f, ruledOut := rand.New(rand.NewPCG(3, 4)), newCallerFilter(0), 0
	var callers []uint64
	for range 3000 {
		callers = append(callers, dice.Uint64()>>16)
		f.add(callers[len(callers)-1], noon)
		caller, bits := callers[dice.IntN(len(callers))], call.LeastBits+dice.IntN(call.MostBits-call.LeastBits+1)
		if !f.mayHave(call.WriterOf(caller, bits), bits) || !newCallerFilter(1).mayHave(call.WriterOf(caller, bits), bits) {
			t.Fatalf("it rules out %x", caller)
		}
		if !f.mayHave(call.WriterOf(dice.Uint64()>>16, bits), bits) {
			ruledOut++
		}
	}
	if ruledOut < 2950 {
		t.Errorf("it rules out only %d of 3,000 strangers", ruledOut)
	}
}

func TestAWordReachesACallWhoseTimeIsOnlyABound(t *testing.T) {
	e := newExchange(t)
	e.write("ana", "hello", false)
	e.drain()
	called := e.callOf("ana", time.Now().Add(time.Hour)) // its cloudlet was off for that long
	called.MayBeStale = true
	e.commit("far", call.Batch{Calls: []call.Call{called}})
	e.turn(time.Second)
	e.drain()
	if e.drain(); e.sent["hello"] != 1 {
		t.Errorf("the cloudlet has sent %v", e.sent)
	}
}

// The call is made four minutes after the word, and is nine minutes on its way, in a busy fleet.
func TestAWordReachesALaterCallThatIsHeldUp(t *testing.T) {
	e := newExchange(t)
	busyTurn := func(after time.Duration, calls ...call.Call) {
		e.now = e.now.Add(after)
		for range someCallers + 1 {
			calls = append(calls, e.callOf(fmt.Sprint("house-", e.seq), e.now))
		}
		e.commit("far", call.Batch{Calls: calls})
		e.turn(0)
		e.drain()
	}
	e.write("ana", "40 Tern Road", false)
	e.drain()
	called := e.callOf("ana", e.now.Add(4*time.Minute))
	busyTurn(0)
	busyTurn(time.Minute)
	busyTurn(11 * time.Minute)
	busyTurn(time.Minute, called)
	busyTurn(watchFor)
	if e.drain(); e.sent["40 Tern Road"] != 1 {
		t.Errorf("the cloudlet has sent %v", e.sent)
	}
}
