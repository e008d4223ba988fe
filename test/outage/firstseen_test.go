package outage

import "testing"

func TestTheStaffsPageInventsNoFirstSighting(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, market, 12)
	id := r.ranked(market)[0]
	shown := awaitAt(r.deskAt(far), "/ranking", "the hubs' ID", func(p published) bool { return p.at(market).ID == id })
	if seen := shown.at(market).FirstSeen; seen.UTC().Year() == 1970 {
		t.Errorf("it was first seen at %v", seen)
	}
}
