package rulings

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/district/districttest"
	"crest/internal/model/rules"
)

// The model: an open event of a missing cloudlet is last known in the region, and in the district that has it now.
func TestALastKnownEventFollowsBordersAndUndos(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, home, closing := newStory(t, 20), -1, uint64(0)
		s.rules.DistrictK = 2
		s.tell(school).next()
		for range 8 {
			if rapid.Bool().Draw(t, "new borders") {
				if s.rules.Districts, home = nil, rapid.IntRange(-1, 2).Draw(t, "home"); home >= 0 {
					s.rules.Districts = districttest.Strips(home+2, 29, -90.75-0.5*float64(home), 2, 0.5)
				}
				s.make(rules.Ruling{Action: rules.Mute, Reporter: "nobody"}) // A story's rules change only with a ruling.
			}
			switch rapid.SampledFrom([]string{"nothing", "link", "ruling"}).Draw(t, "changes") {
			case "link":
				s.cut["p0"] = !s.cut["p0"]
			case "ruling":
				if closing == 0 {
					closing = s.rule(rules.Resolve, "E-1")
				} else {
					s.undo(closing)
					closing = 0
				}
			}
			b, want := s.next(), 0
			if s.cut["p0"] && closing == 0 {
				want = 1
			}
			if len(b.Ranking.LastKnown) != want {
				t.Fatalf("the region has %+v", b.Ranking.LastKnown)
			}
			for i, d := range b.Districts {
				if got := d.LastKnown; i != home && len(got) > 0 || i == home && len(got) != want || len(got) > 0 && got[0].District != d.ID {
					t.Fatalf("its home is %d, and district %d has %+v", home, i, got)
				}
			}
		}
	})
}
