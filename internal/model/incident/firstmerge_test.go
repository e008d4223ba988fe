package incident

import (
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAClosingSparesAMergeThatWasTheFirstAnnouncement(t *testing.T) {
	both, seen := []string{"E-1", "E-2"}, Sighting{}.And(0, endOf(0), 6)
	r := Record{
		Sightings: map[string]Sighting{"E-1": seen, "E-2": seen}, PresentID: func(id string) string { return id },
		Changes: []Announcement{
			announced(ranking.Change{Epoch: 1, Type: ranking.Merge, From: both, To: both[:1]}),
			announced(ranking.Change{Epoch: 3, Type: ranking.Split, From: both[:1], To: both, Ruling: 1}),
		},
		Closings: []Closing{{Ruling: rules.Ruling{Seq: 1, Action: rules.MarkFalse, Events: both[1:], At: endOf(2), FromEpoch: 3}}},
	}
	if all := r.All(); all[0].Status != Open || all[1].Status != Closed {
		t.Errorf("they are %s and %s", all[0].Status, all[1].Status)
	}
}
