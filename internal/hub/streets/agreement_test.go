package streets

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
)

// plainAddress is the model's. Each part is a list of its spellings, parted by |.
type plainAddress struct{ before, lead, kind, name, sort, after, trail, town string }

func (a plainAddress) parts() []string {
	return []string{a.before, a.lead, a.kind, a.name, a.sort, a.trail, a.after}
}

// names reports whether a caller who gives a may mean house. Callers leave out directions.
func (a plainAddress) names(house plainAddress) bool {
	a.before, a.after = cmp.Or(a.before, house.before), cmp.Or(a.after, house.after)
	return a == house
}

func oneOf(t *rapid.T, label string, choices ...string) string {
	return rapid.SampledFrom(choices).Draw(t, label)
}

// changed returns an address that differs from a in at most one part.
func (a plainAddress) changed(t *rapid.T) plainAddress {
	switch part := rapid.IntRange(0, 6).Draw(t, "part"); {
	case part == 0:
		a.before = oneOf(t, "before", "", "N|North|N.", "S|South", "NE|Northeast|N.E.")
	case part == 1:
		a.after = oneOf(t, "after", "", "E|East", "W|West", "NW")
	case part == 2:
		a.town = oneOf(t, "town", "Dunlow", "West Dunlow|W Dunlow", "New Dunlow", "Port Dunlow", "Dunlow Heights|Dunlow Hts", "St. Dunlow|Saint Dunlow")
	case part == 3:
		a.lead = oneOf(t, "lead", "", "Old")
	case part == 4:
		a.trail = oneOf(t, "trail", "", "Ext|Extension", "Spur")
	case a.kind != "" && part == 5:
		a.kind = oneOf(t, "kind", "County Road|Co Rd", "State Road|State Rd", "Township Road|Twp Rd", "State Highway|State Hwy", "US Highway|US Hwy")
	case a.kind != "":
		a.name = oneOf(t, "road", "12", "14", "90")
	case part == 5:
		a.sort = oneOf(t, "sort", "St|Street", "Ave|Avenue", "Rd|Road", "Ct|Court")
	default:
		a.name = oneOf(t, "name", "Main", "Church", "Chapel", "Oak", "Oaks", "Live Oak")
	}
	return a
}

func spelled(t *rapid.T, parts ...string) (words []string) {
	for _, part := range parts {
		words = append(words, oneOf(t, "spelling", strings.Split(part, "|")...))
	}
	return words
}

