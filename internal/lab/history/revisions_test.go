package history

import (
	"strings"
	"testing"
)

func TestOnlyALossAcceptedInTimeExcusesARevision(t *testing.T) {
	const (
		cut      = (partialAt + 1) * perEpoch
		noBetter = "does not count all the cloudlets of the revision before, and more"
	)
	counting := func(id string, cut uint64) []Producer {
		return []Producer{{ID: id, Cut: cut, Earlier: []uint64{cut - perEpoch, cut - 2*perEpoch}}}
	}
	cloned := []Fork{{Cloudlet: "a", Log: 1, At: at(45), Clone: true}}
	// The epoch ends at second 50. Its first ranking, at 51, counts only a. The revision is at 75.
	for name, c := range map[string]struct {
		revised  []Producer
		forks    []Fork
		accepted float64 // when a's loss is, or zero for never
		want     string
	}{
		"another log, accepted between":     {counting("a", cut), cloned, 60, ""},
		"another log, never accepted":       {counting("a", cut), cloned, 0, noBetter},
		"another log, accepted before it":   {counting("a", cut), cloned, 30, noBetter},
		"another log, accepted afterwards":  {counting("a", cut), cloned, 80, noBetter},
		"a longer log":                      {counting("a", cut+1), cloned, 0, ""},
		"a shorter log, accepted between":   {counting("a", cut-1), nil, 60, OnlyLoses},
		"a shorter log, accepted long ago":  {counting("a", cut-1), nil, 30, noBetter},
		"dropped, accepted after the epoch": {counting("b", cut), nil, 60, ""},
		"dropped, accepted long ago":        {counting("b", cut), nil, 30, noBetter},
		"dropped, never accepted":           {counting("b", cut), nil, 0, noBetter},
	} {
		r := sound()
		revise(r)
		r.Forks = c.forks
		if c.accepted > 0 {
			r.Accepts = []Accept{{"a", at(c.accepted)}}
		}
		j := rebuild(r)
		var e entry
		for i := range j.ledger {
			if j.ledger[i].before != nil {
				e = j.ledger[i]
				j.ledger = j.ledger[:partialAt+1] // so that no ranking has counted b's reports
				break
			}
		}
		e.Producers, e.step.Producers, j.verdict.Violations = c.revised, c.revised, nil
		j.checkEdition(e)
		found := j.verdict.Violations
		if c.want == "" && len(found) > 0 || c.want != "" && (len(found) != 1 || !strings.HasSuffix(found[0].Detail, c.want)) {
			t.Errorf("%s: found %v, want %q", name, found, c.want)
		}
	}
}
