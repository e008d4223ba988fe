package alarm

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

func (f *smallFleet) writeAfter(pause time.Duration, cloudlet int, r report.Report) {
	time.Sleep(pause)
	must(0, f.sites[cloudlet].Log.SetClock(time.Now(), time.Now(), time.Millisecond)) // A log's clock does not follow virtual time.
	f.sites[cloudlet].saveOne(r)
}

// rows returns those of the calls that are not closed.
func (f *smallFleet) rows() []calls.Row {
	must(0, f.hub.CatchUp(f.Context(), time.Minute))
	rows, _, err := f.hub.Page(calls.Query{States: []call.State{call.Open, call.Acknowledged}, Limit: 1000, History: 1000})
	return must(rows, err)
}

// decide gives the only row a state.
func (f *smallFleet) decide(state call.State) {
	rows, _ := f.readDoubtful("", 1)
	must(0, f.hub.Decide(f.Context(), call.Decision{ID: append(rows, f.rows()...)[0].ID, State: state, By: "ops"}, time.Now()))
}

func (f *smallFleet) hasCommitted(text string) bool {
	for n := range f.journal.CallEntries() {
		for _, d := range must(f.journal.CallEntry(n + 1)).Deliveries {
			for _, c := range d.Calls {
				if c.Text == text {
					return true
				}
			}
		}
	}
	return false
}

func TestACallerIsFollowedAtEveryCloudletWhileTheirCallIsOpen(t *testing.T) {
	const address, phone = "12 Oak Street", "504 555 0142"
	plea, word := report.Report{Reporter: "ana", Text: "We are trapped", Contact: phone, Danger: true}, says("ana", address, "")
	const later = 4 * time.Hour
	for name, story := range map[string]func(f *smallFleet){
		"just within three hours": func(f *smallFleet) { f.writeAfter(call.FollowFor-time.Second, 1, word) },
		"at the same cloudlet":    func(f *smallFleet) { f.writeAfter(later, 0, word) },
		"after four hours":        func(f *smallFleet) { f.writeAfter(later, 1, word) },
		"by her contact":          func(f *smallFleet) { f.writeAfter(later, 1, says("a borrowed phone", address, phone)) },
		"after two days and a failover": func(f *smallFleet) {
			f.sites[0].cut()
			f.sites[1].cut()
			time.Sleep(48 * time.Hour)
			f.elect()
			f.writeAfter(0, 1, word)
		},
		"soon after a late closing": func(f *smallFleet) {
			time.Sleep(later)
			f.decide(call.Closed)
			f.writeAfter(time.Hour, 1, word)
		},
		"in a long cut, with a closing and two restarts": func(f *smallFleet) {
			s := f.sites[1]
			s.cut()
			f.writeAfter(later, 1, word)
			f.decide(call.Closed)
			f.writeAfter(30*time.Hour, 1, report.Report{Reporter: "ben", Text: "Help", Danger: true})
			s.restart()
			tap := newTap(f.Context(), s.alarm, call.Cursor{})
			for batch := (&call.Batch{}); batch.Through.Seq < 2; { // The cursor moves on, and no name arrives.
				batch = tap.next()
				must(f.journal.AddCalls(&call.Entry{At: time.Now(), Deliveries: []call.Delivery{{Producer: s.Producer, Batch: *batch}}}))
			}
			tap.session.stop()
			s.restart()
			f.link(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newSmallFleet(t, 0, 2)
				f.writeAfter(0, 0, plea)
				story(f)
				if time.Sleep(10 * time.Minute); f.texts()[address] == "" {
					t.Error("her address is in no open row")
				}
			})
		})
	}
}

func TestNothingTravelsOfACallerElsewhereWhoseCallWasClosedLongAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 0, 2)
		f.writeAfter(0, 0, says("ana", trapped, ""))
		time.Sleep(time.Minute)
		f.decide(call.Closed)
		f.writeAfter(4*time.Hour, 1, says("ana", "good morning", ""))
		if time.Sleep(10 * time.Minute); f.hasCommitted("good morning") {
			t.Error("her greeting has travelled")
		}
	})
}

// Ana's call waits behind a cut while she writes elsewhere, and the leader changes before it comes.
func TestACallThatComesLateFindsItsSendersWordsAndCostsNoOtherCloudletAByte(t *testing.T) {
	for _, pause := range []time.Duration{time.Minute, 4 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newSmallFleet(t, 0, 3)
			f.sites[0].cut()
			f.writeAfter(0, 0, says("ana", trapped, ""))
			f.writeAfter(pause, 1, says("ana", "12 Oak Street", ""))
			for n := range 300 {
				f.writeAfter(0, 1+n%2, says(fmt.Sprint("bystander-", n), "good morning", ""))
			}
			time.Sleep(time.Hour)
			f.elect()
			time.Sleep(10 * time.Minute)
			if got := summary(f.rows()); got != "ope|12 Oak Street||2" || len(f.sites[2].alarm.visitors.byKey) > 0 {
				t.Errorf("after %v the rows are %s, and another cloudlet has heard of %v", pause, got, f.sites[2].alarm.visitors.byKey)
			}
		})
	}
}
