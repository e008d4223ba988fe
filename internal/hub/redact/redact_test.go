package redact

import (
	"encoding/csv"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

var examples = map[string]string{
	"Alone at 12 Example Lane, call 555-0100": "Alone at [no.] Example Lane, call [phone]",
	"alone at 12b example ln":                 "alone at [no.] example ln",
	"3 people at 12-14 n oak st":              "3 people at [no.] n oak st",
	"Flooding at 1200 Broadway":               "Flooding at [no.] Broadway",
	"12 5th Street, apt 4B":                   "[no.] 5th Street, apt [no.]",
	"Oak Street 3 people hurt":                "Oak Street [no.] people hurt",
	"#12ExampleLane":                          "#[no.]ExampleLane",
	"atrapados en calle de la paz 45":         "atrapados en calle de la paz [no.]",
	"Carrera 7 #12-34":                        "Carrera [no.] #[no.]",
	"at 12 1/2 main st":                       "at [no.] [no.] main st",
	"trapped at Birch Lane 31":                "trapped at Birch Lane [no.]",
	"Oak St, 7 is on fire":                    "Oak St, [no.] is on fire",
	"Avenida de los Héroes del Norte 451":     "Avenida de los Héroes del Norte [no.]",
	"2 of us, so please call 504 555…":        "2 of us, so please call [no.] [no.]…",
	"at 12 miles road, or twelve elm street":  "at [no.] miles road, or [no.] elm street",
	"I am Ana Ruiz, ana.r at example dot org": "I am [name], [e-mail]",
	"45 elm":                                    "[no.] elm",
	"elm 45, ask for @maria_l.99":               "elm [no.], ask for [handle]",
	"504,555,0156":                              "[phone]",
	"５０４＊５５５＊０１５６":                              "[phone]",
	"five five five oh one five six":            "[phone]",
	"forty-five elm, ig: maria_lopez":           "[no.] elm, ig: [handle]",
	"Flooding at 29.310, -119.920":              "Flooding at [position]",
	"29°18'36\"N 89°55'12\"W":                   "[no.]°[no.]'[no.]\"N [no.]°[no.]'[no.]\"W",
	"76XG83CH+2V or maps.app.goo.gl/Xy":         "[position] or [link]",
	"My name is Ana Peña, with Mrs. Thibodeaux": "My name is [name], with Mrs. [name]",
	"Call Maria Lopez at 504-555-0199":          "Call [name] at [phone]",
	"Hauptstraße 7, 中山路45号":                     "Hauptstraße [no.], 中山路[no.]号",
	"we are alone at 12 example…":               "we are alone at [no.] example…",
	"12, rue Capois":                            "[no.], rue Capois",
	"+1 (504) 555-0100 or 504.555.0199":         "[phone] or [phone]",
	"اتصل ٠٥٥٥٠١٠٠":                             "اتصل [phone]",
	"write to ana.peña+help@example.org, today": "write to [e-mail], today",
}

var harmless = []string{
	"الجسر مغلق Route 9?", "Highway 90 Bridge down", "E-142 is back", "since 10:30", "3 people trapped on Oak Street",
	"Fire at 5th Street", "water is 4 feet deep", "I-10 East closed", "calle inundada con 3 personas",
	"200 families need water", "highway 190 bridge", "County Road 12 is out",
}

func TestExamples(t *testing.T) {
	for text, want := range examples {
		if got := Text(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
	if got := All(harmless); !slices.Equal(got, harmless) {
		t.Errorf("harmless words became %q", got)
	}
}

func TestRealAddressesLoseTheirNumbers(t *testing.T) {
	house := regexp.MustCompile(`^\d+ \pL`)
	for _, file := range []struct {
		path, column string
		comma        rune
	}{
		{"disaster/houston_311_flooding_2017.csv", "Location", '|'},
		{"incidents/chicago_311_2021.csv", "street_address", ','},
		{"incidents/sandiego_get_it_done_2021.csv", "street_address", ','},
	} {
		data, err := os.ReadFile("../../../../shared/data/" + file.path)
		if err != nil {
			t.Skip("the real addresses are not beside the checkout")
		}
		reader := csv.NewReader(strings.NewReader(string(data)))
		reader.Comma, reader.LazyQuotes, reader.FieldsPerRecord = file.comma, true, -1
		rows, err := reader.ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		column := slices.Index(rows[0], file.column)
		var addresses, asWritten, lowered int
		for _, row := range rows[1:min(len(rows), 3000)] {
			if column >= len(row) || !house.MatchString(row[column]) {
				continue
			}
			addresses++
			if strings.HasPrefix(Text(row[column]), hiddenNumber) {
				asWritten++
			}
			if strings.HasPrefix(Text(strings.ToLower(row[column])), hiddenNumber) {
				lowered++
			}
		}
		t.Logf("%s: of %d, %d hidden as written and %d in lower case", file.path, addresses, asWritten, lowered)
		if addresses == 0 || min(asWritten, lowered)*100 < addresses*97 {
			t.Errorf("%s: only %d of %d house numbers were hidden", file.path, min(asWritten, lowered), addresses)
		}
	}
}

func TestACoarseCircleHoldsTheTrueOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lat, lon, radius := rapid.Float64Range(-80, 80).Draw(t, "lat"), rapid.Float64Range(-179, 179).Draw(t, "lon"), rapid.Int64Range(0, 9000).Draw(t, "radius")
		if moved := geo.FromDegrees(lat, lon).Distance(geo.FromDegrees(Degrees(lat), Degrees(lon))); moved+radius > Radius(radius) {
			t.Errorf("it moved %d m, and the radius is %d m", moved, Radius(radius))
		}
	})
}

func FuzzText(f *testing.F) {
	phone := regexp.MustCompile(`\d{8}`)
	for text := range examples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got := Text(text)
		if phone.MatchString(got) || utf8.ValidString(text) && !utf8.ValidString(got) {
			t.Errorf("%q became %q", text, got)
		}
	})
}

func TestAnOwnerKeepsItsCallSign(t *testing.T) {
	for _, name := range []string{"Boat 3", "Swift Water 12", "Medic-7"} {
		if got := Owner(name); got != name {
			t.Errorf("%q became %q", name, got)
		}
	}
	for _, name := range []string{"Calle Luna 12", "Elm Street 12", "Boat 5550112", "Ana at 12 Elm"} {
		if got := Owner(name); strings.Contains(got, "12") {
			t.Errorf("%q became %q", name, got)
		}
	}
}
