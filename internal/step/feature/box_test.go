package feature

import (
	"slices"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestThePlaceBoxBeatsTheSendersAddress(t *testing.T) {
	e := NewExtractor(rules.Default())
	check := func(text, box, want string) {
		t.Helper()
		f := e.Extract(&report.Report{Text: text, Place: box, Danger: true}, nil)
		home := func(p *Phrase) bool { return p.Text == "5 Ash Lane" && p.Text != want }
		if len(f.Phrases) == 0 || f.Phrases[0].Text != want || slices.ContainsFunc(f.Phrases, home) {
			t.Errorf("%q, where %q, is not just at %s: %v", text, box, want, f.Phrases)
		}
	}
	for _, sender := range []string{"This is Ana from 5 Ash Lane", "I live at 5 Ash Lane", "My address is 5 Ash Lane", "Vivo en 5 Ash Lane"} {
		for _, trouble := range []string{"A family is trapped", "my neighbour is hurt", "the house is on fire", "mi mamá está atrapada", "please come"} {
			for _, stop := range []string{". ", ", "} {
				check(sender+stop+trouble, "12 Elm Street", "12 Elm Street")
				check(trouble+stop+sender, "7 Ash Lane", "7 Ash Lane")
			}
			check(sender+" and "+trouble, "12 Elm Street", "12 Elm Street")
		}
	}
	check("This is Ana from 5 Ash Lane. A man is trapped", "Egret School", "Egret School")
	check("Calling from 5 Ash Lane. We are trapped", "near Egret School", "5 Ash Lane")
	check("A man is trapped. 5 Ash Lane", "Oak St and Pine St", "5 Ash Lane")
	for _, beside := range []string{"next to", "near", "behind", "across from"} {
		check("A man is trapped "+beside+" 5 Ash Lane", "7 Ash Lane", "7 Ash Lane")
	}
	for _, home := range []string{"I live at 5 Ash Lane", "My address is 5 Ash Lane", "Vivo en 5 Ash Lane"} {
		for _, trouble := range []string{"A man is trapped", "my son is trapped", "I can see a car sinking"} {
			check(home+". "+trouble, "Egret School", "Egret School")
			check(trouble+". "+home, "Oak St and Pine St", "Oak St & Pine St")
			check(home+" and "+trouble, "Egret School", "Egret School")
		}
		check(home+". We are trapped", "Oak St and Pine St", "5 Ash Lane")
		check(home+" and my house is on fire", "Egret School", "5 Ash Lane")
		check(home+". My son is trapped", "near Egret School", "5 Ash Lane")
	}
	check("A man is trapped at 5 Ash Lane", "12 Elm Street", "5 Ash Lane")
}
