package api_test

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/plight"
)

func TestWordsOfDangerComeBeforeThanksThatReopenGraveCalls(t *testing.T) {
	h := newHub(t)
	say := func(seq uint64, phone int, text string, signs plight.Signs) {
		word := apitest.Hurry(seq, apitest.AtElm(uint64(phone), 10*phone), text)
		word.Received, word.Plight = word.Received.Add(time.Duration(seq)*time.Second), plight.Plight{Signs: signs}
		h.Call("p0", word)
	}
	for phone := 1; phone <= 5; phone++ {
		plea := apitest.AtElm(uint64(phone), 10*phone)
		plea.Plight.People = 64 >> phone
		h.Call("p0", plea)
		if h.mustDecide(token, fmt.Sprint("S-p0-", phone), sendBoat3); phone <= 3 {
			h.mustDecide(token, fmt.Sprint("S-p0-", phone), `"state": "closed"`)
		}
	}
	say(11, 1, "thank you", 0)
	say(12, 4, "I am bleeding", plight.Hurt)
	say(13, 2, "thanks again", 0)
	say(14, 3, "the boat left without us", 0)
	say(15, 5, "we see the boat", 0)
	type page struct {
		Scenes []struct{ Said struct{ Text string } }
	}
	listed := decode[page](t, h.get("/v1/scenes?show=news"))
	if got, want := fmt.Sprint(listed.Scenes), "[{{I am bleeding}} {{the boat left without us}} {{thanks again}} {{thank you}} {{we see the boat}}]"; got != want {
		t.Errorf("the news is %s, and should be %s", got, want)
	}
}
