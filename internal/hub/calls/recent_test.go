package calls

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sync"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/rules"
)

// slowStart is a journal whose first entry takes a quarter of an hour.
type slowStart struct {
	*ledger.Ledger
	pass chan struct{}
}

func (j slowStart) CallEntry(n uint64) (*call.Entry, error) {
	if n == 1 {
		<-j.pass
	}
	return j.Ledger.CallEntry(n)
}

type pipe struct{ out, in chan []byte }

func (p pipe) SendDispatch(msg []byte, _ bool) error { p.out <- msg; return nil }

func (p pipe) PendingDispatches() int { return 0 }

func (p pipe) ReceiveDispatch(ctx context.Context) ([]byte, error) {
	select {
	case msg := <-p.in:
		return msg, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p pipe) HandleDispatches(f func([]byte, error)) {
	go func() {
		for msg := range p.in {
			f(msg, nil)
		}
	}()
}

// collect has a new leader take these batches from p1, and returns the cursor that it gave.
func (d *desk) collect(batches ...*call.Batch) (cursor *call.Cursor) {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var codec call.Codec
	c, up, down := NewCollector(d.Register, time.Now, nil), make(chan []byte, 9), make(chan []byte, 9)
	c.Uplink = leastUplink
	running.Go(func() { must(c.Run(ctx)) })
	c.Meet(ctx, "p1", dispatch.NewAsker(ctx, pipe{down, up}))
	dispatch.Serve(ctx, pipe{up, down}, func(_ context.Context, question []byte, s dispatch.Stream) error {
		cursor = check(call.DecodeCursor(question))
		check(s.Send(codec.Encode(&call.Frame{Standing: &call.Standing{}})))
		for _, b := range batches {
			check(s.Send(codec.Encode(&call.Frame{Batch: b, Confirm: true})))
			<-s.Notes()
			must(d.CatchUp(ctx, time.Minute))
		}
		stop()
		return nil
	}, nil)
	running.Wait()
	stop()
	return cursor
}

// batch has one household's call, so many times.
func (d *desk) batch(times int) *call.Batch {
	c := d.from(fmt.Sprint("house-", d.seq), int64(d.seq)*500)
	b := &call.Batch{Through: call.Mark{Seq: c.Seq, Hash: 7}}
	for range times {
		b.Calls = append(b.Calls, c)
	}
	return b
}

func TestNewCallsDoNotWaitForAnIndexThatIsDerivedAgain(t *testing.T) {
	ledgerDir, dir := t.TempDir(), t.TempDir()
	d := openDesk(t, ledgerDir, t.TempDir())
	d.collect(d.batch(cursorsEvery), d.batch(1), d.batch(cursorsEvery), d.batch(1))
	before := d.collect()
	d.stop()

	journal := slowStart{check(ledger.Open(ledgerDir, rules.Default())), make(chan struct{})}
	d.Register = check(Open(dir, journal))
	ctx, cancel := context.WithCancel(t.Context())
	followed := make(chan error)
	go func() { followed <- d.Follow(ctx) }()
	if cursor := d.collect(d.batch(1)); !reflect.DeepEqual(cursor, before) {
		t.Errorf("the cursor is %+v, and was %+v", cursor, before)
	}
	board := d.board()
	if counts, _ := d.Counts(); board != "5 ope 1/1, 4 ope 1/1" || !counts.Partial {
		t.Errorf("meanwhile the board is %s, with %+v", board, counts)
	}
	_, err := d.Row("C-p1-1", 9, 9)
	if refusal := d.Decide(ctx, call.Decision{ID: "C-p1-5", State: call.Closed, By: "ops"}, noon); !errors.Is(err, ErrBehind) || !errors.Is(refusal, ErrBehind) {
		t.Errorf("an earlier row gave %v, and a decision %v", err, refusal)
	}
	_, whole, err := d.Recalls() // The earlier calls may have some, and a leader that was told of none would not look again.
	if !errors.Is(err, ErrBehind) {
		t.Errorf("the denials of the recent calls pass for all: %v", err)
	}

	close(journal.pass)
	if !t.Failed() {
		<-whole
	}
	for d.shown() != d.Register {
		time.Sleep(10 * time.Millisecond)
	}
	if got := d.board(); got != "5 ope 1/1, 4 ope 1/1, 3 ope 1/1, 2 ope 1/1, 1 ope 1/1" {
		t.Error("then the board is", got)
	}
	cancel()
	must(errors.Join(<-followed, d.Close(), journal.Close()))
	if files := check(os.ReadDir(dir)); len(files) != 1 {
		t.Error("the folder holds", files)
	}
}
