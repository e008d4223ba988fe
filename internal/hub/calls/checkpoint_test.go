package calls

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

// newcomer is the journal of a hub that lacks the first entries, for as long as lack is set.
type newcomer struct {
	*ledger.Ledger
	lack atomic.Pointer[error]
}

const lackedEntries = 20

func (j *newcomer) CallEntry(n uint64) (*call.Entry, error) {
	if lack := j.lack.Load(); lack != nil && n <= lackedEntries {
		return nil, *lack
	}
	return j.Ledger.CallEntry(n)
}

// withHistory returns a hub with 20 calls, and one more after the cursors, and another hub that has only the last.
func withHistory(t *testing.T, lack error, prepare func(old, fresh *Register)) (old, fresh *desk, _ *newcomer) {
	old = openDesk(t, t.TempDir(), t.TempDir())
	t.Cleanup(old.stop)
	for i := range int64(lackedEntries + 1) {
		if i == lackedEntries {
			check(old.book.AddCalls(&call.Entry{Cursors: map[string]call.Cursor{"p1": {}}}))
		}
		old.deliver(old.from(fmt.Sprint("house-", i), i*500))
	}
	old.rows()
	journal := &newcomer{Ledger: old.book}
	journal.lack.Store(&lack)
	fresh = &desk{Register: check(Open(t.TempDir(), journal))}
	prepare(old.Register, fresh.Register)
	followed := make(chan error)
	go func() { followed <- fresh.Follow(t.Context()) }()
	t.Cleanup(func() { must(errors.Join(<-followed, fresh.Close())) })
	return old, fresh, journal
}

func (d *desk) awaitHistory(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for must(d.CatchUp(ctx, time.Minute)); d.shown() != d.Register || d.blank.Load(); time.Sleep(5 * time.Millisecond) {
		must(ctx.Err())
	}
}

func TestANewHubTakesTheRowsOfAnotherWithoutTheirEntries(t *testing.T) {
	old, fresh, _ := withHistory(t, ranking.ErrFetching, overLine(t, peers.Line{IsFar: func() bool { return false }}))
	fresh.awaitHistory(t)
	old.deliver(old.from("house-0", 0))
	if counts, _ := fresh.Counts(); counts.Partial || !reflect.DeepEqual(old.rows(), fresh.rows()) {
		t.Errorf("it shows %s, with %+v", fresh.board(), counts)
	}
}

func TestADamagedCheckpointIsPassedOver(t *testing.T) {
	old, fresh, journal := withHistory(t, ranking.ErrFetching, func(old, fresh *Register) {
		must(os.CopyFS(fresh.givenPath(), os.DirFS(check(old.Checkpoint()).Dir)))
		table := check(filepath.Glob(fresh.givenPath() + "/*.sst"))[0]
		data := check(os.ReadFile(table))
		data[len(data)/2] ^= 1
		must(os.WriteFile(table, data, 0o600))
	})
	if board := fresh.board(); board != "21 ope 1/1" {
		t.Error("meanwhile it shows", board)
	}
	if _, err := fresh.Checkpoint(); !errors.Is(err, ErrBehind) {
		t.Errorf("a checkpoint of part of the calls gives %v", err)
	}
	journal.lack.Store(nil)
	if fresh.awaitHistory(t); !reflect.DeepEqual(old.rows(), fresh.rows()) {
		t.Error("then it shows", fresh.board())
	}
}

func TestLostEntriesAreCountedAndStopNothingUntilTheyAreBack(t *testing.T) {
	old, fresh, journal := withHistory(t, ranking.ErrUnreadable, func(_, _ *Register) {})
	fresh.awaitHistory(t)
	must(fresh.Decide(t.Context(), call.Decision{ID: "C-p1-21", State: call.Closed, By: "ops"}, noon))
	if fresh.board() != "21 clo 1/1" || fresh.Lost() != lackedEntries {
		t.Errorf("it shows %s, and lacks %d entries", fresh.board(), fresh.Lost())
	}
	for journal.lack.Store(nil); fresh.Lost() > 0 || fresh.blank.Load(); time.Sleep(100 * time.Millisecond) {
		old.deliver()
	}
	if !reflect.DeepEqual(old.rows(), fresh.rows()) {
		t.Error("then it shows", fresh.board())
	}
}

func TestABackupsRowsBringBackTheCallsOfLostEntries(t *testing.T) {
	old, fresh, _ := withHistory(t, ranking.ErrGivenUp, func(old, fresh *Register) {
		must(os.CopyFS(fresh.givenPath(), os.DirFS(check(old.Checkpoint()).Dir)))
	})
	if fresh.awaitHistory(t); !reflect.DeepEqual(old.rows(), fresh.rows()) || fresh.Lost() > 0 {
		t.Error("it shows", fresh.board())
	}
}
