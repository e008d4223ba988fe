package history

import "testing"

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
			DecisionsApart: []string{"closed"}, CallLists: []Reading[CallList]{{Value: CallList{Notes: []string{"closed"}}}},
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
