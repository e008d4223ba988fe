package reportfile

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/xuri/excelize/v2"

	"crest/internal/model/report"
)

func readAll(file string, o Options) (rows []*Row, err error) {
	err = Stream(strings.NewReader(file), o, func(r *Row) error {
		rows = append(rows, r)
		return r.Err
	})
	return rows, err
}

func readOne(t *testing.T, file string, o Options) *Row {
	t.Helper()
	rows, err := readAll(file, o)
	if err != nil || len(rows) != 1 {
		t.Fatalf("%q: %d rows, %v", file, len(rows), err)
	}
	return rows[0]
}

var claimed = time.Date(2027, 1, 5, 16, 3, 0, 0, time.UTC)

// samples are the same two reports as several products write them.
func samples(t testing.TB) map[string]string {
	files := map[string]string{}
	paths, _ := filepath.Glob("testdata/*.*")
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[path] = string(data)
	}
	repeats := excelize.NewFile()
	_, _ = repeats.NewSheet("people")
	_ = repeats.SetSheetRow("people", "A1", &[]any{"Name", "Notes", "_submission__id"})
	_ = repeats.SetSheetRow("people", "A2", &[]any{"A", "hurt leg", 7})
	for i, row := range [][]any{{"start", "Tell us more", "_Site_latitude", "_Site_longitude", "_id"},
		{claimed, "House on fire now", 29.45123, -89.60456, 7}, {claimed.Add(2 * time.Minute), "Road under water now", nil, nil, 8}} {
		_ = repeats.SetSheetRow("Sheet1", fmt.Sprint("A", i+1), &row)
	}
	data, _ := repeats.WriteToBuffer()
	files["Kobo's xlsx"] = data.String()
	for _, from1904 := range []bool{false, true} {
		book := excelize.NewFile()
		_ = book.SetWorkbookProps(&excelize.WorkbookPropsOptions{Date1904: &from1904})
		day := claimed.Truncate(24 * time.Hour)
		for i, row := range [][]any{{"ID", "Date", "Time", "Description", "Latitude", "Longitude"},
			{7, day, claimed.Sub(day), "House on fire", 29.45123, -89.60456}, {8, claimed.Add(2 * time.Minute), nil, "Road under water"}} {
			_ = book.SetSheetRow("Sheet1", fmt.Sprint("A", i+1), &row)
		}
		twoDecimals, _ := book.NewStyle(&excelize.Style{NumFmt: 2})
		_ = book.SetCellStyle("Sheet1", "E2", "F2", twoDecimals)
		data, _ := book.WriteToBuffer()
		files[fmt.Sprint("xlsx from 1904: ", from1904)] = data.String()
	}
	return files
}

func TestEveryProductsExportIsReadUnaided(t *testing.T) {
	for name, file := range samples(t) {
		rows, err := readAll(file, Options{})
		if err != nil || len(rows) != 2 {
			t.Errorf("%s: %d rows, %v", name, len(rows), err)
			continue
		}
		a, b := rows[0], rows[1]
		if a.ID != "7" || !strings.HasPrefix(a.Text, "House on fire") || !a.Claimed.Equal(claimed) ||
			a.Location == nil || math.Abs(a.Location.Lat-29.45123)+math.Abs(a.Location.Lon+89.60456) > 1e-5 {
			t.Errorf("%s: %+v at %+v", name, a, a.Location)
		}
		if b.ID != "8" || !strings.HasPrefix(b.Text, "Road under water") || !b.Claimed.Equal(claimed.Add(2*time.Minute)) || b.Location != nil || b.Tags != nil || b.Cautions != nil {
			t.Errorf("%s: %+v", name, b)
		}
	}
}

