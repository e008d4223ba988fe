package feature

import (
	"testing"

	"crest/internal/base/wire"
	"crest/internal/model/rules"
)

// travelled returns a text's features as a hub or a packed window has them.
func travelled(e *Extractor, text string) Features {
	var w wire.Writer
	e.Encode(&w, new(e.Extract(say(text), nil)), nil)
	return e.Decode(wire.NewReader(w), nil)
}

func TestGoodNewsOfAnotherPartOfOneTroubleEndsNothing(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, c := range []struct{ report, other, own string }{
		{"Downed power line sparking on Birch", "My lights are working", "The power line has been fixed"},
		{"Fire at the tire plant", "Smoke has cleared over our street", "The fire is out"},
		{"Power is out on Walnut Street", "Traffic lights are working again", "The lights are back on"},
		{"Power is out on Walnut Street", "Power is back on Maple Street", "Power is back on Walnut Street"},
		{"Fire at Egret School", "No fire at Heron Market", "No fire, it was just steam"},
		{"Pelican Bridge has collapsed", "Heron Bridge is fine", "pelican bridge is fine"},
		{"Need cots and blankets at the gym", "The cots arrived", "We received cots and blankets"},
		{"Cell service is down", "wifi is back", "The signal is back"},
		{"Gas leak in my apartment", "No gas leak in the garage", "No gas leak in my apartment"},
	} {
		report, other, own := travelled(e, c.report), travelled(e, c.other), travelled(e, c.own)
		if other.Ends(report.Trouble()) || !own.Ends(report.Trouble()) {
			t.Errorf("%q is ended by %q: %t, and by %q: %t", c.report, c.other, other.Ends(report.Trouble()), c.own, own.Ends(report.Trouble()))
		}
	}
}

func TestTermsKeepTheFirstThatFit(t *testing.T) {
	var terms Terms
	for term := range Term(2 * mostTerms) {
		terms = terms.with(term).with(term)
	}
	if !terms.has(1) || !terms.has(mostTerms) || terms.has(mostTerms+1) {
		t.Errorf("got %x", terms)
	}
}
