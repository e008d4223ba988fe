package history

import "testing"

func TestARulingHoldsAgainJustWhenATrialFails(t *testing.T) {
	const back, again = "no longer holds", "holds again"
	type step struct {
		epoch                          int64
		complete, past, ranks, undoing bool
		note                           string
	}
	trial := step{epoch: 2, ranks: true, note: back}
	for name, c := range map[string]struct {
		sound bool
		steps []step
	}{
		"when a newest ranking lacks it": {true, []step{trial, {epoch: 25, ranks: true}, {epoch: 26, note: again}, {epoch: 27}, {epoch: 28}}},
		"not once it is back for good":   {true, []step{trial, {epoch: 3, complete: true, ranks: true}, {epoch: 4}, {epoch: 5}}},
		"in a past revision":             {false, []step{trial, {epoch: 3, ranks: true}, {epoch: 2, past: true, note: again}}},
		"after 24 epochs":                {false, []step{trial, {epoch: 26, ranks: true}, {epoch: 27, note: again}}},
		"after a complete ranking":       {false, []step{trial, {epoch: 3, complete: true, ranks: true}, {epoch: 4, note: again}}},
		"after an undo":                  {false, []step{trial, {epoch: 3, undoing: true, note: again}}},
		"never announced":                {false, []step{trial, {epoch: 3, complete: true}}},
	} {
		ruling := Ruling{Seq: 1, FromEpoch: 1, Action: Resolve, Events: []string{"E-1"}, Note: "first"}
		j := &judge{Record: &Record{Rulings: []Ruling{ruling}}}
		for i, s := range c.steps {
			e := entry{Ranking: &Ranking{Complete: s.complete, Changes: []Change{{Ruling: 1, Note: s.note}}}, past: s.past, regular: !s.past}
			e.Epoch, e.step = s.epoch, Step{Index: i + 1, Rulings: []Ruling{ruling}}
			if s.ranks {
				e.Events = []Event{{ID: "E-1"}}
			}
			if s.undoing {
				e.step.Rulings = append(e.step.Rulings, Ruling{Seq: 2, Undoes: 1})
			}
			j.ledger = append(j.ledger, e)
		}
		if j.checkRulings(); c.sound != (len(j.verdict.Violations) == 0) {
			t.Errorf("%s: %v", name, j.verdict.Violations)
		}
	}
}
