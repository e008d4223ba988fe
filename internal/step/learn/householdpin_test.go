package learn

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

func TestTheFixOfAHouseholdWithTwoPhonesIsNoPlaceholder(t *testing.T) {
	var crowds []crowd
	for _, text := range []string{"The power is out", "Our street is flooded", "I smell gas", "A tree fell on the car", "We need drinking water", "The roof blew off", "We need food", "The road is blocked"} {
		crowds = append(crowds, crowd{event: text, n: 1, text: text, at: at(137, 411)})
	}
	w := newWorld(t, 1).tell(crowds...)
	for i := range w.evidence {
		w.evidence[i].Reporter = uint64(1 + min(i, 1))
	}
	var wrong error
	if w.wantReview(); len(w.catalog.Placeholders) > 0 {
		wrong = errors.New("their next plea would lose its pin")
	}
	knownbug.Always(t, "two-addresses-drop-own-pin", wrong)
}
