package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
	"crest/internal/workload"
)

// secondFile is a file, and secondSent what `crest import --dry-run` printed for it in the second release.
const (
	secondFile = `Time,Description,Comments,Phone,Reported by,Address,Latitude,Longitude,Life in danger
2027-01-05 10:00:37,Roof gone,the shed too,+1 504 555 0100,,12 Elm St,29.9,-90,no
2027-01-05 10:01:00,Tree down,,"504-555-0102, ask for Joe",Resident,23 y 12,,,
2027-01-05 10:02:00,Tree down,,,Resident,,29.1,-90,
2027-01-05 10:02:00,Tree down,,,Resident,,29.1,-90,
2027-01-05 10:03:00,Flooded house,Two children are trapped in the attic,,,,29.2,-90,
`
	secondSent = `{"id":"row-0abe6aa5c2aef1f3e695dc98","reporter":"5045550100","time":"2027-01-05T10:00:37Z","text":"Roof gone","location":{"lat":29.9,"lon":-90},"place":"12 Elm St","contact":"+1 504 555 0100"}
{"id":"row-a8fdbe95b078e9d97de489fc","reporter":"504-555-0102, ask for joe","time":"2027-01-05T10:01:00Z","text":"Tree down","location":{"lat":23,"lon":12,"accuracy_m":55597}}
{"id":"row-0e72c2de9707bd1f76691ab7","reporter":"Resident","time":"2027-01-05T10:02:00Z","text":"Tree down","location":{"lat":29.1,"lon":-90}}
{"id":"row-0e72c2de9707bd1f76691ab7-2","reporter":"Resident","time":"2027-01-05T10:02:00Z","text":"Tree down","location":{"lat":29.1,"lon":-90}}
{"id":"row-da221c0e1d0ca89bb94bd02c","time":"2027-01-05T10:03:00Z","text":"Flooded house","location":{"lat":29.2,"lon":-90}}
`
)

func northAndSouth(t *testing.T) []*station {
	north, south := newStation(t, "north"), newStation(t, "south")
	north.Site, south.Site = new(geo.FromDegrees(30, -90)), new(geo.FromDegrees(29, -90))
	return []*station{north, south}
}

func (s *station) reports(t *testing.T) (all []report.Report) {
	must(t, s.log.Scan(0, s.log.Head(), func(saved store.Saved) error {
		saved.Report.Origin, saved.Report.CorrectsOrigin = report.Origin{}, report.OriginID{}
		all = append(all, saved.Report)
		return nil
	}))
	return all
}

func withFlags(o reportfile.Options) Options { return Options{Options: o} }

func TestRowsThatTheSecondReleaseSavedAreSavedAgainOnlyForACall(t *testing.T) {
	all := northAndSouth(t)
	saveFormerly(t, secondSent, all...)
	log := expect(t, secondFile, Options{}, Counts{Repeated: 4, Saved: 1}, all...)
	if held := fmt.Sprint(all[0].texts(t), all[1].texts(t)); !strings.Contains(held, "children are trapped") || !strings.Contains(log, "stay left out") {
		t.Errorf("the cloudlets hold %s, after:\n%s", held, log)
	}
	expect(t, secondFile, Options{}, Counts{Repeated: 5}, all...)
}

func TestAnEditInAnyColumnIsSaved(t *testing.T) {
	const header, row = "ID,Time,Description,Comments,Life in danger,Callback,GPS\n", "1,2027-01-05 10:00,House flooded,,no,,"
	for _, ids := range []*strings.Replacer{strings.NewReplacer(), strings.NewReplacer("ID,", "", "\n1,", "\n")} {
		s := newStation(t, "p0")
		expect(t, ids.Replace(header+row), Options{}, Counts{Saved: 1}, s)
		for _, edit := range [][2]string{{",no,", ",yes,"}, {"no,,", "no,504-555-0142,"}, {",,no", ",and the shed,no"}, {"no,,", "no,,29.4012 -89.8034"}, {"10:00", "11:00"}} {
			edited := ids.Replace(header + strings.Replace(row, edit[0], edit[1], 1))
			expect(t, edited, Options{}, Counts{Saved: 1}, s)
			expect(t, edited, Options{}, Counts{Repeated: 1}, s)
		}
	}
}

func TestASpreadsheetsCopyAddsNothing(t *testing.T) {
	const (
		original = "0071,2027-01-15 10:00:37,Pen\u0303o\u0301n\u00a0burns,+15045550100,,29.40120000001,-89.8\n0072,2027-01-15 10:01:59,Fire,0477123456,,,\n0073,2027-01-15 10:02:10,Fire,,007,,\n"
		resaved  = "71,1/15/2027 10:00,Peñón burns,15045550100,,29.4012,-89.8\n72,1/15/2027 10:01,Fire,477123456,,,\n73,1/15/2027 10:02,Fire,,7,,\n"
	)
	for _, first := range []string{"ID", "Colour"} {
		header := first + ",Time,Text,Phone,User,Lat,Lon\n"
		for _, files := range [][2]string{{original, resaved}, {resaved, original}} {
			all := northAndSouth(t)
			expect(t, header+files[0], Options{}, Counts{Saved: 3}, all...)
			expect(t, header+files[1], Options{}, Counts{Repeated: 3}, all...)
		}
	}
}

