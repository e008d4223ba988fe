package carrier

import (
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACloudletOwnsUpToTheReportsOfAnEndedOperation(t *testing.T) {
	log, fire := openLog(t), report.Report{Text: "Fire"}
	must(t, log.SetClock(time.Now().Add(-time.Hour), time.Now(), 0))
	own := log.SaveAll(t.Context(), slices.Repeat([]store.Submission{{Report: &fire}}, 3))
	next, h := operation.ID(time.Now().Add(-time.Minute).UnixMilli()), operation.Handover{Counted: 2, Cut: 2, Sent: 3, NoneAway: true}
	h.Hash, _ = log.Hash(2)
	must(t, log.SetClock(time.Now(), time.Now(), 0))
	reader := store.Reader{Sort: func(*report.Report) (plain store.Sort) { return plain }, House: func(*report.Report) string { return "" }}
	must(t, log.Follow(t.Context(), operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}, reader))
	all := report.Runs{{First: own[0].Origin, Count: 3}}
	if got, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Own: all}); !log.IsOfAnEndedOperation(1) || !slices.Equal(got.Held, all) {
		t.Errorf("it holds %v, %v", got.Held, err)
	}
}
