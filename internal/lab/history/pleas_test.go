package history

import "testing"

func TestAPossiblePleaNeedsOneRowWithItsSendersNextWord(t *testing.T) {
	plea, word := CallPast{Producer: "a", Seq: 1}, CallPast{Producer: "b", Seq: 1}
	wrote := func(text string) []*log {
		return []*log{{saved: map[uint64]saved{1: {Report: &Report{Reporter: "ana", Aside: text}}}}}
	}
	for name, c := range map[string]struct {
		rows   map[string][]CallPast
		broken bool
	}{
		"sound":          {map[string][]CallPast{"C-a-1": {word, plea}}, false},
		"no row":         {nil, true},
		"two rows":       {map[string][]CallPast{"C-a-1": {word, plea}, "C-b-1": {plea}}, true},
		"no word":        {map[string][]CallPast{"C-a-1": {plea}}, true},
		"the word apart": {map[string][]CallPast{"C-a-1": {plea}, "C-b-1": {word}}, true},
	} {
		j := &judge{Record: &Record{Calm: at(90)}, logs: map[string][]*log{"a": wrote(PossiblePlea), "b": wrote("Thank you")}}
		if j.checkPossiblePleas(Reading[CallList]{Value: CallList{Doubtful: c.rows}}); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: got %v, want broken = %t", name, j.verdict.Violations, c.broken)
		}
	}
}

func TestALateTickIsExcusedOnlyByAFaultOnItsWayOrTheLeastBudget(t *testing.T) {
	down := func(id string, until float64) []Fault {
		return []Fault{{Nodes: []string{id}, From: at(0), To: at(until)}}
	}
	for name, c := range map[string]struct {
		faults []Fault
		budget int64
		broken bool
	}{
		"all is well":      {nil, 50_000, true},
		"another is down":  {down("b", 100), 50_000, true},
		"long healed":      {down("a", 50), 50_000, true},
		"just healed":      {down("a", 90), 50_000, false},
		"a hub is down":    {down("h0", 100), 50_000, false},
		"the least budget": {nil, leastBudget, false},
	} {
		j := &judge{Record: &Record{
			Settings: Settings{EpochMs: 10_000}, Hubs: []string{"h0"}, Faults: c.faults,
			Traffic: []Traffic{{Cloudlet: "a", Budget: c.budget}}, Arrivals: []Arrival{{Cloudlet: "a", Seq: 1, Asked: at(100)}},
		}}
		if j.checkArrivals(); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: got %v, want broken = %t", name, j.verdict.Violations, c.broken)
		}
	}
}
