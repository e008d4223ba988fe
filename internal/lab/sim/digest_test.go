package sim

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"crest/internal/base/contain"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// garbled counts the copies that the tests have spoilt on purpose.
var garbled atomic.Uint64

// A copy that is wrongly taken for spoilt changes no ranking, so only this shows it.
func TestMain(m *testing.M) {
	code := m.Run()
	if count, first := contain.Caught(); count > garbled.Load() {
		code = 1
		fmt.Printf("FAIL: %d panics were contained, of which the tests caused %d. The first is %v\n", count, garbled.Load(), first)
	}
	os.Exit(code)
}

// The votes that one cloudlet sends at one learning cut all name one reporter. Run holds every ranking to the centralized computation.
func TestACopyOfVotesThatDiffersFromItsCloudletsIsNeverCounted(t *testing.T) {
	t.Parallel()
	for _, failsOver := range []bool{false, true} {
		s := thin(t, 4)
		first, _ := s.span()
		if failsOver {
			s.Standby, s.Failovers = true, append(s.Failovers, s.Rules.Settings.End(first+2))
		}
		spoilt := ""
		s.Garble = func(id string, task *rounds.Task, window *tally.Window) {
			if spoilt != "" || !task.IsStanding() || task.Epoch != first+2 || task.At() != tally.Early || window.Cuts.LearnCut < window.Cuts.Earlier[0]+20 {
				return
			}
			spoilt, window.Votes = id, slices.Clone(window.Votes)
			for i := range window.Votes {
				window.Votes[i].Reporter = 1
			}
		}
		if garbled.Add(1); failsOver {
			garbled.Add(1) // The understudy finds it too.
		}
		ranked := inEpoch(s, mustRun(t, s), 2)[0]
		if spoilt == "" || !ranked.Complete {
			t.Errorf("the votes of %q were spoilt, and the ranking lacks %v after %v", spoilt, ranked.Missing, delay(ranked))
		}
		t.Logf("it took %v: %s", delay(ranked), ranked.Effort.Timeline())
	}
}
