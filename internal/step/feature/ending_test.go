package feature

import (
	"os"
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// taughtPairs holds conversations that the model was trained on, and must go on getting right.
const taughtPairs = "../../lab/train/talks/pairs/"

// endedShares returns the shares of a file's standing troubles, and of its all-clears, that Ends takes for over.
func endedShares(t *testing.T, path string) (standing, over float64) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	r := rules.Default()
	e, label, ended, all := NewExtractor(r), "", map[string]int{}, map[string]int{}
	for row := range strings.Lines(string(data)) {
		if rest, ok := strings.CutPrefix(row, "= "); ok {
			label = strings.TrimSpace(rest)
		}
		first, second, ok := strings.Cut(strings.TrimSpace(row), " | ")
		if !ok {
			continue
		}
		trouble, later := e.Extract(say(first), nil), e.Extract(say(second), nil)
		ends := later.Ends(trouble.Trouble())
		if all[label]++; ends {
			ended[label]++
		}
		if ends != (label == "ends") {
			t.Logf("%s: %q %v, then %q %v", label, first, kindNames(r, trouble), second, later.Stance)
		}
	}
	t.Logf("ended %v of %v", ended, all)
	return float64(ended["stands"]) / float64(all["stands"]), float64(ended["ends"]) / float64(all["ends"])
}

func TestStandingTroublesStandAndAllClearsAreHeard(t *testing.T) {
	for _, path := range []string{taughtPairs + "conversations.txt", taughtPairs + "parts.txt", taughtPairs + "texting.txt", "testdata/held-out.txt", taughtPairs + "replies.txt", taughtPairs + "run-ons.txt"} {
		if standing, over := endedShares(t, path); standing > 0.02 || over < 0.8 {
			t.Errorf("%s: %.3f of standing troubles are ended, and %.3f of all-clears are heard; want at most 0.02 and at least 0.8", path, standing, over)
		}
	}
}

func TestGoodNewsOfAnotherThingOfOneKindEndsNothing(t *testing.T) {
	e := NewExtractor(rules.Default())
	for first, second := range map[string]string{
		"people looting the supermarket": "no shots fired", "The levee is breached": "The pump station is fine", "Shots fired at the mall": "The looters are gone",
	} {
		trouble, later := e.Extract(say(first), nil), e.Extract(say(second), nil)
		if later.Ends(trouble.Trouble()) {
			t.Errorf("%q ends %q", second, first)
		}
	}
}

func TestAnAllClearIsOfOnePlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	call := e.Extract(say("Fire at 12 Elm Street"), nil)
	for text, want := range map[string]bool{
		"The fire is out": false, "The fire at 12 Elm St is out": false, "The fire at 14 Elm Street is out": true, "The fire at Egret School is out": true,
	} {
		if later := e.Extract(say(text), nil); later.Elsewhere(&call) != want {
			t.Errorf("%q is of another place: %t", text, !want)
		}
	}
}

func TestADenialEndsItsOwnKindAndNoOther(t *testing.T) {
	e := NewExtractor(rules.Default())
	troubles := []string{"Fire", "Gas leak", "People trapped", "Ambulance needed", "Flooding"}
	for i, denial := range []string{"There is no fire", "There is no gas leak", "Nobody is trapped", "No ambulance needed", "There is no flooding"} {
		for j, text := range troubles {
			for _, rest := range []string{"", " at Tibzanrus", " at Tibzanrus, call 555-0142"} {
				for _, danger := range []bool{false, true} {
					trouble, later := e.Extract(&report.Report{Text: text + rest, Danger: danger}, nil), e.Extract(say(denial+rest), nil)
					if later.Ends(trouble.Trouble()) != (i == j) {
						t.Errorf("%q ends %q with danger %t: %t", denial+rest, text, danger, i != j)
					}
				}
			}
		}
	}
}

func TestATroubleThatOnlyPausesOrMovesStands(t *testing.T) {
	checkEnds(t, false, say("landslide on Hill rd"), "it stopped moving", "se puede pasar a pie")
	checkEnds(t, false, say("mi hijo esta herido"), "ya lo sacamos del carro")
	checkEnds(t, false, say("my husband is badly hurt"), "we pulled him out")
	checkEnds(t, false, say("power line down and sparking on Oak St"), "it's back on", "it is back", "ya volvio")
	checkEnds(t, false, say("we are trapped"), "we ate, better now", "we got it out")
	checkEnds(t, false, say("gas leak on Elm"), "no smell")
	checkEnds(t, false, say("Fire at the mill"), "it is back", "ya volvio")
	checkEnds(t, true, say("the power is out"), "its back on now", "ya volvio")
}

func TestAllClearsThatAreToldAsStoriesAreHeard(t *testing.T) {
	for _, path := range []string{"testdata/stories.txt", "testdata/texts.txt"} {
		if standing, over := endedShares(t, path); standing > 0.02 || over < 0.6 {
			t.Errorf("%s: %.3f of standing troubles are ended, and %.3f of all-clears are heard; want at most 0.02 and at least 0.6", path, standing, over)
		}
	}
}
