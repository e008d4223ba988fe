package matchmaker

import (
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
)

func TestTheNextLeaderSeeksARetiredCloudletsCorrections(t *testing.T) {
	l, now := ledgertest.Open(t, t.TempDir()), func() time.Time { return ledgertest.During(ledgertest.Epoch) }
	if err := l.Adopt([]config.Enrolled{{ID: "p0", PublicKey: "0"}, {ID: "p1", PublicKey: "1"}}); err != nil {
		t.Fatal(err)
	}
	first, target := New(l, now), roaming.Ref{Key: roaming.Key{1}}
	withdrawal := report.OriginID{Producer: "p1", Boot: 7, Counter: 1}
	first.board.Post("p1", []roaming.Claim{{Version: roaming.Ref{Origin: withdrawal}, Corrects: target, Standing: report.Origin{ID: withdrawal}, Seeks: true}}, now())
	retirement := ledger.Retirement{Cloudlet: "p1"}
	retirement.By, retirement.At = "ops", ledgertest.During(ledgertest.Epoch+1)
	if _, err := l.Retire(retirement); err != nil {
		t.Fatal(err)
	}
	first.bequeath()
	if news, _ := New(l, now).board.Next("p0", roaming.Cursor{}); !slices.Equal(news.Sought, target.Names()) {
		t.Errorf("the next leader seeks %v", news.Sought)
	}
}

func TestEachCloudletHearsTheOthersLatestEndingsOnce(t *testing.T) {
	var b bulletin
	var want, got []roaming.Ending
	for n := range uint32(keptEndings + 10) {
		e, from := roaming.Ending{Words: n}, []string{"p0", "p1"}[n%2]
		if b.add(from, []roaming.Ending{e, e}, time.Unix(int64(n), 0)); from == "p1" && n >= 10 {
			want = append(want, e)
		}
	}
	for some, told := b.after(0, "p0"); len(some) > 0; some, told = b.after(told, "p0") {
		got = append(got, some...)
	}
	if !slices.Equal(got, want) {
		t.Errorf("p0 hears %d endings; want %d", len(got), len(want))
	}
}

func TestACloudletThatWasAwayHearsEveryEndingThatStillMatters(t *testing.T) {
	const all, stale = 2 * keptEndings, 100
	l := ledgertest.Open(t, t.TempDir())
	b, start := &New(l, time.Now).bulletin, time.Unix(0, 0)
	settings := l.FirstRules().Settings
	for n := range uint32(all) {
		at := start
		if n >= stale {
			at = start.Add(2*time.Duration(settings.Window)*settings.Epoch() + time.Duration(n))
		}
		b.add("p1", []roaming.Ending{{Words: n}}, at)
	}
	heard := 0
	for some, told := b.after(0, "p0"); len(some) > 0; some, told = b.after(told, "p0") {
		heard += len(some)
	}
	if heard != all-stale {
		t.Errorf("p0 hears %d endings; want %d", heard, all-stale)
	}
}

func TestTheSmallestBudgetCarriesSeveralPacketsOfClaimsInAnEpoch(t *testing.T) {
	const fiveClaims = 700
	m, thin := Matchmaker{epoch: time.Minute}, &link{uplink: func() config.Uplink { return config.Uplink{BudgetBytes: 12_000} }}
	if packets := m.epoch / m.pause(thin, fiveClaims); packets != 3 {
		t.Errorf("it carries %d", packets)
	}
}

func TestOnlyTheBudgetHoldsUpABacklogOfEndings(t *testing.T) {
	m, l := &Matchmaker{epoch: time.Minute}, &link{uplink: func() config.Uplink { return config.Uplink{BudgetBytes: 1 << 20} }}
	if full, last := m.endingsGap(l, roaming.EndingsAtOnce, 2000), m.endingsGap(l, 1, 40); full > 3*time.Second || last != time.Minute {
		t.Errorf("a full message is followed after %v, and the last after %v", full, last)
	}
}
