package feature

import (
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/screen"
	trained "crest/internal/step/sense"
)

func TestOnlyATextThatMayHideAPleaHasAPleaChance(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]bool{
		"I have maybe an hour of air":     true,
		"Wann öffnet morgen die Apotheke": true,
		"We are trapped on the roof":      false, // It is a call.
		"Is the library open on Tuesday?": false,
		"":                                false,
	} {
		if f := e.Extract(say(text), nil); f.PleaChance > 0 != want || f.PleaChance > MostPleaChance {
			t.Errorf("%q has a plea chance of %d", text, f.PleaChance)
		}
	}
}

func TestAnAppealForThoseInNeedIsNoCall(t *testing.T) {
	checkCalls(t, false, "Proceeds help families in need", "The parish fund will help neighbors in need")
	checkCalls(t, true, "We are in need of help")
}

func TestEachFamilyIsAtLeastTwoPeople(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]int32{"3 families are trapped upstairs": 6, "Hay 12 familias atrapadas": 24, "A family of 5 is trapped": 5, "3 people are trapped upstairs": 3} {
		if got := e.Extract(say(text), nil).Plight.People; got != want {
			t.Errorf("%q tells of %d people", text, got)
		}
	}
}

func TestALanguageIsNamedOnlyIfTheTextShowsIt(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, want := range map[string]string{
		"it is getting worse and I am scared": "en", "wtr comin in fast": "en", "estoy sola y tengo miedo": "es", "ya se metio el agua": "es",
		"J'ai très peur, ça monte": "fr", "Mwen pè anpil": "ht", "Tôi sợ quá": "vi", "Wir haben solche Angst": "", "": "", "12": "",
	} {
		if got := e.LanguageOf(text); got != want {
			t.Errorf("%q is taken for %q", text, got)
		}
	}
}

func TestAnAddressOrAPersonAloneIsNoCall(t *testing.T) {
	checkCalls(t, false, "Her house is at 7 Birch Road", "his place is 310 Canal Street", "She lives at 44 Alder Lane", "family members")
	checkCalls(t, true, "He is trapped at 7 Birch Road")
}

func TestCalmSignsMoveATextDownTheListButNeverOffIt(t *testing.T) {
	e := NewExtractor(rules.Default())
	r := e.newReading()
	for score := int32(-8 * trained.Unit); score < 0; score += trained.Unit / 8 {
		v := trained.Verdict{}
		v.Scores[trained.MayPlead], v.Scores[trained.Danger] = score, score
		r.text.Screen = screen.Scores{screen.Plea: score, screen.Foreign: -4 * screen.Unit}
		plain := r.pleaChance(&v)
		for v.Calm = 1; v.Calm <= 3; v.Calm++ {
			if calm := r.pleaChance(&v); calm > 0 != (plain > 0) || calm > plain || calm == plain && 1 < plain && plain < MostPleaChance {
				t.Errorf("at a score of %d, %d calm signs turn a chance of %d into %d", score, v.Calm, plain, calm)
			}
		}
	}
}
