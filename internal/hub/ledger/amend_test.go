package ledger_test

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/geo"
)

func meshOf(t *testing.T, cloudlets int, whole int64) *ledger.Ledger {
	l := lt.Open(t, t.TempDir())
	var mesh []config.Enrolled
	for i := range cloudlets {
		terminal := config.Terminal{ID: "dish", Kbps: 128, Cloudlets: cloudlets, BudgetBytes: whole}
		mesh = append(mesh, config.Enrolled{ID: fmt.Sprint("p", i), PublicKey: fmt.Sprint(i, " key"), Uplink: config.Uplink{Kbps: 64, BudgetBytes: 20_000, Terminal: terminal}})
	}
	must(0, l.Adopt(mesh))
	return l
}

// The model is each cloudlet's own idea of its budget, which changes only when it hears.
func TestAMeshStaysWithinItsTerminalWhoeverHasHeard(t *testing.T) {
	const whole = 70_000
	rapid.Check(t, func(rt *rapid.T) {
		l := meshOf(t, 3, whole)
		defer l.Close()
		obeys, heard := []int64{20_000, 20_000, 20_000}, make([]int64, 3)
		for range 12 {
			i := rapid.IntRange(0, 2).Draw(rt, "cloudlet")
			m := l.Fleet()[i]
			switch rapid.IntRange(0, 2).Draw(rt, "what") {
			case 0:
				m.BudgetBytes = rapid.Int64Range(2, 45).Draw(rt, "budget") * 1000
				_, _ = l.Amend(ledger.Amendment{Cloudlet: m.ID, Act: access.Act{By: "ops", At: lt.During(1)}, Uplink: &m.Uplink}) // Some are refused.
			case 1:
				if obeys[i] = m.BudgetBytes; m.Amended != nil {
					heard[i] = m.Amended.Serial
				}
			case 2:
				must(0, l.Settle(ledger.Settlement{Cloudlet: m.ID, PublicKey: m.PublicKey, Serial: heard[i], At: lt.During(1)}))
			}
			var most int64
			for i, m := range l.Fleet() {
				most += max(obeys[i], m.BudgetBytes)
			}
			if most > whole {
				rt.Fatalf("the cloudlets obey %v, and the hubs %+v", obeys, l.Fleet())
			}
		}
	})
}

func TestTheRulesMoveACloudletOnlyOnceItHasMovedItself(t *testing.T) {
	l, site := meshOf(t, 1, 20_000), new(geo.FromDegrees(30, -91))
	m := must(l.Amend(ledger.Amendment{Cloudlet: "p0", Act: access.Act{By: "ops", At: lt.During(1)}, Name: new("Truck 4"), Site: site}))
	word := ledger.Settlement{Cloudlet: "p0", PublicKey: m.PublicKey, Serial: m.Amended.Serial, Site: site, At: lt.During(2)}
	stale, stranger := word, word
	stale.Serial, stranger.PublicKey = word.Serial-1, "an earlier key"
	for _, s := range []ledger.Settlement{stale, stranger, word} {
		must(0, l.Settle(s))
		if m, _ = l.Member("p0"); m.Amended.Pending == (s == word) || (m.Site != nil && *m.Site == *site) != (s == word) {
			t.Errorf("after %+v it is at %v, with %+v", s, m.Site, m.Amended)
		}
	}
	restored := meshOf(t, 1, 20_000)
	must(0, restored.Reincarnate(l.Reach(), lt.During(3)))
	if got, _ := restored.Member("p0"); got.Name != "Truck 4" || *got.Site != *site || *got.Amended != *m.Amended {
		t.Errorf("a restore brings back %+v", got)
	}
}
