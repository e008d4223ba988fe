package intake

import (
	"errors"
	"net/http"
	"testing"

	"crest/internal/base/knownbug"
)

func TestAPlaceInWordsThatIsElsewhereCountsForMoreThanTheTickForHere(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	expectPage(t, p.send(p.open("/"), "text", "We are trapped", "here", "on", "where", "the blue house behind Thibault bakery"), http.StatusCreated)
	var wrong error
	if c.newest(t).Report.Here {
		wrong = errors.New("the call is put at the station")
	}
	knownbug.Always(t, "here-beats-a-place-in-words", wrong)
}
