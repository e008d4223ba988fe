package redact

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAHouseNumberAfterItsStreetIsHiddenWhateverFollows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		street := rapid.SampledFrom([]string{"Calle Sol", "Av. Juárez", "Birch Lane", "Rua das Flores", "Hauptstraße", "Queens Gate", "Camino del Norte Sector", "Privada Luna"}).Draw(t, "street")
		label := rapid.SampledFrom([]string{" ", ", ", " no. ", " No.", " #", " # ", " nº ", " N° ", " núm. ", " número ", " nro. ", ", casa ", " apto. ", " apt E-", " Lote I-", " - ", ": ", "\n", " ("}).Draw(t, "label")
		house := rapid.OneOf(rapid.StringMatching(`[1-9][0-9]{0,3}`), rapid.SampledFrom([]string{"doce", "twelve", "quince", "veintitrés", "nine", "doscientos", "４５"})).Draw(t, "house")
		after := rapid.SampledFrom([]string{"", "-B", " bis", ","}).Draw(t, "letter") + " " + rapid.SampledFrom(append([]string{"of us", "se quema"}, counted...)).Draw(t, "after")
		text := rapid.SampledFrom([]string{"", "Ayuda en ", "Fire. "}).Draw(t, "before") + street + label + house + after
		text = rapid.SampledFrom([]func(string) string{strings.Clone, strings.ToLower, strings.ToUpper}).Draw(t, "case")(text)
		if got := Text(text); strings.Contains(plain(got), plain(house)) {
			t.Errorf("%q became %q", text, got)
		}
	})
}

func TestANumberInWordsIsANumber(t *testing.T) {
	for text, want := range map[string]string{
		"fire at twelve Broadway": "fire at [no.] Broadway", "house number one on Elm": "house number [no.] on Elm", "en Calle Sol once": "en Calle Sol [no.]",
		"at ten Downing": "at [no.] Downing", "中山路四十五号": "中山路[no.]", "calle luna ciento doce": "calle luna [no.] [no.]", "Seven Oaks Drive": "[no.] Oaks Drive",
	} {
		if err := redactsTo(text, want); err != nil {
			t.Error(err)
		}
	}
	for _, text := range []string{
		"No one is hurt, come at once", "my two children are trapped", "Flooding at Seven Oaks", "Help, 3 people on the roof. 2 kids", "somos cinco personas, ten cuidado",
		"Fire at Pier 4", "same as E-14", "crash on I-10", "The one by the church",
	} {
		if err := redactsTo(text, text); err != nil {
			t.Error(err)
		}
	}
}
