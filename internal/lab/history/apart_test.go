package history

import (
	"slices"
	"testing"
)

func TestAWrongProvisionalRankingOrAWrongWayHomeIsCaught(t *testing.T) {
	lead := Change{Seq: 1, Type: Merge, From: []string{"P-1-1", "E-1"}, To: []string{"E-1"}}
	for name, plant := range map[string]func(*judge){
		"sound":               nil,
		"unmarked":            func(j *judge) { j.Provisionals[0].Marked = false },
		"complete":            func(j *judge) { j.Provisionals[0].Complete = true },
		"another score":       func(j *judge) { j.Provisionals[0].Central.Events[0].Score++ },
		"not recomputed":      func(j *judge) { j.Provisionals[0].Central = nil },
		"another event's ID":  func(j *judge) { j.Provisionals[0].Events[0].ID, j.Provisionals[0].Central.Events[0].ID = "E-2", "E-2" },
		"announced twice":     func(j *judge) { j.announced = append(j.announced, lead) },
		"led astray":          func(j *judge) { j.named["E-1"] = 1 },
		"a lost decision":     func(j *judge) { j.CallLists[0].Value.Notes = nil },
		"a repeated decision": func(j *judge) { j.CallLists[0].Value.Repeated = []string{"closed"} },
	} {
		shown := func() Ranking { return Ranking{Events: []Event{{ID: "P-1-1", Score: 9, Location: &Location{1, 1}}}} }
		record := &Record{
			Scenes: []Scene{{"Alpha", Location{1, 1}}, {"Bravo", Location{2, 2}}}, Provisionals: []Provisional{{Node: "p0", Ranking: shown(), Marked: true, Central: new(shown())}},
			DecisionsApart: []DecisionApart{{Note: "closed"}}, CallLists: []Reading[CallList]{{Value: CallList{Notes: []string{"closed"}}}},
		}
		j := &judge{Record: record, whole: record, announced: []Change{lead}, named: map[string]int{"E-1": 0, "E-2": 1}}
		if plant != nil {
			plant(j)
		}
		if j.checkProvisional(); (len(j.verdict.Violations) > 0) != (plant != nil) {
			t.Errorf("%s: %v", name, j.verdict.Violations)
		}
	}
}

// ledHome has staff see Alpha as P-1-1, and the hubs lead that to E-1.
func ledHome() *Record {
	r := sound()
	shown := *ranked(r, 1)
	shown.Complete, shown.Events = false, slices.Clone(shown.Events)
	shown.Events[0].ID = "P-1-1"
	r.Provisionals = []Provisional{{Node: "a", Ranking: shown, Step: r.Steps[1].Value, Marked: true, Central: &shown}}
	announce(r, Change{Type: Merge, From: []string{"P-1-1", "E-1"}, To: []string{"E-1"}})
	r.Leads = append(r.Leads, Reading[Lookup]{"h0", at(86), Lookup{ID: "P-1-1", MergedInto: "E-1"}})
	return r
}

func TestAProvisionalIDThatLeadsNowhereIsCaught(t *testing.T) {
	if found := Judge(ledHome()).Violations; len(found) > 0 {
		t.Fatal(found)
	}
	for words, doctor := range map[string]func(*Record){
		"says where P-1-2 leads":  func(r *Record) { r.Provisionals[0].Events[0].ID = "P-1-2" },
		"cannot look it up":       func(r *Record) { r.Leads = nil },
		"the announcements say":   func(r *Record) { r.Leads[0].Value.MergedInto = "E-2" },
		"with the provisional ID": func(r *Record) { ranked(r, 1).Events[0].ID = "P-1-1" },
		"which is not in use": func(r *Record) {
			ranked(r, 1).Changes = []Change{{Type: Merge, From: []string{"E-1", "E-3"}, To: []string{"E-3"}}}
		},
	} {
		r := ledHome()
		doctor(r)
		wantViolation(t, r, IDs, words)
	}
}

func TestAProvisionalRankingIsRecountedThoughItsLogIsGone(t *testing.T) {
	for words, doctor := range map[string]func(*Provisional){
		"the receipts give": func(p *Provisional) { p.Events[1].Score++ },
		"leaves out Beta":   func(p *Provisional) { p.Events = p.Events[:1] },
	} {
		r := ledHome()
		r.Provisionals[0].LogIsGone = true
		doctor(&r.Provisionals[0])
		wantViolation(t, r, Exact, words)
	}
}

