package carrier

import (
	"maps"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// switchedLog has three reports. The ended operation has counted the first two, and the second goes on for its call.
func switchedLog(t *testing.T) (_ *store.Store, first report.OriginID) {
	log, fire := openLog(t), report.Report{Text: "Fire"}
	must(t, log.SetClock(time.Now().Add(-time.Hour), time.Now(), 0))
	own := log.SaveAll(t.Context(), slices.Repeat([]store.Submission{{Report: &fire}}, 3))
	next, h := operation.ID(time.Now().Add(-time.Minute).UnixMilli()), operation.Handover{Counted: 2, Cut: 2, Sent: 3, Carried: []uint64{2}, NoneAway: true}
	h.Hash, _ = log.Hash(2)
	must(t, log.SetClock(time.Now(), time.Now(), 0))
	reader := store.Reader{Sort: func(*report.Report) (plain store.Sort) { return plain }, House: func(*report.Report) string { return "" }}
	must(t, log.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, reader))
	return log, own[0].Origin
}

func TestACloudletOwnsUpToTheReportsOfAnEndedOperation(t *testing.T) {
	log, first := switchedLog(t)
	all := report.Runs{{First: first, Count: 3}}
	if got, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Own: all}); !log.IsOfAnEndedOperation(1) || !slices.Equal(got.Held, all) {
		t.Errorf("it holds %v, %v", got.Held, err)
	}
}

func TestAnExportSaysWhichReportsCountedInAnEndedOperation(t *testing.T) {
	log, _ := switchedLog(t)
	counts := map[uint64]bool{}
	must(t, Export(t.Context(), log, rules.Default(), func(line *Line) error {
		counts[line.Seq] = rules.Default().Counts(line.Producer, &line.Report)
		return nil
	}))
	if !maps.Equal(counts, map[uint64]bool{2: false, 3: true}) {
		t.Errorf("by their seqs, its lines count so: %v", counts)
	}
}

func TestTheHubIsAskedAboutCopiesFromBeforeASwitchThatHaveYetToLapse(t *testing.T) {
	log, _ := switchedLog(t)
	s := rules.Default().Settings
	operations, _ := log.Operations()
	began := s.EpochOf(operations.Running().ID.Time())
	for n, saved := range []int64{began - 1, began} {
		carry(t, log, uint64(n+1), report.Report{Text: "Fire", LapsesAt: s.End(saved + int64(s.Window) - 1)})
	}
	got, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{})
	if len(got.Doubts) != 1 || got.Doubts[0].Epoch != began-1 || got.Doubts[0].Hash == 0 || got.Doubts[0].Copies.Has(fromP0(2)) || got.Held.Count() != 2 {
		t.Errorf("it answers %+v, %v", got, err)
	}
}
