package importer

import (
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// formerImports are files, with what `crest import --dry-run` printed for them in the first release.
var formerImports = []struct{ file, sent string }{
	{`Phone,Message,Address,Date,Time
+1 (504) 555-0100,Roof gone,12 Elm St,05/01/2027,3:04 PM CST
Withheld,Water rising,"29.31, -89.92",13/01/2027,10:00
Withheld,Water rising,"29.31, -89.92",13/01/2027,10:00
`, `{"id":"row-5089875e9de529a12b85d354","reporter":"+1 (504) 555-0100","time":"2027-01-05T15:04:00Z","text":"Roof gone at 12 Elm St"}
{"id":"row-07eb32e12bb6d4db2dc1dbe8","reporter":"Withheld","time":"2027-01-13T10:00:00Z","text":"Water rising","location":{"lat":29.31,"lon":-89.92}}
{"id":"row-07eb32e12bb6d4db2dc1dbe8-2","reporter":"Withheld","time":"2027-01-13T10:00:00Z","text":"Water rising","location":{"lat":29.31,"lon":-89.92}}
`},
	{`Case Number;Caller;Subject;Notes;Category;Lat;Lon;Accuracy
1.0;anonymous;Fire;big & hot;1d. Incendie | Fire;29,3100004;89,92° W;1.500
1.0;504-555-0101;Gas;;;;;
`, `{"id":"1.0","text":"Fire. big & hot","tags":["incendie","fire"],"location":{"lat":29.31,"lon":-89.92,"accuracy_m":1500}}
{"id":"1.0","reporter":"504-555-0101","text":"Gas"}
`},
	{`{"message":"flood","phone":"+15045550100","location":{"lat":29.1,"lon":-89.9},"address":"Elm St","time":"yesterday"}
{"text":"","message":"fire","reporter":null,"user":"Ann","tags":["a"]}
`, `{"id":"row-c99cce891bdd4afab513a013","reporter":"+15045550100","time":"yesterday","text":"flood at Elm St","location":{"lat":29.1,"lon":-89.9}}
{"id":"row-89dc8e1b8a2c5b67c879209f","reporter":"Ann","text":"fire","tags":["a"]}
`},
}

// saveFormerly saves the lines as the first release did.
func saveFormerly(t *testing.T, lines string, to ...*station) (saved int) {
	var cloudlets []Cloudlet
	for _, s := range to {
		cloudlets = append(cloudlets, s.Cloudlet)
	}
	for line := range strings.Lines(lines) {
		r, err := report.Parse([]byte(line))
		must(t, err)
		it := &item{Row: &reportfile.Row{Report: r}}
		i := newRouter(cloudlets).formerRoutes(it)[0]
		if _, _, err = to[i].log.Save(t.Context(), &it.Report, nil); err != nil {
			it.ID = withSuffix(it.ID, digestOf(append(it.json(), '\n')))
			_, _, err = to[i].log.Save(t.Context(), &it.Report, nil)
		}
		must(t, err)
		saved++
	}
	return saved
}

func TestRowsThatTheFirstReleaseSavedAreNotSavedAgain(t *testing.T) {
	for _, c := range formerImports {
		all := []*station{newStation(t, "a"), newStation(t, "b"), newStation(t, "c")}
		saved := saveFormerly(t, c.sent, all...)
		expect(t, c.file, Options{}, Counts{Repeated: saved}, all...)

		// That import had been cut short.
		first, _, _ := strings.Cut(c.sent, "\n")
		one := newStation(t, "a")
		saveFormerly(t, first, one)
		expect(t, c.file, Options{}, Counts{Repeated: 1, Saved: saved - 1}, one)
		expect(t, c.file, Options{}, Counts{Repeated: saved}, one)
	}
}

func TestARowThatTheFirstReleaseRenamedIsKnown(t *testing.T) {
	s := newStation(t, "a")
	saveFormerly(t, `{"id":"1","text":"Fire"}`+"\n"+`{"id":"1","text":"Gas at Elm St"}`, s)
	expect(t, "id,text,address\n1,Gas,Elm St\n1,Gas,Oak St\n", Options{}, Counts{Repeated: 1, Saved: 1}, s)
}

func TestRowsThatOnlyTheFirstReleaseWouldConfuseBothCount(t *testing.T) {
	s := newStation(t, "a")
	expect(t, "text\nRoof gone\n", Options{}, Counts{Saved: 1}, s)
	expect(t, "text,site/latitude,site/longitude\nRoof gone,29.3,-89.9\n", Options{}, Counts{Saved: 1}, s)
}
