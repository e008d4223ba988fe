package streets

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
)

func TestAHomeOrAnEarlierPlaceIsNotDrawnForATroubleElsewhere(t *testing.T) {
	path, house := bookOf(t, t.TempDir(), "address,lat,lon\n120 Magnolia St,29,-90\n"), geo.FromDegrees(29, -90)
	type part struct {
		words string
		holds bool
	}
	saysPresent := []part{
		{"We are at 120 Magnolia St", true}, {"120 Magnolia St", true}, {"Send a boat to 120 Magnolia St", true},
		{"My address is 120 Magnolia St", false}, {"I live at 120 Magnolia St", false}, {"We were at 120 Magnolia St", false}, {"Her home is 120 Magnolia St", false},
	}
	fitsAHouse := []part{
		{"we are trapped", true}, {"we are trapped in the attic", true}, {"my dad is stuck on the second floor", true}, {"he is in a wheelchair", true},
		{"the water is in our house", true}, {"she is in pain", true}, {"my son is stuck in the back bedroom", true},
		{"we are trapped at the church", false}, {"my mom is trapped in her house across town", false}, {"now we are trapped on the bridge", false},
		{"I am trapped in my apartment", true}, {"she ran out of her oxygen", true}, {"we are trapped at the moment", true},
		{"water is up to my chest", true}, {"we swam to the levee", false}, {"I am stuck at work", false}, {"we are on the roof of the school", false}, {"we are trapped at my sister's house", false},
	}
	rapid.Check(t, func(t *rapid.T) {
		address, trouble := rapid.SampledFrom(saysPresent).Draw(t, "address"), rapid.SampledFrom(fitsAHouse).Draw(t, "trouble")
		parts := rapid.Permutation([]string{address.words, trouble.words}).Draw(t, "order")
		text := parts[0] + rapid.SampledFrom([]string{". ", " but ", ", and "}).Draw(t, "joint") + parts[1]
		if got, want := located(t, path, callOf(text), &house) == house, address.holds || trouble.holds; got != want {
			t.Fatalf("%q is on the house: %t", text, got)
		}
	})
}

func TestTheNumberOfAnotherThingIsNoHouse(t *testing.T) {
	path, house := bookOf(t, t.TempDir(), "address,lat,lon\n12 Levee Rd,29,-90\n"), geo.FromDegrees(29, -90)
	for lead, want := range map[string]bool{
		"at mile marker": false, "at exit": false, "in trailer": false, "at pier #": false, "two miles past": false,
		"in our trailer at": true, "in the trailer": true, "in collapsed building": true, "in trailer,": true, "please help": true,
	} {
		if text := "We are trapped " + lead + " 12 Levee Road"; (located(t, path, callOf(text), &house) == house) != want {
			t.Errorf("%q is on the house: %t", text, !want)
		}
	}
}
