package importer

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// preview returns the reports of a file, and what the user is told.
// preview leaves out the remarks, which rest_test.go checks.
func preview(t rapid.TB, file string, o Options) (reports []report.Report, log string, err error) {
	reports, log, err = previewWhole(t, file, o)
	for i := range reports {
		reports[i].Remarks = ""
	}
	return reports, log, err
}

func previewWhole(t rapid.TB, file string, o Options) (reports []report.Report, log string, err error) {
	var out, told bytes.Buffer
	o.Log = &told
	err = Preview(context.Background(), strings.NewReader(file), o, &out)
	for line := range bytes.Lines(out.Bytes()) {
		r, err := report.Parse(line)
		if err != nil {
			t.Fatalf("%q: %v", line, err)
		}
		reports = append(reports, r)
	}
	return reports, told.String(), err
}

func TestRowsBecomeReports(t *testing.T) {
	pin := func(accuracy float64) *report.Location {
		return &report.Location{Lat: 18.5, Lon: -72.25, AccuracyM: accuracy}
	}
	for file, want := range map[string]report.Report{
		"Serial,INCIDENT TITLE,Description,INCIDENT DATE,LOCATION,CATEGORY,LATITUDE,LONGITUDE\n" +
			`7,Fire,Two &quot;huts&quot;,18/05/2010 16:26,Old Mill,"1d. Incendie | Fire, 3. Public Health, ",18.5,-72.25`: {
			Time: "2010-05-18T16:26:00Z", Text: `Fire. Two "huts"`, Place: "Old Mill", Tags: []string{"incendie", "fire", "public health"}, Location: pin(0)},
		"Folio;Fecha;Hora;Descripción;Latitud;Longitud;Precisión (m)\n7;18.05.2010;16:26;Peñón;18,5;-72,25;1.500": {
			Time: "2010-05-18T16:26:00Z", Text: "Peñón", Location: pin(1500)},
		"id,text,lat,lon,accuracy\n7,x,18.5,-72.25,\"1,500 m\"":             {Text: "x", Location: pin(1500)},
		"id,text,lat,lon,accuracy\n7,x,18.5,-72.25,1.500":                   {Text: "x", Location: pin(1.5)},
		"id,text,location\n7,x,\"(18.50000001, -72.25)\"":                   {Text: "x", Location: pin(0)},
		"id,text,address\n7,Old Mill burns,Old Mill":                        {Text: "Old Mill burns", Place: "Old Mill"},
		"id,phone,text,time,lat,lon\n7,N/A,x,after dark,NULL,-72":           {Text: "x", Time: "after dark"},
		"id,user,text\n7,Anonymous,x":                                       {Text: "x"},
		"id,tags\n7,#OldMill #fire":                                         {Tags: []string{"#OldMill", "#fire"}},
		"parent_id,sr_number,street_number,type,department\n1,7,12,,Drains": {Tags: []string{"Drains"}},
		`{"id": 7, "reporter": "d 1", "time": "05/07/2010", "text": " a &amp; b", "tags": ["1. A, b"], "truth": "x"}`: {
			Reporter: "d 1", Time: "05/07/2010", Text: " a &amp; b", Tags: []string{"1. A, b"}},
	} {
		want.ID = "7"
		got, log, err := preview(t, file, Options{})
		if diff := cmp.Diff([]report.Report{want}, got); err != nil || diff != "" {
			t.Errorf("%s\n%s%v (-want +got):\n%s", file, log, err, diff)
		}
	}
}

func TestDayAndMonthAreNeverGuessed(t *testing.T) {
	for _, c := range []struct{ others, flag, want string }{
		{"13/01/2010", "", "2010-07-05T00:00:00Z"},
		{"01/13/2010", "", "2010-05-07T00:00:00Z"},
		{"01/02/2010", reportfile.DayFirst, "2010-07-05T00:00:00Z"},
		{"01/02/2010", reportfile.MonthFirst, "2010-05-07T00:00:00Z"},
		{"01/02/2010", "", ""},
		{"13/01/2010\nc,01/13/2010", "", ""},
	} {
		got, _, err := preview(t, "text,date\na,05/07/2010\nb,"+c.others, Options{Options: reportfile.Options{Dates: c.flag}})
		if c.want == "" && (len(got) > 0 || !says(err, "line 2", "05/07/2010", "--dates")) || c.want != "" && (err != nil || got[0].Time != c.want) {
			t.Errorf("%+v: %+v, %v", c, got, err)
		}
	}
}

