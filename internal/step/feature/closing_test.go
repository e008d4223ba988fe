package feature

import (
	"testing"

	"crest/internal/model/rules"
)

func TestASetPhraseEndsATroubleOnlyIfNothingElseIsSaid(t *testing.T) {
	for _, trouble := range []string{onTheRoof, "Fire at the mill", "We need water", "my dad is having chest pains"} {
		for _, closing := range []string{"resolved", "all sorted", "it has been taken care of", "ya se solucionó", "no longer needed"} {
			checkEnds(t, true, say(trouble), closing, closing+", thanks", "ok "+closing+" thx")
			checkEnds(t, false, say(trouble), closing+"?", "they say "+closing, closing+", it is the cafeteria", "got a text saying "+closing+", not true",
				"the charger is "+closing, closing+" but we are cold")
		}
	}
	checkEnds(t, false, say(onTheRoof), "not resolved", "nothing is sorted", "no se solucionó")
	checkEnds(t, false, say("The bridge is cracked"), "we are all set", "we are good now", "please close it", "can you close it", "no vengan")
	checkEnds(t, true, say(onTheRoof), "were out now thx", "we are all set now", "I texted we are trapped earlier but we have been rescued")
	checkCalls(t, true, "trapped at work by the flood", "the water took him", "I texted we are trapped and nobody came", "I texted we are trapped and we have not been rescued")
}

func TestASetPhraseAfterARemarkEndsNoCall(t *testing.T) {
	e := NewExtractor(rules.Default())
	remark := e.Extract(say("any news?"), nil)
	over := e.Extract(say("resolved, thanks"), nil).Over.After(remark.Stance, remark.Trouble())
	for text, want := range map[string]bool{onTheRoof: false, "The power is out": true} {
		if f := e.Extract(say(text), nil); over.Ends(f.Trouble()) != want {
			t.Errorf("it ends %q: %t", text, !want)
		}
	}
}

func TestNewsThatIsPassedOnOrPutRightEndsNothing(t *testing.T) {
	checkEnds(t, false, say("Fire at the school"), "me llegó mensaje de resuelto y no es cierto", "dicen que es falso, yo lo estoy viendo", "en la radio dicen que es falso",
		"my mistake, its the cafeteria", "my mistake, its the cafeteria thats burning", "me equivoqué, es en la farmacia", "my bad, wrong photo", "were out now thx")
}

func TestNewsOfALesserOrOtherReliefEndsNothing(t *testing.T) {
	checkEnds(t, false, say("the bridge is cracked"), "it hasnt collapsed", "the bridge did not fall")
	checkEnds(t, true, say("the bridge collapsed"), "it hasnt collapsed", "the bridge did not fall")
	checkEnds(t, false, say("faltan medicinas en el albergue"), "ya llego el doctor")
	checkEnds(t, false, say("Billy fell in the canal"), "I am safe now", "I got out")
}

// With a name, an all-clear without a pin is not of its sender's last report.
func TestTheWordsOfAnAllClearNameNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]bool{"lights r back": false, "we got rescued tysm": false, "false alarm it was steam": false,
		"the Coast Guard got us, we are safe": false, "Red Cross brought food": false, "no fire, it was just steam": false, "Korvel got its power back": true, "the fire at korvel is out": true, "Korvel is fine": true} {
		if f := e.Extract(say(text), nil); len(f.Phrases) > 0 != want {
			t.Errorf("%q names a place: %t", text, !want)
		}
	}
}

func TestWordsThatOnlyLookLikeGoodNewsEndNothing(t *testing.T) {
	checkEnds(t, false, say(onTheRoof), "we were safe an hour ago", "were safe an hour ago", "running out now", "resolved. yeah right", "it was nothing like this yesterday",
		"they took us off the list", "estamos afuera", "false alarm, it was a boat")
	checkEnds(t, false, say("my son is missing"), "they showed up", "the police took him")
	checkEnds(t, false, say("we need water"), "they have enough", "someone got some")
	checkEnds(t, false, say("my mother is unconscious"), "we got the insulin")
	checkEnds(t, true, say("We need insulin for my mother"), "we got the insulin")
	checkEnds(t, true, say("Huele mucho a gas"), "Falsa alarma, era el drenaje")
}

func TestADenialAtAnotherPlaceEndsNoPeril(t *testing.T) {
	checkEnds(t, false, say("Ambulance needed at Borquoquo"), "No ambulance needed at Fenguljom")
	checkEnds(t, false, say("People trapped at Borquoquo"), "Nobody is trapped at Fenguljom")
	checkEnds(t, true, say("We are trapped at Borquoquo"), "We are safe at Fenguljom")
}

func TestOnlyAVehicleThatSinksIsACall(t *testing.T) {
	checkCalls(t, false, "Car prices are sinking", "boat sales are sinking")
}