func TestAFileReadsTheSameEachTime(t *testing.T) {
	for name, file := range samples(t) {
		want, _ := readAll(file, Options{})
		f, err := Open(strings.NewReader(file), Options{})
		if err != nil {
			t.Fatal(name, err)
		}
		for range 2 {
			var got []*Row
			s, errSurvey := f.Survey(t.Context())
			err := f.Each(t.Context(), func(r *Row) error { got = append(got, r); return nil })
			if diff := cmp.Diff(want, got); diff != "" || err != nil || errSurvey != nil || s.Rows != len(want) {
				t.Errorf("%s: %+v, %v, %v\n%s", name, s, errSurvey, err, diff)
			}
		}
	}
}

func reporterOf(t *testing.T, column, cell string) string {
	t.Helper()
	return readOne(t, "text\t"+column+"\nfire\t"+cell, Options{}).Reporter
}

func TestOnePhoneIsOneReporter(t *testing.T) {
	var seen []string
	for _, spellings := range [][]string{
		{"+1 504 555 0100", "15045550100", "(504) 555-0100", "504-555-0100", "504.555.0100", "5045550100.0", "tel:+1-504-555-0100", "'+15045550100",
			"001 504 555 0100", "whatsapp:+15045550100", "504‑555‑0100 (cell)", "1 (504) 555-0100"},
		{"504-555-0101", "+15045550101"},
		{"+509 3412 3456", "34123456", "50934123456", "00509 34 12 34 56", "011 509 3412 3456"},
		{"07700 900123", "+44 (0)7700 900123", "447700900123", "7700900123"},
		{"0917 123 4567", "+63 917 123 4567", "639171234567"},
		{"+86 138 0013 8000", "13800138000"},
		{"+52 55 5555 0100", "55 5555 0100", "whatsapp:+5215555550100"},
		{"+54 9 11 5555 0100", "011 5555-0100"},
	} {
		want := reporterOf(t, "phone", spellings[0])
		if want == "" || slices.Contains(seen, want) {
			t.Errorf("%s is reporter %q", spellings[0], want)
		}
		seen = append(seen, want)
		for _, cell := range spellings {
			for _, column := range []string{"Caller's phone number", "sender", "Contact"} {
				if got := reporterOf(t, column, cell); got != want {
					t.Errorf("%s %q is reporter %q, want %q", column, cell, got, want)
				}
			}
		}
	}
}

func TestANationalNumberIsThatOfTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for start := 1000; start < 3000; start++ {
		digits := fmt.Sprintf("%d%07d", start, random.IntN(1e7))
		got, _ := nationalNumber(digits)
		if want, _ := nationalByTables(digits); got != want {
			t.Errorf("%s gives %q, and not %q", digits, got, want)
		}
	}
}

func TestUnknownCallersAreNotOneReporter(t *testing.T) {
	for _, cell := range []string{"Withheld", "NUMBER WITHHELD", "Private Number", "No Caller ID", "Anónimo", "número privado", "not provided", "(blocked)",
		"unknown caller", "deviceid not found", "N/A", "0", "000-000-0000", "999-999-9999", "+266696687", "XXX-XXX-XXXX", "504-555-****", "1.50456E+10", "???"} {
		for _, column := range []string{"phone", "reporter"} {
			if got := reporterOf(t, column, cell); got != "" {
				t.Errorf("%s %q is reporter %q", column, cell, got)
			}
		}
	}
	if got := reporterOf(t, "user\tphone", "desk 2\tasked us to keep it"); got != "" {
		t.Errorf("a caller without a number is reporter %q", got)
	}
	for _, cell := range []string{"Nora Private", "Team A"} {
		if account, name := reporterOf(t, "username", cell), reporterOf(t, "reporter", cell); account != cell || name != "" {
			t.Errorf("%q is reporter %q as an account, and %q as a name", cell, account, name)
		}
	}
	for _, cell := range []string{"collect:abc", "1", "11", "192.168.10.100", "a@example.org"} {
		if got := reporterOf(t, "reporter", cell); got != cell {
			t.Errorf("%q is reporter %q", cell, got)
		}
	}
}

