package calls

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
)

// upgraded is a ledger whose first entries are an earlier release's.
type upgraded struct {
	*ledger.Ledger
	old []*call.Entry
}

func (u upgraded) AddCalls(e *call.Entry) (uint64, error) {
	n, err := u.Ledger.AddCalls(e)
	return n + uint64(len(u.old)), err
}

func (u upgraded) CallEntries() uint64 { return u.Ledger.CallEntries() + uint64(len(u.old)) }

func (u upgraded) CallEntry(n uint64) (*call.Entry, error) {
	if n <= uint64(len(u.old)) {
		return u.old[n-1], nil
	}
	return u.Ledger.CallEntry(n - uint64(len(u.old)))
}

// fixture is a journal of random messages and decisions, and the rows that the sorter of an earlier release made of it.
type fixture struct {
	Journal []*call.Entry
	Rows    []Row
	Counts  Counts
}

func readFixture(name string) (was fixture) {
	file := check(os.Open("testdata/" + name + ".json.gz"))
	defer file.Close()
	must(json.NewDecoder(check(gzip.NewReader(file))).Decode(&was))
	return was
}

func upgradedDesk(t *testing.T, name string) (d *desk, was fixture) {
	was = readFixture(name)
	d = &desk{book: check(ledger.Open(t.TempDir(), rules.Default())), seq: 1000}
	d.Register = check(Open(t.TempDir(), upgraded{d.book, was.Journal}))
	followed := make(chan error)
	go func() { followed <- d.Follow(t.Context()) }()
	t.Cleanup(func() { must(<-followed); must(d.Close()); must(d.book.Close()) })
	return d, was
}

// kept is what an upgrade must leave as it is.
func kept(row Row) string {
	return string(check(json.Marshal([]any{row.ID, row.State, row.Calls, row.Crowd, row.Flood, row.Follows, row.Decision})))
}

// keepsHistory reports whether a row has every message and decision that it had. It may show a correction that only another row did.
func keepsHistory(got, want Row) bool {
	return !slices.ContainsFunc(want.History, func(was Past) bool {
		return !slices.ContainsFunc(got.History, func(p Past) bool {
			if p.Message != nil && was.Message != nil && want.Follows != "" && p.Location == nil { // it was shown at its sender's call
				p.Message = new(*p.Message)
				p.Location, p.PrecisionM = was.Location, was.PrecisionM
			}
			return reflect.DeepEqual(p.Message, was.Message) && p.More == was.More && reflect.DeepEqual(p.Decision, was.Decision)
		})
	})
}

// differences holds the rows to those of a fixture.
func (d *desk) differences(was fixture) (err error) {
	if rows := d.rows(); len(rows) != len(was.Rows) {
		err = fmt.Errorf("there are %d rows, and were %d", len(rows), len(was.Rows))
	}
	for _, want := range was.Rows {
		got := check(d.Row(want.ID, math.MaxInt, math.MaxInt))
		for _, id := range got.SameSender { // a second withdrawal of one word is now only in the row that the word heads
			if follower := check(d.Row(id, math.MaxInt, math.MaxInt)); follower.Follows == got.ID {
				got.History = append(got.History, slices.DeleteFunc(follower.History, func(p Past) bool { return p.Says != "taken-back" })...)
			}
		}
		if a, b := kept(got), kept(want); a != b || !keepsHistory(got, want) {
			err = errors.Join(err, fmt.Errorf("got %s with %d in its history, want %s with %d", a, len(got.History), b, len(want.History)))
		}
		if lost := got.Location == nil && want.Location != nil || got.Name == "" && want.Name != ""; lost && want.Reporters == 1 {
			err = errors.Join(err, fmt.Errorf("%s has lost its place", want.ID))
		}
		if got.AllClear && !want.AllClear {
			err = errors.Join(err, fmt.Errorf("%s has become all clear", want.ID))
		}
	}
	return err
}

// The fixtures are of commit 068a042. In the first, one cloudlet's messages come up to 100 minutes late.
func TestTheRowsAndDecisionsOfFormat5Stand(t *testing.T) {
	for _, name := range []string{"format5", "format4-then-5"} {
		if d, was := upgradedDesk(t, name); d.differences(was) != nil {
			t.Errorf("%s: %v", name, d.differences(was))
		}
	}
	// That release also showed one correction in a row that lacked the word which it corrects. Its own row has it.
	d, was := upgradedDesk(t, "format5-close-all")
	shared := &was.Rows[slices.IndexFunc(was.Rows, func(row Row) bool { return row.ID == "C-p1-482" })]
	shared.History = slices.DeleteFunc(shared.History, func(p Past) bool { return p.Message != nil && p.Seq == 650 })
	if err := d.differences(was); err != nil {
		t.Error(err)
	}
}

// The fixtures are of commits 2a105fa and 2664c3bb: random conversations of 120 phones, forms and SMS senders at two cloudlets, with random decisions.
func TestTheRowsAndDecisionsOfFormats6And7Stand(t *testing.T) {
	for _, name := range []string{"format6", "format7"} {
		d, was := upgradedDesk(t, name)
		if err := d.differences(was); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, want := range was.Rows {
			got := check(d.Row(want.ID, math.MaxInt, math.MaxInt))
			if got.Name != want.Name || got.Owner != want.Owner || got.AllClear != want.AllClear || got.Version != want.Version || got.LatestText != want.LatestText {
				t.Errorf("%s: got %+v, want %+v", name, got, want)
			}
		}
	}
}

