package learn

import "testing"

// A revision may yet publish it under the ID that it had.
func TestAnUnpublishedEventKeepsItsIDWhenItsNameIsReadAnew(t *testing.T) {
	f := newFleet(t, 4, zorblat)
	f.catalog, _ = Review(f.catalog, f.hear())
	f.reword(addAlias, 0).want().wantIDs(ids{"b": 1})
}
