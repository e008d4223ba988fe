package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAMoveMakesNoEventOfThePinsAtTheOldShelter(t *testing.T) {
	s := newScene(t, 1)
	old := s.rules().Sites["p0"]
	for i, text := range []string{"Mill Bridge has collapsed", "My house is flooded", "We need water", "Fire"} {
		s.say(6-i, text, within(4, old))
	}
	before := s.rank()
	s.load(func(r *rules.Rules) { r.Sites["p0"] = at(80_000, 0) })
	for i := range s.logs["p0"] {
		s.logs["p0"][i].FormerSite = (*report.Site)(&old)
	}
	s.rank()
	r := s.rank()
	knownbug.Always(t, "move-believes-shelter-pins", wrongIf(len(r.Events) > len(before.Events), r))
}
