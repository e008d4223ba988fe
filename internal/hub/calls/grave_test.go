package calls

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/plight"
)

// The model: each call is committed once, no entry leaves out a grave call for which it has room, the backlog always
// moves, and every cursor is always that of the batches whose calls are all committed.
func TestGraveCallsPassABacklogAndMoveNoCursor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := NewCollector(nil, time.Now, nil)
		takers := []*taker{{Collector: c, cloudlet: "p0"}, {Collector: c, cloudlet: "p1"}}
		got, want := map[string]*call.Cursor{"p0": {}, "p1": {}}, map[string]*call.Cursor{"p0": {}, "p1": {}}
		waiting, seq := map[uint64]call.Gravity{}, uint64(0)
		for range rapid.IntRange(1, 12).Draw(t, "entries") {
			for range rapid.IntRange(0, 8).Draw(t, "batches") {
				from, b, graveOneIn := rapid.SampledFrom(takers).Draw(t, "cloudlet"), &call.Batch{}, rapid.Uint64Range(1, 300).Draw(t, "grave")
				for range rapid.SampledFrom([]int{400, 0, 30}).Draw(t, "calls") {
					seq++
					sent := call.Call{Seq: seq, Ticked: seq%graveOneIn == 0}
					if seq%(3*graveOneIn) == 0 {
						sent.Plight.Signs = plight.Dying
					}
					b.Calls, waiting[seq] = append(b.Calls, sent), sent.Gravity()
				}
				b.Through, b.Top, b.Done = call.Mark{Seq: seq / 2, Hash: seq}, call.Mark{Seq: seq, Hash: 1}, []uint64{seq}
				from.offer(b, func() { want[from.cloudlet].Advance(b) })
			}
			entry, batches := c.gather()
			if entry == nil {
				continue
			}
			var taken [call.Ordinary + 1]int
			for _, d := range entry.Deliveries {
				got[d.Producer].Advance(&d.Batch)
				for _, sent := range d.Calls {
					if _, waits := waiting[sent.Seq]; !waits {
						t.Fatalf("call %d is committed twice", sent.Seq)
					}
					delete(waiting, sent.Seq)
					taken[sent.Gravity()]++
				}
			}
			c.confirm(batches)
			for _, g := range waiting {
				if g == call.Dying && taken[g] < mostGrave || g == call.Ticked && taken[call.Dying]+taken[g] < mostGrave {
					t.Fatalf("a call of gravity %d waits behind %v", g, taken)
				}
			}
			left := 0
			for _, o := range c.batches {
				left += len(o.Calls)
			}
			if batches == 0 || left != len(waiting) || fmt.Sprint(got["p0"], got["p1"]) != fmt.Sprint(want["p0"], want["p1"]) {
				t.Fatalf("after %d batches, %d of %d calls wait, and the cursors are %v and %v", batches, left, len(waiting), got["p0"], got["p1"])
			}
		}
	})
}

func TestAGraveCallersAddressPassesABacklogToo(t *testing.T) {
	from, address := &taker{}, call.Call{Reporter: "ana", Says: call.FollowUp, Where: call.Where{House: "#12 elm"}}
	from.gravitiesOf([]call.Call{{Reporter: "ana", Plight: plight.Plight{Signs: plight.Dying}}})
	got := from.gravitiesOf([]call.Call{{Reporter: "ben", Ticked: true, Flood: true}, address, {Reporter: "ana", Says: call.FollowUp}})
	if !reflect.DeepEqual(got, []call.Gravity{call.Ordinary, call.Dying, call.Ordinary}) {
		t.Error("the gravities are", got)
	}
}

// slowIndex is a journal that commits at once, and whose entries take a second each to index.
type slowIndex struct {
	mu      sync.Mutex
	entries []*call.Entry
	changed chan struct{}
}

func (j *slowIndex) AddCalls(e *call.Entry) (uint64, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	close(j.changed)
	e.Format, j.entries, j.changed = call.Format, append(j.entries, e), make(chan struct{})
	return uint64(len(j.entries)), nil
}

func (j *slowIndex) all() ([]*call.Entry, <-chan struct{}) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.entries, j.changed
}

func (j *slowIndex) CallEntries() uint64      { entries, _ := j.all(); return uint64(len(entries)) }
func (j *slowIndex) Changed() <-chan struct{} { _, changed := j.all(); return changed }
func (j *slowIndex) RebornAt() time.Time      { return time.Time{} }

func (j *slowIndex) CallEntry(n uint64) (*call.Entry, error) {
	time.Sleep(time.Second)
	entries, _ := j.all()
	return entries[n-1], nil
}

func TestAGraveCallWaitsBehindNoBacklogOfTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &desk{Register: check(Open(t.TempDir(), &slowIndex{changed: make(chan struct{})}))}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		c := NewCollector(d.Register, time.Now, nil)
		running.Go(func() { must(d.Follow(ctx)) })
		running.Go(func() { must(c.Run(ctx)) })
		from := &taker{Collector: c, cloudlet: "p1"}
		for range 9 {
			from.offer(d.batch(callsPerEntry), func() {})
		}
		time.Sleep(time.Second)
		from.offer(&call.Batch{Calls: []call.Call{d.from("mother", 0, func(c *call.Call) { c.Ticked = true })}}, func() {})
		time.Sleep(4 * time.Second)
		rows, _, err := d.Page(Query{States: []call.State{call.Open}, Limit: 99})
		if err != nil || !slices.ContainsFunc(rows, func(r Row) bool { return r.Reporter == "mother" }) || len(rows) == 10 {
			t.Errorf("there are %d rows (%v)", len(rows), err)
		}
		stop()
		running.Wait()
		must(d.Close())
	})
}

// heldJournal is a Queue in which a ranking is due until it is told otherwise.
type heldJournal struct {
	*slowIndex
	isDue atomic.Bool
}

func (j *heldJournal) AwaitRanking(ctx context.Context) {
	for j.isDue.Load() && sleep.For(ctx, time.Millisecond) {
	}
}

func (j *heldJournal) AddGraveCalls(e *call.Entry) (uint64, error) { return j.AddCalls(e) }

func TestOnlyGraveCallsAreCommittedWhileARankingIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &heldJournal{slowIndex: &slowIndex{changed: make(chan struct{})}}
		d := &desk{Register: check(Open(t.TempDir(), j))}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		c := NewCollector(d.Register, time.Now, j)
		running.Go(func() { must(d.Follow(ctx)) })
		running.Go(func() { must(c.Run(ctx)) })
		time.Sleep(time.Second)
		j.isDue.Store(true)
		b, isConfirmed := &call.Batch{Calls: []call.Call{d.from("ana", 0), d.from("ben", 0), d.from("cy", 0)}, Through: call.Mark{Seq: 3}}, atomic.Bool{}
		b.Calls[1].Ticked = true
		(&taker{Collector: c, cloudlet: "p1"}).offer(b, func() { isConfirmed.Store(true) })
		time.Sleep(2 * time.Second)
		if counts, _ := d.Counts(); counts.Calls != 1 || isConfirmed.Load() || d.cursors(ctx)["p1"].Marks[0].Seq != 0 {
			t.Errorf("while a ranking is due, the hub has %+v", counts)
		}
		j.isDue.Store(false)
		time.Sleep(2 * time.Second)
		if counts, _ := d.Counts(); counts.Calls != 3 || !isConfirmed.Load() {
			t.Errorf("afterwards it has %+v", counts)
		}
		stop()
		running.Wait()
		must(d.Close())
	})
}
