package history

import "testing"

func TestASitesBoatMustShowAtTheHubs(t *testing.T) {
	for _, c := range []struct {
		rescue Rescue
		broken int
	}{
		{Rescue{State: "acknowledged", Decisions: 2}, 0},
		{Rescue{State: "closed", Decisions: 2}, 1},
		{Rescue{State: "closed", Decisions: 3}, 0},
		{Rescue{State: "acknowledged", Decisions: 2, TwoBoats: true, Conflict: true}, 0},
		{Rescue{State: "acknowledged", Decisions: 2, TwoBoats: true}, 1},
	} {
		j := &judge{whole: &Record{Rescues: []Reading[Rescue]{{Value: c.rescue}}}}
		if j.checkRescues(); len(j.verdict.Violations) != c.broken {
			t.Errorf("%+v has the violations %v, want %d", c.rescue, j.verdict.Violations, c.broken)
		}
	}
}
