package alarm

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestHeldCallsTravelAndComeOnce(t *testing.T) {
	d := newBoard(newBench(t))
	must(0, d.Log.Suspend(t.Context(), store.Holding))
	first := ticks("ana", trapped, "1")
	first.ID = "a"
	d.save(says("ben", "the power is out", ""), first)
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	held := NewHeld(ctx, d.Options)
	watching.Go(func() { held.WatchHeld(ctx) })
	fixed := ticks("ana", "We are trapped at 12 Elm Street", "")
	fixed.ID, fixed.CorrectsID = "b", "a"
	d.save(fixed, says("ana", "hurry", ""), report.Report{Danger: true, Contact: "2"})
	const want = "ope|12 Elm Street|1|3, ope||2|1"
	for link, messages := newTap(ctx, held, d.cursor), 0; messages < 4; {
		batch := link.next()
		d.commit(batch)
		messages += len(batch.Calls)
	}
	if rows := d.rows(); len(rows) != 2 || rows[0].Seq+rows[1].Seq != 0 || d.cursor.Marks[0].Seq != 0 {
		t.Errorf("while they are held the rows are %s, and the cursor %+v", summary(rows), d.cursor)
	}
	stop()
	watching.Wait()
	must(0, d.Log.Resume(t.Context()))
	if rows := d.settle(); summary(rows) != want || rows[0].Seq != 3 {
		t.Errorf("once they have seqs the rows are %+v", rows)
	}
}

// failing is a log whose first reports cannot be read for a time.
type failing struct {
	*store.Store
	through atomic.Uint64
}

func (f *failing) Scan(after, through uint64, fn func(store.Saved) error) error {
	if after < f.through.Load() {
		return errors.New("input/output error")
	}
	return f.Store.Scan(after, through, fn)
}

func TestAReadErrorLosesNoLaterWord(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("ana", trapped, ""))
	d.settle()
	d.restart()
	log := &failing{Store: d.Log}
	log.through.Store(1)
	d.alarm.reports = log
	d.save(says("ana", "18 Example Lane", ""), ticks("ben", trapped, "2"))
	batch := d.next()
	if d.commit(batch); len(batch.Calls) != 1 || batch.Through.Seq != 2 {
		t.Errorf("during the fault came %+v", batch)
	}
	log.through.Store(0)
	if got := summary(d.settle()); got != "ope|18 Example Lane||2, ope||2|1" {
		t.Error("after it the rows are", got)
	}
}

// hold saves some later words while the log holds them for its mirror, and commits them as they then travel.
func (d *board) hold(reports ...report.Report) {
	d.restart()
	must(0, d.Log.Suspend(d.Context(), store.Holding))
	d.save(reports...)
	ctx, stop := context.WithTimeout(d.Context(), time.Minute)
	defer stop()
	held := NewHeld(ctx, d.Options)
	for link, messages := newTap(ctx, held, d.cursor), 0; messages < len(reports); {
		batch := link.next()
		d.commit(batch)
		messages += len(batch.Calls)
	}
}

func TestAHeldCallSaysHowLongItHasWaited(t *testing.T) {
	const cut = 50 * time.Millisecond
	d := newBoard(newBench(t))
	must(0, d.Log.Suspend(t.Context(), store.Holding))
	began := time.Now()
	d.save(ticks("ana", trapped, ""))
	held := NewHeld(t.Context(), d.Options)
	time.Sleep(cut)
	sent := newTap(t.Context(), held, d.cursor).next().Calls[0]
	if sent.Waited < cut || sent.Waited > time.Since(began) {
		t.Error("it has waited for", sent.Waited)
	}
}

// A cloudlet with a new disk lacks the call while its mirror is down, so it cannot tell that the danger is over.
func TestAHeldAllClearMarksItsRowOnceTheLogIsBack(t *testing.T) {
	d, logged := newBoard(newBench(t)), from(2, call.AllClear, rescued)
	held := logged
	held.Seq, held.Says = 0, call.FollowUp
	d.deliver("p1", from(1, call.Danger, trapped), held)
	must(0, d.decide(d.rows()[0], call.Acknowledged))
	if d.deliver("p1", logged, held); summary(d.rows()) != "ack|||2 clear" {
		t.Error("the rows are", summary(d.rows()))
	}
}
