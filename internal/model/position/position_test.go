package position

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/geo"
)

var (
	site  = new(geo.FromDegrees(29.35, -89.8))
	house = geo.FromDegrees(29.53122, -89.65656)
)

// ofHouse need no site to be read.
var ofHouse = []string{
	"29.53122, -89.65656", "29.53122,-89.65656", "29.53122 -89.65656", "(29.53122; -89.65656)", "29.53122/-89.65656",
	"+29.53122-089.65656", "29.531220000000001, -89.65656000000001", "29.53122, −89.65656", "29.53122,\u00a0-89.65656", "29.53122, - 89.65656",
	"29,53122, -89,65656", "29,53122 -89,65656", "29,53122;-89,65656", "29,53122,-89,65656",
	"29.53122N 89.65656W", "29.53122° N, 89.65656° W", "N29.53122 W89.65656", "N 29.53122° W 089.65656°", "89.65656W 29.53122N",
	"29.53122 north 89.65656 west", "29,53122 N 89,65656 O", "29.53122n89.65656w",
	"lat 29.53122 lon -89.65656", "Latitude: 29.53122\nLongitude: -89.65656", "lng=-89.65656&lat=29.53122", `{"lat": 29.53122, "lng": -89.65656}`,
	"Lat/Lon: 29.53122, -89.65656", "lng,lat (-89.65656, 29.53122)", "latitud 29.53122 y longitud -89.65656", "Lat. 29.53122 N, Long. 89.65656 W",
	`29°31'52.4"N 89°39'23.6"W`, "29°31′52″N, 89°39′24″W", "29º 31’ 52,4” N 89º 39’ 23,6” O", "29°31'52.4''N 89°39'23.6''W", `N29°31'52" W89°39'24"`,
	`29°31'52.4", -89°39'23.6"`, "29 31 52.4 N 89 39 23.6 W", "29:31:52N 89:39:24W", "29-31-52N 089-39-24W", "29d31m52s N 89d39m24s W",
	`29 deg 31' 52.40" N, 89 deg 39' 23.60" W`, "29 grados 31 minutos 52 segundos norte, 89 grados 39 minutos 24 segundos oeste",
	"29.53122 lat -89.65656 lon", "29.53122 minus 89.65656", "2931.873N 08939.394W", "293152N 0893924W", "29o31'52N 89o39'24W", "X: -89.65656 Y: 29.53122", "29.53122 N latitude, 89.65656 W longitude",
	"29°31′52″ latitud norte, 89°39′24″ longitud oeste", "北纬29.53122 西经89.65656", "https://maps.google.com/maps?f=q&q=(29.53122,-89.65656)",
	"29°31.873'N 89°39.394'W", "N29 31.873 W089 39.394", "29 31.873N, 89 39.394W",
	"geo:29.53122,-89.65656", "geo:29.53122,-89.65656,3;u=20", "geo:0,0?q=29.53122,-89.65656(Home)", "GEO: 29.53122, -89.65656",
	"https://maps.google.com/?q=29.53122,-89.65656", "maps.google.com/maps?q=loc:29.53122,-89.65656&z=17", "http://maps.google.com/maps?q=29.53122, -89.65656",
	"https://www.google.com/maps/@29.53122,-89.65656,17z", "https://www.google.com/maps/search/?api=1&query=29.53122%2C-89.65656",
	"https://www.google.com/maps/place/Home/@29.4,-89.5,12z/data=!3m1!4b1!8m2!3d29.53122!4d-89.65656",
	"https://www.google.com/maps/place/29%C2%B031'52.4%22N+89%C2%B039'23.6%22W/@29.41,-89.51,12z",
	"https://www.google.com/maps/dir/29.1111,-89.1111/29.53122,-89.65656/@29.33,-89.33,11z", "https://www.google.com/maps/search/29.53122,+-89.65656",
	"https://maps.apple.com/?ll=29.53122,-89.65656&q=Dropped%20Pin", "https://maps.apple.com/place?coordinate=29.53122,-89.65656&name=Pin",
	"https://www.openstreetmap.org/?mlat=29.53122&mlon=-89.65656#map=12/29.4000/-89.5000", "https://www.openstreetmap.org/#map=18/29.53122/-89.65656",
	"https://waze.com/ul?ll=29.53122%2C-89.65656&navigate=yes", "https://www.bing.com/maps?cp=29.53122~-89.65656&lvl=16",
	"https://yandex.com/maps/?pt=-89.65656,29.53122&z=18", "https://share.here.com/l/29.53122,-89.65656",
	"76XGG8JV+F9", "76xgg8jv+f9q", "https://plus.codes/76XGG8JV+F9",
	"16R BT 4253 6978", "16RBT4253769785", "16r bt 42536978", "16 R BT 42537 69785", "16R 242537 3269785", "16N 242537mE 3269785mN",
}

