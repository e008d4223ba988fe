package rulings

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/rules"
)

// The crowd first wrote to p0, which died before any ranking counted them. It is twice the closing's reporters.
func TestAFewWhoAreKnownOnlyByCorrectionsAreNotPassedOverInSilence(t *testing.T) {
	t.Parallel()
	const earlier = 4
	s := newStory(t, 12)
	s.tell(school.named("first", earlier)).next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	s.cut["p0"] = true
	s.tell(school.named("new", 2*earlier))
	for i := range 2 * earlier {
		s.visit(earlier + i + 1)
	}
	var wrong error
	if len(s.next().rows()) == 0 && len(s.notes()) == 0 {
		wrong = errors.New("eight new people tell of the fire, which has no row and no announcement")
	}
	knownbug.Always(t, "correctors-leave-event-closed", wrong)
}
