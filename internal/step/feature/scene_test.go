package feature

import (
	"os"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

var hospital = shelter.Move(9000, 14_000)

func sceneExtractor() *Extractor {
	r := townRules()
	r.Places = append(r.Places, rules.Place{Name: "Ibis Hospital", At: hospital})
	return NewExtractor(r)
}

func TestAReportKeepsItsSceneBesideDenialsAndErrands(t *testing.T) {
	data, err := os.ReadFile("testdata/scenes.txt")
	if err != nil {
		t.Fatal(err)
	}
	names := strings.NewReplacer("{S}", "Egret School", "{M}", "Heron Market", "{H}", "Ibis Hospital", "{T}", "Belle Rive")
	e, want := sceneExtractor(), geo.Point{}
	for row := range strings.Lines(string(data)) {
		text := names.Replace(strings.TrimSpace(row))
		if label, ok := strings.CutPrefix(text, "= "); ok {
			want = map[string]geo.Point{"S": school, "T": town}[label]
		} else if text == "" || text[0] == '#' {
			continue
		} else if f := e.Extract(say(text), &shelter); f.Place != want {
			t.Errorf("%q (%v) is at %v, want %v", text, f.Stance, f.Place, want)
		}
	}
}

func TestADestinationDoesNotNameTheEvent(t *testing.T) {
	f := sceneExtractor().Extract(say("We are at Egret School. My father needs an ambulance to Ibis Hospital"), &shelter)
	if slices.ContainsFunc(f.Phrases, func(p *Phrase) bool { return strings.Contains(p.Text, "Ibis") }) {
		t.Errorf("the hospital is among its names, which begin with %q", f.Phrases[0].Text)
	}
}
