package tally

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestASampleOfPeopleCanBeRebuiltFromAnyPartThatHoldsIt(t *testing.T) {
	scheme := twoEventsUnder(t, catalog.Order{Seq: closing, Action: rules.Resolve, Events: []catalog.ID{2}, LastID: 2, Kinds: []string{"fire"}})
	laterWords := false
	rapid.Check(t, func(t *rapid.T) {
		w := drawWindow(t)
		q := Query{At: Moment(rapid.IntRange(0, 1).Draw(t, "at")), Stride: 1, Unmatched: scheme, Closed: true}
		want, floor := w.Sample(q, rapid.IntRange(0, 100).Draw(t, "limit"))
		laterWords = laterWords || slices.ContainsFunc(want, func(d Drawn) bool { return d.Weight == 0 })
		part := *w
		part.Votes = slices.DeleteFunc(slices.Clone(w.Votes), func(v Vote) bool {
			return !slices.ContainsFunc(want, func(d Drawn) bool { return d.Seq == v.Seq }) && rapid.Bool().Draw(t, "drop")
		})
		if diff := cmp.Diff(want, part.SampleFrom(q, floor)); diff != "" {
			t.Fatal(diff)
		}
	})
	if !laterWords {
		t.Error("no sample brought a later word")
	}
}
