package central

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAMissedEpochKeepsAMergeThatIsUndoneBeforeTheNextRanking(t *testing.T) {
	var lines []string
	for i := range 10 {
		text := line("p1", fmt.Sprint(i), fmt.Sprint("phone-", i), "10:00:00", i+1)
		if i >= 6 {
			text = strings.NewReplacer("Pelican", "Heron", "29.3141", "29.5").Replace(text)
		}
		lines = append(lines, text)
	}
	const first = 5997144
	plain := rulesOf(t, "all")
	merged, undone := *plain, *plain
	merged.Rulings = []rules.Ruling{{Seq: 1, FromEpoch: first + 1, By: "ops", Action: rules.Merge, Events: []string{"E-1", "E-2"}}}
	undone.Rulings = append(slices.Clone(merged.Rulings), rules.Ruling{Seq: 2, FromEpoch: first + 3, By: "ops", Action: rules.Undo, Undoes: 1})
	steps := &ranking.Steps{Rules: map[string]*rules.Rules{"plain": plain, "merged": &merged, "undone": &undone}}
	for i, s := range []ranking.Step{
		{Epoch: first, Rules: "plain"}, {Epoch: first + 1, Rules: "merged"}, {Epoch: first + 3, Rules: "undone"}, {Epoch: first + 2, Rules: "merged"},
	} {
		s.Index, s.Revision = uint64(i+1), 1
		s.Producers = []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: 10, LearnCut: 10}}}
		steps.Steps = append(steps.Steps, s)
	}
	var got []string
	file := fileOf(lines...)
	file.Numbered = true
	err := Follow(file, steps, summary(&got))
	if want := []string{"05: E-1 6/6 E-2 4/4", "10: E-1 10/10", "20: E-1 6/6 E-2 4/4", "15: E-1 10/10"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}