func TestAFileOfRecentReportsIsNotReadAsFromTheFuture(t *testing.T) {
	for _, c := range []struct{ today, other, want string }{
		{"2010-05-08", "05/06/10", "2010-05-07T00:00:00Z"},
		{"2010-05-06", "05/06/2010", "2010-05-07T00:00:00Z"}, // It is the 7th further east.
		{"2010-07-06", "05/07/2010", ""},                     // Both readings are past.
		{"2010-07-04", "05/07/2010", ""},
		{"2010-06-20", "05/07/2010", ""}, // Neither is recent, so the clock may be what is wrong.
		{"1970-01-01", "05/07/2010", ""},
		{"2010-05-08", "07/05/2010", ""}, // The file mixes both orders.
		{"2010-05-08", "13/04/2010\nc,04/13/2010", ""},
	} {
		now, _ := time.Parse(time.DateOnly, c.today)
		got, _, err := preview(t, "text,date\na,05/07/2010\nb,"+c.other, Options{Options: reportfile.Options{Now: now}})
		if c.want == "" && (len(got) > 0 || !says(err, "--dates")) || c.want != "" && (err != nil || got[0].Time != c.want) {
			t.Errorf("%+v: %+v, %v", c, got, err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct {
		file string
		o    Options
		want string
	}{
		{"id,text\n", Options{}, "no rows"},
		{"id,text\n1,\n2,\n", Options{}, "every row is bad"},
		{"id,what\n1,x", Options{}, "--column text=NAME"},
		{"text\nx", Options{Options: reportfile.Options{Columns: []string{"colour=red"}}}, "FIELD is one of id, reporter"},
		{"text\nx", Options{Options: reportfile.Options{Dates: "us"}}, "day-first or month-first"},
		{"text\nx", Options{Over: -1}, "negative"},
	} {
		if _, _, err := preview(t, c.file, c.o); !says(err, c.want) {
			t.Errorf("%q: %v; want %q", c.file, err, c.want)
		}
	}
}

func says(err error, words ...string) bool {
	return err != nil && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(err.Error(), word) })
}

func TestMadeIDsDifferAndSurviveSortingAndGrowth(t *testing.T) {
	rows := rapid.SliceOfN(rapid.SampledFrom([]string{"fire", "flood", "gas"}), 1, 12)
	rapid.Check(t, func(t *rapid.T) {
		ids := func(rows []string) map[string]string {
			reports, _, _ := preview(t, "text\n"+strings.Join(rows, "\n"), Options{})
			texts := map[string]string{}
			for _, r := range reports {
				texts[r.ID] = r.Text
			}
			if len(texts) != len(rows) {
				t.Fatalf("%d rows got the ids %v", len(rows), texts)
			}
			return texts
		}
		first := rows.Draw(t, "first")
		later := ids(rapid.Permutation(slices.Concat(first, rows.Draw(t, "added"))).Draw(t, "later"))
		for id, text := range ids(first) {
			if later[id] != text {
				t.Fatalf("%s was %q, and is now %q", id, text, later[id])
			}
		}
	})
}

// Whatever a file holds, only reports that a cloudlet takes come out.
func FuzzRows(f *testing.F) {
	f.Add("id,date,time,text,tags,place,lat,lon,accuracy\n1,13/01/2010,6:00 PM,x,\"1. A | B\",Mill,1.5,2 W,\"1,500\"")
	f.Add(`{"text": "x", "received": "July 5, 2010", "location": {"lat": 1, "lon": 2}}`)
	f.Fuzz(func(t *testing.T, file string) {
		reports, _, _ := preview(t, file, Options{})
		for _, r := range reports {
			if err := r.Validate(1); err != nil || r.ID == "" {
				t.Errorf("%+v: %v", r, err)
			}
		}
	})
}

func TestAServersErrorIsNoReport(t *testing.T) {
	for _, file := range []string{`{"error": "Unauthorized", "message": "Please log in"}`, `{"errors": [{"status": 403, "message": "No access"}], "message": "Failed"}`,
		`{"message": "Could not authenticate.", "code": 401.2}`} {
		if err := Preview(t.Context(), strings.NewReader(file), Options{Log: io.Discard}, io.Discard); err == nil {
			t.Errorf("%s was taken", file)
		}
	}
}
