package store

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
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
	for prefix, most := range map[string]int{"a": 0, "b": 3*own + others} {
		n := numbering{Store: s}
		for i := range own {
			must(t, n.link(&report.Report{Reporter: "desk", CorrectsID: fmt.Sprint(prefix, i), Withdraws: true}))
		}
		if n.familyReads > most {
			t.Errorf("withdrawing each %s read %d reports, want at most %d", prefix, n.familyReads, most)
		}
	}
}

// missesItsTarget saves a family whose third correction came early, some reports of others, and another version out of turn.
// It then withdraws many reports that have two versions, and last that family's first, all in one batch.
func missesItsTarget(t *testing.T, others int) error {
	const own = 100
	s := openStore(t, t.TempDir())
	defer s.Close()
	var all []Submission
	add := func(reporter, id, corrects string) {
		all = append(all, Submission{Report: &report.Report{Reporter: reporter, ID: id, CorrectsID: corrects, Text: id}})
	}
	save := func() []Result {
		results := s.SaveAll(t.Context(), all)
		for _, result := range results {
			must(t, result.Err)
		}
		all = nil
		return results
	}
	for _, ids := range [][2]string{{"v0", ""}, {"v1", "v0"}, {"v3", "v2"}, {"v2", "v1"}} {
		add("desk", ids[0], ids[1])
	}
	early := save()[2].Seq
	for i := range own {
		add("desk", fmt.Sprint("a", i), "")
		add("desk", fmt.Sprint("b", i), fmt.Sprint("a", i))
	}
	for i := range others {
		add(fmt.Sprint(i), "a", "")
	}
	add("desk", "y", "x")
	add("desk", "x", "")
	save()
	for i := range own {
		add("desk", fmt.Sprint("c", i), fmt.Sprint("a", i))
	}
	add("desk", "w", "v0")
	last, err := s.Get(save()[own].Seq)
	must(t, err)
	if last.Report.Corrects != early {
		return fmt.Errorf("it corrects %d, and %d stands", last.Report.Corrects, early)
	}
	return nil
}

func TestACorrectionLateInABatchReachesItsFamily(t *testing.T) {
	must(t, missesItsTarget(t, 1000))
}

func TestACorrectionReachesAFamilyFromLongAgo(t *testing.T) {
	knownbug.Always(t, "overtaking-correction-stays", missesItsTarget(t, familyReach+3000))
}
