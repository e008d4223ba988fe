package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// A cloudlet that is away stamps by the old clock. Whichever steps a backup has, the next switch must allow for each, once.
func TestARestoreForgetsNoStepOfTheClock(t *testing.T) {
	for seed := range uint64(3) {
		dice, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		l, made, sum := lt.Open(t, dir), []ledger.ClockCorrection{}, time.Duration(0)
		for n := range int64(3) {
			at, by := lt.During(lt.Epoch+10*n), time.Duration(dice.IntN(20)-4)*time.Minute
			made, sum = append(made, ledger.ClockCorrection{Act: access.Act{By: "Ana", At: at}, To: at.Add(by)}), sum+max(by, 0)
			orFail(t, l.CorrectClock(made[n]))
			reach, trace := l.Reach(), must(ledger.UnpackTrace(must(l.Trace().Pack())))
			dir = t.TempDir()
			l = lt.Open(t, dir)
			for _, backedUp := range made[:dice.IntN(len(made)+1)] {
				orFail(t, l.CorrectClock(backedUp))
			}
			orFail(t, l.Resume(reach, trace, at.Add(time.Hour)))
		}
		if l.ForwardStepsSince(lt.During(lt.Epoch+100)) > 0 {
			t.Errorf("seed %d: a cloudlet that was heard after all that is in doubt", seed)
		}
		l = switched(t, l, dir, ledger.Beginning{Operation: storm})
		if got := l.ForwardStepsSince(time.Time{}); got != sum {
			t.Errorf("seed %d: the clock was put forward by %v, and the ledger says %v", seed, sum, got)
		}
	}
}

// The restored hubs take the cloudlet to be away only since then.
func TestALostStepCountsForACloudletThatIsNotHeardAfterTheRestore(t *testing.T) {
	l, restored, at := lt.Open(t, t.TempDir()), lt.Open(t, t.TempDir()), lt.During(lt.Epoch)
	orFail(t, l.CorrectClock(ledger.ClockCorrection{Act: access.Act{By: "Ana", At: at}, To: at.Add(time.Minute)}))
	orFail(t, restored.Resume(l.Reach(), l.Trace(), at.Add(time.Hour)))
	if got := restored.ForwardStepsSince(at.Add(55 * time.Minute)); got != time.Minute {
		t.Errorf("its clock is taken to be %v behind", got)
	}
}
