package feature

import (
	"slices"
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAPatientWithANameIsACall(t *testing.T) {
	for _, name := range []string{"my mom", "Billy", "Ana Ruiz", "Mrs Lee", "Please come. Dwayne"} {
		for _, trouble := range []string{"needs insulin", "needs oxygen", "fell in the canal", "got swept away", "collapsed", "is under the shed", "necesita insulina"} {
			checkCalls(t, true, name+" "+trouble)
		}
	}
	checkCalls(t, true, "Luis Torres needs insulin", "billy fell in the canal", "Bill fell in the canal", "Dawn fell in the canal", "Help Billy fell in the canal", "Billy and Sue fell in the canal")
	checkCalls(t, false, "Illegal dumping", "Recycling was not picked up", "Korvel is flooded", "Cedar Heights needs water", "Korvel has no power", "Billy is fine", "Ana does not need insulin", "Pelican Bridge collapsed",
		"Billy fell asleep", "Ana is at the shelter", "we no longer need oxygen")
}

func TestWaterThatIsHandedOutIsNoFlood(t *testing.T) {
	checkCalls(t, false, "Water pickup at the armory", "Fire crews at the scene, all good", "water distribution at the armory", "water bottles at the pavilion",
		"water available at the armory", "agua potable en el quiosco", "fire trucks at the armory")
	checkCalls(t, true, "water up to the crib", "water level is at the crib", "water coming over the stove", "flood water is at the crib")
}

func TestAContactWithThePlaceWordForASurnameNamesNoEvent(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, name := range []string{"Luis Torres", "Ann Hill", "Grace Park", "Ana Ruiz", "Marta Rios"} {
		for _, pattern := range []string{"People trapped. ~", "People trapped, contact ~", "We are trapped. Call ~", "we are trapped call ~", "~ is trapped", "Fire, ask for ~", "My name is ~. Fire"} {
			for _, contact := range []string{name, name + " 555 0101", ""} {
				text := strings.Replace(pattern, "~", name, 1)
				if contact == "" && pattern == "People trapped. ~" {
					continue // nothing says that it is a person's
				}
				f := e.Extract(&report.Report{Text: text, Contact: contact}, nil)
				if slices.ContainsFunc(f.Phrases, func(p *Phrase) bool { return strings.Contains(p.Text, strings.Fields(name)[0]) }) {
					t.Errorf("%q from %q names %s", text, contact, f.Phrases[0].Text)
				}
			}
		}
	}
	for text, want := range map[string]string{
		"Fire at Cedar Hill": "Cedar Hill", "Cedar Hill is flooded": "Cedar Hill", "Fire at my uncle Joe's Diner": "Joe's Diner", "Fire. Egret School": "Egret School",
	} {
		if f := e.Extract(&report.Report{Text: text, Contact: "Ana, " + want}, nil); len(f.Phrases) == 0 || f.Phrases[0].Text != want {
			t.Errorf("%q does not name %s", text, want)
		}
	}
}

func TestASinkingVehicleIsACall(t *testing.T) {
	for _, vehicle := range []string{"Our car", "our boat", "a van", "my kayak"} {
		checkCalls(t, true, vehicle+" is sinking", vehicle+" is sinking in the canal", vehicle+" sinking", vehicle+" is floating away")
		checkCalls(t, false, vehicle+" is not sinking", "is "+vehicle+" sinking?")
	}
	checkCalls(t, true, "nuestra lancha se hunde", "se hunde el carro")
	checkCalls(t, false, "the road is sinking", "my heart is sinking", "our boat sank at the dock last night", "an empty boat is sinking")
}
