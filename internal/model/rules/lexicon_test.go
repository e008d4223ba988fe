package rules

import (
	"strings"
	"testing"
)

func TestNeeds(t *testing.T) {
	var needs []string
	for _, k := range append(Default().Lexicon.Kinds, Kind{Name: "seed", Supplies: []string{"seed"}}, Kind{Name: "ash", Words: []string{"ashfall"}}) {
		if k.Need() {
			needs = append(needs, k.Name)
		}
	}
	const want = "power rescue medical water food shelter missing communications fuel death evacuation supplies seed"
	if got := strings.Join(needs, " "); got != want {
		t.Errorf("the needs are %q, want %q", got, want)
	}
}
