package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/xuri/excelize/v2"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

type sheet struct {
	name string
	rows [][]any
}

// workbook takes a cell that starts with = for a formula without a value, and merges the ranges in the first sheet.
func workbook(merges [][2]string, sheets ...sheet) string {
	file := excelize.NewFile()
	for _, s := range sheets {
		_, _ = file.NewSheet(s.name)
		for y, row := range s.rows {
			for x, value := range row {
				at, _ := excelize.CoordinatesToCellName(x+1, y+1)
				if formula, ok := strings.CutPrefix(fmt.Sprint(value), "="); ok {
					_ = file.SetCellFormula(s.name, at, formula)
				} else {
					_ = file.SetCellValue(s.name, at, value)
				}
			}
		}
	}
	for _, m := range merges {
		_ = file.MergeCell(sheets[0].name, m[0], m[1])
	}
	data, _ := file.WriteToBuffer()
	return data.String()
}

func TestEveryRowIsReadAsItWasMeant(t *testing.T) {
	type reports = []report.Report
	at := func(lat, lon, accuracy float64) *report.Location {
		return &report.Location{Lat: lat, Lon: lon, AccuracyM: accuracy}
	}
	fireAndGas := reports{{Text: "Fire", Place: "Elm St"}, {Text: "Gas", Place: "Oak St"}}
	household := reports{{Text: "Fire", Place: "Elm St"}, {Text: "Gas", Place: "Elm St"}}
	for name, c := range map[string]struct {
		file string
		want reports
	}{
		"notes":     {"Description,Comments,Remarks\nFlood,Two trapped,One hurt", reports{{Text: "Flood. Two trapped. One hurt"}}},
		"two texts": {"Details,Details\nFlood,Two trapped", reports{{Text: "Flood. Two trapped"}}},
		"a phone with a remark": {"Text,Phone\nFire,\"504-555-0102, ask for Joe\"\nGas,\u202a+1 504-555-0102\u202c", reports{
			{Text: "Fire", Reporter: "5045550102", Contact: "504-555-0102, ask for Joe"}, {Text: "Gas", Reporter: "5045550102", Contact: "\u202a+1 504-555-0102\u202c"}}},
		"two phones": {"Text,Home phone,Cell phone\nFire,504-555-0101,504-555-0102", reports{{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101, 504-555-0102"}}},
		"a responder's phone": {"Text,Crew phone,Caller phone\nFire,504-555-9999,504-555-0101\nGas,504-555-9999,", reports{
			{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101"}, {Text: "Gas"}}},
		"the same in JSON": {`[{"text": "Fire", "assigned_to": {"phone": "504-555-9999"}, "requester": {"phone": "504-555-0101"}}]`,
			reports{{Text: "Fire", Reporter: "5045550101", Contact: "504-555-0101"}}},
		"a number":          {"Number,Message\n+15045550101,Fire", reports{{Text: "Fire", Reporter: "5045550101", Contact: "+15045550101"}}},
		"a role":            {"Reported by,Text\nResident,Fire\n504-555-0101,Gas", reports{{Text: "Fire"}, {Text: "Gas", Reporter: "5045550101"}}},
		"a reporter's role": {"Reporter,Text\nFamily member,Fire\nann_7,Gas", reports{{Text: "Fire"}, {Text: "Gas", Reporter: "ann_7"}}},
		"a tablet":          {"deviceid,username,Text\ncollect:Xk29,team1,Fire", reports{{Text: "Fire"}}},
		"answers": {"Timestamp,What happened?,Reach you by?,Line?\n,Fire,Call,Landline\n,Gas,Text,Mobile\n,Flood,Call,Mobile",
			reports{{Text: "Fire"}, {Text: "Gas"}, {Text: "Flood"}}},
		"titles of two cells":         {"Storm log\nExported by,Ann\nDate,2027-01-05\nText,Address\nFire,Elm St\nGas,Oak St", fireAndGas},
		"groups above the header":     {"Incident details,,Location,\nWeight,Text,Address,City\n1,Fire,Elm St,\n2,Gas,Oak St,", fireAndGas},
		"a record beside the address": {"Text,Address,Location\nFire,Elm St,{'zip': 1}\nGas,Oak St,the mill", reports{fireAndGas[0], {Text: "Gas", Place: "Oak St, the mill"}}},
		"a contact with a remark":     {"Text,Contact\nFire,504-555-0102 Joe", reports{{Text: "Fire", Reporter: "5045550102", Contact: "504-555-0102 Joe"}}},
		"a wider second file":         {"Description,Address\nFire,Elm St\nDescription,Address,Phone\nGas,Oak St,", fireAndGas},
		"a reordered one":             {"Description,Address\nFire,Elm St\nAddress,Description\nOak St,Gas", fireAndGas},
		"one with other names":        {"Description,Address\nFire,Elm St\nWhere,Message\nOak St,Gas", fireAndGas},
		"yeses": {"Text,Life in danger\na,t\nb,checked\nc,✓\nd,YES!\nz,Yes - 2 people\nf,maybe\ng,No\nh,f", reports{{Text: "a", Danger: true}, {Text: "b", Danger: true},
			{Text: "c", Danger: true}, {Text: "d", Danger: true}, {Text: "z. Life in danger: Yes - 2 people", Danger: true}, {Text: "f", Danger: true}, {Text: "g"}, {Text: "h"}}},
		"where a form was opened": {"Text,start-geopoint,_start-geopoint_latitude,_start-geopoint_longitude,Where is it?,_Where is it?_latitude,_Where is it?_longitude\n" +
			"Fire,29.3312 -89.9334 0 5,29.3312,-89.9334,29.4512 -89.8034 0 5,29.4512,-89.8034", reports{{Text: "Fire", Location: at(29.4512, -89.8034, 0)}}},
		"choices":     {"Type of emergency/Flood,Type of emergency/Fire\n0,1\n1,1", reports{{Tags: []string{"Fire"}}, {Tags: []string{"Flood", "Fire"}}}},
		"a channel":   {"Type,Message\nInbound,Fire\nFlood,Wet yard", reports{{Text: "Fire"}, {Text: "Wet yard", Tags: []string{"Flood"}}}},
		"attributes":  {`[{"attributes": [{"description": "Insured?"}, {"description": "Owned?"}], "description": "Fire"}]`, reports{{Text: "Fire"}}},
		"corners":     {"Text,Address\nFire,23 y 12\nGas,50 N 100 W", reports{{Text: "Fire", Place: "23 y 12"}, {Text: "Gas", Place: "50 N 100 W"}}},
		"units":       {"Text,Latitude (N),Longitude (W),Accuracy (km)\nFire,29.5,89.25,1.5", reports{{Text: "Fire", Location: at(29.5, -89.25, 1500)}}},
		"a line":      {"Text,WKT\nFlood,\"LINESTRING (-89.25 29.5, -89.25 29.502)\"", reports{{Text: "Flood", Location: at(29.501, -89.25, 112)}}},
		"a wide area": {`[{"text": "Flood", "geometry": {"type": "Polygon", "coordinates": [[[-89.5, 29], [-89, 29], [-89, 30]]]}}]`, reports{{Text: "Flood", Location: at(29.5, -89.25, 2000)}}},
		"a list":      {`[{"text": "Flood", "coordinates": [-89.25, 29.5]}]`, reports{{Text: "Flood", Location: at(29.5, -89.25, 0)}}},
		"a narrower sheet": {workbook(nil, sheet{"Monday", [][]any{{"Time", "Description", "Address"}, {"", "Fire", "Elm St"}}},
			sheet{"Tuesday", [][]any{{"Time", "Description", "Address", "Phone", "Life in danger"}, {"", "Gas", "Oak St"}}}), fireAndGas},
		"merged cells": {workbook([][2]string{{"A2", "A3"}}, sheet{"Log", [][]any{{"Address", "Text"}, {"Elm St", "Fire"}, {nil, "Gas"}}}), household},
		"a formula":    {workbook(nil, sheet{"Log", [][]any{{"Address", "Text"}, {"Elm St", "Fire"}, {"=A2", "Gas"}}}), household},
		"a remark beside the table": {workbook(nil, sheet{"Log", [][]any{{"Address", "Text"}, {"Elm St", "Flood", "Grandmother is trapped upstairs"}}}),
			reports{{Text: "Flood. Grandmother is trapped upstairs", Place: "Elm St"}}},
		"a header of two rows": {workbook([][2]string{{"A1", "A2"}, {"B1", "C1"}}, sheet{"Log", [][]any{{"Text", "Location"}, {nil, "Latitude", "Longitude"}, {"Fire", 29.5, -89.25}}}),
			reports{{Text: "Fire", Location: at(29.5, -89.25, 0)}}},
	} {
		got, log, err := preview(t, c.file, Options{})
		if diff := cmp.Diff(c.want, got, cmpopts.IgnoreFields(report.Report{}, "ID"), cmpopts.EquateApprox(0, 2e-5)); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s(-want +got):\n%s", name, err, log, diff)
		}
	}
}

func TestAFileThatCanBeReadInTwoWaysIsRefusedUntilAFlagSettlesIt(t *testing.T) {
	columns := func(choices ...string) reportfile.Options { return reportfile.Options{Columns: choices} }
	for _, c := range []struct {
		file, says string
		settles    reportfile.Options
	}{
		{"Text,Home latitude,Home longitude,Scene latitude,Scene longitude\nGas,29.1,-90,29.1,-90\nFire,29.1,-90,29.5,-90", "--column lat=", columns("lat=Scene latitude", "lon=Scene longitude")},
		{"Number,Text\n5045550101,Fire", `--column phone="Number"`, columns("phone=Number")},
		{`[{"text": "Fire", "coordinates": [18.5, -72.3]}]`, "--column position=", columns("position=coordinates")},
		{"Text,Danger" + strings.Repeat("\nTree down,low", 10), "--column danger=", columns("danger=")},
		{"ID,Text\n1.01003E+11,Fire", "--column id=", columns("id=")},
		{workbook(nil, sheet{"Calls", [][]any{{"ID", "Time", "Text", "Address", "Phone"}, {1, "", "Fire"}}}, sheet{"More", [][]any{{"Text", "Category"}, {"Gas"}}}),
			"--sheet", reportfile.Options{Sheet: "More"}},
		{`{"calls": [{"id": 1, "text": "Fire", "phone": "1", "time": "x"}, {"text": "Gas"}], "texts": [{"message": "Flood"}]}`, "--sheet", reportfile.Options{Sheet: "texts"}},
	} {
		s := newStation(t, "p0")
		_, err := Import(t.Context(), strings.NewReader(c.file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
		if _, _, dry := preview(t, c.file, Options{}); !says(err, c.says) || !says(dry, c.says) || s.log.Head() != 0 {
			t.Errorf("%.60q: %d saved, %v, and in a dry run %v; want %q", c.file, s.log.Head(), err, dry, c.says)
		}
		if _, log, err := preview(t, c.file, withFlags(c.settles)); err != nil {
			t.Errorf("%.60q with %+v: %v\n%s", c.file, c.settles, err, log)
		}
	}
}

func TestACellThatCannotBeReadMakesItsRowBad(t *testing.T) {
	for _, file := range []string{"reporter,text,corrects_id,withdraws\na,Fire,7,ok", "reporter,text,corrects\na,Fire,the last one"} {
		if got, _, err := preview(t, file, Options{}); len(got) > 0 || err == nil {
			t.Errorf("%q gave %+v, %v", file, got, err)
		}
	}
}
