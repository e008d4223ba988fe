package alarm

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// bench is a cloudlet, and a hub that commits whatever the test lets it.
type bench struct {
	*testing.T
	Options
	alarm  *Alarm
	cursor call.Cursor
	tap    *tap
	linked bool
	link   context.Context
}

func newBench(t *testing.T, events ...catalog.Event) *bench { return newBenchAt(t, "p1", events...) }

func newBenchAt(t *testing.T, producer string, events ...catalog.Event) *bench {
	log, err := store.Open(t.TempDir(), store.WithProducer(producer))
	if err != nil {
		t.Fatal(err)
	}
	r := rules.Default()
	r.Settings.EpochMs = 1000
	scheme, err := tally.NewScheme(r, &catalog.Catalog{Events: events, LastID: 9}, nil)
	if err != nil {
		t.Fatal(err)
	}
	b := &bench{T: t, Options: Options{producer, log, config.Uplink{Kbps: 64, BudgetBytes: 240_000}, func() *rules.Rules { return r }, func() *tally.Scheme { return scheme }}}
	t.Cleanup(func() { b.alarm.scanning.Lock(); log.Close() })
	b.restart()
	return b
}

func (b *bench) restart() {
	if b.alarm != nil && b.alarm.session.Load() != nil {
		b.alarm.session.Load().stop()
	}
	b.alarm, b.linked, b.link = New(b.Options), false, b.Context()
}

func (b *bench) save(reports ...report.Report) {
	var all []store.Submission
	for i := range reports {
		all = append(all, store.Submission{Report: &reports[i]})
	}
	for _, result := range b.Log.SaveAll(b.Context(), all) {
		if result.Err != nil {
			b.Fatal(result.Err)
		}
	}
}

// next returns a batch, which it has not committed.
func (b *bench) next() *call.Batch {
	defer time.AfterFunc(time.Minute, func() { panic("no batch came") }).Stop()
	if !b.linked {
		b.linked, b.tap = true, newTap(b.link, b.alarm, b.cursor)
	}
	// The order is fair only among the calls that have been read.
	for s, read := b.alarm.session.Load(), false; !read; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		read = s.scanned == b.Log.Head()
		s.mu.Unlock()
	}
	return b.tap.next()
}

// tap is the hub's end of a link that delivers at once. The cloudlet sends only while the test waits for a batch.
type tap struct {
	ctx     context.Context
	alarm   *Alarm
	session *session
	codec   call.Codec
	frames  uint64
}

func newTap(ctx context.Context, a *Alarm, cursor call.Cursor) *tap {
	return &tap{ctx: ctx, alarm: a, session: a.begin(ctx, must(call.DecodeCursor(cursor.Encode())), func() int64 { return 0 })}
}

// next says that all is committed, and returns the next batch.
func (t *tap) next() (batch *call.Batch) {
	must(0, t.alarm.hear(t.session, (&call.News{Confirmed: t.frames}).Encode()))
	for batch == nil {
		must(0, t.alarm.sendFrame(t.ctx, t.session, func(frame []byte) (int64, error) {
			t.frames++
			batch = must(t.codec.Decode(frame)).Batch
			return 0, nil
		}))
	}
	return batch
}

// drain commits batches until the log's last report has come.
func (b *bench) drain() (calls []call.Call) {
	for b.cursor.Marks[0].Seq < b.Log.Head() {
		batch := b.next()
		b.cursor.Advance(batch)
		calls = append(calls, batch.Calls...)
	}
	return calls
}

func at(reporter, text string, metres float64) report.Report {
	return report.Report{Reporter: reporter, Text: text, Location: &report.Location{Lat: 29.30007 + metres/111_000, Lon: -89.90003, AccuracyM: 15}}
}

const trapped = "we are trapped in the attic, water rising"

func TestEachCallIsCommittedOnceWhateverIsLost(t *testing.T) {
	b, dice, counted, sent := newBench(t), rand.New(rand.NewPCG(1, 1)), 0, 0
	for range 30 {
		var reports []report.Report
		for range 20 {
			sent++
			reports = append(reports, at("quiet", "the power is out", 0), at(fmt.Sprint("phone-", dice.IntN(3)*dice.IntN(50)), trapped, float64(dice.IntN(4)*dice.IntN(40)*500)))
		}
		b.save(reports...)
		if batch := b.next(); dice.IntN(3) > 0 {
			b.cursor.Advance(batch)
			for _, c := range batch.Calls {
				counted += 1 + c.More
			}
			if dice.IntN(4) > 0 {
				continue
			}
		}
		b.restart()
	}
	for _, c := range b.drain() {
		counted += 1 + c.More
	}
	if counted != sent {
		t.Errorf("%d calls were committed, of %d", counted, sent)
	}
}

func TestALoneCallOvertakesAFloodAndACrowd(t *testing.T) {
	school := catalog.Event{ID: 7, Kind: "rescue", LogScore: 12, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29.30007, -89.90003), RadiusM: 300}}}
	b := newBench(t, school)
	var reports []report.Report
	for n := range 200 {
		reports = append(reports, at("flooder", trapped, float64(5000+500*n)), at(fmt.Sprint("onlooker-", n), "people are trapped inside", float64(n%30)))
	}
	neighbour := at("neighbour", trapped, 150)
	b.save(append(reports, neighbour, at("next door", "trapped at 12 Oak Street, please help", 20))...)
	calls := b.drain()
	var whole, crowd int
	for i, c := range calls {
		if c.Crowd {
			whole, crowd = whole+1, crowd+1+c.Others
		}
		if strings.HasPrefix(c.Reporter, "ne") && (i > 3 || c.Crowd) {
			t.Errorf("call %d is %+v", i, c)
		}
	}
	if whole > crowdRun+2 || crowd != 200 || len(calls) != 202+whole || !calls[len(calls)-2].Flood {
		t.Errorf("of %d calls, %d told of a crowd of %d", len(calls), whole, crowd)
	}
}

