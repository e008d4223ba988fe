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
	"crest/internal/model/dispatch"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// exchange is the cloudlet p0 and a hub whose clock the test moves.
type exchange struct {
	*desk
	t       *testing.T
	log     *cloudletstore.Store
	alarm   *alarm.Alarm
	teller  *teller
	now     time.Time
	unlink  func()
	batches chan *call.Batch
	// sent counts how often each text has come on this link, and bytes is the most that a question and its answer took.
	sent  map[string]int
	bytes int
}

var leastFleet = &Fleet{Epoch: 5 * time.Minute, Budgets: map[string]int64{"p0": 12_000}}

func newExchange(t *testing.T) *exchange {
	e := &exchange{desk: openDesk(t, t.TempDir(), t.TempDir()), t: t, log: check(cloudletstore.Open(t.TempDir())), now: time.Now(), unlink: func() {}}
	t.Cleanup(func() { e.unlink(); e.stop(); e.log.Close() })
	e.restart()
	return e
}

func (e *exchange) restart() {
	newest := rules.Default()
	newest.Settings.EpochMs = 200
	e.alarm = alarm.New(alarm.Options{
		Producer: "p0", Log: e.log, Uplink: config.Uplink{Kbps: 10_000, BudgetBytes: 1 << 24}, Rules: func() *rules.Rules { return newest }, Scheme: func() *tally.Scheme { return nil },
	})
	e.relink()
}

func (e *exchange) relink() {
	e.unlink()
	var cursor []byte
	must(e.viewWhole(e.t.Context(), func(x index) error { cursor = x.cursor("p0").Encode(); return nil }))
	ctx, cancel := context.WithCancel(context.Background())
	batches, ended, served := make(chan *call.Batch), make(chan struct{}), e.alarm
	go func() {
		defer close(ended)
		var codec call.Codec
		for question := cursor; ; question = nil {
			answer, err := served.Answer(ctx, question)
			if err != nil {
				return
			}
			select {
			case batches <- check(codec.Decode(answer)):
			case <-ctx.Done():
				return
			}
		}
	}()
	e.batches, e.unlink, e.teller, e.sent = batches, func() { cancel(); <-ended }, &teller{cloudlet: "p0"}, map[string]int{}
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

// drain commits all that the cloudlet has to send.
func (e *exchange) drain() {
	for last, through := e.write("", "sentinel", true), uint64(0); through < last; {
		b := <-e.batches
		for i, c := range b.Calls {
			e.sent[c.Text]++
			b.Calls[i].Received = e.now
		}
		e.commit("p0", *b)
		if through = b.Through.Seq; through < last { // a report that was being read again held the cursor, which only the next call moves
			e.write("", "sentinel", true)
		}
	}
}

// turn is one round of Collector.tell, some time after the last.
func (e *exchange) turn(after time.Duration) {
	e.now = e.now.Add(after)
	must(e.teller.turn(channel{
		fleet: leastFleet, now: func() time.Time { return e.now }, view: func(read func(index) error) error { return e.viewWhole(e.t.Context(), read) },
		ask: func(question *call.Callers) (*call.Callers, error) {
			answer := check(e.alarm.Hear(question.Encode()))
			e.bytes = max(e.bytes, len(question.Encode())+len(answer))
			return call.DecodeCallers(answer)
		},
	}))
}

func (e *exchange) callOf(reporter string, at time.Time) call.Call {
	return e.from(reporter, 0, func(c *call.Call) { c.Received = at })
}

// Phones call far away and write at p0. Their calls come at once or much later, among many others, while links end and p0 restarts.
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
				for n := range (fewCallers + 1) * min(dice.IntN(5), 1) {
					others = append(others, e.callOf(fmt.Sprint("house-", step, "-", n), e.now))
				}
				if dice.IntN(2) == 0 {
					n := dice.IntN(len(waiting))
					others, waiting = append(others, waiting[n:]...), waiting[:n]
				}
				e.commit("far", call.Batch{Calls: others})
				e.drain()
				e.turn([]time.Duration{time.Second, time.Minute, 6 * time.Minute}[dice.IntN(3)])
				if fault := dice.IntN(16); fault < 2 {
					[]func(){e.restart, e.relink}[fault]()
				}
			}
			e.commit("far", call.Batch{Calls: waiting})
			for range 4 {
				e.turn(lastLookAfter)
			}
			e.drain()
			e.drain()
			rows, _, err := e.Page(Query{States: []call.State{call.Open}, Limit: 5000})
			must(err)
			for _, row := range rows {
				if row.LatestText == words[row.Reporter] && row.Version == 2 {
					delete(words, row.Reporter)
				}
			}
			if len(words) > 0 || e.sent["no caller wrote this"] > 0 || e.bytes > 12_000/tellShare {
				t.Errorf("no row has %v; %d bystanders' reports came; an exchange took %d bytes", words, e.sent["no caller wrote this"], e.bytes)
			}
		})
	}
}

