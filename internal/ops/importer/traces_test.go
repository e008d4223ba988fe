package importer

import (
	"testing"

	"crest/internal/model/report"
)

// A search for more than report.MaxKeys comes in parts, and each shows every row that an earlier release saved.
func TestAReportThatTwoPartsOfASearchShowStandsForOneRow(t *testing.T) {
	shown := report.Trace{Seq: 7, Report: &report.Report{ID: report.RowPrefix + "a1", Text: "Roof gone"}}
	all := newTraces(new(source), 1)
	all.add(0, []report.Trace{shown, shown}, new(report.SearchEnd))
	for _, want := range []bool{true, false} {
		if _, found := all.copies.alike["gone roof"].saved.takeAt("", func(trace) bool { return true }); found != want {
			t.Errorf("a row finds it: %t, want %t", found, want)
		}
	}
}
