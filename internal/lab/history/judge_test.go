package history

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func ranked(r *Record, epoch int) *Ranking { return &r.Rankings[epoch].Value }

func retry(r *Record, a Attempt) {
	a.Sent, a.Done, a.Producer = at(80), at(80.1), "a"
	r.Reports[0].Attempts = append(r.Reports[0].Attempts, a)
}

// sendFormTwice gives a's second report the first one's seq too, by an attempt that got no answer.
func sendFormTwice(r *Record, photo bool, seconds float64) {
	r.Reports = r.Reports[1:]
	form := r.Reports[0]
	form.Form, form.Photo, form.Attempts = true, photo, append(form.Attempts, Attempt{Sent: at(seconds), Done: at(seconds + 0.1)})
}

// recut changes a's cut in one ranking and its step.
func recut(r *Record, epoch int, cut uint64) {
	ranked(r, epoch).Producers[0].Cut, r.Steps[epoch].Value.Producers[0].Cut = cut, cut
}

// announce puts a change in the last ranking, and in /v1/changes.
func announce(r *Record, c Change) {
	c.Seq = uint64(len(r.Changes) + 1)
	last := ranked(r, epochs-1)
	last.Changes, r.Changes = append(last.Changes, c), append(r.Changes, Reading[Change]{"h0", at(86), c})
}

// mergeLeaders rules Alpha and Beta one event in the last epoch, which lets Gamma in.
func mergeLeaders(r *Record) {
	ruling := Ruling{Seq: 1, FromEpoch: firstEpoch + epochs - 1, Action: Merge, Events: []string{"E-1", "E-2"}}
	r.Rulings, r.Steps[epochs-1].Value.Rulings = []Ruling{ruling}, []Ruling{ruling}
	events := ranked(r, epochs-1).Events
	events[0].Score, events[0].Reporters = 14*3*2, 14*2*2
	events[1].ID, events[1].Location = "E-3", &r.Scenes[2].Location
	r.Lookups[1].Value.MergedInto = "E-1"
}

// rollBack starts b again in the last epoch, on a log that holds its first reports.
func rollBack(r *Record, shared uint64) {
	r.Forks = []Fork{{Cloudlet: "b", Log: 1, Shared: shared, At: at(71.5)}}
	for _, report := range r.Reports {
		if report.Cloudlet == "b" && report.Attempts[0].Seq > shared && report.Attempts[0].Sent.After(at(70)) {
			report.Log = 1
		}
	}
}

// clone starts an empty copy of a cloudlet beside it.
func clone(r *Record, id string, seconds float64) {
	r.Forks = []Fork{{Cloudlet: id, Log: 1, At: at(seconds), Clone: true}}
	r.Faults = append(r.Faults, Fault{Kind: CloneFault, Nodes: []string{id}, From: at(seconds), To: at(seconds + 11)})
}

// ban shuts something out between two times, each to within a second.
func ban(r *Record, kind, subject string, from, to float64) {
	r.Bans = append(r.Bans, Ban{kind, subject, Span{at(from), at(from + 1)}, Span{at(to), at(to + 1)}})
}

// ask probes, at second 30, something that is banned from 20 to 40.
func ask(r *Record, kind string, asOf float64, served bool) {
	ban(r, kind, "x", 20, 40)
	r.Probes = []Reading[Probe]{{"h0", at(30), Probe{Kind: kind, Subject: "x", AsOf: at(asOf), Served: served}}}
}

// leaveOut takes b out of the fleet of the epoch for which it is cut off.
func leaveOut(r *Record) {
	ranked(r, partialAt).Complete, ranked(r, partialAt).Missing, r.Formats = true, nil, nil
}

// show gives Alpha the photo of a report.
func show(r *Record, report string) {
	r.Showings = []Reading[Showing]{{"h0", at(32), Showing{ranked(r, 1).Edition, "E-1", "url", report, true}}}
}

// enlarge answers for the full-size photo of Alpha's preview.
func enlarge(r *Record, status int, report string) {
	show(r, "a1")
	r.Originals = []Reading[Original]{{"h0", at(86), Original{"url", status, report}}}
}

