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
