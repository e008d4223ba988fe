package carrier

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/store"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACarrierNamesEachAnswerThatMayHaveCountedAReport(t *testing.T) {
	const first = 5_000_000
	log, r := openLog(t), rules.Default()
	var offered []uint64
	for epoch := range int64(3) {
		must(t, log.SetClock(r.Settings.End(first+epoch-1).Add(time.Second), time.Now(), 0))
		_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
		must(t, err)
		hash, _ := log.Hash(log.Head())
		must(t, ranked.NoteOffer(log.Dir(), ranked.Offer{Epoch: first + epoch, Cut: log.Head(), Hash: hash}))
		offered = append(offered, hash)
	}
	carrier, err := store.Open(t.TempDir(), store.WithProducer("p2"))
	must(t, err)
	defer carrier.Close()
	must(t, carrier.SetClock(r.Settings.End(first+100), time.Now(), 0))
	var origins []report.OriginID
	must(t, Export(t.Context(), log, r, func(line *Line) error {
		text, _ := json.Marshal(line)
		line, err := ParseLine(text)
		must(t, err)
		origins = append(origins, line.Origin.ID)
		return carrier.SaveAll(t.Context(), []store.Submission{line.submissionTo(carrier)})[0].Err
	}))
	answer, err := ask(t.Context(), NewHoldings(carrier, rules.Default), holding.Question{})
	must(t, err)
	for i, origin := range origins {
		for cut, hash := range offered {
			named := slices.ContainsFunc(answer.Doubts, func(d holding.Doubt) bool { return d.Copies.Has(origin) && d.Hash == hash && d.Epoch == first+int64(i) })
			if named != (cut >= i) {
				t.Errorf("report %d is in doubt of answer %d: %t", i+1, cut+1, named)
			}
		}
	}
}