// closeLeader closes Alpha as the last epoch begins, and gives it the ranking of its 16 new reporters.
func closeLeader(r *Record, action string, seconds float64) {
	ruling := Ruling{Seq: 1, At: at(seconds), FromEpoch: firstEpoch + epochs - 1, Action: action, Events: []string{"E-1"}}
	r.Rulings, r.Steps[epochs-1].Value.Rulings = []Ruling{ruling}, []Ruling{ruling}
	events := ranked(r, epochs-1).Events
	events[0].Score, events[0].Reporters = 8*2*2, 8*2
	events[0], events[1] = events[1], events[0]
	events[0].Rank, events[1].Rank = 1, 2
	r.Settings.K = 3
	for i := range r.Rankings {
		list := &ranked(r, i).Events
		gamma := (*list)[slices.IndexFunc(*list, func(e Event) bool { return e.ID == "E-2" })]
		gamma.ID, gamma.Rank, gamma.Location = "E-3", 3, &r.Scenes[2].Location
		*list = append(*list, gamma)
	}
	r.Formats, events = nil, ranked(r, epochs-1).Events
	events[1], events[2] = events[2], events[1]
	events[1].Rank, events[2].Rank = 2, 3
	announce(r, Change{Type: "ruling", Ruling: 1})
}

func reopen(r *Record) { announce(r, Change{Type: "ruling", Ruling: 1, Note: "reported again"}) }

// deny makes the last report at a, which repeats a vote for Alpha, a denial.
func deny(r *Record) { r.Reports[len(r.Reports)-perEpoch-1].Denies = true }

// insertStep puts a step before the last one.
func insertStep(r *Record, step Step) {
	step.Index, r.Steps[epochs-1].Value.Index, r.Holdings[0].Value.Steps = epochs, epochs+1, epochs+1
	r.Steps = append(r.Steps, Reading[Step]{"h0", at(75), step})
}

// revise gives the partial epoch a revision with b.
func revise(r *Record, changes ...Change) {
	whole := *ranked(r, partialAt+1)
	whole.Edition, whole.EndsAt, whole.PublishedAt = Edition{firstEpoch + partialAt, 2}, ranked(r, partialAt).EndsAt, at(75)
	step := Step{Edition: whole.Edition}
	whole.Producers = nil
	for _, id := range r.Cloudlets {
		const cut = (partialAt + 1) * perEpoch
		whole.Producers = append(whole.Producers, Producer{ID: id, Cut: cut})
		step.Producers = append(step.Producers, Producer{ID: id, Cut: cut, Earlier: []uint64{cut - perEpoch, cut - 2*perEpoch}})
	}
	for _, c := range changes {
		c.Seq = 1
		whole.Changes, r.Changes = append(whole.Changes, c), append(r.Changes, Reading[Change]{"h0", at(76), c})
	}
	insertStep(r, step)
	r.Rankings = append(r.Rankings, Reading[Ranking]{"h0", at(76), whole})
}

// restore takes back the last ranking but one.
func restore(r *Record) {
	r.Restores = []Restore{{Backup: at(65), At: at(75)}}
	r.Steps[epochs-1].Value.Index--
}

const skipped = "7 rankings equal the centralized computation, but 1 could not be checked"