// Each release's reader has missed pleas that this one finds.
func TestACloudletLooksBackOverWhatAnyEarlierReleaseHasRead(t *testing.T) {
	for format, earlier := range map[int]uint64{format6: 9, format6 + 1: 9, call.Format: 0} {
		x := newDraftIndex(newDesk(t).db)
		x.take(&call.Entry{Format: format, Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Through: call.Mark{Seq: 9}}}}})
		if got := x.cursor("p1").Earlier; got != earlier {
			t.Errorf("after an entry of format %d, it looks back from %d", format, got)
		}
	}
}

// A hub that lags may store an old entry only after its upgrade, and must still seal the same files as the others.
func TestAnOldEntryIsStoredAgainInTheSameBytes(t *testing.T) {
	file := check(os.Open("testdata/format7.json.gz"))
	defer file.Close()
	var stored struct{ Journal []json.RawMessage }
	must(json.NewDecoder(check(gzip.NewReader(file))).Decode(&stored))
	for _, text := range stored.Journal {
		var e call.Entry
		if must(json.Unmarshal(text, &e)); string(check(json.Marshal(&e))) != string(text) {
			t.Fatalf("%s comes back as %s", text, check(json.Marshal(&e)))
		}
	}
}

func TestAnOldDecisionIsRefusedOnlyIfItWasOvertaken(t *testing.T) {
	const format7 = 7
	for name, c := range map[string]struct {
		message, colleague bool
		refused            bool
	}{"nothing comes between": {}, "a message does": {message: true, refused: true}, "a colleague does": {colleague: true, refused: true}} {
		d := newDesk(t)
		x, made := newDraftIndex(d.db), noon.Add(time.Hour)
		deliver := func(text string, at time.Time) {
			e := entryOf(scene.Message{Producer: "p1", Call: d.says("ana", call.Danger, text, "12 elm")})
			e.Format, e.At = format7, at
			x.take(e)
		}
		deliver("we are trapped", noon)
		deliver("hurry", noon)
		// Its release had given the row a lower version than today's rules do.
		ours := &call.Decision{ID: "C-p1-1", State: call.Acknowledged, Seen: 1, Owner: new("boat 3")}
		ours.Effect, _ = x.effectOf(ours, 1, made)
		if c.message {
			deliver("the roof is going", made)
		}
		if c.colleague {
			theirs := &call.Decision{ID: "C-p1-1", State: call.Acknowledged, Seen: 2, Owner: new("boat 7")}
			theirs.Effect, _ = x.effectOf(theirs, 2, made)
			x.take(&call.Entry{Format: format7, Decision: theirs})
		}
		if x.take(&call.Entry{Format: format7, Decision: ours}); x.rows()[0].has(1) == c.refused {
			t.Errorf("if %s, the row is %+v", name, x.rows()[0])
		}
	}
}

// The fixture is of commit 62bce8a.
func TestTheRowsAndDecisionsOfFormat4Stand(t *testing.T) {
	d, was := upgradedDesk(t, "format4")
	if err := d.differences(was); err != nil {
		t.Error(err)
	}

	// A caller of then writes again, and a call of then comes again under another key.
	closed := was.Rows[slices.IndexFunc(was.Rows, func(row Row) bool {
		return row.State == call.Closed && row.Reporters == 1 && row.Version == 2 && row.Producer == "p1" && strings.HasPrefix(row.Reporter, "phone")
	})]
	var again call.Call
	for _, e := range was.Journal {
		if len(e.Deliveries) > 0 && e.Deliveries[0].Calls[0].Seq == closed.Seq {
			again = e.Deliveries[0].Calls[0]
		}
	}
	word := d.from(closed.Reporter, 0, func(c *call.Call) { c.Says, c.Corrects = call.FollowUp, again.Key })
	again.Key = again.OldKey("p1", again.Seq)
	d.deliver(again, word)
	if rows, row := d.rows(), check(d.Row(closed.ID, 9, 9)); len(rows) != len(was.Rows) || row.State != call.Open || row.Version != 3 {
		t.Errorf("there are %d rows, and hers is %+v", len(rows), row)
	}
}

// slowUpgrade is a journal whose first entry cannot be read until it is let go.
type slowUpgrade struct {
	upgraded
	letGo chan struct{}
}

func (j slowUpgrade) CallEntry(n uint64) (*call.Entry, error) {
	if n == 1 {
		<-j.letGo
	}
	return j.upgraded.CallEntry(n)
}

func TestACloudletIsAskedToReadAgainWhileTheIndexIsDerived(t *testing.T) {
	book, read := check(ledger.Open(t.TempDir(), rules.Default())), call.Mark{Seq: 5, Hash: 6}
	cursor := call.Cursor{}
	cursor.Marks[0] = read
	withCursors := &call.Entry{Cursors: map[string]call.Cursor{"p1": cursor}}
	journal := slowUpgrade{upgraded{book, []*call.Entry{{}, {}, withCursors, {}, withCursors}}, make(chan struct{})}
	r, followed := check(Open(t.TempDir(), journal)), make(chan error)
	go func() { followed <- r.Follow(t.Context()) }()
	t.Cleanup(func() { close(journal.letGo); must(<-followed); must(r.Close()); must(book.Close()) })
	must(r.CatchUp(t.Context(), time.Minute))
	must(r.view(func(x index) error { cursor = *x.cursor("p1"); return nil }))
	if counts, _ := r.Counts(); !counts.Partial || cursor.Reread != read {
		t.Errorf("the counts are %+v, and the cursor %+v", counts, cursor)
	}
}