func joined(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// layouts give a header, and the cells for a street's seven parts and a town.
var layouts = map[string]func(p []string, town string) []string{
	"number,street,city": func(p []string, town string) []string { return []string{"4410", joined(p...), town} },
	"address": func(p []string, town string) []string {
		return []string{`"4410 ` + joined(p...) + ", " + town + `, LA 70041"`}
	},
	"SITEADDR,MSAG_COMM": func(p []string, town string) []string { return []string{"4410 " + joined(p...) + " " + town, town} },
	"Add_Number,St_PreMod,St_PreDir,St_PreTyp,St_Name,St_PosTyp,St_PosDir,St_PosMod,Inc_Muni,Post_City,State": func(p []string, town string) []string {
		return []string{"4410", "", joined(p[0]), joined(p[1], p[2]), p[3], joined(p[4], p[5]), p[6], "", "Unincorporated", town, "NE"}
	},
	"house_no,c1,c2,c3,st_name,c4,c5,c6,unit,jurisdiction": func(p []string, town string) []string {
		return slices.Concat([]string{"4410"}, p, []string{"E", town})
	},
	"town,road_suffix,road_postdir,street_name,street_number,road_prefix,full_address": func(p []string, town string) []string {
		return []string{town, p[4], p[6], p[3], "4410", p[0], "4410 " + joined(p...)}
	},
}

func TestACallIsDrawnOnlyWhereEveryPartAgreesWhateverTheColumns(t *testing.T) {
	dir, headers := t.TempDir(), slices.Sorted(maps.Keys(layouts))
	var findable, found int
	rapid.Check(t, func(t *rapid.T) {
		given := rapid.SampledFrom([]plainAddress{{name: "Main", sort: "St|Street", town: "Dunlow"}, {kind: "County Road|Co Rd", name: "12", town: "Dunlow"}}).Draw(t, "start")
		given = given.changed(t).changed(t).changed(t)
		header := oneOf(t, "layout", headers...)
		file, fitting := header+",lat,lon\n", []geo.Point{}
		for i := range rapid.IntRange(1, 3).Draw(t, "houses") {
			house, lat := given.changed(t), 29+float64(i)/100
			cells := layouts[header](spelled(t, house.parts()...), spelled(t, house.town)[0])
			if file += fmt.Sprintf("%s,%.2f,-90\n", strings.ToUpper(strings.Join(cells, ",")), lat); given.names(house) {
				fitting = append(fitting, geo.FromDegrees(lat, -90))
			}
		}
		text := "My father is trapped at 4410 " + joined(spelled(t, given.parts()...)...) + oneOf(t, "joint", ", ", " in ") + spelled(t, given.town)[0] + oneOf(t, "end", "", ". Please hurry", ", please help")
		if rapid.Bool().Draw(t, "lower") {
			text = strings.ToLower(text)
		}
		at := located(t, bookOf(t, dir, file), callOf(text), new(geo.FromDegrees(29, -90)))
		if at != (geo.Point{}) && !slices.Equal(fitting, []geo.Point{at}) {
			t.Fatalf("%q is at %v, but %v fit in\n%s", text, at, fitting, file)
		}
		if len(fitting) == 1 {
			if findable++; at == fitting[0] {
				found++
			}
		}
	})
	if t.Logf("%d of %d calls with one fitting house are drawn", found, findable); found < findable*3/4 {
		t.Error("too few")
	}
}

func TestWordsBesideAnAddressThatMakeItAnother(t *testing.T) {
	path := bookOf(t, t.TempDir(), "address,city,state,lat,lon\n120 Oak St,Monroe,LA,29,-90\n7 Oak St Cutoff,Monroe,LA,29.1,-90\n"+
		"120 Elm St,West Monroe,LA,29.2,-90\n120 Av Juarez,Monroe,LA,29.3,-90\n120 Township Rd #14,Monroe,LA,29.4,-90\n")
	for text, lat := range map[string]float64{
		"120 Oak St, Monroe, LA": 29, "120 Oak St Monroe Louisiana": 29, "120 Oak St north of the school": 29, "120 Elm St, W Monroe": 29.2,
		"Av. Juárez No. 120": 29.3, "120 Township Road 14": 29.4,
		"120 Oak St, Monroe, GA": 0, "120 Oak St, Monroe, North Carolina": 0, "120 oak st cutoff": 0, "120 Oak hollow": 0, "120 Oak St, NW, Monroe": 0,
		"120 Oak St West Monroe": 0, "120 oak st, grand monroe": 0, "120 Oak St. East Monroe is under water": 0, "120 Elm St, Monroe": 0,
		"Av. Juárez No. 120, West Monroe": 0, "Prolongación Av. Juárez 120": 0, "120 Township Road #90": 0, "120 Township Road": 0,
	} {
		want := geo.Point{}
		if lat != 0 {
			want = geo.FromDegrees(lat, -90)
		}
		if at := located(t, path, callOf("We are trapped at "+text), nil); at != want {
			t.Errorf("%q is at %v, not %v", text, at, want)
		}
	}
}

func TestABookOfTheLastReleaseStillPlacesCalls(t *testing.T) {
	for text, want := range map[string]geo.Point{
		"120 N Magnolia St, Garza": geo.FromDegrees(29.31, -89.92), "1500 Hwy 23 70041": geo.FromDegrees(29.32, -89.92), "120 S Magnolia St": {},
	} {
		if at := located(t, "testdata/2664c3bb.book", callOf("We are trapped at "+text), nil); at != want {
			t.Errorf("%q is at %v", text, at)
		}
	}
}

func TestANumbersOtherPartsCountInAnyColumn(t *testing.T) {
	path := bookOf(t, t.TempDir(), "number,c1,street,city,lat,lon\n1 500,,Oak St,City of Dunlow,29,-90\n120,A,Elm St,Dunlow,29,-90\n120,,County Road 12,Dunlow,29,-90\n")
	for text, isDrawn := range map[string]bool{
		"1500 Oak St, Dunlow": true, "120A Elm St": true, "120 County Road 12": true,
		"1 Oak St": false, "120B Elm St": false, "120 County Road 12 1/2": false, "120 County Road 12.5": false,
	} {
		if at := located(t, path, callOf("We are trapped at "+text), nil); (at != geo.Point{}) != isDrawn {
			t.Errorf("%q is at %v", text, at)
		}
	}
}