func TestDoctoredRecords(t *testing.T) {
	for name, c := range map[string]struct {
		breaks Promise
		doctor func(r *Record)
	}{
		"a retry is saved anew":        {Saved, func(r *Record) { retry(r, Attempt{Status: 201, Seq: 1}) }},
		"a retry gets another receipt": {Saved, func(r *Record) { retry(r, Attempt{Status: 200, Seq: 2}) }},
		"a conflict is accepted":       {Saved, func(r *Record) { retry(r, Attempt{Status: 200, Seq: 1, Altered: true}) }},
		"a good report is refused":     {Saved, func(r *Record) { retry(r, Attempt{Status: 409}) }},
		"a seq is given twice":         {Saved, func(r *Record) { r.Reports[1].Attempts[0].Seq = 1 }},
		"a seq belongs to nobody":      {Saved, func(r *Record) { r.Reports = r.Reports[1:] }},
		"a plain form is saved twice":  {Saved, func(r *Record) { sendFormTwice(r, false, 2) }},
		"a whole form is saved twice":  {Saved, func(r *Record) { sendFormTwice(r, true, 80) }},
		"data is lost for no cause":    {Saved, func(r *Record) { ranked(r, partialAt).Missing[0].Reason = DataLost }},

		"a score is one short":    {Exact, func(r *Record) { ranked(r, 2).Events[1].Score-- }},
		"a reporter counts twice": {Exact, func(r *Record) { ranked(r, 2).Events[0].Reporters++ }},
		"an event is left out":    {Exact, func(r *Record) { ranked(r, 2).Events = ranked(r, 2).Events[:1] }},
		"events are out of order": {Exact, func(r *Record) {
			e := ranked(r, 2).Events
			e[0], e[1] = e[1], e[0]
			e[0].Rank, e[1].Rank = 1, 2
		}},
		"the younger wins a tie": {Exact, func(r *Record) {
			e := &ranked(r, 2).Events[1]
			e.ID, e.Location = "E-3", &r.Scenes[2].Location
		}},
		"an event is invented":      {Exact, func(r *Record) { ranked(r, 2).Events[1].Location = &Location{9, 9} }},
		"verify skips for no cause": {Exact, func(r *Record) { r.Verification = &Verification{Said: skipped} }},
		"verify finds a difference": {Exact, func(r *Record) {
			rollBack(r, 7*perEpoch)
			r.Verification = &Verification{Said: "the rankings differ"}
		}},

		"a cut misses a report":      {Moment, func(r *Record) { recut(r, epochs-1, epochs*perEpoch-1) }},
		"a cut takes the next epoch": {Moment, func(r *Record) { recut(r, 2, 3*perEpoch+1) }},
		"a cut moves within ε": {Moment, func(r *Record) {
			r.Skew = time.Minute
			r.Steps[3].Value.Producers[0].Earlier[0]--
		}},
		"an epoch is misnumbered": {Moment, func(r *Record) { r.Settings.EpochMs++ }},

		"a partial ranking says complete":   {Partial, func(r *Record) { ranked(r, partialAt).Complete = true }},
		"a cloudlet is in neither list":     {Partial, func(r *Record) { ranked(r, partialAt).Missing = nil }},
		"the CSV says complete":             {Partial, func(r *Record) { r.Formats[0].Value.Complete = true }},
		"the CSV names nobody":              {Partial, func(r *Record) { r.Formats[0].Value.Missing = nil }},
		"a retired cloudlet is named":       {Partial, func(r *Record) { ban(r, Retired, "b", 45, 55) }},
		"an enrolled cloudlet is not named": {Partial, func(r *Record) { ban(r, Retired, "b", 41, 47); leaveOut(r) }},
		"a rolled-back log is counted":      {Lost, func(r *Record) { rollBack(r, 7*perEpoch-1) }},
		"a cloned cloudlet is counted":      {Lost, func(r *Record) { clone(r, "a", 69) }},
		"a clone is forgotten in a restart": {Lost, func(r *Record) {
			clone(r, "a", 61)
			r.Faults = append(r.Faults, Fault{Kind: "hub-kill", Nodes: r.Hubs, From: at(73), To: at(74)})
		}},

		"an ID changes unannounced": {IDs, func(r *Record) { ranked(r, 2).Events[0].ID = "E-3" }},
		"an ID is reused": {IDs, func(r *Record) {
			ranked(r, epochs-1).Events[1].Location = &r.Scenes[2].Location
		}},
		"an ID is forgotten":          {IDs, func(r *Record) { r.Lookups = r.Lookups[1:] }},
		"a merge is not announced":    {IDs, mergeLeaders},
		"an announcement is unlisted": {IDs, func(r *Record) { announce(r, Change{Type: "rules"}); r.Changes = nil }},

		"two hubs differ": {Fixed, func(r *Record) {
			other := Reading[Ranking]{"h1", at(86), *ranked(r, 2)}
			other.Value.PublishedAt = at(32)
			r.Rankings = append(r.Rankings, other)
		}},
		"a stream has another ranking": {Fixed, func(r *Record) {
			r.Streamed = slices.Clone(r.Rankings)
			r.Streamed[partialAt].Value.Complete = true
		}},
		"a stream goes back": {Fixed, func(r *Record) { r.Streamed = append(slices.Clone(r.Rankings), r.Rankings[0]) }},
		"a stream is stuck":  {Fixed, func(r *Record) { r.Pulses = []Reading[Edition]{{"h0", at(24), ranked(r, 0).Edition}} }},
		"a hub goes back":    {Fixed, func(r *Record) { r.Latest = append(r.Latest, r.Latest[0]) }},
		"a hub that has replaced another goes back": {Fixed, func(r *Record) {
			r.Latest = append(r.Latest, r.Latest[0])
			for _, latest := range r.Latest {
				r.Servers = append(r.Servers, Reading[string]{latest.Hub, latest.At, "h3"})
			}
		}},
		"a hub forgets its steps": {Fixed, func(r *Record) { r.Holdings[0].Value.Steps = 2 }},
		"a cut-off hub publishes": {Fixed, func(r *Record) {
			r.Faults = append(r.Faults, Fault{Kind: Isolate, Nodes: r.Hubs, From: at(15), To: at(25)})
		}},
		"the CSV has another score":  {Fixed, func(r *Record) { r.Formats[0].Value.Events[0] = "E-1 1" }},
		"a confirmed ruling is lost": {Ruled, func(r *Record) { r.Rulings = []Ruling{{Seq: 1, FromEpoch: firstEpoch + 3, Action: Mute}} }},
		"a resolved event is ranked unannounced": {Ruled, func(r *Record) {
			for _, epoch := range []int{epochs - 2, epochs - 1} {
				r.Steps[epoch].Value.Rulings = []Ruling{{Seq: 1, FromEpoch: firstEpoch + epochs - 2, Action: Resolve, Events: []string{"E-1"}}}
			}
			announce(r, Change{Epoch: firstEpoch + epochs - 1, Type: "ruling", Ruling: 1, Note: "no longer holds"})
		}},

		"a closed event returns unannounced":     {Ruled, func(r *Record) { closeLeader(r, Resolve, 70.5) }},
		"a closed event returns with nobody new": {Ruled, func(r *Record) { closeLeader(r, Resolve, 79); reopen(r) }},
		"a false event returns with too few":     {Ruled, func(r *Record) { closeLeader(r, MarkFalse, 70.5); reopen(r) }},
		"a ruling holds again, its event ranked": {Ruled, func(r *Record) {
			closeLeader(r, Resolve, 70.5)
			reopen(r)
			announce(r, Change{Type: "ruling", Ruling: 1, Note: "holds again"})
		}},
		"a merge lapses": {Ruled, func(r *Record) { mergeLeaders(r); reopen(r) }},
		"a resolved event stays hidden": {Ruled, func(r *Record) {
			closeLeader(r, Resolve, 70.5)
			ranked(r, epochs-1).Events = ranked(r, epochs-1).Events[:2]
		}},
		"a ruling reaches back": {Exact, func(r *Record) {
			mergeLeaders(r)
			r.Steps[epochs-1].Value.Rulings[0].FromEpoch++
		}},
		"a denial counts":            {Exact, deny},
		"a restore is not announced": {IDs, restore},
		"reports are never counted": {Counted, func(r *Record) {
			r.Steps[partialAt+1].Value.Producers, ranked(r, partialAt+1).Producers = r.Steps[partialAt+1].Value.Producers[:1], ranked(r, partialAt+1).Producers[:1]
		}},
		"a late event is not announced": {Counted, func(r *Record) { revise(r); ranked(r, partialAt).Events = ranked(r, partialAt).Events[:1] }},
		"an event is late that was not": {Counted, func(r *Record) { revise(r, Change{Type: "late", To: []string{"E-2"}}) }},
		"a text is of another event": {Pictured, func(r *Record) {
			r.Quotes = []Reading[Quote]{{"h0", at(32), Quote{ranked(r, 2).Edition, "E-1", "Fire at Beta"}}}
		}},

		"a revoked key is counted":          {ShutOut, func(r *Record) { ban(r, Revoked, "a", 45, 55) }},
		"a revoked token works":             {ShutOut, func(r *Record) { ask(r, Token, 29, true) }},
		"a hidden photo is served":          {ShutOut, func(r *Record) { ask(r, Hidden, 29, true) }},
		"a good token is refused":           {ShutOut, func(r *Record) { ask(r, Token, 29, false); r.Bans = nil }},
		"a photo is of another event":       {Pictured, func(r *Record) { show(r, "a9") }},
		"a photo vanishes":                  {Pictured, func(r *Record) { show(r, "a1"); r.Showings[0].Value.Final = false }},
		"a full-size photo is another":      {Pictured, func(r *Record) { enlarge(r, 200, "a2") }},
		"a full-size photo is forgotten":    {Pictured, func(r *Record) { enlarge(r, 404, "") }},
		"a full-size photo fails":           {Pictured, func(r *Record) { enlarge(r, 502, "") }},
		"a photo has left the window":       {Pictured, func(r *Record) { show(r, "a1"); r.Showings[0].Value.Epoch++ }},
		"a photo is of no report":           {Pictured, func(r *Record) { show(r, "") }},
		"a photo is of an uncounted report": {Pictured, func(r *Record) { show(r, "a1"); r.Reports[0].Attempts[0].Seq = 999 }},

		"a budget is one byte over, across an epoch's end": {Budget, func(r *Record) { r.Traffic[0].Down[49], r.Traffic[0].Down[50] = 6000, 6001 }},
		"a node panics": {Alive, func(r *Record) { r.Crashes = []Crash{{Words: "panic"}} }},

		"a ranking is held up": {OnTime, func(r *Record) { r.Rankings[partialAt].At = at(56) }},
		"the last ranking is held up": {OnTime, func(r *Record) {
			r.Watched, ranked(r, epochs-1).PublishedAt, r.Rankings[epochs-1].At = at(81), at(86), at(87)
		}},
		"a healthy cloudlet is left out": {Rejoins, func(r *Record) { r.Faults = nil }},
		"a straggler brings no revision": {Revised, func(r *Record) { r.Faults[0].To = at(51) }},
		"an epoch is never published": {Recovers, func(r *Record) {
			r.Rankings, r.Steps = slices.Delete(r.Rankings, 6, 7), slices.Delete(r.Steps, 6, 7)
			r.Steps[6].Value.Index--
		}},
		"nothing is complete after faults": {Recovers, func(r *Record) { r.Calm = at(82) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			c.doctor(r)
			found := Judge(r).Violations
			if !slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == c.breaks }) {
				t.Errorf("want a violation of %q, got %v", c.breaks, found)
			}
		})
	}
}

