package calls

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/scene"
	"crest/internal/model/scene/scenetest"
)

// draftIndex is an index that is never written, so that each run of a test begins with an empty one.
type draftIndex struct {
	index
	head head
	memo *memo
}

func newDraftIndex(db store) *draftIndex {
	batch := db.NewIndexedBatch()
	return &draftIndex{index: index{batch, batch, nil}, memo: newMemo()}
}

func (x *draftIndex) take(e *call.Entry) { newSorter(x.index, &x.head, x.memo).take(e) }

func (x *draftIndex) rows() (rows []*row) {
	for stored := range x.scan(key(messagesTable), nil, false) {
		if r := x.row(lastNumber(stored.Key())); r != nil {
			rows = append(rows, r)
		}
	}
	return rows
}

func entryOf(readings ...scene.Message) *call.Entry {
	e := &call.Entry{Format: call.Format}
	for _, m := range readings {
		e.Deliveries = append(e.Deliveries, call.Delivery{Producer: m.Producer, Batch: call.Batch{Calls: []call.Call{m.Call}}})
	}
	return e
}

// content leaves out what a hub hands out, and what its sums need not forget.
func content(r scene.Row, history []scene.Item) string {
	r.CrowdEvent, history = 0, slices.Clone(history)
	for i := range history {
		history[i].State = ""
	}
	return fmt.Sprintf("%s %+v %+v", r.State(), r, history)
}

// checkSums holds an index's sums and lines to its rows.
func (x *draftIndex) checkSums(t *rapid.T) {
	rows, counts, listed := x.rows(), Counts{Version: x.head.Counts.Version}, 0
	for _, r := range rows {
		counts.Calls += r.Calls
		counts.addToLine(r.line(), 1)
		shown := x.present(r, math.MaxInt, math.MaxInt)
		if x.get(r.lineKey()) == nil || x.rowByID(hashOf(r.ID)).number() != r.number() || shown.Moved < 0 || len(shown.History) != shown.Version-shown.Moved {
			t.Fatalf("the row is %+v, and is shown as %+v", r, shown)
		}
	}
	for range x.scan(key(linesTable), nil, false) {
		listed++
	}
	if counts != x.head.Counts || listed != len(rows) {
		t.Fatalf("%d rows add up to %+v; %d are listed, and the counts are %+v", len(rows), counts, listed, x.head.Counts)
	}
}

// checkAgainst holds an index to the rows that package scene makes of the same sets.
func (x *draftIndex) checkAgainst(t *rapid.T, readings []scene.Message, decisions []call.Effect) {
	x.checkSums(t)
	var got, want []string
	for _, r := range x.rows() {
		got = append(got, content(r.Row, slices.Collect(x.items(r, false))))
	}
	for _, r := range scene.Rows(readings, decisions) {
		want = append(want, content(r.Row, r.History))
	}
	slices.Sort(got)
	if slices.Sort(want); !slices.Equal(got, want) {
		only := func(a, b []string) []string {
			return slices.DeleteFunc(slices.Clone(a), func(r string) bool { return slices.Contains(b, r) })
		}
		t.Fatalf("the index has\n%q\nand the sets make\n%q", only(got, want), only(want, got))
	}
}

// Messages come in any order while commanders decide on what they last read. Another hub then gets the same messages and decisions in another order, some twice.
func TestAnyOrderOfArrivalGivesTheSameRows(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, readings := newDraftIndex(db), rapid.Permutation(scenetest.Readings(t)).Draw(t, "order")
		var entries []*call.Entry
		var effects []call.Effect
		var read []*row
		had, versions, come := map[*row][]scene.Item{}, map[string]int{}, 0
		for batch := range slices.Chunk(readings, rapid.IntRange(1, 3).Draw(t, "batch")) {
			entries, come = append(entries, entryOf(batch...)), come+len(batch)
			x.take(entryOf(batch...))
			for _, r := range x.rows() {
				if r.Version < versions[r.ID] {
					t.Fatalf("the version of %s has fallen", r.ID)
				}
				read, had[r], versions[r.ID] = append(read, r), slices.Collect(x.items(r, false)), r.Version
			}
			if len(read) > 0 {
				seen := read[len(read)-1-rapid.IntRange(0, len(read)-1).Draw(t, "view")]
				d := &call.Decision{ID: seen.ID, State: rapid.SampledFrom(lineStates[1:]).Draw(t, "state"), Seen: seen.Version}
				if x.check(d) == nil {
					d.Effect, _ = x.effectOf(d, uint64(come), noon.Add(time.Duration(come)*time.Second))
					checkSeen(t, x, d, had[seen])
					x.take(&call.Entry{Format: call.Format, Decision: d})
					entries, effects = append(entries, &call.Entry{Format: call.Format, Decision: d, Again: true}), append(effects, d.Effect)
				}
			}
			x.checkAgainst(t, readings[:come], effects)
		}
		other := newDraftIndex(db)
		for _, e := range rapid.Permutation(slices.Concat(entries, entries[:len(entries)/2])).Draw(t, "other order") {
			other.take(e)
		}
		other.checkAgainst(t, readings, effects)
		checkShown(t, other, effects)
	})
}

// checkShown fails unless each decision is in some row's history, wherever its messages have gone since.
func checkShown(t *rapid.T, x *draftIndex, decisions []call.Effect) {
	var history []Past
	for _, r := range x.rows() {
		history = append(history, x.present(r, math.MaxInt, math.MaxInt).History...)
	}
	for _, d := range decisions {
		if !slices.ContainsFunc(history, func(p Past) bool { return p.Decision != nil && p.Decision.At.Equal(d.At) }) {
			t.Fatalf("no row shows %+v", d)
		}
	}
}

