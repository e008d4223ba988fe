package rulings

import (
	"fmt"
	"slices"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

var (
	downBridge = crowd{name: "bridge", people: 30, text: "The bridge has collapsed", spreadM: 20}
	gasLeak    = crowd{name: "leak", people: 30, text: "Gas leak at Solmamer Warehouse", spreadM: 20}
)

// withNeighbour begins a story with an event of 30 pinned and 15 unpinned reports, and another of 3 to the east.
func withNeighbour(t *testing.T, first crowd, eastM int64, text string) (s *story, other crowd) {
	return withNeighbourIn(t, 12, first, eastM, text)
}

func withNeighbourIn(t *testing.T, window int, first crowd, eastM int64, text string) (s *story, other crowd) {
	s, unpinned, other := newStory(t, window), first.named("unpinned", 15), first.named("other", 3)
	s.rules.Sites = map[string]geo.Point{"p0": origin.Move(2000, 2000)}
	unpinned.spreadM, other.eastM, other.text = 0, eastM, text
	s.tell(first, unpinned, other).next()
	s.next().want(rows{"E-1": 45, "E-2": 3})
	other.text = first.text
	return s, other
}

func TestClosedReportsCountForNoNeighbourThatGrows(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		check := func(s *story, other crowd) {
			closing := s.rule(action, "E-1")
			s.next().want(rows{"E-2": 3})
			s.tell(other.named("more", 100))
			for range 3 {
				s.next().want(rows{"E-2": 103})
			}
			s.wantNoSplit()
			s.undo(closing)
			if got := s.next().rows(); got["E-1"]+got["E-2"] != 148 {
				t.Errorf("after the undo it ranks %v", got)
			}
		}
		check(withNeighbour(t, downBridge, 5000, downBridge.text))
		check(withNeighbour(t, gasLeak, 400, "Strong smell of gas here"))
	})
}

func (s *story) wantNoSplit() {
	s.t.Helper()
	for _, c := range s.said {
		if c.Type == ranking.Split {
			s.t.Fatalf("no report has moved, but it announced %+v", c)
		}
	}
}

func TestClosedReportsThatANeighbourWouldTakeAreNotAnnouncedAsMoved(t *testing.T) {
	for _, cut := range []bool{false, true} {
		s, other := withNeighbour(t, gasLeak, 400, "Strong smell of gas here")
		named := gasLeak.named("named", 60)
		named.spreadM, named.at = 0, 1
		s.rules.Sites = map[string]geo.Point{"p0": s.rules.Sites["p0"], "p1": s.rules.Sites["p0"]}
		s.tell(named).next().want(rows{"E-1": 105, "E-2": 3})
		s.rule(rules.Resolve, "E-1")
		s.next()
		s.tell(other.named("more", 400))
		for epoch := range 5 {
			s.cut["p1"] = cut && epoch < 3
			s.next().want(rows{"E-2": 403})
		}
		s.wantNoSplit()
	}
}

func TestASplitOfAnEventThatHasReturnedIsAnnouncedOnce(t *testing.T) {
	for _, window := range []int{12, rules.WindowAll} {
		for wait := range 2 {
			for _, c := range []struct {
				first crowd
				eastM int64
				text  string
			}{{downBridge, 5000, downBridge.text}, {gasLeak, 400, "Strong smell of gas here"}} {
				s, other := withNeighbourIn(t, window, c.first, c.eastM, c.text)
				s.rule(rules.Resolve, "E-1")
				for range wait {
					s.next()
				}
				unpinned := c.first.named("new unpinned", 20)
				unpinned.spreadM = 0
				s.tell(c.first.named("new", 30), unpinned).next().want(rows{"E-1": 50, "E-2": 3})
				s.tell(other.named("more", 300)).next()
				s.next()
				said := len(s.said)
				for range 4 {
					s.next()
				}
				if splits := slices.DeleteFunc(slices.Clone(s.said), func(c ranking.Change) bool { return c.Type != ranking.Split }); len(splits) != 1 || len(s.said) > said {
					t.Errorf("window %d, wait %d, %s: it announced %+v", window, wait, c.first.name, splits)
				}
			}
		}
	}
}

