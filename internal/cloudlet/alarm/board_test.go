package alarm

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// journal is a ledger's calls, in memory.
type journal struct {
	mu      sync.Mutex
	entries []*call.Entry
	changed chan struct{}
}

func (j *journal) AddCalls(e *call.Entry) (uint64, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e.Format = call.Format
	close(j.changed)
	j.entries, j.changed = append(j.entries, e), make(chan struct{})
	return uint64(len(j.entries)), nil
}

func (j *journal) RebornAt() time.Time { return time.Time{} }

func (j *journal) CallEntries() uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	return uint64(len(j.entries))
}

func (j *journal) CallEntry(n uint64) (*call.Entry, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.entries[n-1], nil
}

func (j *journal) Changed() <-chan struct{} {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.changed
}

// board is a bench whose hub sorts what it commits into rows.
type board struct {
	*bench
	journal *journal
	hub     *calls.Register
	sent    int
}

func newBoard(b *bench) *board {
	d := &board{bench: b, journal: &journal{changed: make(chan struct{})}}
	d.hub = must(calls.Open(b.TempDir(), d.journal))
	followed := make(chan error)
	go func() { followed <- d.hub.Follow(b.Context()) }()
	b.Cleanup(func() { must(0, <-followed); must(0, d.hub.Close()) })
	return d
}

func (d *board) commit(batch *call.Batch) {
	d.cursor.Advance(batch)
	batch.Stamp(time.Now())
	must(d.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: d.Producer, Batch: *batch}}}))
}

// neighbour returns another cloudlet of the same hub.
func (d *board) neighbour() *board {
	return &board{bench: newBenchAt(d.T, "p2"), journal: d.journal, hub: d.hub}
}

// export returns the first reports of the log, as they are carried to another cloudlet.
func (b *bench) export(through uint64) (reports []report.Report) {
	for seq := range through {
		reports = append(reports, must(b.Log.Get(seq+1)).Report)
	}
	return reports
}

// setClock has the cloudlet hear that the hubs' time is so far from now.
func (b *bench) setClock(ahead time.Duration) {
	must(0, b.Log.SetClock(time.Now().Add(ahead), time.Now(), time.Millisecond))
}

// relink ends the link, and keeps the process.
func (d *board) relink() { d.linked = false }

// settle returns the rows, the first call's first, once the hub has all that the cloudlet will send.
func (d *board) settle() []calls.Row {
	d.sent++
	d.save(report.Report{Danger: true, Text: fmt.Sprint("sentinel ", d.sent)})
	for d.cursor.Marks[0].Seq < d.Log.Head() {
		d.commit(d.next())
	}
	return d.rows()
}

func (d *board) rows() []calls.Row {
	must(0, d.hub.CatchUp(context.Background(), time.Minute))
	rows, _, err := d.hub.Page(calls.Query{States: []call.State{call.Open, call.Acknowledged, call.Closed}, Limit: math.MaxInt, History: math.MaxInt})
	must(0, err)
	slices.SortStableFunc(rows, func(a, b calls.Row) int { return firstSeq(a) - firstSeq(b) })
	return slices.DeleteFunc(rows, func(row calls.Row) bool { return strings.HasPrefix(row.Text, "sentinel") })
}

func (d *board) decide(row calls.Row, state call.State) error {
	return d.hub.Decide(d.Context(), call.Decision{ID: row.ID, State: state, By: "ops", Seen: row.Version}, time.Now())
}

// summary gives each row's state, place, contact and number of messages.
func summary(rows []calls.Row) string {
	var lines []string
	for _, row := range rows {
		messages := len(slices.DeleteFunc(slices.Clone(row.History), func(p calls.Past) bool { return p.Message == nil }))
		lines = append(lines, fmt.Sprintf("%.3s|%s|%s|%d%s", row.State, row.Name, row.Contact, messages, map[bool]string{true: " clear"}[row.AllClear]))
	}
	return strings.Join(lines, ", ")
}

// firstSeq is that of a row's oldest message of its own.
func firstSeq(row calls.Row) (seq int) {
	for _, p := range row.History {
		if p.Message != nil && !p.FiledElsewhere {
			seq = int(p.Seq)
		}
	}
	return seq
}
