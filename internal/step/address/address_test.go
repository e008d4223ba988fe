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
