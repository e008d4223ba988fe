package carrier

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/holding"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestACopyWithoutAReporterIsNeverTwiceInTheWindow(t *testing.T) {
	log, settings := openLog(t), rules.Default().Settings
	const first = 5_000_000
	must(t, log.SetClock(settings.End(first-1).Add(time.Second), time.Now(), 0))
	carry(t, log, 1, report.Report{Text: "Fire"})
	must(t, log.SetClock(settings.End(first+2).Add(time.Second), time.Now(), 0))
	_, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{{First: fromP0(1), Count: 1}}, Epoch: first + 3})
	must(t, err)
	var wrong error
	if log.Head() != 1 { // Each entry without a reporter counts by itself.
		wrong = fmt.Errorf("the window has it %d times", log.Head())
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

func TestACopyWithoutAReporterCountsAtOverHalfItsValue(t *testing.T) {
	log, settings := openLog(t), rules.Default().Settings
	const first = 5_000_000
	last := first + int64(settings.Window) - 1
	must(t, log.SetClock(settings.End(first-1).Add(time.Second), time.Now(), 0))
	carry(t, log, 1, report.Report{Text: "Fire"})
	must(t, log.SetClock(settings.End(last-1).Add(time.Second), time.Now(), 0))
	ready, err := ask(t.Context(), NewHoldings(log, rules.Default), holding.Question{Ready: report.Runs{{First: fromP0(1), Count: 1}}, Epoch: last})
	must(t, err)
	var wrong error
	if ready.Until == last {
		wrong = fmt.Errorf("it counts only in epoch %d, its weakest", last)
	}
	knownbug.Always(t, "anonymous-copies-count-only-faded", wrong)
}
