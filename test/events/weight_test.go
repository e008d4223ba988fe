package events

import (
	"testing"

	"crest/internal/step/catalog"
)

// A cloudlet sends a crowd's calls as a count only once the catalog gives its event a crowd's weight.
func TestAnEventThatBeganWithAFewGetsACrowdsWeightAtTheNextLearning(t *testing.T) {
	t.Parallel()
	for few := 2; few < 10; few++ {
		s := newScene(t, 1)
		s.say(few, "People trapped at Tupelo Church", within(20, origin))
		s.rank()
		s.say(14-few, "People trapped at Tupelo Church", within(20, origin))
		s.rank()
		if got := s.last.Scheme.Events[0].LogScore; got < catalog.CrowdLogScore(s.rules()) {
			t.Errorf("after %d reports and then 14, its weight is %d", few, got)
		}
	}
}