func TestTimesAreConvertedOrKeptAsWritten(t *testing.T) {
	read := func(written, zone string) string {
		return readOne(t, "text\ttime\nfire\t"+written, Options{Dates: DayFirst, Zone: zone}).Time
	}
	const want = "2010-07-05T18:00:00Z"
	for _, written := range []string{"2010-07-05T13:00:00-05:00", "2010-07-05 18:00:00.000", "2010/07/05 18:00", "05/07/2010 18:00",
		"5.7.10 18:00", "05-07-2010, 6:00 PM", "July 5, 2010 6:00:00 PM", "5 Jul 2010 18:00", "1278352800", "1278352800000", "40364.75",
		"2010-07-05T21:00:00.000+03", "2010/07/05 1:00:00 PM GMT-5", "2010-07-05 23:30 UTC+5:30", "Mon Jul 05 18:00:00 +0000 2010", "2010-07-05 13:00 America/Chicago",
		"Mon, 5 Jul 2010 13:00:00 -0500 (CDT)", "2010-07-05 13:00:00 -0500 CDT", "5/7/2010 6:00 p. m.", "2010-07-05 18:00 UTC", "2010-07-05T18:00Z"} {
		if got, parsed := report.ParseTime(read(written, "")); !parsed || got.UTC().Format(time.RFC3339Nano) != want {
			t.Errorf("%q is %q", written, got)
		}
	}
	for _, written := range []string{"2010-07-05 13:00 CDT", "2010-07-05 13:00:00 EST", "05/07/2010 1:00 PM CT", "2010-07-05 13:00 Central", "Mon Jul 5 13:00:00 PST 2010",
		"July 5, 2010 1:00 PM (local)", "2010-07-05 1300 CST", "2010-07-05 evening", "2010-07-05 13:00 Mars/Base"} {
		if got := read(written, ""); got != written {
			t.Errorf("%q is %q", written, got)
		}
	}
	const local = "2010-07-05T13:00:00-05:00"
	for written, want := range map[string]string{"2010-07-05 13:00 CDT": local, "2010-07-05 12:00 CST": local, "2010-07-05 13:00": local, "1278352800": local,
		"2010-07-05 18:00Z": want, "2010-07-05 14:00 EDT": "2010-07-05 14:00 EDT"} {
		if got := read(written, "America/Chicago"); got != want {
			t.Errorf("in Chicago, %q is %q", written, got)
		}
	}
	for file, want := range map[string]string{
		"text,Time (CDT)\nx,2010-07-05 13:00":                          "2010-07-05 13:00 CDT",
		"text,date,time,Time zone\nx,2010-07-05,13:00,America/Chicago": local,
		"text,date,time\nx,2010-07-05,13:00-05:00":                     local,
	} {
		if got := readOne(t, file, Options{}).Time; got != want {
			t.Errorf("%q gives %q", file, got)
		}
	}
}

func TestABadPositionNeverCostsTheReport(t *testing.T) {
	pin := &report.Location{Lat: 29.5, Lon: -89.25}
	for cells, want := range map[string]report.Report{
		"29,5\t−89,25\t":                   {Location: pin},
		"29.5° N\t89°15'W\t":               {Location: pin},
		"'+29.5\t-8.925e1\t":               {Location: pin},
		"29.500000, -89.250000\t\t":        {Location: pin},
		"\t\tPOINT (-89.250000 29.500000)": {Location: pin},
		"２９．５\t(89.25)\t":                  {Location: pin},
		"29.5\t89.25-\t":                   {Location: pin},
		"0\t0\t":                           {},
		"29.5\t\t":                         {},
		"north\tfar\tOld Mill":             {Place: "Old Mill, north far"},
		"\t\t12 Elm St, 70112":             {Place: "12 Elm St, 70112"},
		"\t\tF92W+X5":                      {Place: "F92W+X5"},
		"1896559\t1162234\t":               {Location: &report.Location{Lat: 1896559, Lon: 1162234}},
	} {
		want.Text = "fire"
		if diff := cmp.Diff(want, readOne(t, "text\tlat\tlon\tlocation\nfire\t"+cells, Options{}).Report); diff != "" {
			t.Errorf("%q (-want +got):\n%s", cells, diff)
		}
	}
}

