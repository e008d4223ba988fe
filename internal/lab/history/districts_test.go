package history

import (
	"slices"
	"testing"
)

// withDistricts gives a sound record two districts of one place each: Alpha's, and Beta's and Gamma's.
func withDistricts() *Record {
	r := sound()
	r.Districts, r.DistrictK = []District{{ID: "near", NorthEast: Location{1.5, 1.5}}, {ID: "far", SouthWest: Location{1.5, 1.5}, NorthEast: Location{4, 4}}}, 1
	r.Natures = slices.Repeat([]Nature{{Pinned: true}}, len(r.Scenes))
	for i := range r.Rankings {
		whole := &r.Rankings[i].Value
		for n, d := range r.Districts {
			whole.Events[n].District = d.ID
			own := *whole
			own.District, own.Districts, own.Events = d.ID, nil, []Event{whole.Events[n]}
			own.Events[0].Rank = 1
			whole.Districts = append(whole.Districts, own)
		}
	}
	return r
}

func TestAWrongDistrictRankingIsCaught(t *testing.T) {
	if v := Judge(withDistricts()); len(v.Violations) > 0 || v.Districts != 2*epochs {
		t.Fatalf("a sound record has %d districts' rankings, and %v", v.Districts, v.Violations)
	}
	for name, c := range map[string]struct {
		breaks Promise
		words  string
		doctor func(whole, far *Ranking)
	}{
		"another score":          {Exact, "in far", func(_, far *Ranking) { far.Events[0].Score++ }},
		"it is empty":            {Exact, "leaves out Beta", func(_, far *Ranking) { far.Events = nil }},
		"its neighbour's event":  {Exact, "gives its home", func(whole, far *Ranking) { far.Events = whole.Districts[0].Events }},
		"another ID":             {IDs, "no longer knows", func(_, far *Ranking) { far.Events[0].ID = "E-9" }},
		"it passes for complete": {Partial, "says complete", func(_, far *Ranking) { far.Complete, far.Missing = true, nil }},
		"other cuts":             {Fixed, "with the cuts", func(_, far *Ranking) { far.Producers = []Producer{{ID: "a", Cut: 1}} }},
		"it is not published":    {Fixed, "1 districts of 2", func(whole, _ *Ranking) { whole.Districts = whole.Districts[:1] }},
		"the younger of a tie": {Exact, "leaves out Beta", func(_, far *Ranking) {
			far.Events[0].ID, far.Events[0].Location = "E-3", &Location{3, 3}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := withDistricts()
			whole := &r.Rankings[partialAt].Value
			c.doctor(whole, &whole.Districts[1])
			wantViolation(t, r, c.breaks, c.words)
		})
	}
}
