package intake

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"crest/internal/step/feature"
	"crest/internal/step/feature/featuretest"
)

func TestAYesMayFollowANoFromTheSameReceipt(t *testing.T) {
	for _, with := range []struct{ no, yes string }{{"", ""}, {"12 Oak Street", ""}, {"", "12 Oak Street"}} {
		c := start(t)
		p := c.phone("10.0.0.2")
		receipt := p.send(p.open("/"), "text", featuretest.Doubtful()[0])
		p.send(receipt, "nodanger", "on", "where", with.no)
		answered := p.send(receipt, "danger", "on", "where", with.yes)
		expectPage(t, answered, http.StatusCreated, "Marked: a life is in danger now")
		if got := c.newest(t).Report; !got.Danger || got.NoDanger || got.Place != with.no+with.yes {
			t.Errorf("with %+v, it saves %+v", with, got)
		}
	}
}

func TestAReloadedYesUndoesNoLaterNo(t *testing.T) {
	c := start(t)
	p := c.phone("10.0.0.2")
	receipt := p.send(p.open("/"), "text", featuretest.Doubtful()[0])
	p.send(p.send(receipt, "danger", "on"), "danger", "", "nodanger", "on")
	if expectPage(t, p.send(receipt, "danger", "on"), http.StatusConflict); !c.newest(t).Report.NoDanger {
		t.Errorf("the newest version is %+v", c.newest(t).Report)
	}
}

func TestAPossiblePleaGetsACodeForItsAnswer(t *testing.T) {
	c := start(t)
	p, other := c.phone("10.0.0.2"), c.phone("10.0.0.3")
	receipt := p.send(p.open("/"), "text", featuretest.Doubtful()[0])
	code := regexp.MustCompile(`id="code">([^<]+)<`).FindStringSubmatch(receipt.Body.String())
	if code == nil || receipt.says("left this station") {
		t.Fatalf("the receipt is %s", receipt.Body)
	}
	check := func(typed, want string) {
		if shown := other.do(http.MethodPost, progressPath, "application/x-www-form-urlencoded", "code="+typed); !shown.says(want) {
			t.Errorf("%s gives %s", typed, shown.Body)
		}
	}
	check(code[1], "There is no answer yet")
	c.answerTheFirst(t)
	check(strings.ReplaceAll(code[1], "-", ""), boat)
}

func TestNothingTypedThatMayBeAnAddressIsPutAtTheStationOrAskedForAgain(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	for _, typed := range [][2]string{{"We are trapped", "Delmas 33 #12"}, {"We are trapped", "số 12 Hùng Vương"}, {"We are trapped", "911 Elm Street"}, {"My father is trapped at 12 Elm Street", ""}} {
		receipt := p.send(p.open("/"), "text", typed[0], "here", "on", "where", typed[1])
		if expectPage(t, receipt, http.StatusCreated, "The address is used"); c.read(t).Source == feature.Pin || receipt.says("where is it?") {
			t.Errorf("%q is saved as %+v, or asked for again", typed, c.newest(t).Report)
		}
	}
}

func TestAPlaceInWordsThatIsElsewhereCountsForMoreThanTheTickForHere(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	expectPage(t, p.send(p.open("/"), "text", "We are trapped", "here", "on", "where", "the blue house behind Thibault bakery"), http.StatusCreated)
	if c.read(t).Source == feature.Pin {
		t.Error("the call is put at the station")
	}
}

func TestTheFormKeepsTheTickForHereWhateverIsTyped(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	for _, box := range []string{"Cafeteria", "Cot 14, Row B", "Red Cross table"} {
		receipt := p.send(p.open("/"), "text", "A child is unconscious", "here", "on", "where", box)
		if !c.newest(t).Report.Here || c.read(t).Source == feature.Nowhere || receipt.says("where is it?") {
			t.Errorf("%q is saved as %+v, or asked for again", box, c.newest(t).Report)
		}
	}
}
