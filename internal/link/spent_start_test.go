package link

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
)

// cloneOnASpentBudget fills a cloudlet's link, restarts it, which takes its reserve, and then copies it.
func (r *rig) cloneOnASpentBudget(ports ...int) *site {
	s := r.add(64, 12_000, satellite(64, 0))
	r.startHub()
	up, _ := s.connect(3 * time.Second)
	must(0, up.Send(junk(1, 700))) // These bytes are the first to come free.
	time.Sleep(100 * time.Second)
	must(0, up.Send(junk(2, 100_000)))
	time.Sleep(20 * time.Second)
	s.restart(hubPort, hubPort+1, hubPort+2)
	go s.stayLinked(r.t.Context())
	time.Sleep(time.Minute)
	clone := s.startCloneAt(ports...)
	go clone.stayLinked(r.t.Context())
	return clone
}

func TestAProcessThatStartsOnASpentBudgetCallsEveryHubOnceItCan(t *testing.T) {
	for leader := range 3 {
		simulateAs(t, fmt.Sprint("the leader is at place ", leader), daily, func(t *testing.T, r *rig) {
			clone := r.cloneOnASpentBudget(slices.Insert([]int{hubPort + 1, hubPort + 2}, leader, hubPort)...)
			defer clone.dialer.Close()
			for clone.dialer.account.Left() < 4*helloCost {
				time.Sleep(time.Second)
			}
			if oneRound := clone.dialer.keepAlive() + 7*time.Second; !r.findsClone(oneRound) {
				t.Errorf("the leader has not heard it within %v of its having room", oneRound)
			}
		})
	}
}

func TestACloneIsFoundThoughItsOriginalHasSpentTheReserve(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		clone := r.cloneOnASpentBudget(hubPort, hubPort+1, hubPort+2)
		defer clone.dialer.Close()
		var wrong error
		if !r.findsClone(10 * time.Second) {
			wrong = errors.New("the hub has not noticed the clone")
		}
		knownbug.Always(t, "clone-on-a-spent-budget", wrong)
	})
}
