package feature

import (
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func TestKindsByTheLexiconAlone(t *testing.T) {
	r := rules.Default()
	e := NewExtractorWith(r, nil)
	for line, want := range map[string]string{
		// A facility is the event only when something is wrong with it.
		"Pelican Bridge is down":              "bridge",
		"puente Pelícano caído":               "bridge",
		"se cayó el puente de la calle Olmo":  "bridge",
		"bridge collapsed":                    "bridge",
		"collapse at Pelican Bridge":          "bridge",
		"bridge on Oak Street collapsed":      "bridge",
		"Collapsed Bridge":                    "bridge",
		"what happened to Pelican Bridge":     "bridge",
		"fire near Pelican Bridge":            "fire",
		"fire near the bridge|#PelicanBridge": "fire",
		"something odd at Pelican Bridge":     "",
		"house near Pelican Bridge collapsed": "building",
		"collapse on Oak Street":              "collapse",
		"Bridge Street is closed":             "road",
		"tree down on Oak Street":             "tree",
		"fire spreading down Oak Street":      "fire",
		"Roof gone":                           "building",
		"dam burst":                           "levee",
		"bridge is out, road closed":          "bridge road",
		"Bridge collapsed, people trapped":    "bridge rescue",
		"breach near Pelican Bridge":          "levee",
		"at the zork and bridge is down":      "bridge",

		// Phrases outrank their words.
		"no water since Monday":             "water",
		"necesitamos agua potable":          "water",
		"water rising fast":                 "flood",
		"long wait at the gas station":      "",
		"meet at the fire station":          "",
		"smell of gas at the gas station":   "gas",
		"out of gas":                        "fuel",
		"need water, food and tents":        "water food shelter",
		"Water, food, medicine needed":      "water medical food",
		"food, water, medicine":             "food medical water",
		"food spoiled, water rising":        "food flood",
		"we can't get out of the house":     "rescue",
		"water in the house, need a doctor": "flood medical",
		"we are at the shelter":             "",
		"two people on roof":                "rescue",
		"no fire, no injuries":              "",
		"the road is not closed":            "",
		"no help trapped in attic":          "rescue",
		"without water and food":            "water food",
		"pa gen dlo":                        "water",
		"maison effondrée":                  "building",

		// A subject needs its sign, and fillers do not break a phrase.
		"the river is over my knees":    "flood",
		"the river is lovely":           "",
		"the tap has run dry":           "water",
		"it reeks of gas":               "gas",
		"no room at the shelter":        "shelter",
		"looking for my son":            "missing",
		"looking for food for my son":   "food",
		"power has just been cut":       "power",
		"se nos está metiendo el agua":  "flood",
		"Oak Road is out of water":      "water",
		"we ran out of food":            "food",
		"when is the power coming back": "",
		"has anyone seen my dog":        "",
		"has anyone seen my son":        "missing",
		"glad we have no flooding":      "",
		"tubería rota en avenida Olmo":  "water",
		"power is back":                 "",

		// Weak signs yield.
		"Big Rusty collapsed":             "collapse",
		"Pelican Bridge smoke everywhere": "fire",
		"Oak Street collapsed house":      "building",
		"smoke after the earthquake":      "fire earthquake",
		"necesitan comida en aragón":      "food",

		// Names are not kinds.
		"all quiet on Flood Street":          "",
		"need food on Burning Tree Lane":     "food",
		"Downing Street is flooded":          "flood",
		"no power on Fire Island":            "power",
		"sin luz en la calle Fuego":          "power",
		"we are with Sarah Flood, need food": "food",
		"visiting Floyd and Mr Trapper":      "",
		"se rompió muelle gator":             "",
		"|#MagatorMall":                      "",
		"Gas Leak At Cypress Mall":           "gas",

		// Tags
		"|power_outage":             "power",
		"|gas-leaks":                "gas",
		"|roads":                    "road",
		"|#BridgeCollapse":          "bridge",
		"|#gasleak":                 "gas",
		"|carretera":                "road",
		"|water":                    "water",
		"streets flooding|water":    "flood",
		"|water|flood":              "flood",
		"bridge fell|collapse":      "bridge",
		"house fell|earthquake":     "building earthquake",
		"gas leak|fire":             "fire gas",
		"|#abflood":                 "flood",
		"|#YYCflood":                "flood",
		"|#sinluz":                  "power",
		"big fire|police":           "fire",
		"smoke, road closed|fire":   "fire road",
		"|Graffiti Removal|#vegas":  "",
		"look at this #floodwaters": "flood",

		// Spelling
		"PUENTE CAIDO":                 "bridge",
		"brdige colapsed":              "bridge",
		"Floding on our block":         "flood",
		"inundacoin":                   "flood",
		"no hay pasp":                  "road",
		"no electrivity":               "power",
		"ga sleak":                     "gas",
		"floodingat the mall":          "flood",
		"we are at firestone":          "",
		"floooood":                     "flood",
		"lnies down":                   "power",
		"gente atrapda":                "rescue",
		"casas inundadas":              "flood",
		"🔥🔥fire🔥 &amp; gas&#32;leak":   "fire gas",
		"see http://x.example/flood":   "",
		"thanks @fire_chief":           "",
		"blood on the floor, a fridge": "",
		"thirty people shouting":       "",
	} {
		if got := strings.Join(kindNames(r, e.Extract(say(line), nil)), " "); got != want {
			t.Errorf("%q: kinds %q, want %q", line, got, want)
		}
	}
}

func TestEveryWordOfAKindMeansIt(t *testing.T) {
	r := rules.Default()
	e := NewExtractor(r)
	for i, k := range r.Lexicon.Kinds {
		lines := []string{"|" + k.Name}
		for _, word := range k.Words {
			lines = append(lines, word, strings.ToUpper(word), "|"+strings.ReplaceAll(word, " ", "_"))
		}
		for _, thing := range k.Things {
			lines = append(lines, thing+" destroyed")
		}
		for _, supply := range k.Supplies {
			lines = append(lines, "we need "+supply)
		}
		for _, subject := range k.Subjects {
			lines = append(lines, subject+" "+k.Signs[0])
		}
		for _, line := range lines {
			if f := e.Extract(say(line), nil); !f.Kinds.Has(Kind(i + 1)) {
				t.Errorf("%q: kinds %v, want %s", line, kindNames(r, f), k.Name)
			}
		}
	}
}

func TestDistinctIncidentsAreNotRelated(t *testing.T) {
	related := map[string]bool{}
	for _, k := range rules.Default().Lexicon.Kinds {
		for _, other := range k.Related {
			related[k.Name+" "+other] = true
		}
	}
	for pair, want := range map[string]bool{
		"bridge road": true, "collapse bridge": true, "flood levee": true, "gas chemical": true, "supplies water": true,
		"fire gas": false, "flood bridge": false, "bridge gas": false, "fire power": false, "flood water": false,
		"bridge building": false, "medical shelter": false, "fire flood": false,
	} {
		if related[pair] != want {
			t.Errorf("%s: related is %t", pair, !want)
		}
	}
}

func TestKindsFromAnotherLexicon(t *testing.T) {
	settings, lexicon, err := rules.ParseFile([]byte("kinds:\n- {name: ash, words: [ashfall, cendres chaudes, пепел]}"))
	if err != nil {
		t.Fatal(err)
	}
	e := NewExtractor(&rules.Rules{Settings: settings, Lexicon: lexicon})
	for line, want := range map[string]Kind{"Ashfall here": 1, "CENDRES CHAUDES": 1, "Пепел": 1, "|ash": 1, "cendres": 0, "fire": 0} {
		if got := e.Extract(say(line), nil).Kind; got != want {
			t.Errorf("%q: kind %d, want %d", line, got, want)
		}
	}
}
