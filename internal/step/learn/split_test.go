package learn

import (
	"slices"
	"testing"

	"crest/internal/model/rules"
)

// A split that has waited out the window may find only new reports, all of one part.
// A border through those would divide both crowds at random, for ever.
func TestALateSplitDrawsNoBorderFromAFewReports(t *testing.T) {
	halves := func(west, east int) []crowd {
		return []crowd{
			{event: "a", n: west, text: "fire at Maple Depot", at: at(0, 0), squareM: 20},
			{event: "b", n: east, text: "fire at Maple Depot", at: at(60, 0), squareM: 20},
		}
	}
	lat, lon := at(60, 0).Degrees()
	for seed := range uint64(8) {
		for _, few := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 60} {
			f := newFleet(t, seed, halves(30, 20)...)
			f.homes = []int{0, 0}
			f.want().rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Lat: &lat, Lon: &lon, FromEpoch: f.epoch + 1})
			f.cut[0] = true
			for range f.rules.Settings.Window {
				f.want()
			}
			f.cut[0], f.crowds = false, halves(0, few)
			f.want()
			f.crowds = halves(30, 20)
			f.want("split[E-1] [E-1 E-2]").want().wantIDs(ids{"a": 1, "b": 2})
		}
	}
}

func TestALateSplitDrawsNoBorderThroughOnePartOfAFlood(t *testing.T) {
	halves := func(west, east int) []crowd {
		return []crowd{
			{event: "a", n: west, text: "flooding in Marisol", at: at(0, 0), squareM: 800},
			{event: "b", n: east, text: "flooding in Marisol", at: at(800, 0), squareM: 800},
		}
	}
	lat, lon := at(800, 0).Degrees()
	for seed := range uint64(8) {
		for _, meanwhile := range [][]crowd{halves(0, 40), halves(60, 0), nil} {
			f := newFleet(t, seed, halves(60, 40)...)
			f.homes = []int{0, 0}
			f.want().rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Lat: &lat, Lon: &lon, FromEpoch: f.epoch + 1})
			f.cut[0] = true
			for range f.rules.Settings.Window {
				f.want()
			}
			if f.cut[0] = false; meanwhile != nil {
				f.crowds = meanwhile
				f.want().want().want()
			}
			f.crowds = halves(60, 40)
			if said := slices.Concat(f.next(), f.next()); !slices.Equal(said, []string{"split[E-1] [E-1 E-2]"}) {
				t.Errorf("seed %d: both parts are reported again, and it announced %q", seed, said)
			}
		}
	}
}
