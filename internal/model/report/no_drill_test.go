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

func TestADeniedOrSupposedRealClaimsNothingAndHidesNoClaim(t *testing.T) {
	claims := []string{
		"REAL", "Yes real", "Réel", "no joke this is real", "No, real emergency", "No, es real", "this is a real fire", "it's real please come",
		"we are in a real emergency", "it's real bad bleeding, not a drill", "I don't know if you can come this is real", "C'est une vraie urgence", NoDrill,
	}
	for _, text := range []string{
		"", "EXERCISE ONLY, this is not a real emergency", "This is a drill. No real emergency.", "it isn’t a real-life emergency", "Es un simulacro, no es real",
		"No es una emergencia real", "Exercice, ce n'est pas une vraie urgence", "Pas d'urgence réelle", "Hurry, it's real bad", "This is a real mess",
		"If it is real, reply REAL. / Si es real, responda REAL.", "Pretend this is real", "If this were a real emergency we would call",
	} {
		if (&Report{Text: text}).SaysNoDrill() {
			t.Errorf("%q is taken for real", text)
		}
		for _, claim := range claims {
			if !(&Report{Text: text + "\n" + claim}).SaysNoDrill() {
				t.Errorf("%q is not heard after %q", claim, text)
			}
		}
	}
}
