package redact

import (
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestATextLosesFullNamesAndKeepsPlacesAndPleas(t *testing.T) {
	for _, name := range []string{"Maria Lopez", "Nguyễn Văn Bình", "Sean O'Brien", "Jean-Luc Thibodeaux", "DeShawn McAllister", "Иван Петров", "John Smith"} {
		for _, sentence := range []string{"%s is trapped in the attic", "my aunt %s, cannot walk", "Please Help %s", "fire at %s's house"} {
			if got, want := FullNames(fmt.Sprintf(sentence, name), listing), fmt.Sprintf(sentence, hiddenName); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
	for _, text := range []string{"Trapped on Elm Street", "Roof Caving In Water Rising Fast", "fire at Puente Pelícano", "we are at Corvina School", "Necesitamos Ayuda Urgente"} {
		if got := FullNames(text, listing); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestATextLosesEveryName(t *testing.T) {
	var wrong error
	for _, text := range []string{"ines varga is trapped", "Ines is trapped", "Ines Lane is trapped"} {
		if got := FullNames(Text(text), listing); strings.Contains(strings.ToLower(got), "ines") {
			wrong = fmt.Errorf("a viewer reads %q", got)
		}
	}
	knownbug.Always(t, "viewers-read-some-names", wrong)
}

func TestATextLosesNamesAsOfficesWriteThem(t *testing.T) {
	for _, name := range []string{"DENISE ARCENEAUX", "Arceneaux, Denise", "ARCENEAUX,DENISE", "Denise M. Arceneaux", "DENISE M. ARCENEAUX", "Denise A Arceneaux", "Denise ARCENEAUX", "Arceneaux, Denise Marie"} {
		for _, sentence := range []string{"%s is trapped on Elm Street", "PLEASE HELP %s IS TRAPPED ON ELM STREET", "Trapped — Elm St ‖ Caller: %s; Pets: two dogs"} {
			if got, want := FullNames(fmt.Sprintf(sentence, name), listing), fmt.Sprintf(sentence, hiddenName); got != want {
				t.Errorf("%q gives %q, want %q", name, got, want)
			}
		}
	}
	for text, want := range map[string]string{
		"Trapped ‖ RP: denise arceneaux; Surname: Arceneaux": "Trapped ‖ RP: [name]; Surname: [name]",
		"Maria Lopez, Elm Street":                            "[name], Elm Street", "on Avenue B. Maria Lopez is hurt": "on Avenue B. [name] is hurt",
		"Maria Lopez, Denise Arceneaux": "[name]", "Juan C. Lopez Quintero": "[name]",
	} {
		if got := FullNames(text, listing); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, text := range []string{"ROOF CAVING IN WATER RISING FAST", "WE ARE AT CORVINA SCHOOL", "NECESITAMOS AYUDA URGENTE", "TRAPPED ON MAGNOLIA ST", "Help I Am Trapped",
		"Fire, Smoke Everywhere", "Trapped ‖ Priority: High; Needs: oxygen; Cross street: Magnolia St"} {
		if got := FullNames(text, listing); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}
