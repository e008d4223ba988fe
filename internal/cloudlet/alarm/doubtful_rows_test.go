package alarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
	"crest/internal/step/feature/featuretest"
)

func TestOnlyANoOrAWithdrawalTakesACorrectedMessageOffTheList(t *testing.T) {
	text := featuretest.Doubtful()[0]
	for _, c := range []struct {
		reporter         string
		at               int
		byID, readBefore bool
	}{{"ana", 0, false, false}, {"ana", 0, false, true}, {"", 0, false, false}, {"ana", 1, false, false}, {"ana", 1, true, false}, {"ana", 1, true, true}} {
		synctest.Test(t, func(t *testing.T) {
			f := newSmallFleet(t, 1, 2).busy()
			seq := f.sites[0].saveOne(report.Report{Reporter: c.reporter, ID: "first", Text: text})
			if time.Sleep(time.Minute); c.readBefore {
				f.readDoubtful("", 5)
			}
			correction := report.Report{Reporter: c.reporter, CorrectsOrigin: must(f.sites[0].Log.Get(seq)).Report.Origin.ID, Text: "14 Oak Street"}
			if c.byID {
				correction.CorrectsOrigin, correction.CorrectsID = report.OriginID{}, "first"
			}
			seq = f.sites[c.at].saveOne(correction)
			time.Sleep(5 * time.Minute)
			f.readDoubtful("", 5)
			time.Sleep(time.Minute)
			rows, _ := f.readDoubtful("", 5)
			if len(rows) != 1 || rows[0].PleaChance == 0 || summary(rows) != "ope|14 Oak Street||2" {
				t.Fatalf("%+v: the list has %s", c, summary(rows))
			}
			f.sites[c.at].saveOne(report.Report{Reporter: c.reporter, Corrects: seq, Text: correction.Text, NoDanger: true})
			time.Sleep(5 * time.Minute)
			if rows, _ = f.readDoubtful("", 5); len(rows) != 1 || rows[0].PleaChance != 0 {
				t.Errorf("%+v: after a no, the list has %+v", c, rows)
			}
		})
	}
}

func TestAYesKeepsTheAddressThatItsSenderGaveMeanwhile(t *testing.T) {
	text := featuretest.Doubtful()[0]
	for between, want := range map[string]string{
		"15 Oak Street":                  "ope|15 Oak Street||3",
		"A tree is down at 45 Pine Road": "ope|||3, ope|45 Pine Road||1",
	} {
		d := newBoard(newBench(t))
		rows := d.saveEach(says("ana", text, ""), says("ana", between, ""), report.Report{Reporter: "ana", Corrects: 1, Text: text, Danger: true})
		if got := summary(rows); got != want {
			t.Errorf("%q leaves %s, not %s", between, got, want)
		}
	}
}

func TestATextedYesKeepsTheAddressThatWasTextedMeanwhile(t *testing.T) {
	asked := featuretest.Doubtful()[0]
	for _, address := range []string{"15 Oak Street", "we are at 15 Oak Street"} {
		said := []report.Report{texts(asked), texts(address), texts(asked + "\nyes")}
		for i := range said {
			said[i].Time = time.Now().Add(time.Duration(i-5) * time.Minute).Format(time.RFC3339)
		}
		said[2].Corrects, said[2].Danger = 1, true
		if got := summary(newBoard(newBench(t)).saveEach(said...)); got != "ope|15 Oak Street|+15045550142|3" {
			t.Errorf("%q leaves %s", address, got)
		}
	}
}

func TestAYesOfHoursLaterKeepsTheAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, text := newSmallFleet(t, 1, 1).busy(), featuretest.Doubtful()[0]
		for _, pause := range []time.Duration{20 * time.Minute, 2 * call.FollowFor} {
			seq := f.sites[0].saveOne(says(pause.String(), text, ""))
			time.Sleep(time.Minute)
			f.sites[0].saveOne(says(pause.String(), "15 Oak Street", ""))
			time.Sleep(pause)
			f.sites[0].saveOne(report.Report{Reporter: pause.String(), Corrects: seq, Text: text, Danger: true})
		}
		time.Sleep(10 * time.Minute)
		rows, _, err := f.hub.Page(calls.Query{States: []call.State{call.Open}, Limit: 9, History: 9})
		if err != nil || len(rows) != 2 || rows[0].Name != "15 Oak Street" || rows[1].Name != "15 Oak Street" {
			t.Error(summary(rows), err)
		}
	})
}

// The facts are given, so that the test holds whichever of these texts the reader takes for a call.
func TestNoPossiblePleaIsClosedWithAnotherHouseholds(t *testing.T) {
	const hers, mine = "grandma lives at 1 Ash Road and has no car", "I feel dizzy"
	for _, c := range []struct {
		reporter string
		texts    []string
		// rows has, for each row, its place and the numbers of the texts that it shows.
		rows string
	}{
		{"ana", []string{hers, mine}, "1 Ash Road: 0 1; : 0 1"},
		{"ana", []string{mine + " at 18 Oak Street", "my uncle has no car"}, "18 Oak Street: 0 1; : 0 1"},
		{"ana", []string{mine + " at 18 Oak Street", hers}, "18 Oak Street: 0; 1 Ash Road: 1"},
		{report.FormPrefix + "tablet", []string{mine, "I am scared"}, ": 0; : 1"},
		{"ana", []string{mine, "I am scared"}, ": 0; : 1"},
		{"ana", []string{mine, "I am scared", "18 Oak Street"}, ": 0 2; 18 Oak Street: 0 1 2"},
		{"ana", []string{hers, "she has no phone", "it is getting worse"}, "1 Ash Road: 0 1 2; : 0 1; : 0 2"},
		{call.TextPrefix + "ana", []string{mine, "I am scared", "18 Oak Street"}, "18 Oak Street: 0 1 2"},
		{call.TextPrefix + "ana", []string{mine, "my uncle has no car"}, ": 0; : 1"},
		{report.FormPrefix + "tablet", []string{mine, mine}, ": 0 1"},
	} {
		b := newBench(t)
		var sent []scene.Message
		for i, text := range c.texts {
			b.save(says(c.reporter, text, map[bool]string{true: "+15045550142"}[strings.HasPrefix(c.reporter, call.TextPrefix)]))
			r := b.alarm.reader()
			got := r.read(b.alarm.stamped(must(b.Log.Get(b.Log.Head()))))
			if got.Danger = false; !isBare(got) {
				got.PleaChance = 5
			}
			m := scene.Message{Producer: b.Producer, Call: r.callWith(got, &word{says: call.FollowUp, doubtful: true})}
			m.Received = m.Received.Add(time.Duration(i) * time.Minute)
			sent = append(sent, m)
		}
		var rows []string
		for _, row := range scene.Rows(sent, nil) {
			shown := row.Heading.Place + ":"
			for _, it := range row.History {
				shown += fmt.Sprint(" ", slices.IndexFunc(sent, func(m scene.Message) bool { return m.Key == it.Key }))
			}
			rows = append(rows, shown)
		}
		if want := strings.Split(c.rows, "; "); !slices.Equal(slices.Sorted(slices.Values(rows)), slices.Sorted(slices.Values(want))) {
			t.Errorf("%q of %s make the rows %q", c.texts, c.reporter, rows)
		}
	}
}
