package feature

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestOutAndBackAreNoAllClearOfWhatTheyMakeWorse(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for want, texts := range map[Stance][]string{
		Happening: {"The storm knocked out our power", "They shut off our water", "La tormenta nos quitó la luz", "fire!! everyone is running out", "the fire is back"},
		Disputing: {"The power is back", "The fire is out", "They turned our water back on", "The storm knocked out our power but it is back now", "firefighters put it out"},
	} {
		for _, text := range texts {
			if got := reader.Extract(&report.Report{Text: text}, nil).Stance; got != want {
				t.Errorf("%q is %v", text, got)
			}
		}
	}
}