// Eight people name one leak, and are pinned at the other.
func TestANewNameMovesNoReportAcrossAClosing(t *testing.T) {
	warehouse, nameless := gasLeak.named("warehouse", 70), gasLeak.named("nameless", 70)
	academy := crowd{name: "school", people: 60, text: "Gas leak at Kivora School", eastM: 200, spreadM: 20}
	nameless.text = "Strong smell of gas here"
	astray := func(c crowd, eastM int64) crowd {
		c.name, c.people, c.eastM = "astray", 8, eastM
		return c
	}
	alias := func(s *story, eastM int64, name string) {
		lat, lon := origin.Move(eastM, 0).Degrees()
		s.make(rules.Ruling{Action: rules.AddPlace, Name: "Port Depot", Lat: &lat, Lon: &lon, Aliases: []string{name}})
	}
	for _, c := range []struct {
		name          string
		first, second []crowd
		after         func(*story)
	}{
		{"the closed one's alias", []crowd{warehouse, academy, astray(warehouse, 200)}, nil, func(s *story) { alias(s, 0, "Solmamer Warehouse") }},
		{"the neighbour's alias", []crowd{warehouse, academy, astray(academy, 0)}, nil, func(s *story) { alias(s, 200, "Kivora School") }},
		{"first named in the ruling's epoch", []crowd{nameless, academy}, []crowd{warehouse, astray(warehouse, 200)}, func(*story) {}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStory(t, 12)
			s.tell(c.first...).next()
			before := rows{"E-2": s.next().rows()["E-2"]}
			s.tell(c.second...).rule(rules.Resolve, "E-1")
			s.next().want(before)
			c.after(s)
			for range 3 {
				s.next().want(before)
			}
		})
	}
}

func TestClosedReportsCountForNoEventBeyondTheNearest(t *testing.T) {
	s, other := withNeighbour(t, downBridge, 5000, downBridge.text)
	for i := range 20 {
		s.tell(crowd{name: fmt.Sprint("near", i), people: 1, text: "The road is closed", northM: int64(-800 - i/5*800), eastM: int64(i%5*800 - 1600), spreadM: 5})
	}
	s.next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	s.tell(other.named("more", 100)).next()
	if b := s.next(); b.rows()["E-2"] != 103 {
		t.Errorf("103 reports of E-2 are open: %v", b)
	}
}

func TestClosedReportsStayClosedUnderNewWords(t *testing.T) {
	for wait := range 3 {
		s, other := withNeighbour(t, gasLeak, 400, "Strong smell of gas here")
		s.rule(rules.Resolve, "E-1")
		for range wait {
			s.next()
		}
		lat, lon := origin.Move(other.eastM, 0).Degrees()
		s.make(rules.Ruling{Action: rules.AddPlace, Name: "Port Depot", Lat: &lat, Lon: &lon, Aliases: []string{"Solmamer Warehouse"}})
		for range 3 {
			s.next().want(rows{"E-2": 3})
		}
	}
}

func TestAClosedEventThatGrowsClosesNoneOfItsNeighboursReports(t *testing.T) {
	s, other := withNeighbour(t, gasLeak, 400, "Strong smell of gas here")
	s.rule(rules.Resolve, "E-2")
	s.next().want(rows{"E-1": 45})
	s.tell(other.named("more", 400)).next()
	s.next().want(rows{"E-1": 45, "E-2": 400})
	s.rule(rules.Resolve, "E-2")
	s.next().want(rows{"E-1": 45})
}

func TestEachPartOfAFalseEventReturnsByItself(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school, market).next()
	merge := s.rule(rules.Merge, "E-1", "E-2")
	s.next()
	s.rule(rules.MarkFalse, "E-1")
	s.next()
	s.undo(merge)
	s.tell(market.named("one more", 1)).next().want(rows{})
	s.tell(school.named("new", 41))
	for range 3 {
		s.next().want(rows{"E-1": 41})
	}
	b := s.tell(market.named("new", 40)).next().want(rows{"E-1": 41, "E-2": 41})
	if changes := b.Ranking.Changes; len(changes) != 1 || !slices.Equal(changes[0].From, []string{"E-2"}) {
		t.Errorf("the second return announces %+v", changes)
	}
}
