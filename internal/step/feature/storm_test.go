package feature

import (
	"testing"

	"crest/internal/model/rules"
)

//nolint:misspell // Spanish
func TestAHurricanesDamageVotes(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, deed := range []string{
		"flooded our kitchen", "has flooded all of Dupre Street", "tore the roof off our house", "blew a tree onto my car", "destroyed the bridge", "has washed out the road",
	} {
		for _, subject := range []string{"The hurricane", "Hurricane Nadine", "the typhoon"} {
			if text := subject + " " + deed; e.Extract(say(text), nil).Stance != Happening {
				t.Errorf("%q does not vote", text)
			}
		}
	}
	for text, votes := range map[string]bool{
		"El huracán inundó nuestra cocina": true, "The hurricane flooded our kitchen": true, "Hurricane Katrina flooded our kitchen": false,
		"The hurricane flooded our kitchen in 2005": false, "Hurricane Nadine flooded our kitchen years ago": false, "The hurricane is coming, stay safe": false,
	} {
		if (e.Extract(say(text), nil).Stance == Happening) != votes {
			t.Errorf("%q votes: %t", text, !votes)
		}
	}
}

//nolint:misspell // Spanish
func TestDamageToAWayIsNotToWhereItLeads(t *testing.T) {
	r := rules.Default()
	e := NewExtractor(r)
	for text, want := range map[string]string{
		"The road to Tupelo Clinic is blocked": "road", "The street to the hospital is closed": "road", "The bridge to Tupelo School has collapsed": "bridge",
		"El camino al Hospital Central está bloqueado": "road", "The road is clear but Tupelo School has collapsed": "building",
	} {
		if got := kindNames(r, e.Extract(say(text), nil)); len(got) == 0 || got[0] != want {
			t.Errorf("%q is of %v", text, got)
		}
	}
}
