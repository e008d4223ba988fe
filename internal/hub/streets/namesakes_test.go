package streets

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func TestACallIsNotPutOnAHouseThatOnlyPartOfItNames(t *testing.T) {
	path := bookOf(t, t.TempDir(), "number,street,city,zip,lat,lon\n77,Pecan Dr,Dunlow,70041,29,-90\n1500,Hwy 23,Dunlow,70041,29.01,-90\n")
	misplaced := func(address string) error {
		typed, _, _ := strings.Cut(address, report.RemarksFollow)
		c := callOf("We are trapped at " + typed)
		c.Text += address[len(typed):]
		if at := located(t, path, c, new(geo.FromDegrees(29, -90))); at != (geo.Point{}) {
			return fmt.Errorf("%q is at %v", address, at)
		}
		return nil
	}
	const remarked = "77 Pecan Dr" + report.RemarksFollow
	for _, address := range []string{
		"77 Pecan Dr, Dunlow, TX 77001", "77 Pecan Dr, Dunlow Heights", "1500 Hwy 23 Spur, Dunlow",
		remarked + "Update: Wrong address, they are at 25 Bayou Rd",
		remarked + "Last Known Address (City): Farville", remarked + "q7: PORT OSTEND, LA", remarked + "CP: 70999",
		"77 1/2 Pecan Dr, Dunlow", "77½ Pecan Dr, Dunlow", "77-1/2 Pecan Dr", "77.5 Pecan Dr",
	} {
		if err := misplaced(address); err != nil {
			t.Error(err)
		}
	}
}

func TestARemarkThatCannotBeAnotherTownLeavesACallOnItsHouse(t *testing.T) {
	path := bookOf(t, t.TempDir(), "number,street,city,zip,lat,lon\n77,Pecan Dr,Dunlow,70041,29,-90\n")
	for remarks, town := range map[string]string{
		"Crew: Alpha": ", Dunlow", "q7: Dunlow LA 70041": "", "Gate code: 4471; Update: the dog is friendly": "", "Priority: High; Needs: Water": "",
	} {
		c := callOf("We are trapped at 77 Pecan Dr" + town)
		c.Text += report.RemarksFollow + remarks
		if at := geo.FromDegrees(29, -90); located(t, path, c, &at) != at {
			t.Errorf("%q is not on its house", c.Text)
		}
	}
}

// The model is a map from a number's fraction or letter to its house.
func TestACallIsPutOnTheHouseWithItsFractionOrLetter(t *testing.T) {
	parts, dir := rapid.SampledFrom([]string{"", " 1/2", "A", "B"}), t.TempDir()
	rapid.Check(t, func(r *rapid.T) {
		file, houses := "address,city,lat,lon\n", map[string]geo.Point{}
		for i, part := range rapid.SliceOfNDistinct(parts, 1, 4, rapid.ID).Draw(r, "book") {
			lat := 29 + float64(i)/100
			file, houses[part] = file+fmt.Sprintf("77%s Pecan Dr,Dunlow,%f,-90\n", part, lat), geo.FromDegrees(lat, -90)
		}
		part := parts.Draw(r, "call")
		at := located(r, bookOf(t, dir, file), callOf("We are trapped at 77"+part+" Pecan Dr, Dunlow"), nil)
		own, listed := houses[part]
		switch {
		case part == " 1/2", listed && part != "":
		case at == geo.Point{}:
			return
		case part == "":
			own = cmp.Or(own, houses["A"], houses["B"])
		default:
			own = houses[""]
		}
		if at != own {
			r.Fatalf("77%s is at %v, and the book has %v", part, at, houses)
		}
	})
}
