package history

import (
	"slices"
	"strings"
	"testing"
)

// withAnswer asks the last ranking for gas in a box that leaves Alpha out. That is Gamma alone, which it does not rank.
func withAnswer() (*Record, *Answer) {
	r := sound()
	r.Natures = []Nature{{"gas", true}, {"fire", true}, {"gas", true}}
	q := Query{Kind: "gas", Box: [4]float64{1.5, 1.5, 4, 4}, K: 3}
	a := Answer{Ranking: *ranked(r, epochs-1), Query: q, Asked: q}
	gamma := a.Events[1]
	gamma.Rank, gamma.ID, gamma.Location = 1, "Q-3fa2c1-1", &r.Scenes[2].Location
	a.Events, a.Producers = []Event{gamma}, slices.Clone(a.Producers)
	r.Queries, r.Answers = 1, []Reading[Answer]{{"h0", at(83), a}}
	return r, &r.Answers[0].Value
}

func TestAnAnswerIsHeldToItsQueryCutsAndIDs(t *testing.T) {
	loseB := func(a *Answer) {
		a.Producers, a.Missing, a.Complete = a.Producers[:1], []Missing{{ID: "b", Reason: "unreachable"}}, false
	}
	ask := func(a *Answer, q Query) { a.Query, a.Asked = q, q }
	for name, c := range map[string]struct {
		change func(*Record, *Answer)
		want   string
	}{
		"as it is":     {func(*Record, *Answer) {}, ""},
		"under its ID": {func(_ *Record, a *Answer) { a.Events[0].ID = "E-3" }, ""},
		"without a cloudlet": {func(_ *Record, a *Answer) {
			loseB(a)
			a.Events[0].Score, a.Events[0].Reporters, a.Events[0].Cloudlets = 18, 12, 1
		}, ""},
		"counting the missing": {func(_ *Record, a *Answer) { loseB(a) }, "the receipts give"},
		"hiding the missing":   {func(_ *Record, a *Answer) { loseB(a); a.Missing = nil }, "as producers or missing"},
		"a wrong score":        {func(_ *Record, a *Answer) { a.Events[0].Score++ }, "the receipts give"},
		"another cut":          {func(_ *Record, a *Answer) { a.Producers[0].Cut-- }, "and its ranking"},
		"another query":        {func(_ *Record, a *Answer) { a.Query.Kind = "" }, "answers"},
		"no such ranking":      {func(_ *Record, a *Answer) { a.Revision++ }, "in no step"},
		"a leader left out":    {func(_ *Record, a *Answer) { ask(a, Query{Kind: "gas", K: 3}) }, "leaves out Alpha"},
		"another kind":         {func(_ *Record, a *Answer) { ask(a, Query{Kind: "flood", K: 3}) }, "the receipts give"},
		"outside the box":      {func(_ *Record, a *Answer) { ask(a, Query{Box: [4]float64{5, 5, 6, 6}, K: 3}) }, "the receipts give"},
		"another event's ID":   {func(_ *Record, a *Answer) { a.Events[0].ID = "E-2" }, "stands for Beta"},
		"a ranked event renamed": {func(r *Record, a *Answer) {
			ask(a, Query{Kind: "fire", K: 1})
			a.Events[0].Location = &r.Scenes[1].Location
		}, "and its ranking E-2"},
		"never answered": {func(r *Record, _ *Answer) { r.Answers = nil }, "none of 1"},
	} {
		r, a := withAnswer()
		c.change(r, a)
		v := Judge(r)
		found := slices.ContainsFunc(v.Violations, func(v Violation) bool { return v.Promise == OnDemand && strings.Contains(v.Detail, c.want) })
		if c.want == "" && (len(v.Violations) > 0 || v.Answers != 1) || c.want != "" && !found {
			t.Errorf("%s: recomputed %d and found %v, want %q", name, v.Answers, v.Violations, c.want)
		}
	}
}
