package learn

import "testing"

func TestOnePhonesOwnFixIsNoPlaceholder(t *testing.T) {
	for senders, placeholders := range map[int]int{1: 0, 8: 1} {
		var crowds []crowd
		for _, text := range []string{"The power is out", "Our street is flooded", "I smell gas", "A tree fell on the car", "We need drinking water", "The roof blew off", "We need food", "The road is blocked"} {
			crowds = append(crowds, crowd{event: text, n: 1, text: text, at: at(137, 411)})
		}
		w := newWorld(t, 1).tell(crowds...)
		for i := range w.evidence {
			w.evidence[i].Reporter = uint64(1 + i%senders)
		}
		if w.wantReview(); len(w.catalog.Placeholders) != placeholders {
			t.Errorf("%d senders make the placeholders %v", senders, w.catalog.Placeholders)
		}
	}
}
