package carrier

import (
	"encoding/json"
	"testing"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACountedReportLapsesJustAsItLeavesTheWindow(t *testing.T) {
	log, r := openLog(t), rules.Default()
	const first = 5_000_000
	must(t, log.SetClock(r.Settings.End(first-1).Add(time.Second), time.Now(), 0))
	_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
	must(t, err)
	for age := 1; age <= r.Settings.Window; age++ {
		must(t, log.SetClock(r.Settings.End(first+int64(age)-1).Add(time.Second), time.Now(), 0))
		must(t, ranked.Note(log.Dir(), log, 0, 1))
		must(t, Export(t.Context(), log, r, func(line *Line) error {
			if line.Lapsed != (age == r.Settings.Window) {
				t.Errorf("after %d epochs it has lapsed: %t", age, line.Lapsed)
			}
			return nil
		}))
	}
}

func TestACountedReportLapsesWhileItsExportIsOnTheWay(t *testing.T) {
	log, r := openLog(t), rules.Default()
	const first = 5_000_000
	must(t, log.SetClock(r.Settings.End(first-1).Add(time.Second), time.Now(), 0))
	log.SaveAll(t.Context(), []store.Submission{{Report: &report.Report{Text: "counted"}}, {Report: &report.Report{Text: "not counted"}}})
	must(t, ranked.Note(log.Dir(), log, 0, 1))
	for _, age := range []int{r.Settings.Window - 1, r.Settings.Window} {
		to := openLog(t)
		must(t, to.SetClock(r.Settings.End(first+int64(age)-1).Add(time.Second), time.Now(), 0))
		must(t, Export(t.Context(), log, r, func(line *Line) error {
			if got := line.submissionTo(to).Report.CountedElsewhere; got != (age == r.Settings.Window && line.Seq == 1) {
				t.Errorf("after %d epochs, %q has lapsed: %t", age, line.Text, got)
			}
			return nil
		}))
	}
}

// The first report is known to have counted, the next three may have, and the last cannot have.
func TestACopyLapsesWithItsOriginalAfterAnyNumberOfImports(t *testing.T) {
	const first = 5_000_000
	r := rules.Default()
	open := func(id string) *store.Store {
		log, err := store.Open(t.TempDir(), store.WithProducer(id))
		must(t, err)
		t.Cleanup(func() { log.Close() })
		return log
	}
	enter := func(log *store.Store, epoch int64) {
		must(t, log.SetClock(r.Settings.End(epoch-1).Add(time.Second), time.Now(), 0))
	}
	home := open("p0")
	for epoch := range int64(5) {
		enter(home, first+epoch)
		_, _, err := home.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
		must(t, err)
	}
	must(t, ranked.Note(home.Dir(), home, 0, 1))
	from, carriers := home, []*store.Store{open("p1"), open("p2")}
	for _, to := range carriers {
		enter(to, first+4)
		must(t, Export(t.Context(), from, r, func(line *Line) error {
			text, _ := json.Marshal(line)
			line, err := ParseLine(text)
			must(t, err)
			return to.SaveAll(t.Context(), []store.Submission{line.submissionTo(to)})[0].Err
		}))
		from = to
	}
	hash, _ := home.Hash(2)
	for _, log := range carriers {
		idle, counting := NewHoldings(log, rules.Default), *r
		before, _ := ask(t.Context(), idle, holding.Question{})
		counting.Carried = []rules.Carried{{Run: before.Held[0], CountedBy: log.Producer()}}
		enter(log, first+int64(r.Settings.Window)+1)
		got, err := ask(t.Context(), idle, holding.Question{})
		if before.Held.Count() != 5 || got.Held.Count() != 4 || len(got.Doubts) != 1 || got.Doubts[0].Epoch != first+1 || got.Doubts[0].Hash != hash {
			t.Errorf("%s tells of %+v, and then of %+v: %v", log.Producer(), before, got, err)
		}
		if got, _ := ask(t.Context(), NewHoldings(log, func() *rules.Rules { return &counting }), holding.Question{}); got.Held.Count() != 5 {
			t.Errorf("%s gives up copies while it counts them: %+v", log.Producer(), got)
		}
	}
}

func TestAnExportNamesTheCutOfARevisionThatMayHaveCountedItsReports(t *testing.T) {
	const first = 5_000_000
	log, r := openLog(t), rules.Default()
	r.Settings.Window = 4
	for epoch := range int64(9) {
		must(t, log.SetClock(r.Settings.End(first+epoch-1).Add(time.Second), time.Now(), 0))
		_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
		must(t, err)
	}
	hash, _ := log.Hash(8)
	must(t, ranked.NoteOffer(log.Dir(), ranked.Offer{Epoch: first + 8, Cut: 9, Hash: hash})) // of another log
	must(t, ranked.NoteOffer(log.Dir(), ranked.Offer{Epoch: first + 7, Cut: 8, Hash: hash}))
	must(t, Export(t.Context(), log, r, func(line *Line) error {
		if hadHalfItsValue := line.Seq >= 6 && line.Seq <= 8; (line.LapsesIf == hash) != hadHalfItsValue {
			t.Errorf("report %d lapses if a ranking has %d, and the revision has %d", line.Seq, line.LapsesIf, hash)
		}
		return nil
	}))
}
