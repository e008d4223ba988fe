package rules

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/geo"
)

// withRulings returns r with rulings appended, numbered and signed.
func withRulings(r Rules, rulings ...Ruling) *Rules {
	r.Rulings = slices.Clone(r.Rulings)
	for _, ruling := range rulings {
		ruling.Seq, ruling.By = uint64(len(r.Rulings)+1), "ops"
		r.Rulings = append(r.Rulings, ruling)
	}
	return &r
}

func TestRulingShapes(t *testing.T) {
	one, two, aliases := []string{"E-1"}, []string{"E-1", "E-2"}, []string{"Big Rusty"}
	lat, lon := new(29.3), new(-89.9)
	for _, c := range []struct {
		ruling Ruling
		fault  string
	}{
		{Ruling{Action: Merge, Events: two}, ""},
		{Ruling{Action: Merge, Events: []string{"E-1", "E-2", "E-3"}}, ""},
		{Ruling{Action: Split, Events: one, Lat: lat, Lon: lon}, ""},
		{Ruling{Action: Split, Events: one, Name: "Pier 12"}, ""},
		{Ruling{Action: KeepApart, Events: two}, ""},
		{Ruling{Action: Rename, Events: one, Name: "Pier 12"}, ""},
		{Ruling{Action: AddPlace, Name: "Pier 12", Lat: lat, Lon: lon, Aliases: aliases}, ""},
		{Ruling{Action: AddAlias, Name: "Pier 12", Aliases: aliases}, ""},
		{Ruling{Action: AddAlias, Events: one, Aliases: aliases}, ""},
		{Ruling{Action: Resolve, Events: one}, ""},
		{Ruling{Action: MarkFalse, Events: one}, ""},
		{Ruling{Action: Mute, Reporter: "d1"}, ""},
		{Ruling{Action: Undo, Undoes: 4}, ""},

		{Ruling{Action: "delete"}, "unknown action"},
		{Ruling{Action: Merge, Events: one}, "two or more"},
		{Ruling{Action: Merge, Events: []string{"E-1", "E-1"}}, "named twice"},
		{Ruling{Action: Split, Events: one}, "part to split off"},
		{Ruling{Action: Split, Events: one, Lat: lat}, "both lat and lon"},
		{Ruling{Action: Rename, Events: one, Name: " "}, "is empty"},
		{Ruling{Action: Rename, Events: one, Name: strings.Repeat("x", MaxNameBytes+1)}, "shorten"},
		{Ruling{Action: AddPlace, Name: "Pier 12", Lat: new(math.NaN()), Lon: lon}, "not on the map"},
		{Ruling{Action: AddAlias, Name: "Pier 12", Events: one, Aliases: aliases}, "either"},
		{Ruling{Action: Mute, Reporter: "d1", Events: one}, "nothing else"},
		{Ruling{Action: Undo, Seq: 4, Undoes: 4}, "no earlier ruling"},
	} {
		c.ruling.By = "ops"
		if err := c.ruling.Validate(); c.fault != "" {
			wantError(t, c.ruling, err, c.fault)
		} else if err != nil {
			t.Errorf("%+v: %v", c.ruling, err)
		}
	}
	wantError(t, "no author", Ruling{Action: Mute, Reporter: "d1"}.Validate(), "author")
}

func TestAnUndoCanBeUndone(t *testing.T) {
	r := withRulings(Rules{}, Ruling{Action: Mute, Reporter: "b"}, Ruling{Action: Mute, Reporter: "a"})
	for undoes, want := range [][]string{{"a", "b"}, {"b"}, {"a", "b"}, {"b"}} {
		if got := r.Muted(); !slices.Equal(got, want) {
			t.Errorf("after %d undos, %v are muted, want %v", undoes, got, want)
		}
		r = withRulings(*r, Ruling{Action: Undo, Undoes: uint64(len(r.Rulings))})
	}
}

func placesOf(r *Rules) (places []Place) {
	g := r.Gazetteer()
	for n := range g.Len() {
		places = append(places, g.Place(n))
	}
	return places
}

func TestGazetteer(t *testing.T) {
	here, there := geo.FromDegrees(1, 1), geo.FromDegrees(2, 2)
	places := func() []Place {
		return []Place{{"Pier", []string{"z", "y"}, there}, {"Pier", nil, here}, {"Pier", []string{"y", "x"}, there}}
	}
	r := withRulings(Rules{Places: places()},
		Ruling{Action: AddAlias, Name: "PIER", Aliases: []string{"a"}},
		Ruling{Action: AddPlace, Name: "Camp", Lat: new(1.0), Lon: new(1.0)},
		Ruling{Action: AddAlias, Events: []string{"E-1"}, Aliases: []string{"of an event"}},
		Ruling{Action: AddAlias, Name: "Camp", Aliases: []string{"undone"}},
		Ruling{Action: Undo, Undoes: 4})
	want := []Place{{"Pier", []string{"a"}, here}, {"Pier", []string{"a", "x", "y", "z"}, there}, {"Camp", nil, here}}
	if diff := cmp.Diff(want, placesOf(r)); diff != "" {
		t.Errorf("(-want +got):\n%s", diff)
	}
	if diff := cmp.Diff(places(), r.Places); diff != "" {
		t.Errorf("the rules themselves changed:\n%s", diff)
	}
}
