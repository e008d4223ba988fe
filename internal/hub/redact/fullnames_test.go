package redact

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
)

func TestATextLosesFullNamesAndKeepsPlacesAndPleas(t *testing.T) {
	for _, name := range []string{"Maria Lopez", "Nguyễn Văn Bình", "Sean O'Brien", "Jean-Luc Thibodeaux", "DeShawn McAllister", "Иван Петров", "John Smith"} {
		for _, sentence := range []string{"%s is trapped in the attic", "my aunt %s, cannot walk", "Please Help %s", "fire at %s's house"} {
			if got, want := Names(fmt.Sprintf(sentence, name), listing), fmt.Sprintf(sentence, hiddenName); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		}
	}
	for _, text := range []string{"Trapped on Elm Street", "Roof Caving In Water Rising Fast", "fire at Puente Pelícano", "we are at Corvina School", "Necesitamos Ayuda Urgente"} {
		if got := Names(text, listing); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestATextLosesANameThatIsNoWordHoweverItIsWritten(t *testing.T) {
	for text, want := range map[string]string{
		"ines varga is trapped": "[name] is trapped", "Ines is trapped": "[name] is trapped", "Ines Lane is trapped": "[name] Lane is trapped",
		"we are in Ines's house": "we are in [name]'s house", "help ines, varga is with her": "help [name], [name] is with her",
		"trapped on Ines Lane": "", "trapped at 12 varga lane": "trapped at [no.] varga lane", "Varga Street is flooded": "", "atrapados en calle varga": "", "fire in Corvina": "",
	} {
		if got := Names(Text(text), listing); got != cmp.Or(want, text) {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestATextLosesANameThatIsAlsoAWord(t *testing.T) {
	var wrong error
	if got := Names(Text("rose is trapped"), listing); strings.Contains(got, "rose") {
		wrong = fmt.Errorf("a viewer reads %q", got)
	}
	knownbug.Always(t, "viewers-read-some-names", wrong)
}

func TestATextLosesNamesAsOfficesWriteThem(t *testing.T) {
	for _, name := range []string{"DENISE ARCENEAUX", "Arceneaux, Denise", "ARCENEAUX,DENISE", "Denise M. Arceneaux", "DENISE M. ARCENEAUX", "Denise A Arceneaux", "Denise ARCENEAUX", "Arceneaux, Denise Marie"} {
		for _, sentence := range []string{"%s is trapped on Elm Street", "PLEASE HELP %s IS TRAPPED ON ELM STREET", "Trapped — Elm St ‖ Caller: %s; Pets: two dogs"} {
			if got, want := Names(fmt.Sprintf(sentence, name), listing), fmt.Sprintf(sentence, hiddenName); got != want {
				t.Errorf("%q gives %q, want %q", name, got, want)
			}
		}
	}
	for text, want := range map[string]string{
		"Trapped ‖ RP: denise arceneaux; Surname: Arceneaux": "Trapped ‖ RP: [name]; Surname: [name]",
		"Maria Lopez, Elm Street":                            "[name], Elm Street", "on Avenue B. Maria Lopez is hurt": "on Avenue B. [name] is hurt",
		"Maria Lopez, Denise Arceneaux": "[name]", "Juan C. Lopez Quintero": "[name]",
	} {
		if got := Names(text, listing); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	for _, text := range []string{"ROOF CAVING IN WATER RISING FAST", "WE ARE AT CORVINA SCHOOL", "NECESITAMOS AYUDA URGENTE", "TRAPPED ON MAGNOLIA ST", "Help I Am Trapped",
		"Fire, Smoke Everywhere", "Trapped ‖ Priority: High; Needs: oxygen; Cross street: Magnolia St"} {
		if got := Names(text, listing); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}
