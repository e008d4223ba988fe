package history

import "testing"

func TestScenesMustBeAViewOfTheRows(t *testing.T) {
	rows := map[string]CallStanding{"a": {State: "open"}, "b": {State: "acknowledged", Owner: "Boat 3"}, "c": {State: "closed"}}
	listing := func(scenes ...CallScene) Reading[CallList] {
		return Reading[CallList]{Value: CallList{Views: map[string]map[string]CallStanding{WholeList: rows}, Scenes: scenes}}
	}
	both := CallScene{"S-a", "Boat 3", []string{"a", "b"}}
	for name, c := range map[string]struct {
		list   Reading[CallList]
		broken int
	}{
		"the same":           {listing(both), 0},
		"grouped otherwise":  {listing(CallScene{"S-a", "", []string{"a"}}, CallScene{"S-b", "Boat 3", []string{"b"}}), 1},
		"without its owner":  {listing(CallScene{"S-a", "", []string{"a", "b"}}), 2},
		"a row is left out":  {listing(CallScene{"S-b", "Boat 3", []string{"b"}}), 2},
		"a closed row stays": {listing(both, CallScene{"S-c", "", []string{"c"}}), 2},
	} {
		j := &judge{}
		if j.checkScenes(c.list, listing(both)); len(j.verdict.Violations) != c.broken {
			t.Errorf("%s: %v", name, j.verdict.Violations)
		}
	}
}

func TestADangerMustOutlastACrewsReport(t *testing.T) {
	for _, c := range []struct {
		report string
		row    MissionRow
		broken int
	}{
		{"rescued", MissionRow{State: "closed", Owner: "Boat", Reported: true}, 0},
		{"rescued", MissionRow{State: "acknowledged", Owner: "Boat", Reported: true}, 1},
		{"rescued", MissionRow{State: "closed", Owner: "Boat"}, 1},
		{"rescued", MissionRow{State: "closed", Owner: "Boat", Reported: true, WroteAgain: true}, 1},
		{"rescued", MissionRow{State: "closed", Owner: "Boat", Reported: true, WroteAgain: true, Others: 1}, 0},
		{"rescued", MissionRow{State: "acknowledged", Owner: "Boat"}, 1},
		{"nobody-found", MissionRow{State: "open", Reported: true}, 0},
		{"nobody-found", MissionRow{State: "open", Owner: "Boat", Reported: true}, 1},
	} {
		j := &judge{whole: &Record{Missions: []Reading[Mission]{{Value: Mission{Crew: "Boat", Report: c.report, Rows: []MissionRow{c.row}}}}}}
		if j.checkMissions(); len(j.verdict.Violations) != c.broken {
			t.Errorf("%+v has the violations %v", c, j.verdict.Violations)
		}
	}
}
