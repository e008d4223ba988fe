package rulings

import (
	"maps"
	"slices"
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// stripM is the width of a district, to within 50 m. The origin is in the middle of the first.
const stripM = 48_400

func (s *story) withDistricts(n, k, districtK int) *story {
	s.rules.Districts, s.rules.Settings.K, s.rules.DistrictK = districttest.Strips(n, 29, -90.75, 2, 0.5), k, districtK
	return s
}

func (c crowd) in(district int64) crowd {
	c.eastM += district * stripM
	return c
}

// wantIn requires just these rows of a district.
func (b board) wantIn(district int, want rows) board {
	b.t.Helper()
	got := rows{}
	for _, e := range b.Districts[district].Events {
		got[e.ID] = e.Reporters
	}
	if !maps.Equal(got, want) {
		b.t.Fatalf("district %d has %+v; want %v", district, b.Districts[district], want)
	}
	return b
}

func TestRulingsHoldInADistrict(t *testing.T) {
	t.Parallel()
	s := newStory(t, 6).withDistricts(2, 1, 2)
	b := s.tell(school, market.named("market", 20).in(1)).next()
	big, small := b.id("Cypress"), b.Districts[1].Events[0].ID
	s.rule(rules.Resolve, small)
	if b = s.next().wantIn(1, rows{}); len(b.Districts[0].Changes) != 0 || len(b.Districts[1].Changes) != 1 {
		t.Errorf("the districts announce %+v", b.Districts)
	}
	s.tell(market.named("later", 4).in(1)).next().want(rows{big: 30}).wantIn(1, rows{small: 4})
	s.rule(rules.Merge, big, small)
	b = s.next().want(rows{big: 34}).wantIn(0, rows{big: 34}).wantIn(1, rows{})
	if east := b.Districts[1]; len(east.Changes) == 0 || len(east.Reaching) != 1 || !slices.Equal(b.Districts[0].Moved, []ranking.Move{{From: small, To: big, Reports: 4}}) {
		t.Errorf("after the merge, the districts are %+v", b.Districts)
	}
}

func TestAnEventThatIsBackInItsDistrictIsBackEverywhere(t *testing.T) {
	t.Parallel()
	s := newStory(t, 1).withDistricts(2, 1, 2)
	other := market.named("market", 20).in(1)
	id := s.tell(school, other).next().id("Cypress")
	s.rule(rules.Resolve, id)
	s.tell(school, other).next().wantIn(0, rows{})
	s.tell(school, other, school.named("new", 2)).next().want(rows{id: 32}).wantIn(0, rows{id: 32})
}

func TestNoEventIsLostForWantOfADistrict(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		eastM, spreadM int64
		home           int
	}{"on the border": {stripM/2 - 60, 20, 0}, "offshore": {-stripM/2 - 3000, 20, 0}, "far outside": {3 * stripM, 20, 1}, "nowhere": {0, 0, 1}} {
		s := newStory(t, 6).withDistricts(2, 25, 10)
		s.rules.Sites = map[string]geo.Point{"p0": origin.Move(stripM, 9000), "p1": origin}
		b := s.tell(crowd{name: "school", people: 30, text: school.text, eastM: c.eastM, spreadM: c.spreadM}).next()
		b.wantIn(c.home, rows{"E-1": 30}).wantIn(1-c.home, rows{})
		if pointed := len(b.Districts[1-c.home].Reaching) > 0; pointed != (name == "on the border") {
			t.Errorf("%s: %+v", name, b.Districts)
		}
	}
}

func TestADistrictRemembersWhatAnOutageTook(t *testing.T) {
	t.Parallel()
	s, far := newStory(t, 6).withDistricts(2, 1, 2), market.named("market", 20).in(1)
	far.at = 1
	s.tell(school, far).next()
	s.cut["p1"] = true
	for range 2 {
		if b := s.next().wantIn(1, rows{}); len(b.Districts[1].LastKnown) != 1 || len(b.Districts[0].LastKnown)+len(b.Ranking.LastKnown) != 0 {
			t.Errorf("the whole remembers %+v, and the districts are %+v", b.Ranking.LastKnown, b.Districts)
		}
	}
}
