package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestAPleaAtAnotherTimeIsNewWhateverTheTimesColumnIsCalled(t *testing.T) {
	s, phones := newStation(t, "p0"), 0
	start := time.Date(2020, 9, 4, 10, 5, 30, 0, time.UTC)
	times := rapid.SampledFrom([]time.Time{start, start.Add(time.Minute), start.Add(12 * time.Hour), start.AddDate(0, 0, 1), start.AddDate(0, 0, 10)})
	layouts := rapid.SampledFrom([]string{time.DateTime, time.RFC3339, "1/2/2006 15:04", "02/01/2006 15:04", "1/2/06 3:04 PM"})
	rapid.Check(t, func(r *rapid.T) {
		phones++
		column, seen := rapid.SampledFrom([]string{"Recorded Date", "ReceivingDateTime", "Logged"}).Draw(r, "column"), map[time.Time]bool{}
		for _, at := range rapid.SliceOfN(times, 2, 3).Draw(r, "times") {
			file := fmt.Sprintf("%s,Phone,Address,Message\n%s,504-555-%04d,12 Elm St,Need rescue", column, at.Format(layouts.Draw(r, "layout")), phones)
			counts, err := Import(t.Context(), strings.NewReader(file), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
			if err != nil || (counts.Repeated == 1) != seen[at] {
				r.Fatalf("%q gives %+v and %v after %v", file, counts, err, seen)
			}
			seen[at] = true
		}
	})
}

func TestACorrectedNumberIsSentAndARewrittenOneIsNot(t *testing.T) {
	s := newStation(t, "p0")
	for i, c := range []struct {
		first, second string
		corrected     bool
	}{
		{"504-555-0142", "504-555-0999", true}, {"44711", "99822", true}, {"9:30", "14:45", true}, {"9/14", "9/15", true}, {"1.5", "2.5", true}, {"false", "TRUE", true},
		{"504-555-0142", "15045550999", true}, {"1.50", "2.5", true}, {"99822", "100450", true}, {"14:45", "3:45 PM", true}, {"2026-09-14", "9/15/26", true},
		{"504-555-0142", "(504) 555-0142", false}, {"1.256", "1.26", false}, {"2026-09-14", "9/14/26", false},
		{"04471", "4471", false}, {"+15045550142", "15045550142", false}, {"14:45", "2:45 PM", false}, {"09/14/2026", "14/9/2026", false},
		{"9/14/2026", "46279", false}, {"9/14/2026", "9/14/26", false}, {"1.50", "1.5", false}, {"true", "TRUE", false}, {"1234567890123456789", "1234567890123450000", false},
	} {
		file, want := fmt.Sprintf("Time,Phone,Address,Message,Misc\n2020-01-09 10:00,504-555-%04d,12 Elm St,We are trapped,", i), Counts{Repeated: 1}
		if c.corrected {
			want = Counts{Saved: 1}
		}
		t.Run(c.first+" to "+c.second, func(t *testing.T) {
			expect(t, file+c.first, Options{}, Counts{Saved: 1}, s)
			expect(t, file+c.second, Options{}, want, s)
		})
	}
}

func TestAGatewaysLogIsTheSameWithoutItsPlusSigns(t *testing.T) {
	const file = "From,To,Body,SentDate\n+15045551001,+15045550100,We are trapped,2020-01-09T10:42:59Z\n+15045551002,+15045550100,Power is out,2020-01-09T10:46:59Z"
	s := newStation(t, "p0")
	expect(t, file, Options{}, Counts{Saved: 2}, s)
	expect(t, strings.ReplaceAll(file, "+", ""), Options{}, Counts{Repeated: 2}, s)
}

func TestANoteOnAPleaLeavesTheLaterAllClearAsTheLastWord(t *testing.T) {
	const file = "Time,Phone,Address,Message,Action\n2020-01-09 10:00,504-555-0111,12 Elm St,We are trapped,%s\n2020-01-09 10:30,504-555-0111,12 Elm St,We are safe now,\n"
	s := newStation(t, "p0")
	expect(t, fmt.Sprintf(file, ""), Options{}, Counts{Saved: 2}, s)
	log := &strings.Builder{}
	counts, _ := Import(t.Context(), strings.NewReader(fmt.Sprintf(file, "Passed to ops")), Options{To: []Cloudlet{s.Cloudlet}, Log: log})
	if len(s.reports(t)) != 2 || counts.Unsent != 1 || !strings.Contains(log.String(), "later all-clear") {
		t.Errorf("the note gives %+v: %s", counts, log)
	}
	expect(t, fmt.Sprintf(file, "He went back in and is trapped in the attic"), Options{}, Counts{Saved: 1, Repeated: 1}, s)
}

func TestAPositionOfSomethingElseIsNoPin(t *testing.T) {
	for whose, isPin := range map[string]bool{
		"Zip Centroid": false, "County": false, "Destination": false, "Vehicle": false,
		"": true, "Incident": true, "GPS": true, "Location": true, "Geocoded": true, "Verified": true, "Survivor": true,
	} {
		got, log, err := previewWhole(t, fmt.Sprintf("Address,Message,%[1]s Latitude,%[1]s Longitude\n12 Elm St,We are trapped,29.321234,-89.861234", whose), Options{})
		if err != nil || (got[0].Location != nil) != isPin || !isPin && !strings.Contains(got[0].Remarks, "29.321234") {
			t.Errorf("%s: got %+v: %s%v", whose, got, log, err)
		}
	}
}

func TestAYesUnderANeedIsReadAsThatNeed(t *testing.T) {
	for column, want := range map[string]bool{"Entrapment": true, "Boat needed": true, "Evacuation required": true, "Inspection required": false, "Follow-up needed": false} {
		got, log, err := preview(t, "Address,Notes,"+column+"\n12 Elm St,Water in house,Yes\n14 Elm St,Fence down,No", Options{})
		if err != nil || isCall(&got[0]) != want || isCall(&got[1]) {
			t.Errorf("%s: got %+v: %s%v", column, got, log, err)
		}
	}
}

func TestACallersNameIsLeftOutAsAnyNameIs(t *testing.T) {
	got, log, err := previewWhole(t, "Caller,Phone,Message\nANN ORVEL,504-555-0111,We are trapped\n\"Orvel, Cy\",504-555-0112,We are trapped\nthe lady next door,504-555-0113,We are trapped", Options{})
	if err != nil || got[0].Remarks+got[1].Remarks != "" || got[2].Remarks == "" {
		t.Errorf("got %+v: %s%v", got, log, err)
	}
}

func TestAProgramsTimesAndARewrittenBirthdayMakeNoNewCall(t *testing.T) {
	for file, cells := range map[string][2]string{
		"Time,Phone,Message,Touched\n2020-01-09 10:00,504-555-0111,We are trapped,": {"1/9/2020 10:05", "1/9/2020 11:40"},
		"Time,Phone,Message,Elapsed\n2020-01-09 10:00,504-555-0111,We are trapped,": {"0:05:10", "1:35:20"},
		"Phone,Message,DOB\n504-555-0111,We are trapped,":                           {"1941-03-05", "3/5/1941"},
	} {
		if counts, err := importEdited(t, file, cells[0], cells[1]); err != nil || counts.Repeated != 1 {
			t.Errorf("%q gives %+v and %v", cells, counts, err)
		}
	}
}

func TestAChatsFirstMessageIsNoHeader(t *testing.T) {
	for _, stamp := range []string{"1/9/20, 1:21 PM -", "[09.01.20, 13:21:05]"} {
		got, log, err := preview(t, fmt.Sprintf("%[1]s Ann: We are trapped in the attic\n%[1]s Bo: Power line down\n%[1]s Cy: Help us please, we are trapped\n", stamp), Options{})
		if err == nil || len(got) > 0 {
			t.Errorf("%s: got %q: %s", stamp, inBrief(got), log)
		}
	}
}
