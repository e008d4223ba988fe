package carrier

import (
	"testing"
	"time"

	"crest/internal/cloudlet/votes"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// The carrier links some epochs after the import, and loses its link again before each ranking but the last.
func TestACopyWithoutAReporterCountsOnceAtOverHalfItsValue(t *testing.T) {
	const first = 5_000_000
	r := rules.Default()
	r.Carried = []rules.Carried{{Run: report.Run{First: fromP0(1), Count: 2}, CountedBy: "p1"}}
	s, reader := r.Settings, tally.NewReader(r)
	for _, links := range [][]int64{{0}, {2}, {3}, {5}, {6}, {3, 6}, {5, 8, 20}} {
		log := openLog(t)
		must(t, log.SetClock(s.End(first-1).Add(time.Second), time.Now(), 0))
		carry(t, log, 1, report.Report{Text: "Fire at Heron Market"})
		carry(t, log, 2, report.Report{Text: "Fire at Heron Market"})
		var epoch int64
		for _, after := range links {
			epoch = first + after
			must(t, log.SetClock(s.End(epoch-1).Add(time.Second), time.Now(), 0))
			_, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{r.Carried[0].Run}, Epoch: epoch})
			must(t, err)
		}
		must(t, log.SetClock(s.End(epoch).Add(time.Second), time.Now(), 0))
		cuts := tally.CutsOf(r, epoch, func(at time.Time) uint64 {
			cut, err := log.CutAt(t.Context(), at)
			must(t, err)
			return cut
		})
		window, err := votes.New(log, "p1", nil).Window(reader, cuts, tally.Final)
		must(t, err)
		values := map[uint64]uint64{}
		for vote, value := range window.Newest(tally.Final) {
			values[vote.Reporter] = max(values[vote.Reporter], value)
		}
		for _, value := range values {
			if 2*value <= uint64(s.Window) {
				t.Errorf("with links after %v epochs, a copy has the value %d of %d", links, value, s.Window)
			}
		}
		if len(values) != 2 {
			t.Errorf("with links after %v epochs, two copies are %d reporters", links, len(values))
		}
	}
}
