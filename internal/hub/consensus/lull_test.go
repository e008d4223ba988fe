package consensus

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
)

func TestOnlyARequestThatTellsNothingIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lull
		check := func(what string, last, committed uint64, takes, want time.Duration) {
			began := time.Now()
			l.pace("h1", &raft.AppendEntriesRequest{Term: 2, PrevLogEntry: last, LeaderCommitIndex: committed}, func() bool {
				if held := time.Since(began); held != want {
					t.Errorf("%s is held for %v, want %v", what, held, want)
				}
				time.Sleep(takes)
				return true
			})
		}
		check("the first", 7, 6, 0, 0)
		check("one before a commit", 7, 6, 0, 0)
		check("the commit", 7, 7, 0, 0)
		check("a repeat", 7, 7, time.Second, longestLull)
		check("a repeat to a far hub", 7, 7, 0, 0)
		time.AfterFunc(time.Millisecond, func() { l.interrupt() })
		check("one before a proposal", 7, 7, 0, time.Millisecond)
		check("one during a proposal", 7, 7, 0, 0)
	})
}
