package calls

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

var noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

func check[T any](v T, err error) T {
	must(err)
	return v
}

type desk struct {
	*Register
	book *ledger.Ledger
	stop func()
	seq  uint64
}

func openDesk(t testing.TB, ledgerDir, dir string) *desk {
	d := &desk{book: check(ledger.Open(ledgerDir, rules.Default()))}
	d.Register = check(Open(dir, d.book))
	ctx, cancel := context.WithCancel(t.Context())
	followed := make(chan error)
	go func() { followed <- d.Follow(ctx) }()
	d.stop = func() {
		cancel()
		must(<-followed)
		must(d.Close())
		must(d.book.Close())
	}
	return d
}

// from makes a call, so many metres east.
func (d *desk) from(reporter string, metres int64, changes ...func(*call.Call)) call.Call {
	d.seq++
	c := call.Call{Seq: d.seq, Key: d.seq * 0x9e3779b97f4a7c15, Received: noon.Add(time.Duration(d.seq) * time.Millisecond), Reporter: reporter, Text: "help"}
	c.At, c.PrecisionM = geo.FromDegrees(29.3, -89.9).Move(metres, 0), 20
	for _, change := range changes {
		change(&c)
	}
	return c
}

func (d *desk) deliver(calls ...call.Call) {
	check(d.book.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: calls}}}}))
}

func (d *desk) rows() []Row {
	must(d.CatchUp(context.Background(), time.Hour))
	rows, _, err := d.Page(Query{States: []call.State{call.Open, call.Acknowledged, call.Closed}, Limit: 1000, History: 9})
	must(err)
	return rows
}

// board gives each row's first seq, state, reporters and calls.
func (d *desk) board() string {
	var lines []string
	for _, row := range d.rows() {
		lines = append(lines, fmt.Sprintf("%d %.3s %d/%d%s", row.Seq, row.State, row.Reporters, row.Calls, map[bool]string{true: " clear"}[row.AllClear]))
	}
	return strings.Join(lines, ", ")
}