func TestAPositionIsFoundUnderAnyLikelyName(t *testing.T) {
	for header, cells := range map[string]string{
		"lat_2_Site\tlong_2_Site": "29.51234\t-89.25678",
		"X_COORD\tY_COORD":        "-89.25678\t29.51234",
		"Lon/Lat":                 "-89.25678, 29.51234",
		"Latitude and longitude":  "29.51234 -89.25678",
		"Coordonnées GPS":         "29,51234; -89,25678",
		"geojson":                 `{"type": "Point", "coordinates": [-89.25678, 29.51234]}`,
		"Location 1":              "\"12 Elm St\n(29.51234, -89.25678)\"",
		"q7":                      "https://maps.google.com/?q=29.51234,-89.25678",
	} {
		if got := readOne(t, "text\t"+header+"\nfire\t"+cells, Options{}).Location; got == nil || *got != (report.Location{Lat: 29.51234, Lon: -89.25678}) {
			t.Errorf("%q: %+v", header, got)
		}
	}
}

func TestAChoiceRulesOutWhatWouldStandInForIt(t *testing.T) {
	const file = "text,notes,phone,desk,a,b\n,call back,5045550100,7,29.51234,-89.25678"
	r := readOne(t, file, Options{Columns: []string{"text=text", "reporter=desk", "lat="}})
	if r.Text != "" || r.Reporter != "7" || r.Location != nil {
		t.Errorf("%+v", r)
	}
	if r = readOne(t, file, Options{Columns: []string{"lat=a"}}); r.Text != "call back" || r.Location == nil || r.Location.Lon != -89.25678 {
		t.Errorf("%+v", r)
	}
}

func TestWhatIsNotUnderstoodIsRefused(t *testing.T) {
	for file, says := range map[string]string{
		"1,the old mill is burning\n2,the road is under water":                                           "no column for text",
		"1,the old mill is burning,phone\n2,the road is under water,app":                                 "no column for text",
		`{"type": "Feature", "geometry": {"type": "Point", "coordinates": []}, "properties": {"x1": 1}}`: "no column for text",
		"text,a,b\nfire,29.51234,-89.25678":                                                              "--column lat=NAME",
		"name,aliases,lat,lon\nOld Mill,,29.5,-89.25":                                                    "no column for text",
		`{"text": ["fire", "flood"], "lat": [1, 2]}`:                                                     "the text is a list",
		`{"type": "FeatureCollection", "features": []}`:                                                  "no column for text",
	} {
		if _, err := readAll(file, Options{}); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: %v; want %q", file, err, says)
		}
	}
}

// No file makes the reader panic, or gives a report that JSON cannot carry.
func FuzzStream(f *testing.F) {
	for _, file := range samples(f) {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, file string) {
		rows, _ := readAll(file, Options{})
		for _, r := range rows {
			if _, err := json.Marshal(r.Report); err != nil {
				t.Errorf("%+v: %v", r, err)
			}
		}
	})
}

func FuzzCells(f *testing.F) {
	for _, cell := range []string{"05-07-2010, 6:00 PM", "Mon Jan 2 15:04:05 MST 2006", "40364.75", "2010-07-05 18:00 +0100", "+1 (504) 555-0100 x1", "29.5 N 89.25 W"} {
		f.Add(cell)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		if got, ok := (calendar{order: DayFirst}).parse(cell); ok && !strings.ContainsAny(cell, "0123456789") {
			t.Errorf("%q was read as %v", cell, got)
		}
		// A file that was written from another's reports has the same reporters.
		if key := phoneKey(cell); key != "" && phoneKey(key) != key && phoneKey(key) != "" {
			t.Errorf("%q is %q, and that is %q", cell, key, phoneKey(key))
		}
		isPosition(cell)
	})
}
