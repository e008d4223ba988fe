package streets

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

var reader = feature.NewExtractor(rules.Default())

type failer interface{ Fatal(...any) }

func bookOf(t failer, dir, file string) string {
	c, out, path := NewCompiler(), new(bytes.Buffer), filepath.Join(dir, "book")
	if _, err := c.Add(strings.NewReader(file)); err != nil {
		t.Fatal(err)
	}
	if err := c.Write(out); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, out.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// callOf has the names that a cloudlet would give a text.
func callOf(text string) call.Call {
	c := call.Call{Text: text}
	for _, p := range slices.Backward(reader.Extract(&report.Report{Text: text}, nil).Phrases) {
		if p.Address {
			c.Place, c.House = p.Text, p.Names[0]
		} else {
			c.Area = p.Names[0]
		}
	}
	return c
}

func located(t failer, path string, c call.Call, site *geo.Point) geo.Point {
	calls := []call.Call{c}
	if err := Locate(path, calls, site); err != nil {
		t.Fatal(err)
	}
	return calls[0].At
}

func TestFilesAsTheirMakersSaveThem(t *testing.T) {
	for name, file := range map[string]string{
		"OpenAddresses": "LON,LAT,NUMBER,STREET,UNIT,CITY,DISTRICT,REGION,POSTCODE,ID,HASH\n-89.92,29.31,120,NORTH MAGNOLIA STREET,,GARZA,,LA,70041,,9f\n",
		"OpenAddresses, newer": `{"type":"Feature","properties":{"hash":"9f","number":"120","street":"N Magnolia St","unit":"","city":"Garza","id":""},` +
			`"geometry":{"type":"Point","coordinates":[-89.92,29.31]}}` + "\n",
		"national":     "OID_,Add_Number,AddNo_Full,St_PreDir,St_Name,St_PosTyp,StNam_Full,Inc_Muni,Post_City,Longitude,Latitude\n1,120,120,North,Magnolia,Street,North Magnolia Street,Unincorporated,Garza,-89.92,29.31\n",
		"county parts": "X,Y,OBJECTID,ADDRNUM,PREDIR,ST_NAME,ST_TYPE,MUNICIPALITY\n-89.92,29.31,1,120.0,N,MAGNOLIA,ST,GARZA\n",
		"county whole": `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"FULLADDR":"120A N MAGNOLIA ST #2","CITY":"GARZA"},` +
			`"geometry":{"type":"Point","coordinates":[-89.92,29.31]}}]}`,
	} {
		path := bookOf(t, t.TempDir(), file)
		for _, text := range []string{"Trapped at 120 N Magnolia St", "we are trapped at 120 Magnolia Street, Garza", "Atrapados en calle Magnolia #120"} {
			if at := located(t, path, callOf(text), nil); at != geo.FromDegrees(29.31, -89.92) {
				t.Errorf("%s: %q is at %v", name, text, at)
			}
		}
		for _, text := range []string{"Trapped at 120 S Magnolia St", "Trapped at 120 Magnolia Ave", "Trapped at 122 Magnolia St", "Trapped at 120 Magnolia St, Belmar"} {
			if at := located(t, path, callOf(text), nil); at != (geo.Point{}) {
				t.Errorf("%s: %q is placed", name, text)
			}
		}
	}
}

func TestStreetsOfEverySort(t *testing.T) {
	for street, typed := range map[string]string{
		"BROADWAY": "Broadway", "5TH AVENUE": "5th Ave", "HIGHWAY 23": "Hwy 23", "SAINT CHARLES AVENUE": "St. Charles Ave", "CALLE DEL SOL": "Calle del Sol",
		"MARTIN LUTHER KING JR BLVD": "Martin Luther King Jr Boulevard", "MAIN ST NW": "Main Street NW", "CHURCH RD": "Church Road", "O'BRIEN LN": "O'Brien Lane",
	} {
		path := bookOf(t, t.TempDir(), "number,street,lat,lon\n4210,"+street+",29.31,-89.92\n")
		if c := callOf("We are trapped at 4210 " + typed); located(t, path, c, nil) == (geo.Point{}) {
			t.Errorf("%q (%s) is not found as %q", typed, c.House, street)
		}
	}
}

func TestAFileThatCannotPlaceHousesIsRefused(t *testing.T) {
	for file, says := range map[string]string{
		"X,Y,ADDRESS\n3712345.6,512345.6,120 OAK ST\n": "WGS 84",
		"number,street\n120,Oak St\n":                  "header",
		"address,lat,lon\nOak St,29.3,-89.9\n":         "number",
		"address,lat,lon\n":                            "0 of 0",
	} {
		if _, err := NewCompiler().Add(strings.NewReader(file)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestACallGetsTheOneHouseThatFitsOrNone(t *testing.T) {
	type house struct {
		number          int
		direction, town string
		at              geo.Point
	}
	dir, sites := t.TempDir(), map[string]geo.Point{"Garza": geo.FromDegrees(29, -90), "Belmar": geo.FromDegrees(30, -90)}
	towns, directions := rapid.SampledFrom([]string{"Garza", "Belmar"}), rapid.SampledFrom([]string{"", "N", "S"})
	rapid.Check(t, func(t *rapid.T) {
		file, houses := "number,street,city,lat,lon\n", make([]house, rapid.IntRange(1, 8).Draw(t, "houses"))
		for i := range houses {
			h := house{number: rapid.IntRange(101, 103).Draw(t, "number"), direction: directions.Draw(t, "direction"), town: towns.Draw(t, "town")}
			h.at = sites[h.town].Move(int64(500*i), 0)
			lat, lon := h.at.Degrees()
			houses[i], file = h, file+fmt.Sprintf("%d,%s Oak St,%s,%.5f,%.5f\n", h.number, h.direction, h.town, lat, lon)
		}
		given, sentIn, saysTown := house{number: 101, direction: directions.Draw(t, "given")}, towns.Draw(t, "cloudlet"), rapid.Bool().Draw(t, "says")
		text := fmt.Sprintf("Trapped at 101 %s Oak St", given.direction)
		if given.town = sentIn; saysTown {
			given.town = towns.Draw(t, "said")
			text += ", " + given.town
		}
		fit, want := slices.DeleteFunc(houses, func(h house) bool {
			return h.number != given.number || h.town != given.town || h.direction != given.direction && given.direction != ""
		}), geo.Point{}
		if len(fit) == 1 {
			want = fit[0].at
		}
		if at := located(t, bookOf(t, dir, file), callOf(text), new(sites[sentIn])); at != want {
			t.Fatalf("%q is at %v, not %v, in\n%s", text, at, want, file)
		}
	})
}

func TestAnAddressPlacesACallOnlyIfItsOtherWordsAgree(t *testing.T) {
	path := bookOf(t, t.TempDir(), "address,city,zip,lat,lon\n12 Oak St,Garza,70118,29,-90\n12 Oak St,Belmar,70360-1234,30,-90\n")
	garza, belmar := geo.FromDegrees(29, -90), geo.FromDegrees(30, -90)
	for want, texts := range map[geo.Point][]string{
		garza: {
			"trapped at 12 Oak St", "help, he is not breathing, 12 Oak St", "send a boat to 12 Oak St", "I live at 12 Oak St and the water is in the attic",
			"12 oak st 70118 trapped, call 504 555 0123", "atrapados en la calle Oak #12",
		},
		belmar: {"trapped at 12 Oak St 70360", "trapped at 12 oak st belmar"},
		{}: {
			"trapped at 12 Oak St 70458", "trapped at 12 oak st slidell", "we left 12 Oak St, now stuck in the car on the bridge", "we are not at 12 Oak St, stuck in the car",
			"I live at 12 Oak St but my mother is trapped at the nursing home", "family of 12 Oak St by the bridge", "salimos de la calle Oak #12, atrapados en el carro",
		},
	} {
		for _, text := range texts {
			if at := located(t, path, callOf(text), &garza); at != want {
				t.Errorf("%q is at %v, not %v", text, at, want)
			}
		}
	}
}

func TestOnlyAWorsePositionIsReplaced(t *testing.T) {
	path, home := bookOf(t, t.TempDir(), "address,lat,lon\n120 Oak St,29.31,-89.92\n"), geo.FromDegrees(29.31, -89.92)
	near, far := home.Move(900, 0), home.Move(9000, 0)
	for where, want := range map[call.Where]geo.Point{
		{At: near, PrecisionM: 20}: near, {At: near, PrecisionM: 1000}: home, {At: far, PrecisionM: 1000}: far, {At: far, PrecisionM: 20, AtSite: true}: home,
	} {
		c := callOf("Trapped at 120 Oak St")
		c.At, c.PrecisionM, c.AtSite = where.At, where.PrecisionM, where.AtSite
		if at := located(t, path, c, &far); at != want {
			t.Errorf("%+v gives %v", where, at)
		}
	}
}

func TestAMissingOrBrokenBookChangesNoCall(t *testing.T) {
	path, calls := bookOf(t, t.TempDir(), "address,lat,lon\n120 Oak St,29.31,-89.92\n"), []call.Call{callOf("Trapped at 120 Oak St")}
	if err := os.Truncate(path, int64(len(magic))+5); err != nil {
		t.Fatal(err)
	}
	if Locate(path, calls, nil) == nil || Locate(path+"-missing", calls, nil) != nil || calls[0].PrecisionM != 0 {
		t.Errorf("got %+v", calls[0])
	}
}

func FuzzAdd(f *testing.F) {
	f.Add("number,street,city,lat,lon\n120,Oak St,Garza,29.31,-89.92\n")
	f.Fuzz(func(t *testing.T, file string) {
		c := NewCompiler()
		if s, err := c.Add(strings.NewReader(file)); err == nil && (s.Taken == 0 || len(c.records) < s.Taken) {
			t.Errorf("%+v, with %d records", s, len(c.records))
		}
	})
}
