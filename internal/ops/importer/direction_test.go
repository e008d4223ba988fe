package importer

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestOneDaysLogWithFallingIDsCancelsNoNewerCall(t *testing.T) {
	const log = `Id,Date,Phone,Text
103,2027-01-05,504-555-0100,We are trapped on the roof
102,2027-01-05,504-555-0101,Tree down
101,2027-01-05,504-555-0100,We have been rescued
`
	for _, file := range []string{log, strings.ReplaceAll(log, "\n1", "\nSR-1")} {
		s := newStation(t, "p0")
		expect(t, file, Options{}, Counts{Saved: 3}, s)
		must(t, lastWord(t, s))
	}
}

// refusedForOrder fails unless an import, a dry run and a ranking all refuse the file and name --order.
func refusedForOrder(t *testing.T, file string) {
	t.Helper()
	s := newStation(t, "p0")
	o := Options{To: []Cloudlet{s.Cloudlet}, Log: io.Discard}
	_, errImport := Import(t.Context(), strings.NewReader(file), o)
	_, errRank := Record(t.Context(), strings.NewReader(file), o)
	for _, err := range []error{errImport, errRank, Preview(t.Context(), strings.NewReader(file), o, io.Discard)} {
		if err == nil || !strings.Contains(err.Error(), "--order") || s.log.Head() != 0 {
			t.Fatalf("%v, and the cloudlet holds %q of:\n%s", err, s.texts(t), file)
		}
	}
}

// The same rows, read from the bottom up, are a newest-first log of four days.
func TestThreeLateRowsDoNotReverseALog(t *testing.T) {
	refusedForOrder(t, logOf("0,2026-09-14,,"+safe, "0,2026-09-14,,"+plea, "1,2026-09-13,,Tree", "2,2026-09-12,,Tree", "3,2026-09-11,,Tree"))
}

func TestALogOfEitherDirectionNeverPutsAnOlderAllClearLast(t *testing.T) {
	s, run := newStation(t, "p0"), 0
	rapid.Check(t, func(rt *rapid.T) {
		run++
		var rows []string
		day, clocked := 14, rapid.Bool().Draw(rt, "clocks")
		for i, text := range []string{"Tree", safe, "Tree", plea, "Tree"} {
			day += rapid.IntRange(0, 1).Draw(rt, "days")
			clock := ""
			if clocked {
				clock = rapid.SampledFrom([]string{"", fmt.Sprintf("1%d:00", i)}).Draw(rt, "clock")
			}
			rows = append(rows, fmt.Sprintf("u%d,2026-09-%d,%s,%s", run, day, clock, text))
		}
		backwards, numbered := rapid.Bool().Draw(rt, "newest first"), rapid.Bool().Draw(rt, "ids")
		// Without ids, late rows on top of a newest-first log of one day are an oldest-first log to the letter.
		if numbered || !backwards {
			for i := range rapid.IntRange(0, 6).Draw(rt, "late rows") {
				late := fmt.Sprintf("v%d-%d,2026-09-%d,,Pole", run, i, rapid.IntRange(1, 13).Draw(rt, "day"))
				rows = slices.Insert(rows, rapid.IntRange(0, len(rows)).Draw(rt, "at"), late)
			}
		}
		header := "Reporter,Date,Time,Text"
		if numbered {
			header += ",ID"
			for i := range rows {
				rows[i] += fmt.Sprint(",", 98+i)
			}
		}
		if backwards {
			slices.Reverse(rows)
		}
		before := s.log.Head()
		_, err := Import(t.Context(), strings.NewReader(header+"\n"+strings.Join(rows, "\n")), Options{To: []Cloudlet{s.Cloudlet}, Log: io.Discard})
		texts := s.texts(t)[before:]
		refusal := err != nil && strings.Contains(err.Error(), "--order") && len(texts) == 0
		if !refusal && (err != nil || slices.Index(texts, plea) < slices.Index(texts, safe)) {
			rt.Fatalf("%q were saved as %q, %v", rows, texts, err)
		}
	})
}

func TestTwoIDsAloneDoNotReverseALog(t *testing.T) {
	refusedForOrder(t, "Ticket ID,Phone,Text\n12,504-555-0100,"+safe+"\n7,504-555-0100,"+plea)
}

func TestJoinedExportsGoByTheHubsClockAndEachInItsLogsOrder(t *testing.T) {
	line := func(producer string, seq int, clock, text string) string {
		return fmt.Sprintf(`{"producer": %q, "seq": %d, "received": "2027-01-05T%s:00Z", "reporter": "ann", "text": %q}`+"\n", producer, seq, clock, text)
	}
	s := newStation(t, "p0")
	file := line("p1", 1, "11:00", "c") + line("p1", 2, "10:30", "d") + line("p2", 1, "09:00", "b") + line("p3", 1, "08:00", "a")
	expect(t, file, Options{}, Counts{Saved: 4}, s)
	expect(t, file, Options{}, Counts{Repeated: 4}, s)
	if got := fmt.Sprint(s.texts(t)); got != "[a b c d]" {
		t.Errorf("the cloudlet holds %s", got)
	}
}
