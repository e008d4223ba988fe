package feature

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheHeadCountIsTheFewestThatATextTellsOf(t *testing.T) {
	e := NewExtractor(gulfRules())
	for text, want := range map[string]int32{
		"5 people trapped, 2 of them children": 5, "family of six stuck on the roof": 6, "there are four of us in the attic, help": 4,
		"we are 7, trapped upstairs": 7, "somos 5 atrapados en el techo": 5, "3 trapped under the rubble": 3, "twenty five residents trapped": 25,
		"me and my 2 kids are trapped": 3, "we are trapped": 2, "I am trapped": 1, "my mom and dad are trapped": 2, "trapped at 12 Elm Street": 0,
		"80 year old woman not breathing": 1, "my sister says dad is unconscious": 1, "trapped for 3 days": 0, "two elderly women trapped": 2,
		"man trapped in apt 4": 1, "people trapped, call 555 0100": 2, "a woman with 3 dogs trapped on the roof": 1, "40 people need food": 0,
		"911 just rings we are in the attic, help": 2, "called 911 no answer trapped in attic": 0, "tried 911 my mom is trapped": 1, "112 residents trapped": 112,
	} {
		if got := e.Extract(say(text), nil).Plight.People; got != want {
			t.Errorf("%q is of %d people, not %d", text, want, got)
		}
	}
}

func TestTheMembersOfAPartyAddUp(t *testing.T) {
	e := NewExtractor(rules.Default())
	rapid.Check(t, func(t *rapid.T) {
		var parts []string
		want := 0
		nouns := rapid.SampledFrom([]string{"adults", "children", "women", "men", "babies", "seniors", "workers", "girls"})
		for _, noun := range rapid.SliceOfNDistinct(nouns, 1, 3, rapid.ID).Draw(t, "nouns") {
			n := rapid.IntRange(2, 60).Draw(t, noun)
			parts, want = append(parts, fmt.Sprint(n, " ", noun)), want+n
		}
		text := strings.Join(parts, rapid.SampledFrom([]string{", ", " and ", " "}).Draw(t, "glue")) + " trapped" +
			rapid.SampledFrom([]string{"", " at 120 Elm Street", " for 2 days", " in 4 feet of water"}).Draw(t, "tail")
		if got := e.Extract(say(text), nil).Plight.People; int(got) != want {
			t.Errorf("%q is of %d people, not %d", text, want, got)
		}
	})
}

func TestSignsAndDepth(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, c := range map[string]struct {
		has, lacks plight.Signs
		waterCm    int32
	}{
		"my dad is not breathing":                       {plight.Dying, plight.Fire | plight.Water, 0},
		"Man dying, trapped under roof at 9 Oak Road":   {plight.Dying | plight.Trapped, plight.Fire, 0},
		"People dying here":                             {plight.Dying, plight.Fire, 0},
		"Hombre muriendo, atrapado":                     {plight.Dying | plight.Trapped, plight.Fire, 0},
		"trapped in the attic, my son's phone is dying": {plight.Trapped, plight.Dying, 0},
		"we are trapped, my phone is dying":             {plight.Trapped, plight.Dying, 0},
		"trapped, nobody is hurt, no fire":              {plight.Trapped, plight.Fire | plight.Hurt, 0},
		"my 85 year old mother is trapped":              {plight.Frail, 0, 0},
		"my 40 year old brother is trapped":             {plight.Trapped, plight.Frail, 0},
		"grandma is out of insulin":                     {plight.Hurt | plight.Frail, plight.Dying, 0},
		"we are trapped upstairs, nobody is hurt":       {plight.Trapped, plight.Dying | plight.Hurt, 0},
		"house on fire with two children inside":        {plight.Fire | plight.Frail, plight.Water, 0},
		"we are trapped, water is up to our necks":      {plight.Trapped, plight.Fire, 150},
		"trapped in 4ft of water":                       {plight.Trapped, 0, 120},
		"atrapados, el agua nos llega a la cintura":     {plight.Trapped, 0, 100},
		"he fell 10 feet and is unconscious":            {plight.Dying, plight.Water, 0},
		"trapped, water coming in through the window":   {plight.Trapped, 0, 0},
	} {
		if p := e.Extract(say(text), nil).Plight; p.Signs&c.has != c.has || p.Signs&c.lacks != 0 || p.WaterCm != c.waterCm {
			t.Errorf("%q gives %q", text, p.Reasons())
		}
	}
}

func TestATextInAnUnknownLanguageIsUnreadAndVotes(t *testing.T) {
	e := NewExtractor(gulfRules())
	for text, want := range map[string]bool{
		"Tulong po, nasa bubong kami": true, "Помогите, мы на крыше": true, "我们被困在屋顶": true, "Wir sitzen auf dem Dach fest": true, "نحن محاصرون": true,
		"we are on the roof": false, "Pelican Bridge": false, "good morning": false, "": false, "no hay luz": false, "12 Elm Street": false,
	} {
		if f := e.Extract(say(text), nil); f.Unread != want || want && f.Stance != Happening {
			t.Errorf("%q gives %+v", text, f)
		}
	}
}

func TestWhoIsTrappedWithAnimalsCalls(t *testing.T) {
	checkCalls(t, true, "Trapped with 12 dogs at 10 Fig St", "Atrapada con mi perro en el techo", "stuck on the roof with my cat")
}

func TestAHousesNumberIsNoHeadCount(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, street := range []string{"alvarado lane", "montoya lane", "whatever its called"} {
		if f := e.Extract(say("my cousin at 968 "+street+" trapped, water up to the windows"), nil); f.Plight.People != 1 {
			t.Errorf("at %s there are %d people", street, f.Plight.People)
		}
	}
}

func TestABreathOrPulseThatHasStoppedIsDyingBesideAnyWords(t *testing.T) {
	reader := ExtractorOf(rules.Default().Vocabulary())
	isDying := func(text string) bool {
		return reader.Extract(&report.Report{Text: text, Danger: true}, nil).Plight.Signs&plight.Dying != 0
	}
	for _, plea := range []string{
		"My son stopped breathing", "My husband's heart stopped", "Her heart has just stopped", "Dad has no pulse", "Dad doesn't have a pulse", "The baby is no longer breathing",
		"Mi hijo dejó de respirar", "Mi papá no tiene pulso", "No puedo respirar",
	} {
		for _, more := range []string{"", " but the road is flooded", ", the ambulance cannot get through", " and we have no power"} {
			if !isDying(plea + more) {
				t.Errorf("%q is not dying", plea+more)
			}
		}
	}
	for _, text := range []string{"We are stuck upstairs, the rain stopped, breathing room at last", "We are trapped in the attic, nobody hurt, no breathing problems"} {
		if isDying(text) {
			t.Errorf("%q is dying", text)
		}
	}
}
