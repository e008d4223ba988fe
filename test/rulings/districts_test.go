package rulings

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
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

// plainScores counts each scene's people in the newest epoch's window. A scene is a text.
func (s *story) plainScores() map[string]uint64 {
	newest, scores := map[[3]string]int64{}, map[string]uint64{}
	for cloudlet, log := range s.logs {
		for _, r := range log {
			if age := s.epoch - 1 - r.at.UnixMilli()/s.rules.Settings.EpochMs; !s.cut[cloudlet] {
				newest[[3]string{cloudlet, r.Reporter, r.Text}] = max(int64(s.rules.Settings.Window)-age, 0)
			}
		}
	}
	for key, value := range newest {
		scores[key[2]] += uint64(value)
	}
	return scores
}

func TestEachDistrictEqualsAPlainCountAlthoughLoadsDifferAHundredfold(t *testing.T) {
	t.Parallel()
	const districtK, scenesEach = 3, 6
	sizes, trees := []int{900, 80, 9}, strings.Fields("Alder Birch Cedar Hazel Larch Maple Olive Rowan Spruce Walnut Willow Aspen Laurel Poplar Myrtle Juniper Acacia Banyan")
	for seed := range uint64(2) {
		s, dice, idOf := newStory(t, 3).withDistricts(len(sizes), 4, districtK), rand.New(rand.NewPCG(seed, 1)), map[string]string{}
		for epoch := range 5 {
			for scene, tree := range trees {
				for at := range cloudlets {
					size := sizes[scene/scenesEach]
					people := (size/3 + dice.IntN(size)) * min(dice.IntN(3), 1)
					s.tell(crowd{
						name: fmt.Sprint(tree, dice.IntN(4)), people: people, text: "Fire at " + tree + " School", northM: int64(scene%scenesEach) * 9000, spreadM: 20, at: at,
					}.in(int64(scene / scenesEach)))
				}
			}
			s.cut["p1"] = dice.IntN(4) == 0
			b, scores := s.next(), s.plainScores()
			for d, own := range b.Districts {
				var got, want []uint64
				for _, tree := range trees[d*scenesEach:][:scenesEach] {
					if score := scores["Fire at "+tree+" School"]; score > 0 {
						want = append(want, score)
					}
				}
				slices.SortFunc(want, func(a, b uint64) int { return cmp.Compare(b, a) })
				for i, e := range own.Events {
					idOf[e.Title] = cmp.Or(idOf[e.Title], e.ID)
					if got = append(got, e.Score); e.Score != scores[e.Title] || e.ID != idOf[e.Title] || e.District != own.ID || e.Rank != i+1 {
						t.Errorf("seed %d, epoch %d: %s has %+v, which was %s and scores %d", seed, epoch, own.ID, e, idOf[e.Title], scores[e.Title])
					}
				}
				if want = want[:min(len(want), districtK)]; !slices.Equal(got, want) {
					t.Errorf("seed %d, epoch %d: %s has the scores %v, and leaves %+v unresolved; want %v", seed, epoch, own.ID, got, own.Unresolved, want)
				}
			}
		}
	}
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

func TestAnEventThatOnlyItsDistrictShowedIsLateInTheRegion(t *testing.T) {
	t.Parallel()
	s, more := newStory(t, 1).withDistricts(2, 1, 2), market.named("more", 40).in(1)
	more.at, s.cut["p1"] = 1, true
	id := s.tell(school, market.in(1), more).next().Districts[1].Events[0].ID
	s.cut["p1"] = false
	s.tell(school).next()
	b := s.rank(s.epoch - 2).want(rows{id: 50})
	if !slices.ContainsFunc(b.Ranking.Changes, func(c ranking.Change) bool { return c.Type == ranking.Belated && slices.Contains(c.To, id) }) {
		t.Errorf("the revision is %v", b)
	}
}

func TestAGroupThatIsLightInEachDistrictIsRankedOrUnresolved(t *testing.T) {
	t.Parallel()
	for _, afterLearning := range []bool{false, true} {
		s := newStory(t, 6).withDistricts(3, 1, 1)
		s.rules.Sites = map[string]geo.Point{"p0": origin, "p1": origin.Move(stripM, 0)}
		leak := crowd{name: "leak", people: 30, text: "Gas leak at Birch Market", spreadM: 20}
		s.tell(leak, market.named("east", 30).in(1), hotel.named("top", 200).in(2)).next()
		if afterLearning {
			s.learn()
		}
		b := s.tell(crowd{name: "west", people: 21, text: school.text}, crowd{name: "beyond", people: 19, text: school.text, at: 1}).next()
		if west := b.Districts[0]; west.Events[0].Reporters != 40 && len(west.Unresolved) == 0 {
			t.Errorf("after learning is %t, and its district has %+v", afterLearning, west)
		}
	}
}
