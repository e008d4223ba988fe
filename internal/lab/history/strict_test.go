package history

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// withHubs gives the record three hubs, of which h0 leads, and kills each one named for a second.
func withHubs(r *Record, killedAt map[string]float64) {
	r.Hubs, r.Leaders = []string{"h0", "h1", "h2"}, []Reading[string]{{At: at(0), Value: "h0"}}
	for _, hub := range r.Hubs[1:] {
		r.Holdings = append(r.Holdings, Reading[Holding]{hub, at(86), r.Holdings[0].Value})
		for _, l := range r.Lookups[:len(r.Scenes)] {
			r.Lookups = append(r.Lookups, Reading[Lookup]{hub, l.At, l.Value})
		}
	}
	for hub, second := range killedAt {
		r.Faults = append(r.Faults, Fault{Kind: "hub-kill", Nodes: []string{hub}, From: at(second), To: at(second + 1)})
	}
}

func TestOnlyAFaultThatMattersExcuses(t *testing.T) {
	type kills = map[string]float64
	late := func(k kills) func(*Record) {
		return func(r *Record) { r.Rankings[partialAt].At = at(61); withHubs(r, k) }
	}
	leftOut := func(k kills) func(*Record) { return func(r *Record) { r.Faults = nil; withHubs(r, k) } }
	unrevised := func(k kills) func(*Record) { return func(r *Record) { r.Faults[0].To = at(51); withHubs(r, k) } }
	hidesBeta := func(u Unresolved) func(*Record) {
		return func(r *Record) {
			u.Score = ranked(r, 2).Events[1].Score
			ranked(r, 2).Events, ranked(r, 2).Unresolved = ranked(r, 2).Events[:1], []Unresolved{u}
		}
	}
	rejects := func(refused Rejection) func(*Record) {
		return func(r *Record) { r.Rejections = []Reading[Rejection]{{"h0", at(30), refused}} }
	}
	forgets := func(times int) func(*Record) {
		return func(r *Record) {
			r.Faults = append(r.Faults, Fault{Kind: "mirrored-empty", Nodes: []string{"a"}, From: at(11), To: at(12)})
			for epoch := range epochs {
				ranked(r, epoch).Moved, r.Steps[epoch].Value.Producers[0].RemembersFrom = []Move{}, 1+min(epoch, times)
			}
		}
	}
	for name, c := range map[string]struct {
		breaks Promise
		words  string
		doctor func(*Record)
	}{
		"late, after two hubs failed in turn":    {OnTime, "first read", late(kills{"h1": 32, "h2": 45})},
		"late, after two hubs failed together":   {"", "", late(kills{"h1": 44, "h2": 45})},
		"left out, after a follower failed":      {Rejoins, "lacks b", leftOut(kills{"h1": 52})},
		"left out, after the leader failed":      {"", "", leftOut(kills{"h0": 52})},
		"left out, after both followers failed":  {"", "", leftOut(kills{"h1": 52, "h2": 52})},
		"unrevised, after a follower failed":     {Revised, "still lacks", unrevised(kills{"h1": 60})},
		"unrevised, after the leader failed":     {"", "", unrevised(kills{"h0": 60})},
		"unresolved under the event's name":      {"", "", hidesBeta(Unresolved{Name: "beta"})},
		"unresolved under another name":          {Exact, "leaves out Beta", hidesBeta(Unresolved{Name: "gamma"})},
		"unresolved anywhere":                    {"", "", hidesBeta(Unresolved{})},
		"a ruling is refused":                    {Ruled, "refused", rejects(Rejection{Path: "/v1/rulings", Status: 400, Retried: true})},
		"a sound hub does not know a call":       {Called, "refused", rejects(Rejection{Path: "/v1/calls/C-a-1", Status: 404})},
		"a call has changed since it was read":   {"", "", rejects(Rejection{Path: "/v1/calls", Status: 409})},
		"one lost disk, and one forgetting":      {"", "", forgets(1)},
		"one lost disk, and a second forgetting": {IDs, "has forgotten", forgets(2)},
		"a fault's own check fails":              {Recovers, "is counted", func(r *Record) { r.Faults[0].Failure = "b is counted" }},
		"a list of calls fails":                  {Called, "cannot list", func(r *Record) { r.CallLists = []Reading[CallList]{{"h0", at(90), CallList{Failure: "500"}}} }},
		"reports count nowhere": {Saved, "not all faded", func(r *Record) {
			r.Steps[partialAt].Value.Carried = []Carried{{First: "b:1:1", Count: 1}}
		}},
		"reports count where nobody carried them": {Saved, "nobody carried", func(r *Record) {
			r.Steps[partialAt].Value.Carried = []Carried{{First: "b:1:1", Count: 1, CountedBy: "a"}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			// Only Beta is then at stake for the second place.
			for _, report := range r.Reports {
				if report.Scene == 2 {
					report.Reporter = "the same"
				}
			}
			c.doctor(r)
			wantViolation(t, r, c.breaks, c.words)
		})
	}
}

func TestARankingFromBeforeTheBackupMustOutlastTheRestore(t *testing.T) {
	r := sound()
	r.Restores = []Restore{{Backup: at(82), At: at(83)}}
	r.Calm, r.Holdings[0].Value.Steps = at(84), epochs-1
	wantViolation(t, r, Fixed, "clients had read")
}

func TestACheckThatJudgedNothingIsNoPass(t *testing.T) {
	r := sound()
	if v := Judge(r); v.Timed == 0 || v.Present == 0 || slices.Contains(v.Unjudged(r), Exact) || !slices.Contains(v.Unjudged(r), Called) || v.Err(r) == nil {
		t.Errorf("without calls, it judged %v", v.Judged())
	}
	r.Faults = append(r.Faults, Fault{Kind: "hub-crash-loop", Nodes: r.Hubs, From: at(0), To: at(85)})
	if idle := Judge(r).Unjudged(r); !slices.Contains(idle, OnTime) || !slices.Contains(idle, Rejoins) || !slices.Contains(idle, Revised) {
		t.Errorf("with every epoch excused, only %v are unjudged", idle)
	}
	r = sound()
	r.Slack = 5 * time.Minute
	if v := Judge(r); v.Timed+v.Present+v.Stragglers > 0 {
		t.Errorf("with a slack that outlasts the run, it judged %v", v.Judged())
	}
}

func TestAnUnfinishedOrSuspendedRunHasNoVerdict(t *testing.T) {
	for _, spoil := range []func(*Record){func(r *Record) { r.Interrupted = true }, func(r *Record) { r.Jump = 12 * time.Second }} {
		r := sound()
		spoil(r)
		if err := Judge(r).Err(r); err == nil || !strings.Contains(err.Error(), "no verdict") {
			t.Errorf("got %v", err)
		}
	}
}

func TestARestoreMayTakeOnlyARulingThatWasConfirmedAfterTheBackupBegan(t *testing.T) {
	for confirmed, owed := range map[float64]int{81.95: 1, 82.3: 0} {
		r := sound()
		r.Restores = []Restore{{Backup: at(82), At: at(83)}}
		r.Rulings, r.Confirmed = []Ruling{{Seq: 1, Note: "first", At: at(81.9)}}, map[string]time.Time{"first": at(confirmed)}
		if kept := r.surviving().Rulings; len(kept) != owed {
			t.Errorf("confirmed at second %v, the rulings that must hold are %v", confirmed, kept)
		}
	}
}