func TestCallsAreSortedIntoScenes(t *testing.T) {
	house := func(name string) func(*call.Call) { return func(c *call.Call) { c.House, c.Place = name, name } }
	contact := func(number string) func(*call.Call) { return func(c *call.Call) { c.Contact = number } }
	rough, school := func(c *call.Call) { c.PrecisionM = 120 }, func(c *call.Call) { c.Name = "lincoln school" }
	followUp, bare := func(c *call.Call) { c.Says = call.FollowUp }, func(c *call.Call) { c.OnlyPlaceOrContact = true }
	nowhere, atSite := func(c *call.Call) { c.PrecisionM = 0 }, func(c *call.Call) { c.AtSite = true }
	crowd, flood := func(c *call.Call) { c.Event, c.Crowd = 7, true }, func(c *call.Call) { c.Flood = true }
	safe := func(c *call.Call) { c.Says = call.AllClear }
	set := func(d *desk, state call.State, sender bool) {
		must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: state, By: "ops", Sender: sender}, noon))
	}
	for name, c := range map[string]struct {
		play func(*desk)
		want string
	}{
		"neighbours, however near": {func(d *desk) {
			d.deliver(d.from("a", 0), d.from("b", 20), d.from("c", -10), d.from("d", 40), d.from("e", 200))
		}, "5 ope 1/1, 4 ope 1/1, 3 ope 1/1, 2 ope 1/1, 1 ope 1/1"},
		"closing one household leaves the next": {func(d *desk) {
			d.deliver(d.from("a", 0), d.from("b", 40))
			set(d, call.Closed, false)
		}, "2 ope 1/1, 1 clo 1/1"},
		"two flats, each with its contact": {func(d *desk) { d.deliver(d.from("a", 0, contact("555-0100")), d.from("b", 0, contact("555-0199"))) }, "2 ope 1/1, 1 ope 1/1"},
		"two rough pins on one mast":       {func(d *desk) { d.deliver(d.from("a", 0, rough), d.from("b", 0, rough)) }, "2 ope 1/1, 1 ope 1/1"},
		"four households that name one school": {func(d *desk) {
			d.deliver(d.from("a", 0, school), d.from("b", 60, school), d.from("c", -100, school, rough), d.from("d", 180, school))
		}, "4 ope 1/1, 3 ope 1/1, 2 ope 1/1, 1 ope 1/1"},
		"the same words at one school, before and after it is an event": {func(d *desk) {
			d.deliver(d.from("a", 0, school), d.from("b", 20, school), d.from("c", 0, school, crowd), d.from("d", 0, crowd))
			d.deliver(d.from("e", 0, school, contact("555-0100")), d.from("f", 0, school, func(c *call.Call) { c.Text = "my father" }))
		}, "6 ope 1/1, 5 ope 1/1, 1 ope 4/4"},
		"an address reopens a call that was not found": {func(d *desk) {
			d.deliver(d.from("a", 0, nowhere))
			set(d, call.Closed, false)
			d.deliver(d.from("a", 0, nowhere, followUp, bare, house("#12 oak")), d.from("b", 0, nowhere, house("#12 oak")))
			if row := d.rows()[1]; row.ID != "C-p1-1" || row.Name != "#12 oak" || row.Location != nil {
				t.Errorf("the reopened row is %+v", row)
			}
		}, "3 ope 1/1, 1 ope 1/1"},
		"so do any other words": {func(d *desk) {
			d.deliver(d.from("a", 0))
			set(d, call.Closed, false)
			d.deliver(d.from("a", 0, followUp))
		}, "1 ope 1/1"},
		"two houses, and a stranger at one of them": {func(d *desk) {
			d.deliver(d.from("a", 0, house("#12 oak")), d.from("b", 20, house("#14 oak")), d.from("c", 0, house("#12 oak"), nowhere))
		}, "3 ope 1/1, 2 ope 1/1, 1 ope 1/1"},
		"strangers at a shelter": {func(d *desk) { d.deliver(d.from("a", 0, atSite), d.from("b", 0, atSite), d.from("a", 0, nowhere)) }, "2 ope 1/1, 1 ope 1/2"},
		"a crowd under one name": {func(d *desk) { d.deliver(d.from("form-crowd", 0, nowhere), d.from("form-crowd", 0, nowhere)) }, "2 ope 1/1, 1 ope 1/1"},
		"sent again": {func(d *desk) {
			c := d.from("a", 0)
			d.deliver(c)
			set(d, call.Closed, false)
			c.Seq = 50
			d.deliver(c)
		}, "1 clo 1/1"},
		"a new family beside a closed scene": {func(d *desk) { d.deliver(d.from("a", 0)); set(d, call.Closed, false); d.deliver(d.from("b", 40)) }, "2 ope 1/1, 1 clo 1/1"},
		"the same family after a close":      {func(d *desk) { d.deliver(d.from("a", 0)); set(d, call.Closed, false); d.deliver(d.from("a", 0)) }, "1 ope 1/2"},
		"someone new after acknowledging":    {func(d *desk) { d.deliver(d.from("a", 0)); set(d, call.Acknowledged, false); d.deliver(d.from("b", 9)) }, "2 ope 1/1, 1 ack 1/1"},
		"a crowd goes on, beside a household": {func(d *desk) {
			d.deliver(d.from("a", 0, crowd))
			set(d, call.Acknowledged, false)
			d.deliver(d.from("b", 0, crowd, func(c *call.Call) { c.More, c.Others = 90, 80 }), d.from("c", 30, house("#12 oak")))
		}, "3 ope 1/1, 1 ack 82/92"},
		"all-clear from one of two": {func(d *desk) {
			d.deliver(d.from("a", 0, crowd), d.from("b", 0, crowd), d.from("a", 0, safe), d.from("z", 0, safe))
		}, "1 ope 2/2"},
		"all-clear that overtakes a repeat": {func(d *desk) {
			first, again, over := d.from("a", 0), d.from("a", 0), d.from("a", 0, safe)
			d.deliver(first, over, again)
		}, "1 ope 1/2 clear"},
		"in danger again": {func(d *desk) { d.deliver(d.from("a", 0), d.from("a", 0, safe), d.from("a", 0)) }, "1 ope 1/2"},
		"a correction moves a call": {func(d *desk) {
			first := d.from("a", 0)
			moved := d.from("a", 5000, house("#9 fir"), func(c *call.Call) { c.Corrects = first.Key })
			d.deliver(first, moved, d.from("b", 5010))
			if row := d.rows()[1]; row.ID != "C-p1-1" || row.Name != "#9 fir" || !reflect.DeepEqual(row.Location, locationOf(moved.At)) {
				t.Errorf("the moved row is %+v", row)
			}
		}, "3 ope 1/1, 2 ope 1/2"},
		"a flood comes last, and is closed at once": {func(d *desk) {
			d.deliver(d.from("x", 0, flood), d.from("a", 10), d.from("x", 900, flood))
			if got := d.board(); got != "2 ope 1/1, 3 ope 1/1, 1 ope 1/1" {
				t.Error("the flood's order is", got)
			}
			set(d, call.Closed, true)
		}, "2 ope 1/1, 3 clo 1/1, 1 clo 1/1"},
	} {
		d := openDesk(t, t.TempDir(), t.TempDir())
		if c.play(d); d.board() != c.want {
			t.Errorf("%s: got %s, want %s", name, d.board(), c.want)
		}
		d.stop()
	}
}

