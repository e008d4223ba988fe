package rulings

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestWhoeverFollowsTheAnnouncementsHasTheRankedIDsThroughMergesAndUndos(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, ids, inUse := newStory(t, 20), []string{"E-1", "E-2", "E-3", "E-4"}, map[string]bool{}
		for i, id := range ids {
			s.tell(crowd{name: id, people: 3 + i, text: "A house is on fire", eastM: 5000 * int64(i), spreadM: 10})
			inUse[id] = true
		}
		s.next()
		// newest holds each merge, or the last undo in its chain.
		var newest []uint64
		into := map[string]string{}
		for range 4 {
			for range 3 {
				if i := rapid.IntRange(0, 3).Draw(t, "merge"); i < len(newest) {
					newest[i] = s.undo(newest[i])
				} else {
					newest = append(newest, s.rule(rules.Merge, rapid.Permutation(ids).Draw(t, "events")[:2]...))
				}
			}
			b := s.next()
			for _, c := range b.Ranking.Changes {
				if c.Type != ranking.Merge && c.Type != ranking.Split {
					continue
				}
				for _, id := range c.From {
					if !inUse[id] {
						t.Fatalf("%+v takes an ID that is not in use", c)
					}
					delete(inUse, id)
					into[id] = c.To[0]
				}
				for _, id := range c.To {
					inUse[id] = true
				}
			}
			for i, id := range ids {
				for !inUse[id] {
					id = into[id]
				}
				if now, _ := s.fold.State().Catalog.Resolve(catalog.ID(i + 1)); now.String() != id {
					t.Fatalf("%s is in %s, and the announcements lead to %s", ids[i], now, id)
				}
			}
			if want := fmt.Sprint(slices.Sorted(maps.Keys(inUse))); fmt.Sprint(slices.Sorted(maps.Keys(b.rows()))) != want {
				t.Fatalf("the announcements leave %s: %v", want, b)
			}
		}
	})
}