func TestAProvisionalMoveThatTheReplayLacksIsCaught(t *testing.T) {
	r := ledHome()
	r.Provisionals[0].Moved = []Move{{"E-2", "P-1-1", 3}}
	wantViolation(t, r, IDs, "has the moves")
}

func TestACallThatIsClosedInDoubtIsCaught(t *testing.T) {
	quarrel := []CallPast{{State: "closed", Note: "at the hubs"}, {State: "open", Note: "at the shelter"}, {Producer: "a", Seq: 1}}
	for name, c := range map[string]struct {
		state   string
		history []CallPast
		broken  bool
	}{
		"open":                   {"open", quarrel, false},
		"closed":                 {"closed", quarrel, true},
		"acknowledged by nobody": {"acknowledged", quarrel[2:], true},
		"closed again":           {"closed", append([]CallPast{{State: "closed", Note: "later"}}, quarrel...), false},
	} {
		r := sound()
		r.Quarrels = []Quarrel{{"at the shelter", "at the hubs", []string{"at the hubs"}}}
		r.CallLists = []Reading[CallList]{{"h0", at(90), CallList{States: map[string]string{"C-a-1": c.state}, Histories: map[string][]CallPast{"C-a-1": c.history}}}}
		if found := Judge(r).Violations; (len(found) > 0) != c.broken {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestADecisionMayBeLostOnlyWithADiskOrARestoreBeforeItCouldComeHome(t *testing.T) {
	emptied := func(node string, second float64) func(*Record) {
		return func(r *Record) {
			r.Faults = append(r.Faults, Fault{Nodes: []string{node}, From: at(second), To: at(second + 1), LosesDisk: true})
		}
	}
	restored := func(second float64) func(*Record) {
		return func(r *Record) { r.Restores = []Restore{{Backup: at(second), At: at(second + 1)}} }
	}
	for name, c := range map[string]struct {
		fault func(*Record)
		may   bool
	}{
		"emptied in the cut": {emptied("b", 55), true}, "emptied before": {emptied("b", 40), false}, "emptied long after": {emptied("b", 90), false},
		"another emptied": {emptied("a", 55), false}, "restored at the heal": {restored(60), true}, "restored before": {restored(40), false}, "restored long after": {restored(90), false},
	} {
		r := sound()
		if c.fault(r); (&judge{Record: r}).mayBeLost(DecisionApart{Node: "b", At: at(50)}) != c.may {
			t.Errorf("%s: it may be lost: %t", name, !c.may)
		}
		r.Homecomings = []Reading[string]{{"h0", at(51), "closed"}}
		if (&judge{Record: r}).mayBeLost(DecisionApart{Node: "b", Note: "closed", At: at(50)}) {
			t.Errorf("%s: a decision that had come home may be lost", name)
		}
	}
}

func TestACutOffNodeMayKeepAMergeThatARestoreTookBack(t *testing.T) {
	for _, merged := range [][]string{{"E-1", "E-2"}, {"E-1", "E-3"}} {
		r := ledHome()
		r.Provisionals[0].Events[0].ID = "E-2"
		r.Restores, r.Rulings = []Restore{{Backup: at(12), At: at(14)}}, []Ruling{{Seq: 1, At: at(13), Action: Merge, Events: merged}}
		j := rebuild(r)
		j.checkIDs()
		if j.checkProvisional(); (len(j.verdict.Violations) == 0) != slices.Contains(merged, "E-2") {
			t.Errorf("after a lost merge of %v: %v", merged, j.verdict.Violations)
		}
	}
}

func TestOnlyALostMergeExcusesACutOffNode(t *testing.T) {
	r := ledHome()
	r.Rulings = []Ruling{{Seq: 1, At: at(13), Action: Merge, Events: []string{"E-1", "E-2"}}}
	j := rebuild(r)
	if j.checkIDs(); j.mayHaveLostMerge("E-2", j.named["E-1"]) {
		t.Error("a merge is lost without a restore")
	}
}
