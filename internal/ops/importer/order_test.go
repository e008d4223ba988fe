package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/reportfile"
)

const (
	safe = "We have been rescued and are safe now"
	plea = "We are trapped on the roof"
)

// sentLast returns the last text that the log's rows give the phone 504-555-0100. A row is its phone's last digit, date, time and text.
func sentLast(t *testing.T, order string, rows ...string) (text string) {
	s := newStation(t, "p0")
	expect(t, logOf(rows...), withFlags(reportfile.Options{Order: order}), Counts{Saved: len(rows)}, s)
	for _, r := range s.reports(t) {
		if r.Reporter == "5045550100" {
			text = r.Text
		}
	}
	return text
}

func TestASendersLastWordSurvivesLateRowsAndMissingClocks(t *testing.T) {
	// These files can be read in two ways, of which one ends the call.
	untold := map[string]string{
		"two days, backwards": reportfile.NewestFirst, "four days, backwards": reportfile.NewestFirst, "an end with no clock": reportfile.OldestFirst,
	}
	for name, c := range map[string]struct {
		want string
		rows []string
	}{
		"a late row":            {plea, []string{"0,2026-09-14,," + safe, "0,2026-09-14,," + plea, "1,2026-09-13,,Tree"}},
		"two late rows":         {plea, []string{"0,2026-09-14,," + safe, "0,2026-09-14,," + plea, "1,2026-09-13,,Tree", "2,2026-09-12,,Tree"}},
		"two days, backwards":   {plea, []string{"0,2026-09-14,," + plea, "0,2026-09-14,," + safe, "1,2026-09-13,,Tree"}},
		"an address":            {"At 12 Elm St", []string{"0,2026-09-14,," + plea, "0,2026-09-14,,At 12 Elm St", "1,2026-09-13,,Tree"}},
		"a plea with no clock":  {plea, []string{"0,2026-09-14,10:00," + safe, "0,2026-09-14,," + plea}},
		"an end with no clock":  {safe, []string{"0,2026-09-14,10:00," + plea, "0,2026-09-14,," + safe}},
		"no date behind a late": {plea, []string{"0,2026-09-14,10:00," + safe, "1,2026-09-13,09:00,Tree", "0,,," + plea}},
		"four days, backwards":  {safe, []string{"0,2026-09-14,," + safe, "0,2026-09-14,," + plea, "1,2026-09-13,,Tree", "2,2026-09-12,,Tree", "3,2026-09-11,,Tree"}},
	} {
		order := untold[name]
		if order != "" {
			refusedForOrder(t, logOf(c.rows...))
		}
		if got := sentLast(t, order, c.rows...); got != c.want {
			t.Errorf("%s: the last word is %q", name, got)
		}
	}
}

func TestTwoLateRowsNeverPutAPleaBeforeAnOlderAllClear(t *testing.T) {
	s, run := newStation(t, "p0"), 0
	rapid.Check(t, func(rt *rapid.T) {
		run++
		var rows []string
		day := 14
		for i, text := range []string{"Tree", safe, "Tree", plea, "Tree"} {
			day += rapid.IntRange(0, 1).Draw(rt, "days")
			clock := rapid.SampledFrom([]string{"", fmt.Sprintf("1%d:00", i)}).Draw(rt, "clock")
			rows = append(rows, fmt.Sprintf("u%d,2026-09-%d,%s,%s", run, day, clock, text))
		}
		for i := range rapid.IntRange(0, 2).Draw(rt, "late rows") {
			late := fmt.Sprintf("v%d-%d,2026-09-%d,,Pole", run, i, rapid.IntRange(10, 13).Draw(rt, "day"))
			rows = slices.Insert(rows, rapid.IntRange(0, len(rows)).Draw(rt, "at"), late)
		}
		before := s.log.Head()
		_, err := Import(t.Context(), strings.NewReader("Reporter,Date,Time,Text\n"+strings.Join(rows, "\n")), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
		if texts := s.texts(t)[before:]; err != nil || slices.Index(texts, plea) < slices.Index(texts, safe) {
			rt.Fatalf("%q were saved as %q, %v", rows, texts, err)
		}
	})
}

func logOf(rows ...string) string {
	return "Phone,Date,Time,Text\n504-555-010" + strings.Join(rows, "\n504-555-010")
}