func TestEveryHubDerivesTheSameScenes(t *testing.T) {
	dice, dir := rand.New(rand.NewPCG(3, 0)), t.TempDir()
	d := openDesk(t, t.TempDir(), t.TempDir())
	for range 150 {
		d.deliver(d.from(fmt.Sprint(dice.IntN(60)), dice.Int64N(3000), func(c *call.Call) { c.Says = call.Word(dice.IntN(8) / 7) }))
		if rows := d.rows(); len(rows) > 0 && dice.IntN(4) == 0 {
			must(d.Decide(t.Context(), call.Decision{ID: rows[dice.IntN(len(rows))].ID, State: call.Closed, By: "ops"}, noon))
		}
	}
	var backup bytes.Buffer
	must(check(d.book.Copy()).Write(&backup))
	want := d.rows()
	d.stop()

	// The other hub has an index of another ledger, and then damaged ones.
	other, restored := openDesk(t, t.TempDir(), dir), t.TempDir()
	other.deliver(other.from("a", 0))
	other.rows()
	other.stop()
	book := check(ledger.Open(restored, rules.Default()))
	must(book.Load(&backup))
	must(book.Close())
	each := func(pattern string, harm func(path string)) func() {
		return func() {
			for _, path := range check(filepath.Glob(filepath.Join(dir, indexName, pattern))) {
				harm(path)
			}
		}
	}
	hole := func(path string) {
		data := check(os.ReadFile(path))
		clear(data[len(data)/3 : len(data)/2])
		must(os.WriteFile(path, data, 0o600))
	}
	halve := func(path string) { must(os.Truncate(path, check(os.Stat(path)).Size()/2)) }
	remove := func(path string) { must(os.RemoveAll(path)) }
	for _, damage := range []func(){
		each("*.sst", hole), each("*.sst", halve), each("*.sst", remove), each("MANIFEST*", hole), each("MANIFEST*", halve), each("OPTIONS*", hole),
		each("marker*", remove), each("*", halve), each("", remove), func() {},
	} {
		other = openDesk(t, restored, dir)
		if got := other.rows(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %.900s, want %.900s", fmt.Sprint(got), fmt.Sprint(want))
		}
		other.stop()
		damage()
	}
}

