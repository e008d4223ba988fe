package history

import "testing"

func TestAWrongLastKnownEventIsCaught(t *testing.T) {
	was := Event{Rank: 1, ID: "E-1", Score: 9, Reporters: 3}
	for name, plant := range map[string]func(*Ranking){
		"sound":          nil,
		"another score":  func(r *Ranking) { r.LastKnown[0].Score++ },
		"an older epoch": func(r *Ranking) { r.LastKnown[0].Epoch-- },
		"ranked as well": func(r *Ranking) { r.Events = []Event{was} },
		"none missing":   func(r *Ranking) { r.Missing = nil },
	} {
		now := &Ranking{Edition: Edition{2, 1}, Missing: []Missing{{ID: "p0", Reason: "late"}}, LastKnown: []LastKnown{{was, 1, []string{"p0"}}}}
		if plant != nil {
			plant(now)
		}
		j := &judge{ledger: []entry{{Ranking: &Ranking{Edition: Edition{1, 1}, Producers: []Producer{{ID: "p0"}}, Events: []Event{was}}}, {Ranking: now}}}
		if j.checkLastKnown(); (len(j.verdict.Violations) > 0) != (plant != nil) {
			t.Errorf("%s: %v", name, j.verdict.Violations)
		}
	}
}

func TestAnEventThatVanishesWithItsCloudletIsCaught(t *testing.T) {
	was := Event{Rank: 1, ID: "E-1", Score: 9, Location: &Location{1, 1}}
	record := &Record{Settings: Settings{K: 2}, Scenes: []Scene{{"Alpha", *was.Location}}, Reports: []*Report{{Cloudlet: "p0"}}}
	j := &judge{Record: record, ledger: []entry{
		{Ranking: &Ranking{Edition: Edition{1, 1}, Producers: []Producer{{ID: "p0"}}, Events: []Event{was}}},
		{Ranking: &Ranking{Edition: Edition{2, 1}, Missing: []Missing{{ID: "p0", Reason: "late"}}}, regular: true},
	}}
	if j.checkLastKnown(); len(j.verdict.Violations) != 1 {
		t.Errorf("found %v", j.verdict.Violations)
	}
	// A carrier's copies may keep it ranked.
	j.ledger[1].Events, j.verdict = []Event{was}, Verdict{}
	if j.checkLastKnown(); len(j.verdict.Violations) != 0 {
		t.Errorf("while it is still ranked, found %v", j.verdict.Violations)
	}
}
