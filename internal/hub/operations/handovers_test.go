package operations

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
)

func TestOnlyACloudletThatHasMissedAStepOfTheClockIsInDoubtByIt(t *testing.T) {
	const step = 10 * time.Minute
	l, steppedAt := lt.Open(t, t.TempDir()), lt.During(lt.Epoch)
	err := l.Adopt([]config.Enrolled{{ID: "linked"}, {ID: "away"}})
	if err = errors.Join(err, l.CorrectClock(ledger.ClockCorrection{Act: access.Act{By: "Ana", At: steppedAt}, To: steppedAt.Add(step)})); err != nil {
		t.Fatal(err)
	}
	e := lt.Next(l, lt.Epoch+3)
	e.Ranking.Complete = false
	e.Ranking.Producers, e.Ranking.Missing = []ranking.Producer{{ID: "linked"}}, []ranking.Missing{{ID: "away", Since: steppedAt.Add(-time.Minute)}}
	lt.Commit(t, l, e)
	if all := (&Service{Ledger: l}).handovers(calls.Unfinished{}, lt.During(lt.Epoch+4)); all["away"].Drift < step || all["linked"].Drift != 0 {
		t.Errorf("the handovers are %+v", all)
	}
}

// However many steps and switches a cloudlet misses, each end of a drill leaves in doubt at least as much as its clock is behind.
// A real operation ends that, or one spare cloudlet would keep every later drill in doubt.
func TestAnAwayCloudletIsInDoubtByAllTheStepsThatItHasMissed(t *testing.T) {
	for seed := range uint64(12) {
		dice, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		l := lt.Open(t, dir)
		err := errors.Join(l.Adopt([]config.Enrolled{{ID: "linked"}, {ID: "away"}}), l.MarkDrill(lt.During(lt.Epoch)))
		epoch, behind := int64(lt.Epoch), time.Duration(0)
		for switches := 0; switches < 5 && err == nil; switches++ {
			missingSince := lt.During(epoch) // Each operation's rankings begin that anew.
			isAfterTheStorm := switches == 4
			for range dice.IntN(3) * min(4-switches, 1) {
				step := time.Duration(dice.IntN(250)-20) * time.Second
				err = errors.Join(err, l.CorrectClock(ledger.ClockCorrection{Act: access.Act{By: "Ana", At: lt.During(epoch)}, To: lt.During(epoch).Add(step)}))
				epoch, behind = epoch+1, behind+step
			}
			epoch += 3
			e := lt.Next(l, epoch)
			e.Ranking.Complete = false
			e.Ranking.Producers, e.Ranking.Missing = []ranking.Producer{{ID: "linked"}}, []ranking.Missing{{ID: "away", Since: missingSince}}
			lt.Commit(t, l, e)
			epoch++
			b := (&Service{Ledger: l}).beginning(calls.Unfinished{}, operation.Request{Name: fmt.Sprint("number ", switches), Drill: switches != 2, By: "Ana"}, lt.During(epoch))
			isCovered := b.Handovers["away"].Drift >= behind && b.Operation.Drift >= behind
			if switches < 3 && !isCovered || isAfterTheStorm && b.Operation.Drift > time.Second || b.Handovers["linked"].Drift != 0 {
				t.Fatalf("seed %d: at switch %d the clock is %v behind, and the handovers are %+v", seed, switches, behind, b.Handovers)
			}
			b.CallsSeen = l.CallEntries()
			err = errors.Join(err, l.Begin(b), l.Close())
			l, epoch = lt.Open(t, dir), epoch+3
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
