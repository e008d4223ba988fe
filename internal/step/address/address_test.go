package address

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
)

// Every hub reads every committed text, so none may panic.
func TestAnyTextGivesAPlaceThatWasTyped(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"12", "Elm", "Street", "4", "b", "apt", "½", "70041", "555", "Cut", "people", "é", "\xff", " ", " ", " ", "-", "/", ",", ".", "#", "\n"})
	rapid.Check(t, func(t *rapid.T) {
		noise := func() string { return strings.Join(rapid.SliceOfN(pieces, 0, 6).Draw(t, "noise"), "") }
		c := &call.Call{Text: noise() + "12" + noise() + " Elm Street" + noise()}
		c.Place, c.Unit = rapid.SampledFrom([]string{"12 Elm Street", "Elm Street #12", "", noise()}).Draw(t, "place"), rapid.SampledFrom([]string{"", "4", "b"}).Draw(t, "flat")
		c.House = rapid.SampledFrom([]string{"#12 building elm street", "crossing elm oak"}).Draw(t, "house")
		got := Of(c)
		typed := strings.Join(strings.Fields(c.Text), " ")
		if name := strings.TrimSuffix(got.Text, " "+got.Postcode); got.Text != c.Place && name != c.Place && !strings.Contains(typed, name) {
			t.Fatalf("%q in %q is %+v", c.Place, typed, got)
		}
	})
}

func TestANumberThatTellsOfSomethingElseIsNoPartOfTheHouse(t *testing.T) {
	const house = "107 Oak Street"
	for text, want := range map[string]string{
		"Trapped family of 4 107 Oak Street": house, "my mother is 82 107 Oak Street": house, "since 10:30 107 Oak Street": house,
		"we are 4 107 Oak Street": house, "We're 12 107 Oak Street": house, "there are 3 107 Oak Street": house, "somos 6 107 Oak Street": house,
		"we are at 4 107 Oak Street": "4 107 Oak Street", "we are 4-107 Oak Street": "4-107 Oak Street",
		"People: 5 107 Oak Street": house, "107 Oak Street 2nd floor": house,
		"family at 4 107 Oak Street": "4 107 Oak Street", "Address: 4 107 Oak Street": "4 107 Oak Street", "4 107 Oak Street": "4 107 Oak Street",
		"my family is in 4 107 Oak Street": "4 107 Oak Street", "a family 4 107 Oak Street": "4 107 Oak Street",
		"family of 4-107 Oak Street": "4-107 Oak Street", "107 Oak Street 2nd house": "107 Oak Street 2nd",
	} {
		c := &call.Call{Text: text}
		c.Place, c.House = house, "#107 building oak street"
		if got := Of(c); !strings.HasPrefix(got.Text, want) || (got.Rest == "") != (want == house) {
			t.Errorf("%q is at %+v", text, got)
		}
	}
}

func BenchmarkOf(b *testing.B) {
	for name, times := range map[string]int{"usual": 1, "longest": 20} {
		c := &call.Call{Text: strings.Repeat("We are trapped in the attic, and the water is still rising. ", times) + "19 1/2 Willow Lane"}
		c.Place, c.House = "19 Willow Lane", "#19 building lane willow"
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Of(c)
			}
		})
	}
}
