package central

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

func TestAProvisionalEventThatStaysAsItWasIsSteady(t *testing.T) {
	var lines []string
	for i := range 10 {
		lines = append(lines, line("p1", fmt.Sprint(i), fmt.Sprint("phone-", i), "10:00:00", i+1))
	}
	file := fileOf(lines...)
	file.Numbered = true

	state := step.Start()
	state.Catalog = &catalog.Catalog{LastID: catalog.Series(1<<39 + 5)}
	start, err := json.Marshal(state)
	if err != nil {
		t.Fatal(err)
	}
	const first = 5997144
	producers := []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: 10, LearnCut: 10}}}
	steps := &ranking.Steps{Rules: Under(rulesOf(t, "all")), Steps: []ranking.Step{
		{Index: 1, Epoch: first, Revision: 1, Producers: producers, Start: start},
		{Index: 2, Epoch: first + 1, Revision: 1, Producers: producers},
	}}

	var last ranking.Ranking
	err = Follow(file, steps, func(o *Outcome) error { last = o.Ranking; return nil })
	if err != nil || len(last.Events) != 1 || !strings.HasPrefix(last.Events[0].ID, "P-") {
		t.Fatalf("got %+v, %v", last.Events, err)
	}
	if trend := last.Events[0].Trend; trend != ranking.Steady || len(last.Moved) > 0 || len(last.Changes) > 0 {
		t.Errorf("it is %s, with the moves %+v and the announcements %+v", trend, last.Moved, last.Changes)
	}
}
