package importer

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

const (
	smsHeader  = "Phone,Time,Text\n"
	oldSafe    = "504-555-0100,2027-01-05 08:00,We are all safe\n"
	oldRescued = "504-555-0100,2027-01-05 08:00," + safe + "\n"
	newTrapped = "504-555-0100,2027-01-05 11:00,We are trapped on the roof\n"
)

// lastWord returns an error unless the plea is the newest report of the phone's.
func lastWord(t *testing.T, s *station) error {
	said := slices.DeleteFunc(s.reports(t), func(r report.Report) bool { return r.Reporter != "5045550100" })
	if !strings.Contains(said[len(said)-1].Text, "trapped") {
		return fmt.Errorf("the cloudlet holds %+v", said)
	}
	return nil
}

func TestAnOlderRowThatIsAddedToAFileCancelsNoNewerCall(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
	expect(t, smsHeader+oldSafe+newTrapped, Options{}, Counts{Saved: 1, Repeated: 1}, s)
	expect(t, smsHeader+oldSafe+newTrapped, Options{}, Counts{Repeated: 2}, s)
	must(t, lastWord(t, s))
}

func TestAnOlderFileCancelsNoNewerCall(t *testing.T) {
	for _, old := range []string{oldSafe, oldRescued} {
		s := newStation(t, "p0")
		expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
		expect(t, smsHeader+old, Options{}, Counts{Saved: 1}, s)
		expect(t, smsHeader+old, Options{}, Counts{Repeated: 1}, s)
		must(t, lastWord(t, s))
		if saved := s.reports(t)[1]; !strings.Contains(old, saved.Text) || saved.Text == "" || !saved.Withdraws {
			t.Errorf("the old row loses its words, or counts as a stranger's dispute: %+v", saved)
		}
		expect(t, exportOf(t, s), Options{}, Counts{Repeated: 2}, s)
		expect(t, exportOf(t, s), Options{}, Counts{Saved: 2}, newStation(t, "p1"))
	}
}

func TestAFollowUpInAnotherFileKeepsItsSender(t *testing.T) {
	s := newStation(t, "p0")
	expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
	expect(t, smsHeader+"504-555-0100,2027-01-05 08:00,At 12 Elm St\n504-555-0100,2027-01-05,There are three of us", Options{}, Counts{Saved: 2}, s)
	if all := s.reports(t); all[1].Reporter == "" || all[2].Reporter == "" {
		t.Errorf("the cloudlet holds %+v", all)
	}
}

func TestAnAllClearEndsOnlyWhatIsKnownToBeOlder(t *testing.T) {
	row := func(when, text string) string { return "504-555-0100," + when + "," + text + "\n" }
	for name, c := range map[string]struct {
		first, second string
		ends          bool
	}{
		"a newer file":            {row("2027-01-05 08:00", plea), row("2027-01-05 08:01", safe), true},
		"the next day":            {row("2027-01-05", plea), row("2027-01-06", safe), true},
		"no time":                 {row("2027-01-05 08:00", plea), row("", safe), true},
		"a day's log that grows":  {row("2027-01-05", plea), row("2027-01-05", plea) + row("2027-01-05", safe), true},
		"the same day":            {row("2027-01-05", plea), row("2027-01-05", safe), false},
		"a call without a clock":  {row("2027-01-05", plea), row("2027-01-05 20:00", safe), false},
		"a call without a time":   {row("", plea), row("2020-01-05 20:00", safe), false},
		"a zone's name":           {row("2027-01-05 11:00 CST", plea), row("2027-01-05 08:00 CST", safe), false},
		"an older call and end":   {row("2027-01-05 11:00", plea), row("2027-01-05 07:00", plea) + row("2027-01-05 08:00", safe), false},
		"around the newer call":   {row("2027-01-05 11:00", plea), row("2027-01-05 08:00", safe) + row("2027-01-05 12:00", safe), true},
		"older than a mere thank": {row("2027-01-05 11:00", "Thank you"), row("2027-01-05 07:00", plea) + row("2027-01-05 08:00", safe), true},
	} {
		s, o := newStation(t, "p0"), withFlags(reportfile.Options{Order: reportfile.OldestFirst})
		expect(t, smsHeader+c.first, o, Counts{Saved: 1}, s)
		if addsNothing(t, smsHeader+c.second, o, s) == nil {
			t.Errorf("%s: no row is saved", name)
		}
		must(t, addsNothing(t, smsHeader+c.second, o, s))
		if stands := lastWord(t, s) == nil; stands == c.ends {
			t.Errorf("%s: the cloudlet holds %+v", name, s.reports(t))
		}
	}
}

