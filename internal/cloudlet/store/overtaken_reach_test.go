package store

import (
	"fmt"
	"testing"

	"crest/internal/model/report"
)

func TestOneCommitReadsLittleToLinkItsCorrections(t *testing.T) {
	const own, others = 100, 300
	s := openStore(t, t.TempDir())
	defer s.Close()
	var all []Submission
	add := func(reporter, id, corrects string) {
		all = append(all, Submission{Report: &report.Report{Reporter: reporter, ID: id, CorrectsID: corrects, Text: id}})
	}
	for i := range own {
		add("desk", fmt.Sprint("a", i), "")
		add("desk", fmt.Sprint("b", i), "")
		add("desk", fmt.Sprint("c", i), fmt.Sprint("b", i))
	}
	for i := range others {
		add(fmt.Sprint(i), "a", "")
	}
	add("desk", "y", "x")
	add("desk", "x", "")
	for _, result := range s.SaveAll(t.Context(), all) {
		must(t, result.Err)
	}
	for prefix, most := range map[string]int{"a": 0, "b": familyReach + 4*own} {
		n := numbering{Store: s}
		for i := range own {
			must(t, n.link(&report.Report{Reporter: "desk", CorrectsID: fmt.Sprint(prefix, i), Withdraws: true}))
		}
		if n.familyReads > most {
			t.Errorf("withdrawing each %s read %d reports, want at most %d", prefix, n.familyReads, most)
		}
	}
}
