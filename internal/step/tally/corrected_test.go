package tally

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

func TestNewsThatCorrectsAReportEndsNoOther(t *testing.T) {
	scheme := twoEvents(t)
	for _, first := range []string{"fire at Pier 1, a man is burning", fire} {
		for _, news := range []string{"false alarm", "never mind", "it is fixed", "resolved, thanks"} {
			for _, pinned := range []bool{false, true} {
				two := []report.Report{{Text: first}, {Text: "gas leak at Pier 1"}}
				for name, later := range map[string][]report.Report{
					"a correction":              {{Text: news, Corrects: 2}},
					"a second correction":       {{Text: news, Corrects: 2}, {Text: news, Corrects: 3}},
					"said again":                {{Text: "false alarm", Corrects: 2}, {Text: "false alarm"}},
					"said, and then taken back": {{Text: "false alarm"}, {Withdraws: true, Corrects: 2}},
					"before its original":       {{Text: news, CorrectsID: "late"}},
				} {
					all := slices.Concat(two, later)
					w, families := &Window{Cuts: ranking.Cuts{Cut: uint64(len(all))}}, Families{}
					for i, rep := range all {
						if rep.Reporter = "a"; pinned || i < len(two) {
							rep.Location = spot(0).Location
						}
						vote, _ := reader.Vote("p", nil, uint64(i+1), &rep)
						families.Join(&vote)
						w.Votes = append(w.Votes, vote)
					}
					if !slices.ContainsFunc(w.Members(scheme), func(m Member) bool { return m.Seq == 1 }) {
						t.Errorf("%s, pinned %t: %q ends %q", name, pinned, news, first)
					}
				}
			}
		}
	}
}

func TestARetractionThatCorrectsAReportDisputesItsEvent(t *testing.T) {
	scheme, w := twoEvents(t), windowOf([]sent{{"a", fire, 0}, {"a", "thank you all", 0}, {"a", "false alarm", 1}})
	if got := w.Count(scheme).Events[scheme.Match(&w.Votes[0].Features, nil)]; got.Reporters != 0 || got.Disputed != 1 {
		t.Errorf("got %+v", got)
	}
}