// nearHouse are read only with the site's help.
var nearHouse = []string{
	"G8JV+F9", "XGG8JV+F9", "BT 4253 6978", "29.53122 89.65656", "29.53122 - 89.65656", "-89.65656, 29.53122", "29.531 -89.657",
	"29 31.873 -89 39.394", `29°31'52" 89°39'24"`, "29.53122, 270.34344",
}

func TestEveryNotationGivesTheSameHouse(t *testing.T) {
	check := func(written string, near *geo.Point) {
		for _, frame := range []string{"%s", "3 trapped at %s, send 2 boats.", "Estamos en %s o cerca", "gps:%s."} {
			text := fmt.Sprintf(frame, written)
			if fix, ok := Find(text, near); !ok || fix.At.Distance(house) > 60 || fix.PrecisionM > 100 {
				t.Errorf("%q near %v gives %+v, %v", text, near, fix, ok)
			} else if rest := text[:fix.From] + text[fix.To:]; strings.Count(rest, "2")+strings.Count(rest, "9") > 1 {
				t.Errorf("%q leaves %q", text, rest)
			}
		}
		if fix, ok := Parse(written, near); !ok || fix.At.Distance(house) > 60 {
			t.Errorf("the field %q near %v gives %+v, %v", written, near, fix, ok)
		}
	}
	for _, written := range ofHouse {
		check(written, nil)
		check(written, site)
	}
	for _, written := range nearHouse {
		check(written, site)
	}
}

var noPositions = []string{
	"call 555-0100 or 504.555.0199", "+1 504 555 0100", "water is $29.50, 89.75 a case", "from 10.30-11.45", "on 05.01.2027 06.01.2027",
	"1,200 2,500 homes", "12.500, 13.750 personas", "gauge 29.35, 89.80", "pressure 29.92 30.01", "tune to 146.520, 147.300", "146.5200, 46.5500 MHz",
	"192.168.1.10 10.0.0.1", "version 1.2345.6789", "2345+67", "C++ and 3+4", "1200 N 500 W", "12 N 5 E", "go 2.5 N 3.5 E", "it is 29° 89°", "between 29.5° and 31.5°",
	"rates 1.0842 1.0851", "0.0000, 0.0000", "99.12345, 199.12345", "29.4512 - 29.4518", "1.2345, 2.3456, 3.4567", "I 10 15 N 20 30 W", "29 31 52 89 39 23",
	"case TX 4253 6978", "16 cats 1234 5678", "5 PM ET 1200 1300", "16C ZZ 1234 5678", "5'11\" and 6'2\"", "https://goo.gl/maps/Ab3dE", "https://example.org/a/29.5312,-89.6565x?q=12+34",
	"12:30:45 13:15:00", "29.50% 89.60%", "born 10-12-1950, 11-12-1952", "3.5, -2.5", "4 per 100,000 people",
}

func TestOtherNumbersAreNoPosition(t *testing.T) {
	for _, text := range noPositions {
		for _, near := range []*geo.Point{nil, site} {
			if fix, ok := Find(text, near); ok {
				t.Errorf("%q near %v gives %+v", text, near, fix)
			}
		}
	}
}

func TestAFieldTakesAnyTwoNumbers(t *testing.T) {
	for field, want := range map[string]Fix{
		"29.5 -89.6":                 {At: geo.FromDegrees(29.5, -89.6), PrecisionM: 5559},
		"POINT (-89.65656 29.53122)": {At: house, PrecisionM: finestM},
		"29.53122 -89.65656 3.0 4.9": {At: house, PrecisionM: 4},
		"-120.5123, 35.1234":         {At: geo.FromDegrees(35.1234, -120.5123), PrecisionM: finestM, Swapped: true},
	} {
		if got, ok := Parse(field, nil); !ok || got.At != want.At || got.PrecisionM != want.PrecisionM || got.Swapped != want.Swapped {
			t.Errorf("%q gives %+v, %v", field, got, ok)
		}
	}
	for _, field := range []string{"", "12 34 Oak Street", "120 5th Ave", "0,0", "0 0", "29.5", "G8JV+F9", "2027-01-05"} {
		if got, ok := Parse(field, nil); ok {
			t.Errorf("%q gives %+v", field, got)
		}
	}
	for field, want := range map[string]float64{"-89,92": -89.92, " 89°55′12″W ": -89.92, "S 12.5": -12.5, "29": 29, "89.92 O": -89.92} {
		if got, ok := Degrees(field); !ok || math.Abs(got-want) > 1e-6 {
			t.Errorf("%q gives %v, %v", field, got, ok)
		}
	}
}

