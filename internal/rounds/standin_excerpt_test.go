package rounds

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/entries"
	_ "crest/internal/base/seeded"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

func TestAnExcerptThatAStandInKnowsIsTheOneItsCloudletHolds(t *testing.T) {
	sets := rapid.SampledFrom([]entries.Set{nil, {}, {"a"}, {"a", "b"}, {"c"}})
	rapid.Check(t, func(t *rapid.T) {
		s, held := &standIn{log: logCopy{heldLog: &heldLog{}}}, sets.Draw(t, "what it held while it was busy")
		for _, next := range rapid.SliceOf(sets).Draw(t, "excerpts") {
			s.unsent.Excerpt = nil
			if s.sendExcerpt(tally.Excerpt{Entries: next}, message.NewQuickUpdate); s.unsent.Excerpt != nil {
				var err error
				if held, err = s.unsent.Excerpt.Apply(held); err != nil {
					t.Fatal(err)
				}
			}
			if known := s.log.excerpt.Entries; known != nil && !slices.Equal(known, held) {
				t.Fatalf("the hub goes by %q, and the cloudlet holds %q", known, held)
			}
		}
	})
}
