package rulings

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/rules"
)

// A crowd reports an event, which dwindles for a window or longer while some rankings are partial, or lack it. It is then marked false.
func TestNobodyMustOutnumberACrowdThatFadedBeforeTheMarkFalse(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		window := rapid.IntRange(2, 4).Draw(t, "window")
		s := newStory(t, window)
		s.rules.Settings.K = rapid.IntRange(1, 2).Draw(t, "k")
		s.tell(school.named("crowd", 100), market).next()
		for epoch, cut := range rapid.SliceOfN(rapid.Bool(), window, window+3).Draw(t, "cuts") {
			s.cut["p1"] = cut
			s.tell(school.named(fmt.Sprint("few", epoch), 2), market).next()
		}
		s.rule(rules.MarkFalse, "E-1")
		s.cut["p1"] = rapid.Bool().Draw(t, "still cut")
		if b := s.tell(school.named("new", 20), market).next(); b.rows()["E-1"] != 20 {
			t.Fatalf("20 new reporters do not outnumber at most %d earlier ones: %v", 2*window, b)
		}
	})
}