func TestACloudletIsToldOfItsOwnCallersOnlyOnANewLink(t *testing.T) {
	e := newExchange(t)
	e.turn(time.Second)
	e.write("ana", "Help", true)
	e.write("ana", "hello", false)
	e.drain()
	if e.turn(time.Second); e.bytes > 0 {
		t.Error("it is told of its own caller")
	}
	e.restart()
	e.turn(time.Second)
	e.turn(time.Second)
	if e.drain(); e.bytes == 0 || e.sent["hello"] > 0 {
		t.Errorf("it was told %d bytes, and sent %v", e.bytes, e.sent)
	}
}

func TestACallerWhoIsToldOfAgainHasNoWordSentAgain(t *testing.T) {
	e, began := newExchange(t), time.Now().Add(-time.Hour)
	for n := range 4 {
		e.write("ana", fmt.Sprint("hello ", n), false)
		e.commit("far", call.Batch{Calls: []call.Call{e.callOf("ana", began.Add(time.Duration(n)*call.RetellAfter))}})
		e.turn(time.Second)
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

// Collector.tell runs over real links, each of which ends after two lists. The callers come a few at a time, so the fleet is quiet.
func TestACloudletIsToldOfEachCallerOnceAcrossLinks(t *testing.T) {
	d := openDesk(t, t.TempDir(), t.TempDir())
	defer d.stop()
	c := NewCollector(d.Register, time.Now, func() bool { return false })
	c.Fleet = func() *Fleet { return &Fleet{Epoch: 10 * time.Millisecond, Budgets: leastFleet.Budgets} }
	const rounds = 8
	var want, got []uint64
	var through uint64
	someCall := func() {
		var batch call.Batch
		for range fewCallers {
			reporter := fmt.Sprint("house-", len(want))
			batch.Calls, want = append(batch.Calls, d.from(reporter, 0), d.from(reporter, 900)), append(want, call.SenderKey(reporter))
		}
		check(d.book.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "far", Batch: batch}}}))
	}
	someCall()
	for lists := 0; lists < rounds; {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		up, down, told, before := make(chan []byte, 9), make(chan []byte, 9), make(chan struct{}), lists
		go func() { c.tell(ctx, "p0", dispatch.NewAsker(ctx, pipe{down, up})); close(told) }()
		dispatch.Serve(ctx, pipe{up, down}, map[dispatch.Topic]dispatch.Handler{dispatch.Callers: func(_ context.Context, question []byte) ([]byte, error) {
			news := check(call.DecodeCallers(question))
			if len(question) > 12_000/tellShare {
				t.Errorf("a question has %d bytes", len(question))
			}
			for _, caller := range news.List {
				got = append(got, caller.Sender)
			}
			if through = max(through, news.Through); len(news.List) > 0 {
				if lists++; lists < rounds {
					someCall()
				}
				if lists == before+2 {
					stop()
				}
			}
			return (&call.Callers{Through: through}).Encode(), nil
		}})
		stop()
		if <-told; lists == before {
			break
		}
	}
	if !slices.Equal(got, want) || len(want) != rounds*fewCallers {
		t.Errorf("it was told of %d callers, and %d have called", len(got), len(want))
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
		for range fewCallers + 1 {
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
	busyTurn(lastLookAfter)
	if e.drain(); e.sent["40 Tern Road"] != 1 {
		t.Errorf("the cloudlet has sent %v", e.sent)
	}
}
