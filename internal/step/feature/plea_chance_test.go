package feature

import (
	"testing"

	"crest/internal/model/rules"
)

func TestOnlyATextThatMayHideAPleaHasAPleaChance(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]bool{
		"I have maybe an hour of air":            true,
		"Wir sitzen im Keller fest, kommt bitte": true,
		"We are trapped on the roof":             false, // It is a call.
		"Is the library open on Tuesday?":        false,
		"":                                       false,
	} {
		if f := e.Extract(say(text), nil); f.PleaChance > 0 != want || f.PleaChance > MostPleaChance {
			t.Errorf("%q has a plea chance of %d", text, f.PleaChance)
		}
	}
}
