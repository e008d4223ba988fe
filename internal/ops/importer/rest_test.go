package importer

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

func agencies(t *testing.T) (all map[string]office) {
	data, err := os.ReadFile("testdata/agencies.yaml")
	must(t, errors.Join(err, yaml.Unmarshal(data, &all)))
	return all
}

func TestAnAgencysFileNeedsNoFlagsAndLosesNothing(t *testing.T) {
	for name, c := range agencies(t) {
		for _, o := range []Options{{}, printedMapping(t, c.File)} {
			got, log, err := previewWhole(t, c.File, o)
			if err != nil || len(got) != len(c.Want) {
				t.Errorf("%s gives %q: %s%v", name, inBrief(got), log, err)
				continue
			}
			for i, r := range got {
				want, mustTravel := strings.CutPrefix(c.Want[i], "! ")
				travels := sense(&r).Travels()
				if r.Danger && !mustTravel {
					t.Errorf("%s makes a danger of %q", name, want)
				}
				r.Danger = false
				line := strings.Join(strings.Fields(inBrief([]report.Report{r})[0]+" | "+r.Contact+" | "+r.Remarks), " ")
				if line != want || mustTravel && !travels {
					t.Errorf("%s gives %q, which travels: %t; want %q", name, line, travels, c.Want[i])
				}
			}
		}
	}
}

// testdata/agencies-2a105fa.json holds what that release saved of each file that it took.
func TestNoRowCountsTwiceThatTheFourthReleaseSaved(t *testing.T) {
	var sent map[string][]report.Report
	data, err := os.ReadFile("testdata/agencies-2a105fa.json")
	must(t, errors.Join(err, json.Unmarshal(data, &sent)))
	calls := func(all []report.Report) int {
		return len(slices.DeleteFunc(slices.Clone(all), func(r report.Report) bool { return !sense(&r).Travels() }))
	}
	files, garbled := agencies(t), error(nil)
	for name, old := range sent {
		for resaved, file := range slices.Compact([]string{files[name].File, strings.ReplaceAll(files[name].File, "2026-09-14 ", "9/14/2026 ")}) {
			s, log := newStation(t, "p0"), &strings.Builder{}
			for _, r := range old {
				s.save(t, r)
			}
			_, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: log})
			if resaved > 0 && strings.Contains(log.String(), twinsRemedy) {
				_, err = Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: log, Twins: TwinsSaved})
			}
			rows, _, _ := preview(t, file, Options{})
			held := standing(t, []*station{s})
			// Only a row or a call that was lost may be added.
			doubled := len(held) > len(old)+max(len(rows)-len(old), calls(rows)-calls(old), 0)
			if wasGarbled := name == "ticks that repeat their labels"; wasGarbled && doubled {
				garbled, doubled = fmt.Errorf("after %s there stand %q", name, inBrief(held)), false
			}
			if err != nil || doubled || calls(held) < calls(rows) {
				t.Errorf("after %s there stand %q: %s%v", name, inBrief(held), log, err)
			}
			must(t, addsNothing(t, file, Options{Twins: TwinsSaved}, s))
		}
	}
	knownbug.Always(t, "garbled-import-stands-beside-its-rows", garbled)
}

func csvOf(rows [][]string) string {
	var file strings.Builder
	_ = csv.NewWriter(&file).WriteAll(rows)
	return file.String()
}

func TestAPleaInAnyCellMakesACallThatShowsEveryOtherSentence(t *testing.T) {
	names := strings.Split("Update,Response,Misc,Notes,Status,Name,Crew,Please state your emergency,q7,Resolution,Reported by,Unit", ",")
	pleas := rapid.SampledFrom([]string{"Two people trapped in the attic", "My father is not breathing", "Needs rescue"})
	asides := rapid.SampledFrom([]string{"", "Possible false alarm", "The gate code is 4471", "All are safe next door"})
	rapid.Check(t, func(t *rapid.T) {
		others := rapid.Permutation(names).Draw(t, "names")[:3]
		rows := [][]string{append([]string{"Phone", "Address", "Message"}, others...)}
		for i := range 3 {
			rows = append(rows, []string{fmt.Sprint("504-555-010", i), fmt.Sprint(10+i, " Elm St"), "The power is out", asides.Draw(t, "a"), asides.Draw(t, "b"), asides.Draw(t, "c")})
		}
		row := rapid.IntRange(1, 3).Draw(t, "row")
		rows[row][rapid.IntRange(2, 5).Draw(t, "column")] = pleas.Draw(t, "plea")
		got, log, err := previewWhole(t, csvOf(rows), Options{})
		if err != nil || len(got) != 3 {
			t.Fatalf("%s%v", log, err)
		}
		call := &got[row-1]
		isLost := func(cell string) bool {
			return !strings.Contains(fmt.Sprint(call.Typed(), call.Tags, call.Remarks), cell)
		}
		if !isCall(call) || slices.ContainsFunc(rows[row][1:], isLost) {
			t.Fatalf("%q under %q gives %+v", rows[row], rows[0], call)
		}
	})
}

