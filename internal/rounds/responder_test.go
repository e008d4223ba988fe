package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// newTask puts a question to a new cloudlet.
func newTask(t *testing.T, q message.Question) (*Responder, *Task) {
	r := NewResponder("p", NewLibrary(), rules.Default(), Sets{}, nil)
	r.Hello(message.Hello{})
	got, err := r.Receive(q.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return r, got.Task
}

// windowOf has a vote from each reporter.
func windowOf(reporters ...uint64) *tally.Window {
	window := &tally.Window{Cuts: ranking.Cuts{Cut: uint64(len(reporters))}}
	for i, reporter := range reporters {
		window.Votes = append(window.Votes, tally.Vote{Seq: uint64(i + 1), Reporter: reporter})
	}
	return window
}

// The cut can pass between a look at the clock and a look at the log.
func TestVotesCountedAheadButAfterTheCutAreLeftOut(t *testing.T) {
	r, task := newTask(t, message.Question{Sums: &bounds.Request{}})
	r.Prepare(task, windowOf(1, 2, 3), Member{Kbps: 64}, time.Second)
	if got := r.count(task, windowOf(1, 2)).All.Reports; got != 2 {
		t.Errorf("%d reports are counted, of 2 before the cut", got)
	}
}

func TestTheHubCountsOnlyReportersThatItCanTellApart(t *testing.T) {
	for other, whole := range map[uint64]bool{7: true, 8: true, 1<<32 | 7: false} {
		r, task := newTask(t, message.Question{Sample: &message.Sample{At: tally.Final, Stride: 1, Limit: 9}})
		if r.sample(task, windowOf(7, other)).Whole != whole {
			t.Errorf("the votes of reporters 7 and %#x should be whole: %v", other, whole)
		}
	}
}

func TestAQuietCloudletSendsAFewVotesAheadAtItsEarlyLook(t *testing.T) {
	for _, c := range []struct {
		votes, secondsEarlier int
		want                  bool
	}{{3, 0, true}, {2, 0, false}, {3, 1, false}} {
		r, task := newTask(t, message.Question{Fetch: &message.Fetch{At: tally.Final, Standing: true, Most: 100}})
		window := windowOf([]uint64{1, 2, 3}[:c.votes]...)
		window.Cuts.Earlier = make([]uint64, task.Rules.Settings.Window)
		ahead, urgent := r.Prepare(task, window, Member{Kbps: 512}, task.earlyLook+time.Duration(c.secondsEarlier)*time.Second)
		supply, err := r.codec(task).DecodeSupply(r.Answer(task, window, 0))
		if err != nil || urgent || (ahead != nil) != c.want || (len(supply.Runs) == 0) != c.want {
			t.Errorf("%+v: %d bytes went ahead, and the affirmation is %+v: %v", c, len(ahead), supply, err)
		}
	}
}