func TestFollowingTheAdviceSavesNoRowTwice(t *testing.T) {
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "a.png"), smallPhoto(t), 0o600))
	for _, first := range []string{"ID", "Colour"} {
		file, s := first+",Time,Text,Photo\n1,2027-01-05 10:00 CST,Fire,a.png\n2,2027-01-05 10:01,Fire,absent.png\n", newStation(t, "p0")
		expect(t, file, Options{Folder: folder}, Counts{Saved: 1, Bad: 1}, s)
		advised := reportfile.Options{Columns: []string{"photos="}}
		expect(t, file, withFlags(advised), Counts{Saved: 1, Repeated: 1}, s)
		advised.Zone = "America/Chicago"
		expect(t, file, withFlags(advised), Counts{Repeated: 2}, s)
	}
}

// exportOf returns a cloudlet's reports as the lines that a replay takes.
func exportOf(t *testing.T, s *station) string {
	var file strings.Builder
	must(t, s.log.Scan(0, s.log.Head(), func(saved store.Saved) error {
		return json.NewEncoder(&file).Encode(workload.Line{Report: saved.Report, Producer: s.ID, Received: cmp.Or(saved.Received, time.Now()), Seq: saved.Seq})
	}))
	return file.String()
}

func (s *station) save(t *testing.T, reports ...report.Report) {
	for _, r := range reports {
		_, _, err := s.log.Save(t.Context(), &r, nil)
		must(t, err)
	}
}

func TestASendersRowsReachOneCloudletOldestFirst(t *testing.T) {
	for name, file := range map[string]string{
		"oldest first":   "1,2027-01-05 08:00,a,29.9,-90\n1,2027-01-05 09:00,b,,\n2,2027-01-05 15:00,c,29.1,-90",
		"newest first":   "3,2027-01-05 15:00,c,29.9,-90\n2,2027-01-05 09:00,b,,\n1,2027-01-05 08:00,a,29.1,-90",
		"in one minute":  "3,2027-01-05 15:00,c,,\n2,2027-01-05 15:00,b,,\n1,2027-01-05 08:00,a,,",
		"a named zone":   "3,2027-01-05 15:00 CST,c,,\n2,2027-01-05 09:00 CST,b,,\n1,2027-01-05 08:00 CST,a,,",
		"a clock":        "3,3:00 PM,c,,\n2,9:00 AM,b,,\n1,8:00 AM,a,,",
		"past midnight":  "1,23:10,a,,\n2,23:50,b,,\n3,00:10,c,,",
		"in no order":    "2,2027-01-05 09:00,b,,\n3,2027-01-05 15:00,c,,\n1,2027-01-05 08:00,a,,",
		"one id for all": "1,2027-01-05 15:00,c,,\n1,2027-01-05 09:00,b,,\n1,2027-01-05 08:00,a,,",
	} {
		all := northAndSouth(t)
		file = "Phone,ID,Time,Text,Lat,Lon" + strings.ReplaceAll("\n"+file, "\n", "\n504-555-0100,")
		expect(t, file, Options{}, Counts{Saved: 3}, all...)
		expect(t, file, Options{}, Counts{Repeated: 3}, all...)
		expect(t, "Phone,Text,Lat,Lon\n+15045550100,d,29.9,-90\n+15045550100,e,29.1,-90", Options{}, Counts{Saved: 2}, all...)
		if got := fmt.Sprint(all[0].texts(t), all[1].texts(t)); !strings.Contains(got, "[a b c d e]") {
			t.Errorf("%s: the cloudlets hold %s", name, got)
		}
	}
}

func TestARefusedCorrectionCostsNoOtherRow(t *testing.T) {
	file := `{"producer": "lost", "seq": 8, "reporter": "a", "corrects": 7, "text": "Tree"}` + "\n" + `{"producer": "lost", "seq": 9, "text": "Fire"}`
	if log := expect(t, file, Options{}, Counts{Saved: 1, Bad: 1}, newStation(t, "p0")); !strings.Contains(log, "line 1: report 7") {
		t.Errorf("the row is not named in:\n%s", log)
	}
}

func TestPhotosAreFoundInMediaAndADryRunAgrees(t *testing.T) {
	o := Options{Folder: t.TempDir()}
	must(t, os.Mkdir(filepath.Join(o.Folder, "media"), 0o700))
	must(t, os.WriteFile(filepath.Join(o.Folder, "media", "a.png"), smallPhoto(t), 0o600))
	const file = "text,photo\nFire,a.png\nGas,absent.png\n"
	expect(t, file, o, Counts{Saved: 1, Bad: 1}, newStation(t, "p0"))
	if got, log, err := preview(t, file, o); len(got) != 1 || err == nil || !strings.Contains(log, "absent.png") {
		t.Errorf("a dry run gave %+v and %v, after:\n%s", got, err, log)
	}
}

func TestACloudletsWarningsAreShown(t *testing.T) {
	if log := expect(t, "text,lat,lon\nFire,-95.4,29.7", Options{}, Counts{Saved: 1}, newStation(t, "p0")); !strings.Contains(log, "note: the report is saved, but") {
		t.Errorf("no warning is in:\n%s", log)
	}
}

// Cloudlets hold these ids. A row whose id changes is found only by the search in copies.go.
func TestDerivedIDsStayAsTheyAre(t *testing.T) {
	reports, _, err := preview(t, secondFile, Options{})
	must(t, err)
	var ids []string
	for _, r := range reports {
		ids = append(ids, r.ID)
	}
	const want = "row-31c2354cb34762a9768de3ad row-080c543a9e9ba0ef5919c693 row-f8b88fc6935e2f4b3e89ac8b row-f8b88fc6935e2f4b3e89ac8b-2 row-56f90a7bfb6639b6d842507c"
	if got := strings.Join(ids, " "); got != want {
		t.Errorf("the ids are %s", got)
	}
}
