package rounds

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/fork"
	"crest/internal/rounds/message"
)

// p2 loses the second of two reports, which have both left the window by the time that p1 is away.
func TestARevisionNamesNoCutOfALogThatWasGivenUp(t *testing.T) {
	const whileP1IsAway = 25
	f := newIdleFleet(t, 3)
	f.config.Votes = f.ledger
	f.reportAt("p1", 25*time.Second, 35*time.Second, 255*time.Second)
	f.votes["p2"] = f.votes["p1"][:2]
	greet := func(starts fork.Chain) {
		f.hangUp("p2")
		f.responders["p2"].ForgetLog()
		f.must(f.Receive("p2", f.responders["p2"].Hello(message.Hello{Log: 1, Starts: starts}), f.clock))
	}
	greet(firstBranch)
	f.runUntil(245 * time.Second)
	f.hangUp("p1")
	f.runUntil(301 * time.Second)

	cutAt := f.cutAt
	f.cutAt = func(id string, at time.Time) uint64 {
		if id == "p2" {
			return min(cutAt(id, at), 1)
		}
		return cutAt(id, at)
	}
	f.ledger.AcceptLoss("p2")
	f.SetMarks(f.ledger.Marks())
	greet(firstBranch.Then(fork.Start{Number: 2, Nonce: 22, After: 1}))
	f.runUntil(331 * time.Second)
	f.succeed(332 * time.Second)
	f.call("p0")
	f.call("p1")
	f.runUntil(401 * time.Second)
	var wrong error
	if r := f.newest(whileP1IsAway); r.Revision > 1 && counts(r, "p2") {
		wrong = fmt.Errorf("a revision counts the log that was given up: %v", r.Producers)
	}
	knownbug.Always(t, "revision-names-a-lost-cut", wrong)
}
