package carrier

import (
	"testing"
	"time"

	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestANewDiskTellsWhenAReportThatCameBackHasLapsed(t *testing.T) {
	log, r := openLog(t), rules.Default()
	line, err := ParseLine([]byte(`{"text": "Fire", "crest_origin": {"id": "p1:0000000000000007:1", "latest": "2027-01-05T10:03:00Z"}}`))
	must(t, err)
	s := r.Settings
	last := s.EpochOf(line.Origin.Latest) + int64(s.Window) - 1
	line.LapsesAt = s.End(last)
	must(t, log.SetClock(s.End(last-1).Add(time.Second), time.Now(), 0))
	_, _, err = log.Save(t.Context(), line.submissionTo(log).Report, nil)
	must(t, err)
	h, own := NewHoldings(log, rules.Default), holding.Question{Own: report.Runs{{First: line.Origin.ID, Count: 1}}}
	for lapsed := range 2 {
		must(t, log.SetClock(s.End(last-1+int64(lapsed)).Add(time.Second), time.Now(), 0))
		if got, err := ask(t.Context(), h, own); got.Held.Count() != 1 || len(got.Doubts) != lapsed {
			t.Errorf("with %d lapsed it answers %+v, %v", lapsed, got, err)
		}
	}
}
