package redact

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

func TestATitleHoldsNoNameThatMayBeAPersons(t *testing.T) {
	for _, name := range []string{
		"Maria Lopez", "Tuan", "Tom Hill", "Sarah Park", "Luis Torres", "Charlotte Church", "Rose White", "Dr Patel", "Marina Ruiz", "#FindMariaLopez",
		"Maria Lopez Cypress School", "Maria Lopez 82", "82 Maria Lopez", "Nguyễn Văn An", "Иван Петров", "Ana de la Torre",
	} {
		d := ranking.Description{Title: "Person missing at " + name, Names: []string{name, "Tarpon Market"}}
		if got := People(d); got.Title != "Person missing at [name]" || !slices.Equal(got.Names, d.Names[1:]) || Name(name) != hiddenName {
			t.Errorf("%q gives %+v", name, got)
		}
	}
}

func TestATitleStillSaysWhere(t *testing.T) {
	for _, c := range [][3]string{
		{"Fire at Tarpon Market", "", "Fire at Tarpon Market"},
		{"Fire at 12 Elm Lane", "", "Fire at 12 Elm Lane"},
		{"Flooding around Magnolia Street", "", "Flooding around Magnolia Street"},
		{"Fire at Puente Pelícano", "", "Fire at Puente Pelícano"},
		{"Fire at 29.310, -89.920", "", "Fire at 29.310, -89.920"},
		{"Pelican Bridge down", "", "Pelican Bridge down"},
		{"Fire at Garza", "Garza", "Fire at Garza"},
		{"Water needed at Maria Lopez", "Garza", "Water needed near Garza"},
		{"Maria Lopez incident near Garza", "Garza", "Other incident near Garza"},
	} {
		if got := People(ranking.Description{Title: c[0], Place: c[1]}).Title; got != c[2] {
			t.Errorf("%q gives %q, want %q", c[0], got, c[2])
		}
	}
}

func FuzzPeople(f *testing.F) {
	f.Add("Fire at 12 Elm Lane")
	f.Add("Fire at ,")
	f.Fuzz(func(t *testing.T, name string) {
		if got := People(ranking.Description{Title: name, Names: []string{name}}); len(got.Names) == 0 && Name(name) != hiddenName {
			t.Errorf("%q is hidden only among an event's names", name)
		}
	})
}