func TestAPinIsMendedOnlyIntoReach(t *testing.T) {
	for _, c := range []struct {
		lat, lon float64
		site     *geo.Point
		want     geo.Point
		doubt    Doubt
	}{
		{29.53122, -89.65656, site, house, None},
		{-89.65656, 29.53122, site, house, Swapped},
		{29.53122, 89.65656, site, house, Swapped},
		{25.2, 55.3, site, geo.FromDegrees(25.2, 55.3), Far},
		{25.2, 55.3, nil, geo.FromDegrees(25.2, 55.3), None},
		{-95.4, 29.8, nil, geo.FromDegrees(29.8, -95.4), Swapped},
		{999, 999, site, geo.Point{}, OffEarth},
		{math.NaN(), 1, site, geo.Point{}, OffEarth},
	} {
		if got, doubt := Mend(c.lat, c.lon, c.site); got != c.want || doubt != c.doubt {
			t.Errorf("%v, %v gives %v, %q", c.lat, c.lon, got, doubt)
		}
	}
}

func TestAnyPointSurvivesBeingWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := geo.Point{Lat: rapid.Int32Range(-8_000_000, 8_000_000).Draw(t, "lat"), Lon: rapid.Int32Range(1000, 17_999_000).Draw(t, "lon")}
		want.Lon *= rapid.SampledFrom([]int32{1, -1}).Draw(t, "sign")
		lat, lon := want.Degrees()
		sexagesimal := func(x float64, signs string) string {
			if x < 0 {
				x, signs = -x, signs[1:]
			}
			n := int(x * 36000)
			return fmt.Sprintf(`%d°%d'%d.%d"%c`, n/36000, n/600%60, n/10%60, n%10, signs[0])
		}
		var code []byte
		for step, y, x := 20.0, lat+90+1e-9, lon+180+1e-9; len(code) < pairDigits; step /= 20 {
			code = append(code, plusDigits[int(y/step)%20], plusDigits[int(x/step)%20])
		}
		for _, text := range []string{
			fmt.Sprintf("%.5f, %.5f", lat, lon), sexagesimal(lat, "NS") + " " + sexagesimal(lon, "EW"),
			fmt.Sprintf("geo:%f,%f", lat, lon), fmt.Sprintf("%s+%s", code[:8], code[8:]), fmt.Sprintf("%s+%s", code[4:8], code[8:]),
		} {
			if got, ok := Find("at "+text+" now", new(want.Move(5000, -20_000))); (!ok || got.At.Distance(want) > 12) && strings.Trim(text, "0123456789+") != "" {
				t.Fatalf("%q gives %+v, %v", text, got, ok)
			}
		}
	})
}

func TestNoTextTakesLong(t *testing.T) {
	for _, unit := range []string{"1 ", "1.1,", "2222+", "-", "N ", "www.a?q=1, ", "16R ", "9", "\u00a0"} {
		start := time.Now()
		if Find(strings.Repeat(unit, 32<<10/len(unit))+"1", site); time.Since(start) > 2*time.Second {
			t.Errorf("%q took %v", unit, time.Since(start))
		}
	}
}

func FuzzFind(f *testing.F) {
	f.Add("POLYGON ((-89.6 29.5, 179.9 89.9, -179.9 -89.9))", site.Lat, site.Lon)
	f.Add("https://www.bing.com/maps?cp=29.5~-89.7&lvl=999999&sp=point.29.5_-89.6", site.Lat, site.Lon)
	for _, list := range [][]string{ofHouse, nearHouse, noPositions} {
		for _, text := range list {
			f.Add(text, site.Lat, site.Lon)
		}
	}
	f.Fuzz(func(t *testing.T, text string, lat, lon int32) {
		for _, near := range []*geo.Point{nil, {Lat: lat % 9_000_001, Lon: lon % 18_000_001}} {
			for _, read := range []func(string, *geo.Point) (Fix, bool){Find, Parse} {
				if fix, ok := read(text, near); ok && (!geo.OnEarth(fix.At.Degrees()) || fix.From >= fix.To || fix.To > len(text) || fix.PrecisionM <= 0) {
					t.Errorf("%q gives %+v", text, fix)
				}
			}
		}
		Degrees(text)
	})
}
