package importer

import (
	"strings"
	"testing"
	"time"
)

func TestAClockWithoutADateIsNoDate(t *testing.T) {
	for _, clocks := range [][2]string{{"10:15:20", "11:02:05"}, {"9:15:20 AM", "1:02:05 PM"}, {"2005", "0105"}, {"101520", "110205"}} {
		s := newStation(t, "p0")
		expect(t, smsHeader+"504-555-0100,"+clocks[0]+","+safe+"\n504-555-0100,"+clocks[1]+","+plea, Options{}, Counts{Saved: 2}, s)
		if saved := s.reports(t); lastWord(t, s) != nil || saved[0].Time != clocks[0] {
			t.Errorf("%v were saved as %+v", clocks, saved)
		}
	}
}

func TestAClockThatTheSecondReleaseTookForADateIsKnown(t *testing.T) {
	s := newStation(t, "p0")
	saveFormerly(t, `{"id":"row-629b3f22ed11889673b00fd6","time":"2020-10-15T00:00:00Z","text":"a"}`, s)
	expect(t, "Time,Message\n10:15:20,a\n", Options{}, Counts{Repeated: 1}, s)
}

func TestTimesThatGiveNoOrderCancelNoCall(t *testing.T) {
	for _, times := range [][2]string{{"1:05 PM", "11:00 AM"}, {"15 de enero de 2027 13:05", "15 de enero de 2027 11:00"}} {
		newer, older := "504-555-0100,"+times[0]+","+plea+"\n", "504-555-0100,"+times[1]+","+safe+"\n"
		refusedForOrder(t, smsHeader+newer+"504-555-0101,"+times[0]+",Tree down\n"+older)
		s := newStation(t, "p0")
		expect(t, smsHeader+newer, Options{}, Counts{Saved: 1}, s)
		expect(t, smsHeader+older, Options{}, Counts{Saved: 1}, s)
		must(t, lastWord(t, s))
	}
}

func TestEveryTwelveHourClockIsReadAsItsHour(t *testing.T) {
	for hour := range 24 {
		when := time.Date(2027, 1, 15, hour, 5, 20, 0, time.UTC)
		file, want := "Time,Text\n", []string(nil)
		for clock, precision := range map[string]time.Duration{
			"3 PM": time.Hour, "3pm": time.Hour, "3:04pm": time.Minute, "3.04 PM": time.Minute, "03:04:05 pm": time.Second, "3:04:05 PM UTC": time.Second,
		} {
			for _, date := range []string{"2006-01-02 ", "1/2/2006 ", "Jan 2 2006 "} {
				file, want = file+when.Format(date+clock)+",Fire\n", append(want, when.Truncate(precision).Format(time.RFC3339))
			}
		}
		reports, _, err := preview(t, file, Options{})
		must(t, err)
		for i, r := range reports {
			if r.Time != want[i] {
				t.Fatalf("%q is read as %q", strings.Split(file, "\n")[i+1], r.Time)
			}
		}
	}
}