func TestAPleaBelowAThousandCodesIsRead(t *testing.T) {
	rows := [][]string{{"Message", "Misc"}}
	for i := range 1100 {
		rows = append(rows, []string{"Power is out", fmt.Sprint("meter ", i)})
	}
	got, _, err := preview(t, csvOf(append(rows, []string{"Power is out", "Two people trapped in the attic"})), Options{})
	if err != nil || !isCall(&got[1100]) {
		t.Errorf("got %+v, %v", got[1100:], err)
	}
}

func TestAColumnOfNamesMakesNoCall(t *testing.T) {
	rows := [][]string{{"Message", "Area"}, {"Pothole", "Mira Mesa"}}
	for letter := 'a'; letter <= 'z'; letter++ {
		rows = append(rows, []string{"Pothole", "Dunlo" + string(letter)})
	}
	if got, _, err := preview(t, csvOf(rows), Options{}); err != nil || isCall(&got[0]) {
		t.Errorf("got %q, %v", inBrief(got), err)
	}
}

// The model is a log of notes that only grows. Its copies come in any order, and a spreadsheet may have saved them again.
func TestALaterNoteReachesItsCall(t *testing.T) {
	notes := []string{"The gate code is 4471.", "Use the back lane.", "They have a dog."}
	s, houses := newStation(t, "p0"), 0
	rapid.Check(t, func(r *rapid.T) {
		houses++
		place, most := fmt.Sprint(houses, " Elm St"), -1
		phone := fmt.Sprintf("504-555-%04d", houses)
		for _, n := range rapid.SliceOfN(rapid.IntRange(0, len(notes)), 2, 4).Draw(r, "copies") {
			day := rapid.SampledFrom([]string{"9/14", "14-Sep"}).Draw(r, "day")
			file := csvOf([][]string{{"Ticket ID", "Phone", "Address", "Message", "Update", "Misc"},
				{fmt.Sprint("T-", houses), phone, place, "We are trapped", strings.Join(notes[:n], " "), day}})
			counts, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
			if err != nil || (counts.Saved == 1) != (n > most) {
				r.Fatalf("%q gives %+v after %d notes: %v", file, counts, most, err)
			}
			most = max(most, n)
		}
		held := slices.DeleteFunc(s.reports(t), func(saved report.Report) bool { return saved.Place != place })
		countsAgain := func(later report.Report) bool { return later.CorrectsID != held[0].ID }
		if slices.ContainsFunc(held[1:], countsAgain) || !strings.Contains(held[len(held)-1].Remarks, strings.Join(notes[:most], " ")) {
			r.Fatalf("the cloudlet has %+v", held)
		}
	})
}

func TestALaterNoteReachesACallWithoutAnID(t *testing.T) {
	s, file := newStation(t, "p0"), "Phone,Address,Message,Update\n504-555-0101,12 Elm St,We are trapped,"
	expect(t, file, Options{}, Counts{Saved: 1}, s)
	expect(t, file+"The gate code is 4471", Options{}, Counts{Saved: 1}, s)
	expect(t, file+"The gate code is 4471", Options{}, Counts{Repeated: 1}, s)
	expect(t, file, Options{}, Counts{Repeated: 1}, s)
	if held := standing(t, []*station{s}); len(held) != 1 || !strings.Contains(held[0].Remarks, "4471") {
		t.Errorf("there stand %+v", held)
	}
}

func TestANoteThatCannotReachItsCallStopsTheImport(t *testing.T) {
	s, file := newStation(t, "p0"), "Address,Message,Update\n12 Elm St,We are trapped,"
	expect(t, file, Options{}, Counts{Saved: 1}, s)
	expect(t, file+"The gate code is 4471", Options{}, Counts{Unsent: 1}, s)
	expect(t, file, Options{}, Counts{Repeated: 1}, s)
}

func TestAHouseholdIsNotTakenForOneThatTheFourthReleaseSaved(t *testing.T) {
	s := newStation(t, "p0")
	s.save(t, report.Report{ID: "1", Text: "Needs rescue", Relayed: true, Row: report.RowKey([]string{"No.\n1", "Name\nAnn Lee", "Message\nNeeds rescue"})})
	const first, second = "No.,Name,Message\n1,Ann Lee,Needs rescue", "No.,Name,Message\n1,Cy Poe,Needs rescue"
	expect(t, first, Options{}, Counts{Repeated: 1}, s)
	expect(t, second, Options{}, Counts{Unsent: 1}, s)
	expect(t, second, Options{Twins: TwinsSaved}, Counts{Repeated: 1}, s)
	expect(t, second, Options{Twins: TwinsNew}, Counts{Saved: 1}, s)
	expect(t, second, Options{}, Counts{Repeated: 1}, s)
}

