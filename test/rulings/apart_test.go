package rulings

import (
	"fmt"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func flood(name string, people int, northM, eastM, spreadM int64) crowd {
	return crowd{name: name, people: people, text: "The street is flooded, water is rising", northM: northM, eastM: eastM, spreadM: spreadM}
}

func TestARuledFloodGoesOnGrowing(t *testing.T) {
	t.Parallel()
	for action, parts := range map[rules.Action]int{rules.Merge: 1, rules.KeepApart: 2, rules.Resolve: 2} {
		t.Run(string(action), func(t *testing.T) {
			s := newStory(t, 8)
			s.tell(flood("west", 150, 0, 0, 400), flood("east", 140, 0, 2600, 400)).next().want(rows{"E-1": 150, "E-2": 140})
			if action == rules.Resolve {
				s.rule(action, "E-1")
			} else {
				s.rule(action, "E-1", "E-2")
			}
			s.next()
			for range 10 {
				s.tell(flood("w", 20, 0, 0, 350), flood("e", 20, 0, 2600, 350), flood("m1", 80, 0, 870, 430), flood("m2", 80, 0, 1730, 430))
				for i := range int64(8) {
					s.tell(flood(fmt.Sprint("n", i), 120, 860*(1+i/4), 860*(i%4), 430))
				}
				b := s.next()
				if got := b.rows(); got["E-1"]+got["E-2"] < 1100 || len(got) > parts || action == rules.KeepApart && len(got) < parts {
					t.Fatalf("1,160 people report the flood: %v", b)
				}
			}
		})
	}
}

func TestAnAreaHasItsPartOfAMergedFlood(t *testing.T) {
	s := newStory(t, 8)
	s.tell(flood("west", 200, 0, 0, 700), flood("east", 150, 0, 8000, 700)).next()
	s.rule(rules.Merge, "E-1", "E-2")
	b := s.next().want(rows{"E-1": 350})
	for box, people := range map[ranking.Box]uint64{{-90.6, 29.4, -90.46, 29.6}: 200, {-90.46, 29.4, -90.3, 29.6}: 150} {
		answer, err := b.Ask(ranking.Query{Box: box}, nil)
		if err != nil {
			t.Fatal(err)
		}
		board{t, answer}.want(rows{"E-1": people})
	}
}

func TestNoLullOrCutUndoesASplit(t *testing.T) {
	t.Parallel()
	south := crowd{people: 4, text: "Fire at Tiluma Market", spreadM: 1, at: 1}
	for name, c := range map[string]struct {
		north crowd
		split func(*story)
	}{
		"by place": {crowd{text: south.text, northM: 100, spreadM: 1}, func(s *story) { s.splitAt(100, 0) }},
		"by name":  {crowd{text: "Fire at Tiluma Market, in Osprey Library", spreadM: 1}, func(s *story) { s.splitOff("E-1", "Osprey Library") }},
	} {
		for _, cut := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", cut ", cut), func(t *testing.T) {
				s := newStory(t, 4)
				feed := func(epochs, southern, northern int) (b board) {
					for range epochs {
						b = s.tell(south.named(fmt.Sprint("s", s.epoch), southern), c.north.named(fmt.Sprint("n", s.epoch), northern)).next()
					}
					return b
				}
				feed(4, 4, 3).want(rows{"E-1": 28})
				c.split(s)
				feed(4, 4, 3).want(rows{"E-1": 16, "E-2": 12})
				if s.cut["p1"] = cut; cut {
					feed(6, 4, 40)
				} else {
					feed(6, 0, 40)
				}
				s.cut["p1"] = false
				if b := feed(1, 4, 3); b.rows()["E-1"] < 4 {
					t.Fatalf("the south fire is lost: %v", b)
				}
				feed(6, 4, 3).want(rows{"E-1": 16, "E-2": 12})
			})
		}
	}
}

func TestAThirdPartStaysApartFromTheFirstTwo(t *testing.T) {
	s, depot := newStory(t, 4), crowd{name: "depot", people: 15, text: "Fire at Maple Depot", eastM: 45, northM: 60, spreadM: 20}
	s.tell(school, hotel, depot).next().want(rows{"E-1": 65})
	s.splitOff("E-1", "Alder Hotel")
	s.next()
	s.splitOff("E-1", "Maple Depot")
	for range 6 {
		s.tell(school, hotel, depot).next().want(rows{"E-1": 30, "E-2": 20, "E-3": 15})
	}
}

