package calls

import (
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene/scenetest"
)

// switched returns the next operation's index, from a journal that has been stored.
func (x *draftIndex) switched(db store, choice Choice) (*draftIndex, Unfinished) {
	next, left := newDraftIndex(db), x.unfinished(choice)
	for _, e := range left.Journal(noon) {
		stored := &call.Entry{Format: call.Format}
		must(json.Unmarshal(check(json.Marshal(e)), stored))
		next.take(stored)
	}
	return next, left
}

// asRead gives the rows that are not closed as the API does, but for what leads to other rows.
func (x *draftIndex) asRead() map[string]Row {
	shown := map[string]Row{}
	for _, r := range x.rows() {
		if row := x.present(r, math.MaxInt, math.MaxInt); row.State != call.Closed {
			row.SameSender = nil
			shown[r.ID] = row
		}
	}
	return shown
}

// answersFor lists what some cloudlets are sent of the answers on the rows that are not closed.
func (x *draftIndex) answersFor(rows map[string]Row) (answers []string) {
	isShown := map[string]bool{}
	for _, row := range rows {
		for _, d := range row.Decisions {
			isShown[d.Answer] = d.Answer != ""
		}
	}
	for _, cloudlet := range []string{"p1", "p2", "carrier"} {
		for _, reply := range x.nextPost(cloudlet, call.Held{}, math.MaxInt, noon).Replies {
			if isShown[reply.Text] {
				answers = append(answers, fmt.Sprint(cloudlet, reply.Text, reply.To))
			}
		}
	}
	slices.Sort(answers)
	return answers
}

func (x *draftIndex) decideAtRandom(t *rapid.T, n uint64) {
	rows := x.rows()
	if len(rows) == 0 {
		return
	}
	r := rapid.SampledFrom(rows).Draw(t, "row")
	d := &call.Decision{ID: r.ID, State: rapid.SampledFrom([]call.State{call.Closed, call.Closed, call.Acknowledged, call.Open}).Draw(t, "state"), By: "lee"}
	if answer := (&call.Answer{Text: fmt.Sprint("answer ", n)}); rapid.Bool().Draw(t, "says more") && x.address(answer, r) == nil {
		d.Answer, d.Owner, d.Note = answer, new(fmt.Sprint("boat ", n)), "a note"
	}
	switch rapid.SampledFrom([]string{"commander", "commander", "note", "ticket", "ticket and note"}).Draw(t, "maker") {
	case "note":
		d = &call.Decision{ID: r.ID, Note: "a note", By: "program", Blind: true}
	case "ticket":
		d = &call.Decision{ID: r.ID, Ticket: new("T1"), By: "program", Blind: true}
	case "ticket and note":
		d = &call.Decision{ID: r.ID, Ticket: new("T2"), Note: "a note", By: "program", Blind: true}
	}
	d.Effect, _ = x.effectOf(d, 1000+n, noon.Add(time.Duration(n)*time.Second))
	x.take(&call.Entry{Format: call.Format, Decision: d})
}

func TestEachRowThatIsNotClosedIsTheSameAfterASwitch(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, ids := newDraftIndex(db), map[string]bool{}
		for n, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			m.Seq %= 20 // Its cloudlet has lost a disk.
			x.take(entryOf(m))
			for _, r := range x.rows() {
				ids[r.ID] = true
			}
			if rapid.Bool().Draw(t, "decides") {
				x.decideAtRandom(t, uint64(n))
			}
			if rapid.IntRange(0, 5).Draw(t, "switches") > 0 {
				continue
			}
			next, left := x.switched(db, Choice{})
			next.checkSums(t)
			before, after := x.asRead(), next.asRead()
			for id, row := range before {
				if !reflect.DeepEqual(row, after[id]) {
					t.Fatalf("%s was\n%s\nand is\n%s", id, check(json.Marshal(row)), check(json.Marshal(after[id])))
				}
			}
			if changed := left.changedIn(next.index); len(after) != len(before) || changed != nil {
				t.Fatalf("%d rows have become %d, and the check names %v", len(before), len(after), changed)
			}
			for id := range ids {
				was, is := x.rowByID(hashOf(id)), next.rowByID(hashOf(id))
				if was != nil && was.State() != call.Closed && (is == nil || is.ID != was.ID || x.needsCommander(was) != next.needsCommander(is)) {
					t.Fatalf("%s led to %s, which needed a commander (%t), and leads to %+v", id, was.ID, x.needsCommander(was), is)
				}
			}
			if was, is := x.answersFor(before), next.answersFor(after); !slices.Equal(was, is) {
				t.Fatalf("the answers were %q, and are %q", was, is)
			}
			x = next
		}
	})
}

func (x *draftIndex) plead(seq, boot uint64, reporter, house string) *row {
	c := call.Call{Seq: seq, Origin: report.OriginID{Producer: "p1", Boot: boot, Counter: seq}, Received: noon.Add(time.Duration(boot*100+seq) * time.Second), Reporter: reporter, Text: "help"}
	c.Key, c.House, c.Place = call.KeyOf(c.Origin), house, house
	x.take(&call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{c}, Through: call.Mark{Seq: seq}}}}})
	return x.rowWith(call.Ref{Key: c.Key})
}

func (x *draftIndex) close(r *row) {
	d := &call.Decision{ID: r.ID, State: call.Closed}
	d.Effect, _ = x.effectOf(d, r.number(), noon.Add(time.Hour))
	x.take(&call.Entry{Format: call.Format, Decision: d})
}

