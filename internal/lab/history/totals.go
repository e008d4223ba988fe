package history

// Total is a kind's reports of trouble in the window, and how many of them are in ranked events.
type Total struct {
	Reports int `json:"reports"`
	Ranked  int `json:"ranked"`
	Closed  int `json:"closed,omitempty"`
}

// kinds are those of the scenes, in turn.
var kinds = []string{"fire", "gas", "rescue", "medical"}

// compareTotals counts each kind's reports. Those in ranked events must be at least
// one for each reporter there, and at most all that tell of those events.
func (j *judge) compareTotals(c *comparison, e entry, logs []*log, rules effects, totals map[int]*total) {
	if e.Totals == nil && !j.hasTotals() {
		return
	}
	ranked, reporters := map[int]bool{}, 0
	for _, event := range e.Events {
		reporters += event.Reporters
		for _, scene := range j.scenesOf(event, rules) {
			ranked[scene] = true
		}
	}
	want := map[string]Total{}
	for i, p := range e.step.Producers {
		for seq := p.Cut; p.value(seq) > 0; seq-- {
			s := logs[i].saved[seq]
			if s.follows == 0 && !s.Denies && !rules.muted[s.Reporter] && s.standsAt(p, rules.carried) {
				kind := kinds[s.Scene%len(kinds)]
				t := want[kind]
				if t.Reports++; ranked[rules.partOf(s.Report)] {
					t.Ranked++
				}
				want[kind] = t
			}
		}
	}
	for _, t := range totals {
		for _, m := range t.closed {
			kind := kinds[m.report.Scene%len(kinds)]
			want[kind] = Total{want[kind].Reports, want[kind].Ranked, want[kind].Closed + 1}
		}
	}
	right := len(e.Totals) == len(want)
	for kind, got := range e.Totals {
		right = right && got.Reports == want[kind].Reports && got.Ranked <= want[kind].Ranked
		right = right && got.Closed == want[kind].Closed
		reporters -= got.Ranked
	}
	if !right || reporters > 0 {
		c.fail(Exact, "%v has the totals %v, and the receipts give %v, of which the second figures are upper limits", e.Edition, e.Totals, want)
	}
}

// hasTotals is false for a release that gave none.
func (j *judge) hasTotals() bool {
	for _, e := range j.ledger {
		if e.Totals != nil {
			return true
		}
	}
	return false
}
