package rulings

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAMissedEpochPlacesEachPartOfItsSplit(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school.named("first", 5), hotel).next().want(rows{"E-1": 25})
	s.tell(school.named("later", 25))
	split := s.splitAt(hotel.northM, hotel.eastM)
	missed := s.miss()
	s.undo(split)
	s.next().want(rows{"E-1": 50})
	s.rank(missed).want(rows{"E-1": 30, "E-2": 20}).wantAt(school, hotel)
}

// wantAt requires that the rows lie where some crowds do.
func (b board) wantAt(crowds ...crowd) {
	b.t.Helper()
	if len(b.Ranking.Events) != len(crowds) {
		b.t.Fatalf("got %v; want %d rows", b, len(crowds))
	}
	for i, e := range b.Ranking.Events {
		at, c := geo.FromDegrees(e.Location.Lat, e.Location.Lon), crowds[i]
		if off := at.Distance(origin.Move(c.eastM, c.northM)); off > c.spreadM/2 {
			b.t.Fatalf("%s is %d m from the %s in %v", e.ID, off, c.name, b)
		}
	}
}

// An event is split and made whole by turns, by new rulings or by undoing the last, and any of the epochs are ranked late.
func TestThePartsOfASplitLieAtTheirOwnPlacesInEveryEpoch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newStory(t, 12)
		s.tell(school, hotel.named("hotel", 28)).next().want(rows{"E-1": 58})
		var last uint64
		var missed []int64
		isSplit := map[int64]bool{}
		rank := func(epoch int64) {
			if b := s.rank(epoch); isSplit[epoch] {
				b.wantAt(school, hotel)
			} else {
				b.want(rows{"E-1": 58})
			}
		}
		for range rapid.IntRange(3, 8).Draw(t, "epochs") {
			was := isSplit[s.epoch-1]
			switch isSplit[s.epoch] = rapid.Bool().Draw(t, "split"); {
			case isSplit[s.epoch] == was:
			case was || last != 0 && rapid.Bool().Draw(t, "by an undo"):
				last = s.undo(last)
			default:
				last = s.splitAt(hotel.northM, hotel.eastM)
			}
			if rapid.Bool().Draw(t, "another ruling") {
				s.make(rules.Ruling{Action: rules.Mute, Reporter: fmt.Sprint(s.epoch)})
			}
			if epoch := s.miss(); rapid.Bool().Draw(t, "missed") {
				missed = append(missed, epoch)
			} else {
				rank(epoch)
			}
		}
		s.next()
		for _, epoch := range rapid.Permutation(missed).Draw(t, "order") {
			rank(epoch)
		}
	})
}

// A cut-off cloudlet has only pins of an event, on ground that the event is known to have only later.
func TestARevisionFoundsNoTwinOnAnEventsLaterGround(t *testing.T) {
	named := crowd{name: "named", people: 4, text: school.text, at: 1}
	west := crowd{name: "west", people: 60, text: "Street is flooded", eastM: -700, spreadM: 400, at: 1}
	east := crowd{name: "east", people: 60, text: west.text, eastM: 700, spreadM: 400}
	between := crowd{name: "between", people: 60, text: west.text, spreadM: 400}
	for name, c := range map[string]struct {
		heard, held crowd
		later       []crowd
	}{
		"known by name": {named, crowd{name: "pins", people: 8, text: "Big fire here", spreadM: 10}, []crowd{school}},
		"grown":         {west, east, []crowd{between, east}},
	} {
		for _, window := range []int{1, 2, 3} {
			s := newStory(t, window)
			s.cut["p0"] = true
			cut := s.epoch
			s.tell(c.heard, c.held).next().want(rows{"E-1": uint64(c.heard.people)})
			for i := range 6 {
				for _, more := range c.later {
					more.at, more.name = 1, more.name+" later"
					s.tell(more)
				}
				s.cut["p0"] = i < 5
				if b := s.tell(c.heard).next(); len(b.rows()) != 1 || b.rows()["E-1"] == 0 {
					t.Fatalf("%s: %v", name, b)
				}
			}
			if b := s.rank(cut); len(b.rows()) != 1 || b.rows()["E-1"] <= uint64(c.heard.people) {
				t.Errorf("%s, window %d: %v", name, window, b)
			}
		}
	}
}

// The part that an undo sets free is too light to stay in the catalog, and returns an epoch later.
func TestAnUndoneMergeIsAnnouncedOnceAlthoughAPartReturnsLater(t *testing.T) {
	s := newStory(t, 6)
	s.rules.Settings.K = 2
	s.tell(school.named("school", 12), market).next()
	merge := s.rule(rules.Merge, "E-1", "E-2")
	s.tell(market.named("more", 5)).next().want(rows{"E-1": 27})
	for i := range int64(40) {
		s.tell(crowd{name: fmt.Sprint(i), people: 100, text: "Gas leak here", northM: -5000 - 2000*i, spreadM: 20})
	}
	s.undo(merge)
	s.next()
	s.tell(market.named("later", 150)).next().id("Heron")
	if splits := slices.DeleteFunc(s.said, func(c ranking.Change) bool { return c.Type != ranking.Split }); len(splits) != 1 {
		t.Errorf("announced %+v", splits)
	}
}
