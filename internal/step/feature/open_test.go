package feature

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestAPleaWithNoWordOfDangerIsACall(t *testing.T) {
	checkCalls(t, true, "grandpa is very quiet and cold", "he stopped shivering and is talking nonsense", "the baby has not had a wet diaper in two days",
		"his pupils are two different sizes")
}

func TestABareCryIsACallHoweverItIsTyped(t *testing.T) {
	checkCalls(t, true, "help", "HELP!!!", "help me", "help help help", "helpppp", "heeeeelp meeeee", "ayudaaaaa", "H E L P", "S.O.S.", "🆘🆘🆘", "911", "call 911",
		"we%20are%20trapped", "w\x00e\x00 \x00a\x00r\x00e\x00 \x00t\x00r\x00a\x00p\x00p\x00e\x00d\x00")
	checkCalls(t, false, "412", "thanks for the help", "can I help?")
}

func TestAHarmlessRemarkIsNoCall(t *testing.T) {
	checkCalls(t, false, "a trickle came out, brown", "people are driving over it anyway", "across the street has lights again but not us")
}

func TestGoodNewsOfALikeTroubleEndsNothing(t *testing.T) {
	checkEnds(t, false, say("the woods behind walmart are on fire"), "walmart is not on fire")
	checkEnds(t, false, say("Water main burst on Oak"), "Our tap water is back")
}

func TestAWrongSiteLosesNoPin(t *testing.T) {
	mistyped := geo.FromDegrees(39.30, -89.99)
	f := NewExtractor(rules.Default()).Extract(pinned(say("Fire at the mill"), pelicanBridge, 10), &mistyped)
	if f.Distant == nil || f.AtDistantPin().Place != pelicanBridge {
		t.Errorf("the vote is %+v", f)
	}
}

func TestCorrectedSitesBringPinsBack(t *testing.T) {
	mistyped := geo.FromDegrees(39.30, -89.99)
	where := Where{Site: &mistyped, Fleet: map[string]geo.Point{"p": shelter}}
	if f := NewExtractor(rules.Default()).ExtractAt(pinned(say("Fire at the mill"), pelicanBridge, 10), where); f.Place != pelicanBridge {
		t.Errorf("a report that was saved at the wrong site is at %v", f.Place)
	}
}

func TestAMissingPersonIsNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	// The name stays, since it is all that the reports of her share.
	if f := e.Extract(say("Maria Lopez is missing"), nil); len(f.Phrases) != 1 {
		t.Errorf("got %+v", f)
	}
}

func TestSympathyIsNoVote(t *testing.T) {
	checkReadings(t, rules.Default(), map[string]string{"Stay strong Korvel, the floods have taken so much": "aside", "Korvel is burning and my heart is broken": "aside"})
}

// By that kind, a call's row tells its caller's remark from a stranger's.
func TestARemarkOnARescueIsOfThatKind(t *testing.T) {
	checkReadings(t, rules.Default(), map[string]string{"My husband got out. I did not": "rescue", "There is no boat": "rescue"})
}
