package learn

import (
	"fmt"
	"testing"
)

func TestTheFixOfAHouseholdIsNoPlaceholder(t *testing.T) {
	troubles := []string{"The power is out", "Our street is flooded", "I smell gas", "A tree fell on the car", "We need drinking water", "The roof blew off", "We need food", "The road is blocked"}
	for _, c := range []struct{ phones, turns, addresses, placeholders int }{{2, 1, 0, 0}, {2, 7, 0, 0}, {1, 0, 2, 0}, {3, 7, 3, 0}, {1, 0, 8, 1}, {8, 7, 2, 1}} {
		var crowds []crowd
		for n, text := range troubles {
			if n < c.addresses {
				text += fmt.Sprintf(" at %d Elm Street", 12+2*n)
			}
			crowds = append(crowds, crowd{event: text, n: 1, text: text, at: at(137, 411)})
		}
		w := newWorld(t, 1).tell(crowds...)
		for i := range w.evidence {
			w.evidence[i].Reporter = uint64(1 + min(i, c.turns)%c.phones)
		}
		if w.wantReview(); len(w.catalog.Placeholders) != c.placeholders {
			t.Errorf("%+v makes the placeholders %v", c, w.catalog.Placeholders)
		}
	}
}