func TestASendersClosedRowStaysBehindIfNoOpenOneNeedsIt(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.close(x.plead(1, 1, "desk", "#1 oak"))
	open := x.plead(2, 1, "desk", "#40 elm")
	if next, _ := x.switched(db, Choice{}); len(next.rows()) != 1 || next.rows()[0].ID != open.ID {
		t.Errorf("the next operation has %+v", next.rows())
	}
}

func TestANewDisksCallsTakeNoIDOfAnEndedOperation(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	open, closed := x.plead(2, 1, "ana", "#1 oak"), x.plead(3, 1, "ben", "#2 oak")
	x.close(closed)
	x.plead(1, 2, "cleo", "#3 oak")
	for range 2 {
		x, _ = x.switched(db, Choice{})
	}
	if second, third := x.plead(2, 2, "dee", "#4 oak"), x.plead(3, 2, "eve", "#5 oak"); second.ID == open.ID || third.ID == closed.ID {
		t.Errorf("%s and %s are given out again", second.ID, third.ID)
	}
}

func TestALongThreadsRowsAreTheSameAfterASwitch(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x, e := newDraftIndex(db), &call.Entry{Format: call.Format, Deliveries: []call.Delivery{{Producer: "p1"}}}
	for n := range uint64(fullThread + 1) { // The last repeats the first, but is in another thread.
		c := call.Call{Seq: n + 1, Key: n + 1, Received: noon.Add(time.Duration(n) * time.Second), Reporter: "desk", Text: "help"}
		c.House = fmt.Sprintf("#%d oak", n%fullThread)
		e.Deliveries[0].Calls = append(e.Deliveries[0].Calls, c)
	}
	x.take(e)
	x.close(x.rowWith(call.Ref{Key: 7}))
	if changed, err := x.unfinished(Choice{}).Changed(); changed != nil || err != nil {
		t.Errorf("%v have changed: %v", changed, err)
	}
}

func TestTheCheckOfASwitchNamesARowThatWouldChange(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	ana, ben := x.plead(1, 1, "ana", "#1 oak"), x.plead(2, 1, "ben", "#2 oak")
	x.plead(3, 1, "cleo", "#3 oak")
	left := x.unfinished(Choice{})
	left.loads[0][1].Place = ""
	left.loads[0] = left.loads[0][1:]
	if changed := check(left.Changed()); !slices.Equal(changed, []string{ana.ID, ben.ID}) {
		t.Errorf("it names %v", changed)
	}
}

func TestADrillLeavesAllButItsRealSendersRows(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	first := x.plead(1, 1, "ana", "#1 oak")
	x.plead(2, 1, "actor", "#2 oak")
	second := x.plead(3, 1, "ana", "#40 elm")
	next, _ := x.switched(db, Choice{IsReal: func(_ string, c *call.Call) bool { return c.Seq == 3 }})
	if rows := next.asRead(); len(rows) != 2 || rows[first.ID].ID == "" || rows[second.ID].ID == "" {
		t.Errorf("the storm has %+v", rows)
	}
}

func TestACarriedRowsVersionIsDoubtedOnlyAfterARestore(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	x.plead(1, 1, "ana", "#1 oak")
	x.plead(2, 1, "ana", "#1 oak")
	for _, afterRestore := range []bool{false, true} {
		next, left := newDraftIndex(db), x.unfinished(Choice{})
		if afterRestore {
			left.OfABackup()
		}
		for _, e := range left.Journal(noon) {
			e.Format, e.Restored = call.Format, noon.Add(time.Hour)
			next.take(e)
		}
		if r := next.rows()[0]; r.Version != 2 || (r.Retold != 0) != afterRestore {
			t.Errorf("after a restore (%t), the row is %+v", afterRestore, r)
		}
	}
}

// A refusal would hold up a storm's start, so the check must also pass for what earlier releases and cut-off sites have left.
func TestNoJournalHasASwitchRefused(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		x, formats := newDraftIndex(db), []int{format4, format5, format6, 7, 8, call.Format}
		for n, m := range rapid.Permutation(scenetest.Readings(t)).Draw(t, "order") {
			formats = formats[min(rapid.SampledFrom([]int{0, 0, 0, 1, 5}).Draw(t, "upgrades"), len(formats)-1):]
			e := entryOf(m)
			if e.Format, e.At = formats[0], noon.Add(time.Duration(n)*time.Minute); e.Format > format6 && rapid.Bool().Draw(t, "is quoted") {
				e.Quotes, e.Deliveries = []*call.Quote{call.QuoteOf(m.Producer, m.Call)}, nil
			}
			x.take(e)
			if rows := x.rows(); len(rows) > 0 && rapid.Bool().Draw(t, "decides") {
				d := &call.Decision{ID: rapid.SampledFrom(rows).Draw(t, "row").ID, State: rapid.SampledFrom([]call.State{call.Closed, call.Acknowledged, call.Open}).Draw(t, "state")}
				if e.Format > format6 {
					d.Site = rapid.SampledFrom([]string{"", "p1"}).Draw(t, "site")
				}
				if e.Format >= format6 {
					d.Effect, _ = x.effectOf(d, uint64(1000+n), e.At)
				}
				x.take(&call.Entry{Format: e.Format, At: e.At, Decision: d, Again: d.Site != ""})
			}
		}
		next, left := x.switched(db, Choice{})
		if changed := left.changedIn(next.index); changed != nil {
			t.Fatalf("%v would change: %s was\n%+v\nand is\n%+v", changed, changed[0], x.rowByID(hashOf(changed[0])), next.rowByID(hashOf(changed[0])))
		}
	})
}
