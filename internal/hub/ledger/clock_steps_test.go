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
		l = switched(t, l, dir, ledger.Beginning{Operation: storm})
		if got := l.ForwardStepsSince(time.Time{}); got != sum {
			t.Errorf("seed %d: the clock was put forward by %v, and the ledger says %v", seed, sum, got)
		}
	}
}
