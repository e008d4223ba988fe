package feature

import (
	"testing"

	"crest/internal/model/report"
)

func TestTheFormsOtherLanguagesSayWhere(t *testing.T) {
	e := NewExtractor(gulfRules())
	for _, text := range []string{"Il y a le feu ici même", "Gen dife isit la menm", "Cháy ngay tại đây"} {
		if f := e.Extract(&report.Report{Text: text}, &shelter); f.Source != Pin || f.Place != shelter {
			t.Errorf("%q is at %v, by %v", text, f.Place, f.Source)
		}
	}
	for _, r := range []report.Report{
		{Text: "Trapped at 120 Duong St"}, {Text: "Nou bloke nan 12 lari Elm"}, {Text: "Gen dife", Place: "12 lari Elm"},
		{Text: "Nhà bị cháy", Place: "12 đường Elm"}, {Text: "Nhà bị cháy", Place: "44 đường Lê Lợi"},
		{Tags: []string{"fire"}, Place: "12 đường Elm"}, {Tags: []string{"fire"}, Place: "44 đường Lê Lợi"}, {Tags: []string{"fire"}, Place: "12 lari Elm"},
	} {
		if f := e.Extract(&r, &shelter); len(f.Phrases) == 0 || !IsHouse(f.Phrases[0].Names[0]) {
			t.Errorf("%q has no house", r.Typed())
		}
	}
}
