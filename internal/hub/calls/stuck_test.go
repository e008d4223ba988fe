package calls

import (
	"errors"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// hung is a journal whose disk takes no write until the test ends.
type hung struct {
	*ledger.Ledger
	over <-chan struct{}
}

func (j hung) AddCalls(*call.Entry) (uint64, error) {
	<-j.over
	return 0, errors.New("the disk hangs")
}

func TestCallsThatWaitAreCountedWhileTheLedgerHangs(t *testing.T) {
	book := check(ledger.Open(t.TempDir(), rules.Default()))
	r := check(Open(t.TempDir(), hung{book, t.Context().Done()}))
	c, ran := NewCollector(r, time.Now, nil), make(chan error)
	go func() { ran <- c.Run(t.Context()) }()
	t.Cleanup(func() { must(errors.Join(<-ran, r.Close(), book.Close())) })
	defer time.AfterFunc(time.Minute, func() { panic("the calls that wait are not counted") }).Stop()
	for _, calls := range []int{3, 5, 0} {
		c.Waiting("p1", calls)
		for _, waiting := r.Counts(); waiting["p1"] != calls; _, waiting = r.Counts() {
			time.Sleep(time.Millisecond)
		}
		if r.HasMoreAt("p1") != (calls > 0) || r.HasMoreAt("p2") {
			t.Errorf("with %d waiting at p1, the register is wrong about who has more", calls)
		}
	}
}

func TestAnIndexThatHangsSaysSo(t *testing.T) {
	journal := slowStart{check(ledger.Open(t.TempDir(), rules.Default())), make(chan struct{})}
	r, followed := check(Open(t.TempDir(), journal)), make(chan error)
	go func() { followed <- r.Follow(t.Context()) }()
	t.Cleanup(func() { must(errors.Join(<-followed, r.Close(), journal.Close())) })
	check(journal.AddCalls(&call.Entry{}))
	for r.takingSince.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	r.takingSince.Store(new(time.Now().Add(-time.Minute)))
	if r.Stuck() == nil {
		t.Error("it has hung for a minute, and says nothing")
	}
	close(journal.pass)
	for r.Stuck() != nil {
		time.Sleep(time.Millisecond)
	}
}
