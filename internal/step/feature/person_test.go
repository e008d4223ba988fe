package feature

import (
	"slices"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func TestAPersonIsNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	check := func(want bool, names []string, patterns ...string) {
		t.Helper()
		for _, name := range names {
			for _, pattern := range patterns {
				text := strings.Replace(pattern, "~", name, 1)
				f := e.Extract(say(text), nil)
				if slices.ContainsFunc(f.Phrases, func(p *Phrase) bool { return strings.Contains(p.Text, name) }) != want {
					t.Errorf("%q names a place: %t", text, !want)
				}
			}
		}
	}
	check(false, []string{"Maria Lopez", "Dwayne Okafor", "Thuy Nguyen", "Ximena"},
		"~ is trapped", "~ is not breathing", "Fire at the mill. ~ is injured", "~ está atrapada", "~ no respira", "My name is ~. The road is flooded",
		"Me llamo ~, no hay luz", "My aunt ~ needs insulin", "This is ~ from 5 Ash Lane. A man is trapped", "Soy ~, se cayó el techo", "Mrs ~ has no water")
	check(true, []string{"Korvel", "Tibzan Rus"},
		"~ is flooded", "~ is stranded", "My aunt in ~ is trapped", "A man from ~ is hurt", "People near ~ are trapped", "This is ~. We have no water",
		"Soy de ~, no hay luz", "~ Market is buried", "~: people are trapped")
}

func TestNewsOfOnePersonEndsNoOthersTrouble(t *testing.T) {
	checkEnds(t, false, say("Maria Lopez is trapped"), "Pedro Ruiz was rescued", "Pedro Ruiz is not trapped", "Pedro Ruiz is safe", "I am safe", "Mr Ruiz is safe")
	checkEnds(t, false, say("My aunt Rosa is trapped"), "My aunt Lupe was rescued", "My aunt Lupe is not trapped")
	checkEnds(t, true, say("My aunt Rosa is trapped"), "My aunt Rosa was rescued", "My aunt was rescued")
}