func TestAnEndlessFloodDoesNotLengthenTheLine(t *testing.T) {
	q, now := newQueue("", time.Minute), time.Now()
	for seq := range uint64(2 * longestLine) {
		q.add(&call.Call{Seq: seq + 1, Reporter: "flooder", Text: fmt.Sprint(seq), Received: now.Add(time.Duration(seq) * time.Millisecond)}, newVoice, 0, now)
	}
	if calls, _ := q.waiting(now); calls > longestLine+lastTurn || len(q.folds) != 1 {
		t.Errorf("%d calls wait, and %d folds", calls, len(q.folds))
	}
}

func TestOnlyItsSendersWordOnTheSameTroubleFollowsACall(t *testing.T) {
	b := newBench(t)
	b.save(at("ana", trapped, 0), at("ben", trapped, 900), at("cy", trapped, 1800))
	first := b.drain()
	b.restart()
	fixed := at("cy", "the road is blocked by a tree", 1800)
	fixed.Corrects = 3
	b.save(at("stranger", "we have been rescued", 0), at("ana", "the power is back on", 0), at("ana", "we have been rescued", 0),
		report.Report{Reporter: "ben", Corrects: 2, Withdraws: true}, fixed)
	var got []string
	for _, c := range b.drain() {
		got = append(got, fmt.Sprint(c.Seq, " ", c.Says, " ", slices.IndexFunc(first, func(f call.Call) bool { return f.Key == c.Corrects })))
	}
	// Corrections pass words that help to find nobody.
	if want := []string{"7 taken-back 1", "8 follow-up 2", "5 follow-up -1", "6 all-clear -1"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestWhatACallerAddsFollowsTheCall(t *testing.T) {
	b := newBench(t)
	b.save(report.Report{Reporter: "ana", Text: trapped}, report.Report{Reporter: "ben", Text: trapped})
	b.drain()
	b.restart()
	b.save(report.Report{Reporter: "ana", Text: "18 Example Lane"}, report.Report{Reporter: "stranger", Text: "20 Example Lane"},
		report.Report{Reporter: "ana", Text: "the power is out at 14 Elm Street"}, report.Report{Reporter: "ben", Text: "call me on 504-555-0156"},
		report.Report{Reporter: "ben", Text: "22 Oak Street", Corrects: 2})
	var got []string
	for _, c := range b.drain() {
		got = append(got, fmt.Sprint(c.Seq, " ", c.Says, " ", c.Place, map[bool]string{true: ", a hazard"}[c.Hazards != 0]))
	}
	if slices.Sort(got); !slices.Equal(got, []string{"3 follow-up 18 Example Lane", "5 follow-up 14 Elm Street, a hazard", "6 follow-up ", "7 follow-up 22 Oak Street"}) {
		t.Errorf("got %q", got)
	}
}

func TestOnlyABuildingsNameCanJoinTwoCalls(t *testing.T) {
	r := newBench(t).alarm.reader()
	for place, want := range map[string]bool{"at Lincoln Elementary": true, "at St. Anne Nursing Home": true, "on Elm Street": false, "on Church Street": false, "by Bayou Noir": false} {
		if c := r.call(r.read(store.Saved{Report: at("ana", "we are trapped "+place, 0)}), call.Danger); c.Place == "" || c.Name != "" != want {
			t.Errorf("%s gives %+v", place, c.Where)
		}
	}
}

func TestReportsFromBeforeAnUpgradeAreNoCalls(t *testing.T) {
	b := newBench(t)
	long := at("late", trapped+strings.Repeat(" ñandú", 3000)+" at the blue house", 900)
	b.save(at("old", trapped, 0), long)
	b.cursor = call.Cursor{OldThrough: 1, OldBefore: time.Now().Add(time.Hour)}
	if calls := b.drain(); len(calls) != 1 || calls[0].Bytes() > 2000 || !strings.HasSuffix(calls[0].Text, "the blue house") {
		t.Errorf("got %+v", calls)
	}
}

func TestALoneCallGoesAtOnceAndTheNextShareABatch(t *testing.T) {
	b := newBench(t)
	b.Rules().Settings.EpochMs = 20_000
	b.save(at("ana", trapped, 0))
	b.next()
	s := b.alarm.session.Load()
	sentAt := func() time.Time { return s.unconfirmed[0].at }
	if rest := s.restUntil.Sub(sentAt()); rest <= 0 || rest > longestSlot+time.Millisecond {
		t.Fatalf("the link rests for %v", rest)
	}
	b.save(at("ben", trapped, 900), at("cy", trapped, 1800))
	until := s.restUntil
	if batch := b.next(); len(batch.Calls) != 2 || sentAt().Before(until) {
		t.Errorf("%d calls went, %v after the rest", len(batch.Calls), sentAt().Sub(until))
	}
}
