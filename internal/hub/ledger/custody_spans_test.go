package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// In every epoch, a report that nobody has carried counts at its own cloudlet, or else no ranking may list that cloudlet.
// Once it has said which of the copies it has, every epoch may list it.
func TestNoRankingListsACloudletWhoseUncarriedReportsCountNowhere(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		l := lt.Open(t, t.TempDir())
		defer l.Close()
		var all []ledger.Custody
		var uncarried []*report.Report
		for i, isCarried := range rapid.SliceOfN(rapid.Bool(), 3, 6).Draw(rt, "carried") {
			id := report.OriginID{Producer: "p1", Boot: 7, Counter: uint64(i + 1)}
			if isCarried {
				all = append(all, ledger.Custody{Run: report.Run{First: id, Count: 1}})
			} else {
				uncarried = append(uncarried, &report.Report{Origin: report.Origin{ID: id}})
			}
		}
		for i, state := range rapid.SliceOfN(rapid.SampledFrom([]string{"away", "faded", "back"}), 1, 3).Draw(rt, "states") {
			now, has := lt.Epoch+int64(i), rapid.IntRange(0, len(all)).Draw(rt, "has")
			for n := range all {
				switch c := &all[n]; {
				case state != "back":
					c.Home, c.Carrier, c.Moving = ledger.HomeAway, map[string]string{"away": "p0"}[state], false
				case n < has:
					c.Home, c.Carrier, c.Moving, c.BackIn = ledger.HomeHasThem, "", false, min(c.BackIn, now)
				default:
					c.Home, c.Carrier, c.Moving, c.BackIn = ledger.HomeLacksThem, "p0", true, ledger.NotBack
				}
			}
			must(0, l.SetCustody(all, lt.During(now)))
			lt.Commit(t, l, lt.Next(l, now, "Fire"))
			for epoch := int64(lt.Epoch); epoch <= now; epoch++ {
				r := l.RulesFor(epoch)
				losesSome := slices.ContainsFunc(uncarried, func(own *report.Report) bool { return !r.Counts("p1", own) })
				if isLeftOut := slices.Contains(r.Spanned(), "p1"); isLeftOut != losesSome || isLeftOut && state == "back" {
					rt.Fatalf("epoch %d of %d has the rules %+v", epoch-lt.Epoch, i, r.Carried)
				}
				if revision := lt.Next(l, epoch, "Fire"); losesSome {
					revision.Ranking.Producers = append(revision.Ranking.Producers, ranking.Producer{ID: "p1"})
					if err := l.Commit(revision); !errors.Is(err, ledger.ErrStale) {
						rt.Fatalf("a revision with that cloudlet gives %v", err)
					}
				}
			}
		}
	})
}
