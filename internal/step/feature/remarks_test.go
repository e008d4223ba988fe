package feature

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/rules"
)

// endsAPlea returns an error if a remark is taken for the all-clear of any of some pleas.
func endsAPlea(e *Extractor, remark string) error {
	f := e.Extract(say(remark), nil)
	for _, plea := range []string{"Please come", "Please come zqdarazidu", "We are trapped on the roof", "help", "My son is not breathing"} {
		if p := e.Extract(say(plea), nil); f.Ends(p.Trouble()) {
			return fmt.Errorf("%q ends %q", remark, plea)
		}
	}
	return nil
}

func TestNoUnknownWordMakesAnAllClearOfARemark(t *testing.T) {
	random, e := rand.New(rand.NewPCG(1, 2)), NewExtractor(rules.Default())
	for _, remark := range []string{
		"We have a dog with us", "We have two cats", "I have my baby with me", "We have a flashlight", "We have water and crackers", "We have life jackets",
		"My husband is with me", "The kids are with me", "Grandma is here with us", "We are all together", "We have a white sheet out", "My phone is charged",
		"We found a ladder", "We got the dog up here", "We can see the church", "We heard a boat", "I called 911", "We are staying calm", "We have blankets",
		"We moved to the back room", "He is talking to me", "Tenemos un perro", "Los ninos estan conmigo", "Estamos todos juntos",
	} {
		for range 100 {
			word := " zq"
			for range 2 + random.IntN(3) {
				word += string("bdfgklmnprtvz"[random.IntN(13)]) + string("aeiou"[random.IntN(5)])
			}
			if err := endsAPlea(e, remark+word); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAnUnknownWordSpoilsNoPlainAllClear(t *testing.T) {
	e := NewExtractor(rules.Default())
	plea := e.Extract(say("We are trapped on the roof"), nil)
	for _, text := range []string{"We are safe now zqritedapu", "we were rescued by a pirogue", "we are saef now", "ya nos rescataron zqmidu"} {
		if f := e.Extract(say(text), nil); !f.Ends(plea.Trouble()) {
			t.Errorf("%q ends no plea", text)
		}
	}
}

func TestARemarkOfThoseWhoStillWaitEndsNoPlea(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, remark := range []string{"The neighbors are with us now", "I have my medicine with me", "The porch light is on zqruzo"} {
		if err := endsAPlea(e, remark); err != nil {
			t.Error(err)
		}
	}
}
