package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

type office struct {
	File, Refused string
	Want          []string
	Calls         bool
}

func offices(t *testing.T) (all map[string]office) {
	data, err := os.ReadFile("testdata/offices.yaml")
	must(t, errors.Join(err, yaml.Unmarshal(data, &all)))
	return all
}

func inBrief(reports []report.Report) (lines []string) {
	for _, r := range reports {
		line := strings.Join([]string{r.Reporter, r.Text, strings.Join(r.Tags, ", "), r.Place, ""}, " | ")
		if l := r.Location; l != nil {
			line += strings.TrimSuffix(fmt.Sprint(l.Lat, l.Lon, l.AccuracyM), " 0")
		}
		if r.Danger {
			line += " !"
		}
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	return lines
}

// printedMapping returns the options of a user who saves a file's mapping, and replaces pairs of texts in it.
func printedMapping(t *testing.T, file string, edits ...string) Options {
	t.Helper()
	guess, err := Guess(t.Context(), strings.NewReader(file), Options{})
	must(t, err)
	mapping, err := reportfile.ParseMapping([]byte(strings.NewReplacer(edits...).Replace(guess.String())))
	must(t, err)
	return withFlags(reportfile.Options{Mapping: mapping})
}

func TestAnOfficesFileIsReadAsMeantOrRefused(t *testing.T) {
	for name, c := range offices(t) {
		got, log, err := preview(t, c.File, Options{})
		if !slices.Equal(inBrief(got), c.Want) || (err != nil) != (c.Refused != "") || !strings.Contains(fmt.Sprint(log, err), c.Refused) {
			t.Errorf("%s gives %q: %s%v", name, inBrief(got), log, err)
		}
		if c.Calls && slices.ContainsFunc(got, func(r report.Report) bool { return !isCall(&r) }) {
			t.Errorf("%s gives a row that is no call: %q", name, inBrief(got))
		}
		again, _, errAgain := preview(t, c.File, printedMapping(t, c.File))
		if !slices.Equal(inBrief(again), inBrief(got)) || (errAgain != nil) != (err != nil) {
			t.Errorf("by its printed mapping, %s gives %q: %v", name, inBrief(again), errAgain)
		}
	}
}

// standing returns the reports that no other corrects.
func standing(t *testing.T, all []*station) (reports []report.Report) {
	for _, s := range all {
		held := s.reports(t)
		for _, r := range held {
			if !slices.ContainsFunc(held, func(other report.Report) bool { return other.Reporter == r.Reporter && other.CorrectsID == r.ID }) {
				reports = append(reports, r)
			}
		}
	}
	return reports
}

func leavingOut(m *reportfile.Mapping) *reportfile.Mapping {
	for i, c := range m.Columns {
		if c.As == reportfile.Undecided {
			m.Columns[i].As = "ignore"
		}
	}
	for settled, verdicts := range map[string][]reportfile.Verdict{reportfile.Words: m.Marks, reportfile.Skip: m.Rows} {
		for i, v := range verdicts {
			verdicts[i].Is = strings.Replace(v.Is, reportfile.Undecided, settled, 1)
		}
	}
	return m
}

// testdata/offices-068a042.json holds what that release's `crest import --dry-run` printed for each file that it took.
func TestNoRowCountsTwiceThatTheThirdReleaseReadOtherwise(t *testing.T) {
	var sent map[string][]report.Report
	data, err := os.ReadFile("testdata/offices-068a042.json")
	must(t, errors.Join(err, json.Unmarshal(data, &sent)))
	files := offices(t)
	for name, reports := range sent {
		all := northAndSouth(t)
		o := Options{To: []Cloudlet{all[0].Cloudlet, all[1].Cloudlet}, Twins: TwinsSaved}
		for _, r := range reports {
			r.Relayed = true
			all[newRouter(o.To).route(&item{Row: &reportfile.Row{Report: r}})].save(t, r)
		}
		// The user settles each doubt by leaving the column or the row out.
		guess, err := Guess(t.Context(), strings.NewReader(files[name].File), Options{})
		must(t, err)
		o.Mapping = leavingOut(guess)
		var log strings.Builder
		o.Log = &log
		_, _ = Import(t.Context(), strings.NewReader(files[name].File), o) // A refusal doubles nothing.
		// Only a call for help that was lost may be added.
		isOld := func(r report.Report) bool { return r.Row == 0 }
		calls := func(all []report.Report) int {
			return len(slices.DeleteFunc(slices.Clone(all), func(r report.Report) bool { return !isCall(&r) }))
		}
		now, _, _ := preview(t, files[name].File, o)
		added := slices.DeleteFunc(standing(t, all), func(r report.Report) bool { return isOld(r) || r.IsCorrection() })
		if len(added) != calls(added) || len(added) > max(calls(now)-calls(reports), 0) {
			t.Errorf("%s adds %q:\n%s", name, inBrief(added), &log)
		}
		if calls(standing(t, all)) < calls(now) {
			t.Errorf("%s still lacks a call:\n%s", name, &log)
		}
	}
}

func TestARefusalShowsTheMappingAndAnEditSettlesIt(t *testing.T) {
	file := offices(t)["yes and no under a question"].File
	if _, _, err := preview(t, file, Options{}); !says(err, `Yes: "?"`, "Description: text", "--print-mapping", "--mapping") {
		t.Errorf("the refusal is %v", err)
	}
	got, _, err := preview(t, file, printedMapping(t, file, `Yes: "?"`, "Yes: danger", `No: "?"`, "No: ignore"))
	if err != nil || len(got) != 2 || !got[0].Danger || got[1].Danger {
		t.Errorf("the edited mapping gives %+v, %v", got, err)
	}
}

func TestARowThatRunsOnGetsTheSenderAndPlaceAbove(t *testing.T) {
	const file = "Phone,Address,Message\n504-555-0101,3 Fir St,Water rising fast and\n,,two children trapped upstairs\n504-555-0103,5 Fir St,Flood"
	if _, _, err := preview(t, file, Options{}); !says(err, "may belong to the row above") {
		t.Errorf("the refusal is %v", err)
	}
	got, _, err := preview(t, file, printedMapping(t, file, `upstairs: "?"`, "upstairs: ditto"))
	if want := "5045550101 | two children trapped upstairs | | 3 Fir St |"; err != nil || len(got) != 3 || inBrief(got)[1] != want {
		t.Errorf("the edited mapping gives %q, %v", inBrief(got), err)
	}
}

func TestASavedMappingRefusesWhatItDoesNotCover(t *testing.T) {
	const monday = "Address,Message,Injured\n12 Oak Street,Roof gone,1\n"
	o := printedMapping(t, monday)
	for file, want := range map[string]string{
		"Address,Message,Injured,Trapped\n12 Oak Street,Roof gone,1,yes": `lacks the column "Trapped"`,
		monday + "14 Oak Street,ditto,0":                                 "may stand for the cell above",
		monday + "Total,,1":                                              "may be a total",
		"Address,Injured\n12 Oak Street,1":                               "reads no column of the file as text",
	} {
		if got, _, err := preview(t, file, o); len(got) > 0 || !says(err, want) {
			t.Errorf("%q gives %+v, %v", file, got, err)
		}
	}
	if got, _, err := preview(t, "Tuesday\nInjured,Message,Address\n0,Tree down,9 Bay Road", o); err != nil || got[0].Place != "9 Bay Road" {
		t.Errorf("the columns in another order give %+v, %v", got, err)
	}
}

func TestARowCountsOnceUnderAnyMapping(t *testing.T) {
	const file = "Ref,Phone,Message,Extra,Address\n1,504-555-0101,Roof gone,and the shed,12 Oak Street\n2,,Tree down,on the fence,9 Bay Road\n2,,Tree down,on the car,9 Bay Road"
	for _, edit := range [][]string{{"Extra: remark", "Extra: notes"}, {"Ref: id", "Ref: ignore"}, {"Phone: phone", "Phone: other-phone"}, {"Address: place", "Address: ignore"}} {
		all := northAndSouth(t)
		first, second := printedMapping(t, file, "Ref: id", "Ref: detail"), printedMapping(t, file, edit...)
		expect(t, file, first, Counts{Saved: 3}, all...)
		second.To, second.Log = []Cloudlet{all[0].Cloudlet, all[1].Cloudlet}, &strings.Builder{}
		for range 2 {
			_, err := Import(t.Context(), strings.NewReader(file), second)
			if held := inBrief(standing(t, all)); err != nil || len(held) != 3 || edit[1] == "Extra: notes" && !strings.Contains(fmt.Sprint(held), "the shed") {
				t.Errorf("after %q there stand %q: %v\n%s", edit, held, err, second.Log)
			}
		}
	}
}

func TestWithoutTheTokenARowWaitsIfAnEarlierReleaseMayHaveSavedIt(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-a1e1e82d3f7df36e07511026","text":"ditto","place":"14 Oak Street","relayed":true}`, s)
	s.Token = ""
	if log := expect(t, "Address,Message\n14 Oak Street,Roof gone", Options{}, Counts{Unsent: 1}, s); !strings.Contains(log, "--token") {
		t.Errorf("the remedy is not in %s", log)
	}
}