func TestNoSheetOrListKeepsAPleaUnread(t *testing.T) {
	survey := sheet{"Survey", [][]any{{"Village", "Describe the damage", "_uuid", "_index"}, {"Dunlow", "Street under water", "0b1c", 1}}}
	group := func(column, first, second string) sheet {
		return sheet{"home", [][]any{{column, "Is anyone trapped?", "_index", "_parent_table_name", "_parent_index"}, {first, "No", 1, "Survey", 1}, {second, "Yes", 2, "Survey", 1}}}
	}
	for file, want := range map[string][]string{
		workbook(nil, survey, group("Address", "12 Reed St", "14 Reed St")): {
			"| Street under water | | Dunlow |", "| Street under water | | 12 Reed St, Dunlow |", "| Street under water | | 14 Reed St, Dunlow | !"},
		workbook(nil, survey, group("Age", "40", "81")): {"| Street under water | | Dunlow | !"},
	} {
		if got, log, err := preview(t, file, Options{}); err != nil || !slices.Equal(inBrief(got), want) {
			t.Errorf("got %q, want %q: %s%v", inBrief(got), want, log, err)
		}
	}
	const plea = "An old man is trapped at 12 Reed St"
	for _, file := range []string{
		workbook(nil, survey, sheet{"Scratch", [][]any{{plea}}}),
		`{"calls": [{"id": 1, "text": "Fire"}, {"id": 2, "text": "Gas"}], "late": [{"said": "` + plea + `"}]}`,
	} {
		if got, _, err := preview(t, file, Options{}); !says(err, plea) {
			t.Errorf("got %q, %v", inBrief(got), err)
		}
	}
}

// The model is a set of households, which differ in one cell. Each import has some of them, in any order, numbered anew.
func TestEachHouseholdIsSavedOnceHoweverItsSheetsAreNumberedAndSaved(t *testing.T) {
	columns := rapid.SampledFrom([]string{"Name", "House #", "Zip", "Plot", "Head of family", "Reported by"})
	clocks := rapid.SampledFrom([]string{"09:30", "9:30", "9:30 AM", "09:30:00", "0.395833333333"})
	s, streets := newStation(t, "p0"), 0
	rapid.Check(t, func(r *rapid.T) {
		streets++
		column, first, seen := columns.Draw(r, "column"), rapid.SampledFrom([]string{"No.", "ID", "#", "Row"}).Draw(r, "first"), map[string]bool{}
		for range 3 {
			households := rapid.Permutation([]string{"41", "52", "63", "74"}).Draw(r, "households")[:rapid.IntRange(1, 4).Draw(r, "rows")]
			rows, clock, known := [][]string{{first, "Time", column, "Street", "Message", "Status"}}, clocks.Draw(r, "clock"), len(seen)
			for i, household := range households {
				status := rapid.SampledFrom([]string{"Open", "Closed"}).Draw(r, "status")
				rows, seen[household] = append(rows, []string{fmt.Sprint(i + 1), clock, household, fmt.Sprint("Road ", streets), "Family trapped on roof", status}), true
			}
			log := &strings.Builder{}
			counts, err := Import(t.Context(), strings.NewReader(csvOf(rows)), Options{To: []Cloudlet{s.Cloudlet}, Log: log})
			if err != nil || counts.Saved != len(seen)-known {
				r.Fatalf("%q gives %+v, with %d new households: %s%v", rows, counts, len(seen)-known, log, err)
			}
		}
	})
}

func TestATimeThatIsSavedAgainInAnotherWayMakesNoNewReport(t *testing.T) {
	for _, times := range [][2]string{{"9/14 13:05", "14-Sep 13:05"}, {"9/14 13:05", "46279.545138889"}, {"2026-09-14T13:05:00-05:00", "46279.545138889"}} {
		for _, id := range []string{"", "44110"} {
			for first := range times {
				s, file := newStation(t, "p0"), "ID,Time,Address,Message\n"+id+",%s,12 Elm St,We are trapped"
				expect(t, fmt.Sprintf(file, times[first]), Options{}, Counts{Saved: 1}, s)
				expect(t, fmt.Sprintf(file, times[1-first]), Options{}, Counts{Repeated: 1}, s)
				expect(t, fmt.Sprintf(file, "9/15 13:05"), Options{}, Counts{Saved: 1}, s)
			}
		}
	}
}

func TestTheLatestMappingStands(t *testing.T) {
	const file = "Phone,Address,Mail to,Message\n504-555-0101,12 Gum St,88 Nut St,We are trapped in the attic"
	s, places := newStation(t, "p0"), map[string]string{"Address": "12 Gum St", "Mail to": "88 Nut St"}
	for _, column := range []string{"Address", "Mail to", "Address", "Mail to", "Address", "Mail to", "Address"} {
		o := withFlags(reportfile.Options{Columns: []string{"place=" + column}})
		expect(t, file, o, Counts{Saved: 1}, s)
		expect(t, file, o, Counts{Repeated: 1}, s)
		if held := standing(t, []*station{s}); len(held) != 1 || held[0].Place != places[column] {
			t.Fatalf("by %q there stand %q", column, inBrief(held))
		}
	}
}
