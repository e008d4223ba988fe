package importer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"crest/internal/model/reportfile"
)

const floodLog = "Date,Time,Address,Description\n1/13/2026,%s,11 Elm Street,House flooded"

// floodedAt returns a cloudlet that has floodLog's row from an earlier release, once for each time.
func floodedAt(t *testing.T, times ...string) *station {
	s := newStation(t, "p0")
	for i, time := range times {
		saveFormerly(t, fmt.Sprintf(`{"id":"row-%024d","time":%q,"text":"House flooded","place":"11 Elm Street"}`, i, time), s)
	}
	return s
}

func inZone(zone, twins string) Options {
	return Options{Options: reportfile.Options{Zone: zone}, Twins: twins}
}

func TestARowWhoseClockAnEarlierReleaseMisreadIsKnownInASpreadsheetsCopy(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-c1b8d7321a6d05fc1137b4f4","time":"0930-01-01T00:00:00Z","text":"House flooded","place":"11 Elm Street"}`, s)
	expect(t, fmt.Sprintf(floodLog, "0930"), Options{}, Counts{Repeated: 1}, s)
	expect(t, fmt.Sprintf(floodLog, "930"), Options{}, Counts{Repeated: 1}, s)
	expect(t, fmt.Sprintf(floodLog, "931"), Options{}, Counts{Saved: 1}, s)

	// Each time is what 62bce8a made of the clock, or of another spelling of it.
	for saved, clock := range map[string]string{
		"930": "0930", "9.30": "9.3", "11.00": "11", "0030-01-01T00:00:00Z": "30", "0930-01-01T05:50:36Z": "930", "1305-01-01T00:00:00Z": "1305", "2359-01-01T00:00:00Z": "2359",
		"2026-01-13T09:30:00Z": "09:30", "2026-01-13T01:15:00Z": "1:15",
	} {
		s := floodedAt(t, saved)
		for _, zone := range []string{"", "America/Chicago", "+05:30"} {
			expect(t, fmt.Sprintf(floodLog, clock), inZone(zone, ""), Counts{Repeated: 1}, s)
		}
	}
}

func TestARowThatMayHaveBeenSavedInAnotherZoneWaitsForTheUsersWord(t *testing.T) {
	s, file := floodedAt(t, "2026-01-13T15:30:00Z"), fmt.Sprintf(floodLog, "09:30")
	if log := expect(t, file, Options{}, Counts{Unsent: 1}, s); !strings.Contains(log, "--twins") || !strings.Contains(log, "--zone") {
		t.Errorf("the cause is not named in %s", log)
	}
	expect(t, file, inZone("America/Chicago", ""), Counts{Repeated: 1}, s)
	expect(t, file, inZone("", TwinsSaved), Counts{Repeated: 1}, s)
	expect(t, file, inZone("", TwinsNew), Counts{Saved: 1}, s)
	expect(t, file, Options{}, Counts{Repeated: 1}, s)

	for _, saved := range []string{"2026-01-13T15:31:00Z", "2026-01-12T09:30:00Z"} {
		expect(t, file, Options{}, Counts{Saved: 1}, floodedAt(t, saved))
	}
	swapped := "Date,Time,Address,Description\n2026-02-01,09:30,11 Elm Street,House flooded"
	expect(t, swapped, Options{}, Counts{Unsent: 1}, floodedAt(t, "2026-01-02T09:30:00Z"))
}

func TestAnOldRowStandsForOneRowOfAFile(t *testing.T) {
	file := fmt.Sprintf(floodLog, "08:30") + "\n1/13/2026,09:30,11 Elm Street,House flooded"
	for _, twins := range []string{"", TwinsSaved, TwinsNew} {
		expect(t, file, inZone("America/Chicago", twins), Counts{Saved: 1, Repeated: 1}, floodedAt(t, "2026-01-13T09:30:00Z"))
	}
	expect(t, file, inZone("", TwinsSaved), Counts{Saved: 1, Repeated: 1}, floodedAt(t, "2026-01-13T15:30:00Z"))
}

func TestNoChangeOfZoneDoublesAnOldRow(t *testing.T) {
	random := rand.New(rand.NewPCG(31, 7))
	for range 10 {
		hour, minute, was, is := 10+random.IntN(4), random.IntN(60), random.IntN(13)-6, random.IntN(13)-6
		s := floodedAt(t, fmt.Sprintf("2026-01-13T%02d:%02d:00Z", hour-was, minute))
		want := Counts{Unsent: 1}
		if was == 0 || was == is {
			want = Counts{Repeated: 1}
		}
		expect(t, fmt.Sprintf(floodLog, fmt.Sprintf("%d:%02d", hour, minute)), inZone(fmt.Sprintf("%+03d:00", is), ""), want, s)
	}
}

func TestTheSameWordsAnHourLaterNeedNoFlagIfThisReleaseSavedTheFirst(t *testing.T) {
	for _, producer := range []string{"", "p0"} {
		s := newStation(t, "p0")
		for _, clock := range []string{"09:00", "10:00", "13:30", "2:15"} {
			expect(t, "Producer,Time,Text\n"+producer+",1/13/2027 "+clock+",Flood", inZone("America/Chicago", ""), Counts{Saved: 1}, s)
		}
	}
}