func TestFilesInAnyOrderLeaveTheNewestCallStanding(t *testing.T) {
	s, run := newStation(t, "p0"), 0
	rapid.Check(t, func(rt *rapid.T) {
		run++
		reporter, files := fmt.Sprint("u", run), make([]string, 3)
		texts := append(rapid.SliceOfN(rapid.SampledFrom([]string{safe, plea}), 1, 4).Draw(rt, "earlier"), plea)
		for hour, text := range texts {
			files[rapid.IntRange(0, 2).Draw(rt, "file")] += fmt.Sprintf("%s,2027-01-05 1%d:00,%s\n", reporter, hour, text)
		}
		before := s.log.Head()
		for _, rows := range slices.DeleteFunc(slices.Repeat(files, 2), func(rows string) bool { return rows == "" }) {
			_ = addsNothing(t, "Reporter,Time,Text\n"+rows, Options{}, s)
		}
		all := s.reports(t)[before:]
		count, said := len(all), slices.DeleteFunc(all, func(r report.Report) bool { return r.Reporter != reporter })
		newest := slices.IndexFunc(said, func(r report.Report) bool { return strings.Contains(r.Time, fmt.Sprintf("T1%d", len(texts)-1)) })
		if count != len(texts) || slices.ContainsFunc(said[newest:], func(r report.Report) bool { return r.Text == safe }) {
			rt.Fatalf("%q were saved as %d reports, the sender's being %+v", files, count, said)
		}
	})
}

func TestAnOldExportCancelsNoCallAtAnotherCloudlet(t *testing.T) {
	from, to := newStation(t, "p1"), newStation(t, "p0")
	must(t, from.log.SetClock(time.Now().Add(-time.Minute), time.Now(), 0))
	must(t, to.log.SetClock(time.Now(), time.Now(), 0))
	from.save(t, report.Report{Reporter: "5045550100", Text: safe})
	to.save(t, report.Report{Reporter: "5045550100", Text: plea})
	expect(t, exportOf(t, from), Options{}, Counts{Saved: 1}, to)
	expect(t, exportOf(t, from), Options{}, Counts{Repeated: 1}, to)
	must(t, lastWord(t, to))
}

func TestOnlyAnOperatorLearnsWhoHasReported(t *testing.T) {
	s := newStation(t, "p0")
	s.Token = ""
	expect(t, smsHeader+newTrapped, Options{}, Counts{Saved: 1}, s)
	if log := expect(t, smsHeader+oldRescued, Options{}, Counts{Unsent: 1}, s); !strings.Contains(log, "--token") {
		t.Errorf("the remedy is not named in:\n%s", log)
	}
	response, err := http.Post(s.URL+tracesPath, "", bytes.NewReader(encode(report.Search{Keys: []report.Key{report.SenderKey("5045550100", "")}})))
	must(t, err)
	defer response.Body.Close()
	if answer, _ := io.ReadAll(response.Body); !bytes.HasPrefix(answer, []byte(`{"end"`)) {
		t.Errorf("a stranger is told %s", answer)
	}
}

func TestACopyOfAFileThatTheSecondReleaseImportedAddsNothing(t *testing.T) {
	s := newStation(t, "p0")
	first, _, _ := strings.Cut(secondSent, "\n")
	saveFormerly(t, first, s)
	resaved := strings.Join(strings.Split(strings.Replace(secondFile, "10:00:37", "10:00", 1), "\n")[:2], "\n")
	expect(t, resaved, Options{}, Counts{Repeated: 1}, s)
}

func TestEachFormerRowStandsForOneRowOfACopy(t *testing.T) {
	const header = "Time,Text,Phone\n"
	formerly := func(n int, second string) string {
		return fmt.Sprintf(`{"id":"row-%024d","reporter":"0477123456","time":"2027-01-15T10:00:%sZ","text":"Fire","contact":"0477123456"}`+"\n", n, second)
	}
	all := northAndSouth(t)
	saveFormerly(t, formerly(1, "10")+formerly(2, "40"), all...)
	copied := strings.Repeat("1/15/2027 10:00,Fire,477123456\n", 3)
	expect(t, header+copied, Options{}, Counts{Repeated: 2, Saved: 1}, all...)
	expect(t, header+copied, Options{}, Counts{Repeated: 3}, all...)
	expect(t, header+"1/15/2027 10:01,Fire,477123456\n1/15/2027 10:00,Gas,477123456", Options{}, Counts{Saved: 2}, all...)

	// The saved row is in the file as it was, so it cannot stand for its neighbour too.
	s := newStation(t, "p0")
	first, _, _ := strings.Cut(secondSent, "\n")
	saveFormerly(t, first, s)
	lines := strings.SplitAfter(secondFile, "\n")
	expect(t, lines[0]+strings.Replace(lines[1], "10:00:37", "10:00:00", 1)+lines[1], Options{}, Counts{Repeated: 1, Saved: 1}, s)
}
