package calls

import (
	"compress/gzip"
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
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

// The fixture has a journal of 400 random messages and their decisions, and the rows that commit 62bce8a made of it.
func TestTheRowsAndDecisionsOfFormat4Stand(t *testing.T) {
	var was struct {
		Journal []*call.Entry
		Rows    []Row
	}
	file := check(os.Open("testdata/format4.json.gz"))
	defer file.Close()
	must(json.NewDecoder(check(gzip.NewReader(file))).Decode(&was))
	d := &desk{book: check(ledger.Open(t.TempDir(), rules.Default())), seq: 1000}
	d.Register = check(Open(t.TempDir(), upgraded{d.book, was.Journal}))
	followed := make(chan error)
	go func() { followed <- d.Follow(t.Context()) }()
	t.Cleanup(func() { must(<-followed); must(d.Close()); must(d.book.Close()) })

	if rows := d.rows(); len(rows) != len(was.Rows) {
		t.Errorf("there are %d rows, and were %d", len(rows), len(was.Rows))
	}
	for _, want := range was.Rows {
		got := check(d.Row(want.ID, math.MaxInt, math.MaxInt))
		if got.AllClear && !want.AllClear {
			t.Errorf("%s has become all clear", want.ID)
		}
		// A reporter at two cloudlets is one sender, with one last word.
		got.LatestText, got.SameSender, got.SenderCalls, got.Cleared, got.AllClear = "", nil, nil, want.Cleared, want.AllClear
		for i := range got.History {
			got.History[i].Corrects, got.History[i].Replaced = false, false // that release did not show them
		}
		if a, b := check(json.Marshal(got)), check(json.Marshal(want)); string(a) != string(b) {
			t.Errorf("got %s\nwant %s", a, b)
		}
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
	again.Key++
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
