package feature

import (
	"testing"

	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestWhoeverCannotBreatheMayBeDying(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	for text, want := range map[string]bool{
		"I can't breathe": true, "No, I can’t breathe": true, "i cant breathe": true, "I cannot breathe": true, "No puedo respirar": true,
		"We are trapped but I can breathe": false, "Estamos atrapados pero puedo respirar": false,
	} {
		if got := reader.Extract(&report.Report{Text: text}, nil).Plight.Signs&plight.Dying != 0; got != want {
			t.Errorf("%q may be dying: %t", text, got)
		}
	}
}
