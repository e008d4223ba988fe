package learn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestOneOfManyHousesIsNotWhereAnEventIs(t *testing.T) {
	w := newWorld(t, 1).tell(
		crowd{n: 3, text: "flooding at 60 Tyne Street", at: at(0, 0), scatterM: 20},
		crowd{n: 20, text: "flooding at %d Tyne Street", at: at(0, 0), scatterM: 40},
	)
	w.wantReview()
	if d, _ := w.catalog.Describe(1, w.rules); strings.HasPrefix(d.Title, "Flooding at 60") {
		t.Errorf("the title is %q", d.Title)
	}
}

func TestAFormsCategoriesAndDescriptionsAreNoPlaces(t *testing.T) {
	w := newWorld(t, 1).tell(
		crowd{n: 9, text: "road closed at 18 Elm Street", tags: []string{"Signal Out"}, at: at(0, 0), scatterM: 20},
		crowd{n: 12, text: "road closed, Monday Street Sweeping sign is faded", tags: []string{"Sign Repair"}, at: at(3000, 0), scatterM: 20},
		crowd{n: 6, text: "fire at %d Oak Street", tags: []string{"Clean Vacant Lot Request"}, at: at(0, 3000), scatterM: 20},
		crowd{n: 5, text: "gas leak at Cypress School", tags: []string{"Utilities"}, at: at(3000, 3000), scatterM: 20},
	)
	w.wantReview()
	var titles []string
	for _, e := range w.catalog.Events {
		d, _ := w.catalog.Describe(e.ID, w.rules)
		titles = append(titles, d.Title)
		if said := fmt.Sprint(d.Title, d.Names); strings.Contains(said, "Sweeping") || strings.Contains(said, "Vacant") {
			t.Errorf("%v is called %s", e.ID, said)
		}
	}
	if !slices.Contains(titles, "Road blocked at 18 Elm Street") || !slices.Contains(titles, "Gas leak at Cypress School") {
		t.Errorf("the titles are %q", titles)
	}
}

func TestOnlyAStreetThatManyNameTitlesATroubleAtTheShelter(t *testing.T) {
	for naming, want := range map[int]string{1: "Gas leak at 29.312, -89.923", 4: "Gas leak at Oak Street"} {
		w := newWorld(t, 1).tell(
			crowd{n: 3, text: "gas leak right here", site: at(0, 0)},
			crowd{n: naming, text: "We came from Oak Street, gas leak in the gym", site: at(0, 0), here: true},
		)
		w.wantReview()
		if d, _ := w.catalog.Describe(1, w.rules); d.Title != want {
			t.Errorf("if %d name the street, the title is %q", naming, d.Title)
		}
	}
}
