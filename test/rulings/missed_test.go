package rulings

import (
	"testing"

	"crest/internal/model/geo"
)

func TestAMissedEpochPlacesEachPartOfItsSplit(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school.named("first", 5), hotel).next().want(rows{"E-1": 25})
	s.tell(school.named("later", 25))
	split := s.splitAt("E-1", hotel.northM, hotel.eastM)
	missed := s.miss()
	s.undo(split)
	s.next().want(rows{"E-1": 50})
	events := s.rank(missed).want(rows{"E-1": 30, "E-2": 20}).Ranking.Events
	for i, c := range []crowd{school, hotel} {
		at := geo.FromDegrees(events[i].Location.Lat, events[i].Location.Lon)
		if off := at.Distance(origin.Move(c.eastM, c.northM)); off > c.spreadM/2 {
			t.Errorf("%s is %d m from the %s", events[i].ID, off, c.name)
		}
	}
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
