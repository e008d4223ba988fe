package operations

import (
	"errors"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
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