func TestACrashLosesNoCallOrDecision(t *testing.T) {
	ledgerDir, crashed := t.TempDir(), t.TempDir()
	d := openDesk(t, ledgerDir, t.TempDir())
	d.deliver(d.from("a", 0))
	d.rows()
	must(d.db.Flush())
	d.deliver(d.from("a", 0), d.from("b", 900))
	must(d.Decide(t.Context(), call.Decision{ID: "C-p1-1", State: call.Closed, By: "ops"}, noon))
	must(os.CopyFS(crashed, os.DirFS(filepath.Dir(d.path))))
	d.stop()
	if _, err := d.Row("C-p1-1", 9, 9); !errors.Is(err, ErrBehind) {
		t.Error("a closed index gave", err)
	}

	book := check(ledger.Open(ledgerDir, rules.Default()))
	left := check(Open(crashed, book))
	if must(errors.Join(left.Close(), book.Close())); left.head.Entries != 1 {
		t.Errorf("the index kept %d entries, and had flushed one", left.head.Entries)
	}
	d = openDesk(t, ledgerDir, crashed)
	defer d.stop()
	if got := d.board(); got != "3 ope 1/1, 1 clo 1/2" {
		t.Error("got", got)
	}
}

func TestAnIndexThatCannotBeWrittenFailsAndCloses(t *testing.T) {
	dir := filepath.Join(t.TempDir(), indexName)
	db := check(openStore(dir))
	write := func(x index) { x.put(key(headTable), []byte("x")) }
	must(errors.Join(update(db, write), os.RemoveAll(dir)))
	check(db.AsyncFlush())
	if <-db.health.Done(); !damaged(update(db, write)) {
		t.Error("it takes more, or fails for another cause")
	}
	must(db.Close())
}

// BenchmarkHours takes the goal's 40,000 calls an hour, all from different households and none ever closed.
// Each entry has 40 calls, to spare the benchmark's disk; a hub's have about 5, and pack less well.
func BenchmarkHours(b *testing.B) {
	const perHour, perEntry = 40_000, 40
	dice, dirs := rand.New(rand.NewPCG(4, 0)), [2]string{b.TempDir(), b.TempDir()}
	words := strings.Fields("we are trapped in the attic roof water is rising fast my mother father baby cannot breathe please send a boat ambulance help near church school bridge street")
	d := openDesk(b, dirs[0], dirs[1])
	for b.Loop() {
		for range perHour / perEntry {
			var entry call.Entry
			if d.seq%cursorsEvery == 0 {
				must(d.CatchUp(b.Context(), time.Hour))
				entry.Cursors = d.cursors(b.Context())
			}
			for range perEntry {
				c := d.from(fmt.Sprintf("%016x", dice.Uint64()), 0)
				c.At, c.Received = c.At.Move(dice.Int64N(200_000), dice.Int64N(100_000)), noon.Add(time.Duration(d.seq)*time.Hour/perHour)
				for range 16 {
					c.Text += " " + words[dice.IntN(len(words))]
				}
				entry.Deliveries = append(entry.Deliveries, call.Delivery{Producer: fmt.Sprint("p", dice.IntN(400)), Batch: call.Batch{Calls: []call.Call{c}, Through: call.Mark{Seq: c.Seq, Hash: dice.Uint64()}}})
			}
			check(d.book.AddCalls(&entry))
		}
		d.rows()
	}
	began := time.Now()
	d.rows()
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms/1000rows")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	d.stop()
	for i, name := range []string{"ledger.db", indexName} {
		var size int64
		for _, path := range append(check(filepath.Glob(filepath.Join(dirs[i], name, "*"))), filepath.Join(dirs[i], name)) {
			size += check(os.Stat(path)).Size()
		}
		b.ReportMetric(float64(size)/float64(d.seq), name+"-B/call")
	}
	began = time.Now()
	d = openDesk(b, dirs[0], b.TempDir())
	d.rows()
	b.ReportMetric(time.Since(began).Seconds(), "s-to-show")
	for d.shown() != d.Register {
		time.Sleep(10 * time.Millisecond)
	}
	b.ReportMetric(float64(d.head.Counts.Calls)/time.Since(began).Seconds(), "derived/s")
	d.stop()
}
