package feature

import (
	"slices"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

const onTheRoof = "We are trapped on the roof, please help"

// checkEnds wants each later message to end a report, or each not to.
func checkEnds(t *testing.T, want bool, first *report.Report, later ...string) {
	t.Helper()
	e := NewExtractor(rules.Default())
	trouble := e.Extract(first, nil)
	for _, text := range later {
		if news := e.Extract(say(text), nil); news.Ends(trouble.Trouble()) != want {
			t.Errorf("%q ends %q: %t", text, first.Text, !want)
		}
	}
}

func checkCalls(t *testing.T, want bool, texts ...string) {
	t.Helper()
	e := NewExtractor(rules.Default())
	for _, text := range texts {
		if f := e.Extract(say(text), nil); f.Danger != want {
			t.Errorf("%q is a call: %t (%v)", text, f.Danger, f.Stance)
		}
	}
}

func TestANegationEndsAtTheNextStatement(t *testing.T) {
	checkEnds(t, false, say(onTheRoof), "we are not hurt just trapped", "we're not injured just stuck on the roof", "nobody is hurt just trapped",
		"no injuries we are trapped", "no we are trapped", "no hay heridos estamos atrapados", "no injuries still trapped", "not hurt trapped", "I don't think we are safe")
	checkEnds(t, true, say(onTheRoof), "we are not trapped", "no estamos atrapados")
}

func TestWhoSaysThatTheyAreTrappedHasCalled(t *testing.T) {
	checkCalls(t, true, "no injuries we are trapped at 12 Elm St", "Can you send a boat to 12 Elm St? We're trapped", "If anyone can read this we are trapped at 12 Elm St")
	checkCalls(t, false, "What do we do if we are trapped?", "We were trapped but got out", "we are not trapped", "No estamos atrapados", "I'm stuck in traffic")
}

func TestAPleaWithoutASubjectIsACallAtAnyPlace(t *testing.T) {
	for _, place := range []string{"412 Government Street", "412 Power Road", "412 clear creek rd", "9 Safe Harbor Drive", "Walmart", "the Dollar General", "last house on Elm Street", "work"} {
		checkCalls(t, true, "Trapped at "+place, "help trapped in "+place, "Trapped at "+place+", cant get out", "Stuck at "+place+", water rising", "Atrapados en "+place)
	}
	checkCalls(t, true, "Trapped in traffic fire is all around", "Trapped in highway traffic, wildfire is close")
	checkCalls(t, false, "Stuck at work because Main Street is flooded", "Stuck on I-10 due to flooding, expect delays", "Stuck at the shelter until the flood goes down")
	checkCalls(t, false, "Stuck at work", "trapped in a conversation with Gary", "stuck in traffic, the road is flooded", "Trapped at home? Call 211", "trapped at work but we got out")
}

func TestAFullStopAfterAStreetEndsItsSentence(t *testing.T) {
	checkCalls(t, true, "We are trapped at 12 Elm St. Can you come?", "A family is trapped at 14 Oak Ave. My name is Ann Smith.", "a man is trapped at 16 bay rd. can you come?")
	checkEnds(t, false, say("Fire at 26 Yew St"), "Fire at 26 Yew St. No injuries")
	e := NewExtractor(rules.Default())
	for text, want := range map[string]string{
		"Tree down on Oak Ave. Main St is clear": "Oak Ave", "Fire at St. Mary Church": "St Mary Church", "Flooding in Bay St. Louis": "Bay St Louis",
		"The Elm St. Bridge is down": "Elm St Bridge", "Incendio en Av. Central": "Av Central",
	} {
		if f := e.Extract(say(text), nil); !slices.ContainsFunc(f.Phrases, func(p *Phrase) bool { return p.Text == want }) {
			t.Errorf("%q does not name %q", text, want)
		}
	}
}

func TestHelpThatHasNotComeEndsNothing(t *testing.T) {
	checkEnds(t, false, say("Our house is on fire"), "There is no fire truck", "No fire department", "We have no fire extinguisher", "no fire crews here", "no fire hydrant")
	checkEnds(t, false, say("My dad is having a heart attack"), "The ambulance turned back", "The ambulance came to the wrong house", "We called the ambulance back",
		"He is not injured", "The ambulance came for the neighbor")
	checkEnds(t, false, say("Estamos atrapados en el techo, ayuda"), "No necesitamos nada más que una lancha")
	checkEnds(t, true, say("My dad is injured"), "He is not injured", "The ambulance came")
}

func TestARetractionOfAnotherThingEndsNothing(t *testing.T) {
	checkEnds(t, false, say(onTheRoof), "The gas was a false alarm", "False alarm about the fire", "False alarm, the boat wasn't for us", "Lo del gas fue falsa alarma")
	checkEnds(t, true, say("Fire at the mill"), "False alarm about the fire", "False alarm, it was steam", "False alarm")
}

func TestTheEndOfAHazardFreesNobodyWhoWasInDanger(t *testing.T) {
	for plea, news := range map[string]string{
		"Tree fell on my husband": "The road is clear", "Car crash": "The road is open again", "Fire at our house, my dad went back in": "The fire is out",
	} {
		checkEnds(t, false, &report.Report{Text: plea, Danger: true}, news)
	}
	checkEnds(t, true, &report.Report{Text: "Our house is on fire", Danger: true}, "The fire is out")
}

func TestGoodNewsOfOneFlatIsOfNoOther(t *testing.T) {
	checkEnds(t, false, say("People trapped at 120 Magnolia St apt 3B"), "They have all been rescued at 120 Magnolia St apt 7A")
	checkEnds(t, true, say("People trapped at 120 Magnolia St apt 3B"), "They have all been rescued at 120 Magnolia St #3b", "They have all been rescued")
}

func TestOfTwoAddressesTheTroublesComesFirst(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, text := range []string{
		"We are not at 12 Elm Street, we are trapped at 40 Pine Street", "I live at 13 Ash Street. A man is trapped at 40 Pine Street",
		"Not 14 Pine Street, it is 40 Pine Street", "We left 15 Yew Street and are on the roof of 40 Pine Street",
		"We are trapped at 40 Pine Street. The key is at 42 Pine Street", "We are at 40 Pine Street, not 14 Pine Street",
	} {
		if f := e.Extract(say(text), nil); f.Phrases[0].Text != "40 Pine Street" {
			t.Errorf("%q is at %s", text, f.Phrases[0].Text)
		}
	}
}

func TestAnAddressIsNotPutAtAPlaceOfAnotherClause(t *testing.T) {
	e := NewExtractor(gulfRules())
	for text, want := range map[string]Source{
		"I am at Pelican Bridge. My mother is trapped at 20 Cedar Street": Nowhere, "We are trapped at 77 Cedar Street. Take us to Pelican Bridge": Nowhere,
		"We are trapped at 9 Ash Street. Don't take Pelican Bridge": Nowhere, "We walked to Pelican Bridge but my dad is still trapped at 310 Pine Street": Nowhere,
		"We are trapped at 9 Ash Street, near Pelican Bridge": Gazetteer, "We are trapped at 9 Ash Street. It is behind Pelican Bridge": Gazetteer,
		"We are trapped at 9 Ash Street by Pelican Bridge": Gazetteer, "We are trapped at 9 Ash Street, Pelican Bridge": Gazetteer,
	} {
		if f := e.Extract(say(text), nil); f.Source != want {
			t.Errorf("%q has a place of source %d", text, f.Source)
		}
	}
}

func TestARetractionOfALaterRemarkLeavesTheCall(t *testing.T) {
	e := NewExtractor(rules.Default())
	plea, sorry := e.Extract(say(onTheRoof), nil), e.Extract(say("Disregard my last message"), nil)
	if !sorry.Over.After(plea.Stance, plea.Trouble()).Ends(plea.Trouble()) {
		t.Error("it does not take back the call that it follows")
	}
	for _, text := range []string{"I think I see a boat coming", "my number is 504 555 0177", "I smell gas"} {
		if remark := e.Extract(say(text), nil); sorry.Over.After(remark.Stance, remark.Trouble()).Ends(plea.Trouble()) {
			t.Errorf("after %q it takes back the call", text)
		}
	}
}

func TestASendersOwnRescueFreesNoRelative(t *testing.T) {
	checkEnds(t, false, say("My mother is trapped in her house"), "ya nos rescataron", "We were rescued", "I got out")
	checkEnds(t, true, say("My mother is trapped in her house"), "she was rescued")
}

func TestNewsOfAWomanEndsNoReportOfAMan(t *testing.T) {
	checkEnds(t, false, say("My son is missing"), "she came home", "we found her")
	checkEnds(t, false, say("Mi hija está desaparecida"), "we found him")
	checkEnds(t, false, say("My dad is having a heart attack"), "she is ok now")
	checkEnds(t, true, say("My son is missing"), "he came home", "we found him")
}