func TestARestoredSplitGivesTheSameIDs(t *testing.T) {
	s := newStory(t, 2)
	s.tell(school, hotel, market).next().want(rows{"E-1": 50, "E-2": 10})
	split := s.splitOff("E-1", "Alder Hotel")
	parted := s.tell(school, hotel, market).next().want(rows{"E-1": 30, "E-2": 10, "E-3": 20}).rows()
	undo := s.undo(split)
	for range 4 {
		s.tell(market).next()
	}
	s.undo(undo)
	missed := s.tell(school, hotel, market).miss()
	s.make(rules.Ruling{Action: rules.Rename, Events: []string{"E-2"}, Name: "Sector 4"})
	s.tell(school, hotel, market).miss()
	live := s.tell(school, hotel, market).next()
	s.rank(missed).want(parted)
	live.want(parted)
}

func TestAMissedEpochHasItsOwnSplits(t *testing.T) {
	s, far := newStory(t, 12), func(c crowd) crowd {
		c.name, c.text, c.northM = c.name+"2", map[string]string{"school": "Fire at Maple Depot", "hotel": "Fire at Osprey Library"}[c.name], 20_000
		return c.named(c.name, c.people-1)
	}
	s.tell(school, hotel, far(school), far(hotel)).next().want(rows{"E-1": 50, "E-2": 48})
	first := s.splitOff("E-1", "Alder Hotel")
	one := s.miss()
	s.splitOff("E-2", "Osprey Library")
	both := s.miss()
	s.undo(first)
	s.next().want(rows{"E-1": 50, "E-2": 29, "E-4": 19})
	s.rank(one).want(rows{"E-1": 30, "E-3": 20, "E-2": 48})
	s.rank(both).want(rows{"E-1": 30, "E-3": 20, "E-2": 29, "E-4": 19})
	s.next().want(rows{"E-1": 50, "E-2": 29, "E-4": 19})
}

func TestARevisionShowsAnEventThatWasMergedLater(t *testing.T) {
	s, far := newStory(t, 6), market.named("far", 15)
	far.at, s.cut["p1"] = 1, true
	first := s.epoch
	s.tell(school, far).next().want(rows{"E-1": 30})
	s.tell(market.named("near", 5)).next().want(rows{"E-1": 30, "E-2": 5})
	s.rule(rules.Merge, "E-1", "E-2")
	s.cut["p1"] = false
	s.next().want(rows{"E-1": 50})
	s.rank(first).want(rows{"E-1": 30, "E-2": 15})
	s.next().want(rows{"E-1": 50})
}

func TestEvidenceDoesNotOverruleAnAlias(t *testing.T) {
	s := newStory(t, 4)
	s.tell(school).next()
	s.make(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Big Rusty"}})
	s.next()
	for range 6 {
		b := s.tell(school, crowd{name: "nick", people: 90, text: "Fire at Big Rusty"}).next().want(rows{"E-1": 120})
		if b.Ranking.Events[0].Location == nil {
			t.Fatalf("it has lost its place: %v", b)
		}
	}
}

func TestAMergeOfUnrankedEventsKeepsTheHeavierID(t *testing.T) {
	s, far := newStory(t, 12), crowd{name: "far", people: 28, text: "Fire at Maple Depot", northM: 30_000, spreadM: 20}
	s.rules.Settings.K = 1
	s.tell(school.named("school", 40), market.named("market", 24)).next().want(rows{"E-1": 40})
	s.tell(far).next().want(rows{"E-1": 40})
	s.rule(rules.Merge, "E-2", "E-3")
	s.next().want(rows{"E-3": 52})
}

func TestAnAreaHasAllOfAMergedPartThatLiesInIt(t *testing.T) {
	s := newStory(t, 8)
	s.tell(school, market, crowd{name: "unpinned", people: 5, text: market.text}).next()
	s.rule(rules.Merge, "E-1", "E-2")
	answer, err := s.next().want(rows{"E-1": 45}).Ask(ranking.Query{Box: ranking.Box{-90.6, 29.55, -90.4, 29.6}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	board{t, answer}.want(rows{"E-1": 15})
}
