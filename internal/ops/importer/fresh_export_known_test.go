package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

func TestACellThatAProgramChangesMakesNoNewCall(t *testing.T) {
	for mark, c := range map[string]struct{ columns, before, after string }{
		"edit-date-reopens-call":       {"Time,EditDate", "2020-01-09 09:00,1/9/2020 10:00:00 AM", "2020-01-09 09:00,1/9/2020 11:00:00 AM"},
		"rewritten-birth-date-doubles": {"DOB", "1941-03-05", "3/5/1941"},
	} {
		t.Run(mark, func(t *testing.T) {
			s, file := newStation(t, "p0"), "Phone,Message,Address,"+c.columns+"\n5045550101,We are trapped,100 Heron Drive,"
			expect(t, file+c.before, Options{}, Counts{Saved: 1}, s)
			counts, err := Import(t.Context(), strings.NewReader(file+c.after), Options{To: []Cloudlet{s.Cloudlet}, Log: &strings.Builder{}})
			must(t, err)
			var wrong error
			if counts.Saved > 0 {
				wrong = fmt.Errorf("a second export gives %+v", counts)
			}
			must(t, wrong)
		})
	}
}

func TestASurvivorsPositionIsAPin(t *testing.T) {
	got, _, err := preview(t, "Message,Address,Survivor Latitude,Survivor Longitude\nWe are trapped,Camp behind the old cannery,29.41,-89.77", Options{})
	must(t, err)
	var wrong error
	if got[0].Location == nil {
		wrong = errors.New("the row's only position is dropped")
	}
	must(t, wrong)
}

func TestAYesAmongOtherAnswersIsACall(t *testing.T) {
	got, _, err := preview(t, "Address,Notes,Boat needed\n10 Elm St,House is flooded,Yes\n12 Elm St,Fence down,No\n14 Elm St,Tree down,2\n16 Elm St,Roof leaks,Urgent", Options{})
	must(t, err)
	var wrong error
	if !isCall(&got[0]) {
		wrong = errors.New("the row that needs a boat is no call")
	}
	must(t, wrong)
}

func TestAnOldAllClearIsNotSentAfterAPleaAtAnotherCloudlet(t *testing.T) {
	const file = "Time,Phone,Message,Action\n2020-01-09 10:00,504-555-0111,We are trapped at 12 Elm St,%s\n2020-01-09 10:30,504-555-0111,We are safe now,\n"
	here, there := newStation(t, "p0"), newStation(t, "p1")
	expect(t, fmt.Sprintf(file, ""), Options{}, Counts{Saved: 2}, here)
	expect(t, "Time,Phone,Message\n2020-01-09 11:00,504-555-0111,We are trapped again", Options{}, Counts{Saved: 1}, there)
	_, _ = Import(t.Context(), strings.NewReader(fmt.Sprintf(file, "Passed to ops")), Options{To: []Cloudlet{here.Cloudlet}, Log: &strings.Builder{}}) // which names the note as not sent
	var wrong error
	if saved := here.reports(t); len(saved) > 2 && saved[len(saved)-1].Text == "We are safe now" {
		wrong = errors.New("the old all-clear is sent again after the later plea")
	}
	must(t, wrong)
}