func TestSoundRecords(t *testing.T) {
	for name, c := range map[string]struct {
		skipped int
		change  func(r *Record)
	}{
		"as it is":                          {0, func(*Record) {}},
		"a retry and a conflict":            {0, func(r *Record) { retry(r, Attempt{Status: 200, Seq: 1}); retry(r, Attempt{Status: 409, Altered: true}) }},
		"a report timed out, and was saved": {2, func(r *Record) { r.Reports[0].Attempts[0].Status = 0 }},
		"a report timed out, and was not saved": {0, func(r *Record) {
			r.Reports = append(r.Reports, &Report{Cloudlet: "a", ID: "unsaved", Attempts: []Attempt{{Sent: at(3), Done: at(5)}}})
		}},
		"an announced merge": {0, func(r *Record) {
			mergeLeaders(r)
			announce(r, Change{Type: "merge", From: []string{"E-1", "E-2"}, To: []string{"E-1"}, Ruling: 1})
		}},
		"a form breaks off in its photo": {0, func(r *Record) { sendFormTwice(r, true, 2) }},
		"a learning step":                {0, func(r *Record) { insertStep(r, Step{Type: "learn", Edition: Edition{Epoch: firstEpoch + epochs - 1}}) }},
		"a revision":                     {-1, func(r *Record) { revise(r) }},
		"a resolved event returns":       {0, func(r *Record) { closeLeader(r, Resolve, 70.5); reopen(r) }},
		"a denial withdraws its vote": {0, func(r *Record) {
			deny(r)
			e := &ranked(r, epochs-1).Events[0]
			e.Score, e.Reporters, e.Disputed = e.Score-2, e.Reporters-1, 1
		}},
		"an announced restore": {1, func(r *Record) { restore(r); announce(r, Change{Type: "restore"}) }},
		"a text of the event": {0, func(r *Record) {
			r.Quotes = []Reading[Quote]{{"h0", at(32), Quote{ranked(r, 2).Edition, "E-1", "Fire at Alpha"}}}
		}},
		"a retired cloudlet is left out":      {0, func(r *Record) { ban(r, Retired, "b", 45, 55); leaveOut(r) }},
		"a retirement at the cut":             {0, func(r *Record) { ban(r, Retired, "b", 49.5, 55) }},
		"a revoked cloudlet is missing":       {0, func(r *Record) { ban(r, Revoked, "b", 45, 55) }},
		"a cut-off hub takes a revoked token": {0, func(r *Record) { ask(r, Token, 19, true) }},
		"its full-size photo":                 {0, func(r *Record) { enlarge(r, 200, "a1") }},
		"a new hub is behind the one that it replaces": {0, func(r *Record) {
			r.Latest = append(r.Latest, Reading[Edition]{"h0", at(999), r.Latest[0].Value})
			r.Servers = []Reading[string]{{"h0", at(999), "h3"}}
		}},
		"a stream that keeps up":                {0, func(r *Record) { r.Streamed, r.Pulses = r.Rankings, r.Latest }},
		"verify skips a replaced log":           {0, func(r *Record) { rollBack(r, 7*perEpoch); r.Verification = &Verification{Said: skipped} }},
		"a ranking comes after the polling":     {0, func(r *Record) { r.Watched, r.Rankings[epochs-1].At = at(80.5), at(87) }},
		"a photo of the event":                  {0, func(r *Record) { show(r, "a1") }},
		"a rollback that loses nothing counted": {0, func(r *Record) { rollBack(r, 7*perEpoch) }},
		"a clone too new to be noticed":         {0, func(r *Record) { clone(r, "a", 71) }},
		"a clone of a cloudlet that is cut off": {0, func(r *Record) { clone(r, "b", 50) }},
		"a clone whose loss is accepted":        {0, func(r *Record) { clone(r, "a", 61); r.Accepts = []Accept{{"a", at(73)}} }},
		"a straggler's loss is accepted":        {0, func(r *Record) { r.Faults[0].To, r.Accepts = at(51), []Accept{{"b", at(55)}} }},
	} {
		t.Run(name, func(t *testing.T) {
			r, path := sound(), filepath.Join(t.TempDir(), "record.json")
			c.change(r)
			if err := r.Write(path); err != nil {
				t.Fatal(err)
			}
			r, err := Read(path)
			if err != nil {
				t.Fatal(err)
			}
			if v := Judge(r); len(v.Violations) > 0 || v.Recomputed != epochs-c.skipped {
				t.Errorf("recomputed %d rankings, want %d, and found %v", v.Recomputed, epochs-c.skipped, v.Violations)
			}
		})
	}
}

func TestJudgeSharesNoCodeWithTheProduct(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range strings.Fields(string(out)) {
		if strings.HasPrefix(name, "crest/") && name != "crest/internal/lab/history" {
			t.Errorf("the judge imports %s", name)
		}
	}
}