// A journal begins in format 4, and goes on in each later one.
func TestEntriesOfAnyFormatSortIntoRowsThatAddUp(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, formats := newDraftIndex(db), []int{format4, format5, call.Format}
		for n, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			if len(formats) > 1 && rapid.IntRange(0, 7).Draw(t, "upgrades") == 7 {
				formats = formats[1:]
			}
			e := entryOf(m)
			e.Format, e.At = formats[0], noon.Add(time.Duration(n)*time.Minute)
			x.take(e)
			if rows := x.rows(); len(rows) > 0 && e.Format != call.Format && rapid.Bool().Draw(t, "decides") {
				d := &call.Decision{ID: rapid.SampledFrom(rows).Draw(t, "row").ID, State: rapid.SampledFrom(lineStates).Draw(t, "state"), Sender: rapid.Bool().Draw(t, "all")}
				x.take(&call.Entry{Format: e.Format, At: e.At, Decision: d})
			}
			x.checkSums(t)
		}
	})
}

// checkSeen fails if a decision that has passed its check names a message that its maker did not see, other than a crowd's repeat.
func checkSeen(t *rapid.T, x *draftIndex, d *call.Decision, seen []scene.Item) {
	for it := range x.items(x.rowByID(hashOf(d.ID)), false) {
		known := func(other scene.Item) bool { return other.Ref == it.Ref || it.Words != 0 && other.Words == it.Words }
		if !slices.ContainsFunc(seen, known) {
			t.Fatalf("%+v covers %+v, which its maker did not see", d, it)
		}
	}
}

func TestTheMemoChangesNoByteOfTheIndex(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	stored := func(x *draftIndex) (all []string) {
		for k := range x.scan(nil, nil, false) {
			if k.Key()[0] != ceilingsTable {
				all = append(all, fmt.Sprintf("%x %x", k.Key(), k.Value()))
			}
		}
		return all
	}
	rapid.Check(t, func(t *rapid.T) {
		helped, plain := newDraftIndex(db), newDraftIndex(db)
		helped.head.Arrivals, plain.head.Arrivals = worthLearning, worthLearning
		for batch := range slices.Chunk(rapid.Permutation(scenetest.Readings(t)).Draw(t, "order"), 2) {
			if rapid.IntRange(0, 4).Draw(t, "restart") == 4 {
				helped.memo = newMemo()
			}
			plain.memo = newMemo()
			plain.memo.threads, plain.memo.stubs = presence{everyThread(), math.MaxUint64}, presence{everyThread(), math.MaxUint64}
			helped.take(entryOf(batch...))
			plain.take(entryOf(batch...))
		}
		if got, want := stored(helped), stored(plain); !slices.Equal(got, want) || len(want) == 0 {
			t.Fatalf("with the memo it has\n%q\nand without\n%q", got, want)
		}
	})
}

var everyThread = sync.OnceValue(func() []uint64 { return slices.Repeat([]uint64{math.MaxUint64}, presenceBits/64) })

// An update reads ahead, sorts and writes on several cores, and skips the looks that it can. The model does none of that.
func TestAnUpdateOnAllCoresWritesWhatAPlainOneDoes(t *testing.T) {
	stored := func(x index) (all []string) {
		for k := range x.scan(nil, nil, false) {
			if k.Key()[0] != ceilingsTable {
				all = append(all, fmt.Sprintf("%x %x", k.Key(), k.Value()))
			}
		}
		return all
	}
	for seed := range 4 {
		db, empty, dice := check(openStore(t.TempDir())), check(openStore(t.TempDir())), rand.New(rand.NewPCG(uint64(seed), 3))
		var deliveries []call.Delivery
		for n := range 150 {
			for _, d := range entryOf(rapid.Custom(scenetest.Readings).Example(1000*seed + n)...).Deliveries {
				d = renamed(d, n)
				if c := d.Calls[0]; c.Says == call.FollowUp && dice.IntN(2) == 0 {
					deliveries = append(deliveries, call.Delivery{Producer: d.Producer, Batch: call.Batch{Stubs: call.Stubs{{Origin: c.Origin, Sender: call.SenderKey(c.Reporter), PleaChance: uint8(n % 3)}}}})
				}
				deliveries = append(deliveries, d)
			}
		}
		dice.Shuffle(len(deliveries), func(i, j int) { deliveries[i], deliveries[j] = deliveries[j], deliveries[i] })
		plain, at, m := newDraftIndex(empty), head{Arrivals: worthLearning}, newMemo()
		plain.head = at
		for some := range slices.Chunk(deliveries, 5*chunk) {
			e := &call.Entry{Format: call.Format, Deliveries: some}
			must(update(db, func(x index) { newSorter(x, &at, m).take(e) }))
			plain.memo = newMemo()
			plain.memo.threads, plain.memo.stubs = presence{everyThread(), math.MaxUint64}, presence{everyThread(), math.MaxUint64}
			plain.take(e)
		}
		if got, want := stored(index{stored: db}), stored(plain.index); !slices.Equal(got, want) || len(deliveries) < 15*chunk {
			t.Errorf("seed %d: the %d keys differ from the model's %d", seed, len(got), len(want))
		}
		must(errors.Join(db.Close(), empty.Close()))
	}
}
