package feature

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestATypeThatPleadsIsACallWhateverItsDetails(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, tag := range []string{"TRAPPED", "Stranded", "need_rescue", "type:trapped", "SOS", "Missing Person", "Medical emergency", "Atrapados", "Trapped on rooftop", "PeopleTrapped"} {
		for _, text := range []string{
			"", "Please help this family", "We also need food and water", "Nobody has come since yesterday", "5 people", "Is a boat coming?", "thank you",
			"no injuries", "the power is back", "We have food for two days", "Tulong po", "we are ok for now",
		} {
			if f := e.Extract(&report.Report{Text: text, Tags: []string{"sms", tag}}, nil); !f.Danger || f.Stance != Happening {
				t.Errorf("%q, of the type %s, is no call", text, tag)
			}
		}
	}
}

func TestNewsOfSomeLeavesATypedPlea(t *testing.T) {
	if f := NewExtractor(rules.Default()).Extract(&report.Report{Text: "the kids are fine", Tags: []string{"TRAPPED"}}, nil); !f.Danger {
		t.Errorf("got %+v", f)
	}
}

func TestOtherTagsMakeNoCall(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, c := range [][2]string{
		{"FOOD", "We need rice at the shelter"}, {"urgent", "the road is blocked"}, {"help", "no power"}, {"medical", ""}, {"fire", ""},
		{"#SOS", "the road is blocked"}, {"trapped:no", "we need water"}, {"not trapped", "we need water"}, {"Animal rescue", "a cow in the ditch"},
		{"rescue", "I have a boat and can help"}, {"TRAPPED", "We have been rescued"}, {"SOS", "We have been rescued"}, {"TRAPPED", "false alarm"},
		{"missing", "My son has been found"}, {"TRAPPED", "They were all rescued"},
	} {
		if e.Extract(&report.Report{Text: c[1], Tags: c[:1]}, nil).Danger {
			t.Errorf("%q, of the type %s, is a call", c[1], c[0])
		}
	}
}

func TestATimeChangesNoCall(t *testing.T) {
	for _, when := range []string{"", " since yesterday", " since last night", " since Tuesday", " for four days", " since yesterday at 61 Birch Street"} {
		checkCalls(t, true, "Trapped"+when, "Stranded on the roof"+when, "My wife has been missing"+when, "John Alvarez is missing"+when, "Dad has been unconscious"+when)
		checkCalls(t, false, "No power"+when, "The road has been closed"+when, "My cat has been missing"+when)
	}
	checkCalls(t, true, "My baby went missing last night", "My father is missing, last seen near the river", "Mi hija desapareció ayer")
}

//nolint:misspell // British
func TestBritishSpellingIsReadAsAmerican(t *testing.T) {
	e := NewExtractor(rules.Default())
	for british, american := range map[string]string{
		"my mum can't get out": "my mom can't get out", "she is in labour": "she is in labor", "he is haemorrhaging": "he is hemorrhaging",
		"our neighbours are under the rubble": "our neighbors are under the rubble", "paralysed man, water coming in": "paralyzed man, water coming in",
	} {
		b, a := e.Extract(say(british), nil), e.Extract(say(american), nil)
		if !b.Danger || b.Kind != a.Kind || b.People != a.People {
			t.Errorf("%q gives %+v, and %q %+v", british, b, american, a)
		}
	}
}
