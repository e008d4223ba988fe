package report

import "testing"

func TestWhoSaysThatItIsNoDrill(t *testing.T) {
	for text, says := range map[string]bool{
		"We are trapped\n" + NoDrill: true, "THIS IS NOT A DRILL. My father is not breathing": true, "REAL": true, "help\nreal, 12 Elm Street": true,
		"this isn’t  an exercise!!": true, "I am not part of the drill": true, "It's real": true, "No es un simulacro": true,
		"Ce n’est pas un exercice": true, "Se pa yon egzèsis": true, "Đây không phải là diễn tập": true,
		"": false, "We are trapped in the attic": false, "Really deep water": false, "The real estate office is flooded": false,
		"This is a drill": false, "Es un simulacro": false, "We cannot test the pump": false,
	} {
		if (&Report{Text: text}).SaysNoDrill() != says {
			t.Errorf("%q says so: %t", text, !says)
		}
	}
}
