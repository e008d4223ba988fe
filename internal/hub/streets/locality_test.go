package streets

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func TestACallIsPutOnlyOnTheHouseWithEveryPartThatItGives(t *testing.T) {
	type house struct{ street, town, postcode string }
	streets := []string{"Co Rd 15", "Co Rd 88", "Old Hwy 15", "Private Rd 15", "Township Road 15", "State Road 15", "N Myrtle St", "S Myrtle St"}
	houses := rapid.Custom(func(t *rapid.T) house {
		return house{rapid.SampledFrom(streets).Draw(t, "street"), rapid.SampledFrom([]string{"Dunlow", "Cut Off", "Reserve"}).Draw(t, "town"),
			rapid.SampledFrom([]string{"70041", "70060"}).Draw(t, "postcode")}
	})
	leads, dir := rapid.SampledFrom([]string{"", "I am in Dunlow. ", "My zip is 70041. "}), t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		all := rapid.SliceOfNDistinct(houses, 1, 12, rapid.ID).Draw(t, "houses")
		file := "number,street,city,zip,lat,lon\n1,Oak St,Garza,70041,28,-90\n2,Oak St,Garza,70060,28,-90\n"
		for i, h := range all {
			file += fmt.Sprintf("134,%s,%s,%s,29.%02d,-90\n", h.street, h.town, h.postcode, i)
		}
		given, want := houses.Draw(t, "given"), geo.Point{}
		if i := slices.Index(all, given); i >= 0 {
			want = geo.FromDegrees(29+float64(i)/100, -90)
		}
		text := fmt.Sprintf("%sMy mother is trapped at 134 %s, %s %s", leads.Draw(t, "lead"), given.street, given.town, given.postcode)
		if at := located(t, bookOf(t, dir, file), callOf(text), new(geo.FromDegrees(29, -90))); at != want {
			t.Fatalf("%q is at %v, not %v, in\n%s", text, at, want, file)
		}
	})
}

func TestACallThatMayBeAtAnotherHouseStaysUnplaced(t *testing.T) {
	path := bookOf(t, t.TempDir(), "street_number,compass,street_name,street_type,city,zip,lat,lon\n120,N,Main,ST,Dunlow,70041,29,-90\n9,,Oak,ST,Ostend,70060,30,-90\n")
	home := geo.FromDegrees(29, -90)
	for words, want := range map[[2]string]geo.Point{
		{"120 N Main St"}: home, {"120 N Main St, PLEASE HELP"}: home, {"120 N Main St", "Your address: 9 Oak St; Area: Dunlow"}: home,
		{"120 S Main St"}: {}, {"120 N Main St, Golden Meadow"}: {}, {"120 N Main St", "Area: Ostend"}: {},
		{"120 N Main St, Dunlow Heights"}: {}, {"120 N Main St Ext, Dunlow"}: {}, {"120 N Main St, Dunlow, TX 77001"}: {},
		{"120 N Main St", "Update: Wrong address, they are at 9 Oak St"}: {},
		{"120 N Main St or 9 Oak St"}:                                    {}, {"120 N Main St and at 9 Oak St"}: {},
	} {
		c := callOf("We are trapped at " + words[0])
		c.Text += report.RemarksFollow + words[1]
		if at := located(t, path, c, &home); at != want {
			t.Errorf("%q is at %v", c.Text, at)
		}
	}
	c := callOf("We are trapped at 120 N Main St, Belmar")
	c.Listed, c.At, c.PrecisionM = "Belmar", home.Move(9000, 0), 1000
	if at := located(t, path, c, &home); at != c.At {
		t.Errorf("a call from a listed town is moved to %v", at)
	}
}
