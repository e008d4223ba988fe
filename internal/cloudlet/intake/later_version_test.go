package intake

import "testing"

// The first version may be at another station, or in an operation that has ended.
func TestAFormIsFollowedAtAStationThatLacksItsFirstVersion(t *testing.T) {
	first, second := start(t).phone("192.0.2.1"), start(t).phone("192.0.2.1")
	old := first.send(first.open("/"), "text", "The power is out")
	receipt := second.send(old, "text", "Now my father is not breathing")
	if got := second.addPhoto(receipt, picture()); got.Code >= 300 || second.newest(t).Photos != 1 {
		t.Fatalf("a photo got %d, and the report has %d", got.Code, second.newest(t).Photos)
	}
	if got := second.send(old, "text", "The power is back"); got.Code != 409 {
		t.Errorf("the first version's page replaced the plea unseen, with %d", got.Code)
	}
	second.send(receipt, "text", "He is breathing again")
	if newest := second.newest(t); newest.Report.Text != "He is breathing again" || newest.Photos != 1 {
		t.Errorf("the correction was saved as %+v", newest)
	}
}
