package rulings

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Two unranked patches become one flood, unannounced. A revision of the epoch before then ranks the patch that was dropped.
func TestAnEventThatARevisionPublishesAfterItWasDroppedLeadsToItsHeir(t *testing.T) {
	t.Parallel()
	dropped := 0
	for _, heavyM := range []int64{0, 3000} {
		s := newStory(t, 12)
		s.rules.Settings.K = 1
		s.tell(school.named("leader", 100), flood("west", 45, 0, 0, 300), flood("east", 40, 0, 3000, 300)).next()
		late := flood("late", 200, 0, heavyM, 300)
		late.at, s.cut["p1"] = 1, true
		revised := s.tell(late).next().Ranking.Epoch
		s.tell(school.named("more", 300))
		for i, name := range []string{"a", "b", "c", "d"} {
			s.tell(flood(name, 40, 0, 600*int64(i+1), 300))
		}
		s.next()
		s.next()
		known := s.fold.State().Catalog
		s.cut["p1"] = false
		then := s.rank(revised).Ranking.Events[0].ID
		if id, _ := catalog.ParseID(then); known.Find(id) == nil {
			dropped++
		}
		now := s.tell(flood("last", 200, 0, 1500, 300)).next().Ranking.Events[0].ID
		leads := func(c ranking.Change) bool { return slices.Contains(c.From, then) && slices.Contains(c.To, now) }
		if then != now && !slices.ContainsFunc(s.said, leads) {
			t.Errorf("the revision has %s, and the next ranking %s, after %+v", then, now, s.said)
		}
	}
	if dropped == 0 {
		t.Error("no revision ranked an event that had been dropped")
	}
}
