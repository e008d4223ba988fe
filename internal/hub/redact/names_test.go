package redact

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

var listing = func() *rules.Rules {
	r := rules.Default()
	for _, name := range []string{"Magnolia Street", "Pelican Bridge", "Puente Pelícano", "Tarpon Market"} {
		r.Places = append(r.Places, rules.Place{Name: name, At: geo.FromDegrees(29, -90)})
	}
	return r
}()

// Any word of the lexicon may be a last name, and any kind may be read into a report of a person.
func TestNoTitleOfTheCatalogShowsAFullName(t *testing.T) {
	var lastNames []string
	for _, sort := range listing.Lexicon.Facilities {
		lastNames = append(append(lastNames, sort.Name), sort.Words...)
	}
	for _, kind := range listing.Lexicon.Kinds {
		lastNames = append(lastNames, strings.ToLower(strings.Fields(kind.Label)[0]))
	}
	lastNames = slices.DeleteFunc(lastNames, func(word string) bool { return slices.Contains(institutions, word) })
	var known catalog.Catalog
	for _, kind := range listing.Lexicon.Kinds {
		for _, last := range lastNames {
			for _, name := range []string{"tom " + last, last + " tom", "tom " + last + " school"} {
				known.Events = append(known.Events, catalog.Event{ID: catalog.ID(len(known.Events) + 1), Kind: kind.Name, Called: name, Names: []catalog.Name{{Text: "Dear " + name}}})
			}
		}
	}
	describer := known.Describer(listing)
	for _, e := range known.Events {
		d, _ := describer.Describe(e.ID)
		if got := People(d, listing); !strings.Contains(d.Title, "Tom") || strings.Contains(got.Title, "Tom") || len(got.Names) > 0 {
			t.Fatalf("%q gives %+v", d.Title, got)
		}
	}
}

func TestATitleHoldsNoNameThatMayBeAPersons(t *testing.T) {
	for _, name := range []string{
		"Maria Lopez", "Tuan", "Tom Hill", "Sarah Park", "Luis Torres", "Charlotte Church", "Rose White", "Dr Patel", "Marina Ruiz", "#FindMariaLopez",
		"Maria Lopez Cypress School", "Maria Lopez 82", "82 Maria Lopez", "Nguyễn Văn An", "Иван Петров", "Ana de la Torre", "Tom Bridge", "Della Street", "Ana Mercado", "Tom Lane 82",
	} {
		d := ranking.Description{Title: "Person missing at " + name, Names: []string{name, "Tarpon Market"}}
		if got := People(d, listing); got.Title != "Person missing at [name]" || !slices.Equal(got.Names, d.Names[1:]) || Name(name, listing) != hiddenName {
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
		{"Fire at Heron Elementary School", "", "Fire at Heron Elementary School"},
		{"Tom Bridge down", "", "Bridge down at [name]"},
		{"Tom Bridge down", "Garza", "Bridge down near Garza"},
		{"Fire at Garza", "Garza", "Fire at Garza"},
		{"Water needed at Maria Lopez", "Garza", "Water needed near Garza"},
		{"Maria Lopez incident near Garza", "Garza", "Other incident near Garza"},
	} {
		if got := People(ranking.Description{Title: c[0], Place: c[1]}, listing).Title; got != c[2] {
			t.Errorf("%q gives %q, want %q", c[0], got, c[2])
		}
	}
}

func TestNoWordingOfATitleShowsAName(t *testing.T) {
	fillers := rapid.SliceOfN(rapid.SampledFrom(strings.Split("Fire|fire|at|near|around|house|down|incident|Tarpon Market|Heron School|,|12|of", "|")), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		title := strings.Join(slices.Concat(fillers.Draw(t, "before"), []string{rapid.SampledFrom([]string{"Ines Varga", "ines varga", "INES VARGA"}).Draw(t, "name")}, fillers.Draw(t, "after")), " ")
		d := ranking.Description{Kind: "fire", Title: title, Place: rapid.SampledFrom([]string{"", "Garza"}).Draw(t, "place")}
		if got := strings.ToLower(People(d, listing).Title); strings.Contains(got, "ines") || strings.Contains(got, "varga") {
			t.Fatalf("%q gives %q", title, got)
		}
	})
	for _, title := range []string{"Tarpon Market fire", "Fire 12 km NE of Tarpon Market", "Flooding, 9 km across, around Magnolia Street", "Heron School: fire", "Heron School roof collapsed"} {
		if got := People(ranking.Description{Title: title}, listing).Title; got != title {
			t.Errorf("%q gives %q", title, got)
		}
	}
}

func FuzzPeople(f *testing.F) {
	f.Add("Fire at 12 Elm Lane")
	f.Add("Fire at ,")
	f.Fuzz(func(t *testing.T, name string) {
		if got := People(ranking.Description{Title: name, Names: []string{name}}, listing); len(got.Names) == 0 && Name(name, listing) != hiddenName {
			t.Errorf("%q is hidden only among an event's names", name)
		}
	})
}
