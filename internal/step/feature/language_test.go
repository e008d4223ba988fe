package feature

import (
	"strings"
	"testing"

	"github.com/gosimple/unidecode"
	"golang.org/x/text/unicode/norm"

	"crest/internal/model/rules"
)

// typings returns a text as keyboards give it.
func typings(text string) []string {
	return []string{text, norm.NFD.String(text), unidecode.Unidecode(text), strings.ToUpper(text), strings.ToLower(unidecode.Unidecode(text))}
}

func TestOneReadingServesEveryLanguage(t *testing.T) {
	r := gulfRules()
	e := NewExtractor(r)
	for language, texts := range map[string][4]string{
		"fr": {"5 personnes coincées sur le toit", "Elles ont été secourues", "Le pont Pelican s'est effondré", "Merci à tous, bonne nuit"},
		"ht": {"5 moun kwense sou do kay la", "Ponpye yo sove yo", "Pon Pelican an kraze", "Mèsi anpil, bòn nwit"},
		"vi": {"5 người mắc kẹt trên mái nhà", "Họ đã được cứu", "Cầu Pelican bị sập", "Cảm ơn mọi người, ngủ ngon"},
	} {
		for i, text := range typings(texts[0]) {
			read := func(n int) Features { return e.Extract(say(typings(texts[n])[i]), nil) }
			plea, relief, bridge, chatter := read(0), read(1), read(2), read(3)
			if got, _ := e.Gloss(text); got != language || !plea.Danger || plea.Plight.People != 5 || plea.Unread || !relief.Ends(plea.Trouble()) {
				t.Errorf("%q is in %q, and gives %+v, and its all-clear %+v", text, got, plea, relief)
			}
			if bridge.Kind != 1 || bridge.Stance != Happening || bridge.Place != pelicanBridge || chatter.Stance != Aside {
				t.Errorf("%s, typing %d: the bridge gives %+v, and the chatter %+v", language, i, bridge, chatter)
			}
		}
	}
}

func TestAHouseIsOneInEveryLanguage(t *testing.T) {
	e := NewExtractor(rules.Default())
	want := e.Extract(say("Fire at 120 Magnolia Street"), nil).Phrases[0].Names[0]
	for _, text := range []string{"Il y a un incendie au 120 rue Magnolia", "Gen dife nan 120 ri Magnolia", "Cháy nhà ở số 120 đường Magnolia", "chay nha o 120 Magnolia Street"} {
		if f := e.Extract(say(text), nil); len(f.Phrases) == 0 || f.Phrases[0].Names[0] != want {
			_, english := e.Gloss(text)
			t.Errorf("%q is read as %q", text, english)
		}
	}
}

func TestNamesAreNotGlossed(t *testing.T) {
	r := rules.Default()
	r.Places = []rules.Place{{Name: "Eau Noire", At: pelicanBridge}}
	e := NewExtractor(r)
	if f := e.Extract(say("il y a un incendie à eau noire"), nil); f.Place != pelicanBridge {
		t.Errorf("got %+v", f)
	}
	for _, text := range []string{"Belle Chasse flooded", "fire at Pont Neuf", "Grand Coteau", "Fire at Tarpon School, Belle Rive", "Fire At Tarpon School, Belle Rive", "Fire, Coteau",
		"trapped at 12 rue du lac", "Tran Van Minh is missing", "se cayo la casa de mi tia"} {
		if language, english := e.Gloss(text); language != "" {
			t.Errorf("%q is taken for %s: %q", text, language, english)
		}
	}
}

func TestATypeInAnotherLanguagePleads(t *testing.T) {
	checkCalls(t, true, "|Personnes coincées", "|Moun kwense", "|Mắc kẹt")
}

func TestAMoodSilencesNoTroubleOfToday(t *testing.T) {
	for _, frame := range []string{"*, lol", "pray for us, *", "worse than 2005, *", "I remember Katrina. Now *", "* please donate a boat", "* 😂"} {
		for _, plea := range []string{"we are stuck on the roof", "my 80 year old dad can't breathe", "two kids are in the burning house", "a man is drowning"} {
			checkCalls(t, true, strings.Replace(frame, "*", plea, 1))
		}
	}
}
