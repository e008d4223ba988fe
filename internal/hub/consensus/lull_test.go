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
		accepts := true
		check := func(what string, last, committed uint64, wantHeld time.Duration, wantSent bool) {
			began, sent, reply := time.Now(), false, new(raft.AppendEntriesResponse)
			err := l.pace("h1", &raft.AppendEntriesRequest{Term: 2, PrevLogEntry: last, LeaderCommitIndex: committed}, reply, func() error {
				sent, reply.Success = true, accepts
				return nil
			})
			if held := time.Since(began); err != nil || held != wantHeld || sent != wantSent || reply.Success != accepts {
				t.Errorf("%s is held for %v; sent: %t; the reply is %+v, %v", what, held, sent, reply, err)
			}
		}
		l.end(7)
		check("the first", 7, 6, 0, true)
		check("one before the commit", 7, 6, 0, true)
		check("the commit", 7, 7, 0, true)
		check("a repeat", 7, 7, longestLull, true)
		accepts = false
		check("a repeat to a hub that has lost its log", 7, 7, longestLull, true)
		accepts = true
		check("the one after a refusal", 7, 7, 0, true)
		time.AfterFunc(time.Millisecond, func() { l.end(8) })
		check("one that an entry overtakes", 7, 7, time.Millisecond, false)
		check("that entry's commit", 8, 8, 0, true)
		l.suspend()
		check("one in a handover", 8, 8, 0, true)
	})
}
