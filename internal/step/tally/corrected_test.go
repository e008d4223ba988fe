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

func TestAnAllClearThatIsEditedStillEndsItsVote(t *testing.T) {
	scheme := twoEvents(t)
	for _, first := range []string{"Resolved, thnks", "False alarm", "The fire is out", "Is anyone coming?"} {
		for _, edited := range []string{"Resolved, thanks", "False alarm, sorry", "The fire is out now"} {
			for _, pinned := range []bool{false, true} {
				all := []report.Report{{Text: fire}, {Text: first}, {Text: edited, Corrects: 2}, {Text: edited + "!", Corrects: 3}}
				w, families := &Window{}, Families{}
				for i, rep := range all {
					if rep.Reporter = "a"; pinned || i == 0 {
						rep.Location = spot(0).Location
					}
					vote, _ := reader.Vote("p", nil, uint64(i+1), &rep)
					families.Join(&vote)
					w.Votes, w.Cuts.Cut = append(w.Votes, vote), vote.Seq
					ofRemark := first == "Is anyone coming?" && edited == "False alarm, sorry"
					if i >= 2 && len(w.Members(scheme)) > 0 != ofRemark {
						t.Errorf("pinned %t: the vote stands after %q became %q: %t", pinned, first, rep.Text, !ofRemark)
					}
				}
			}
		}
	}
}

func TestAReportLeavingTheWindowChangesNoLaterVote(t *testing.T) {
	scheme := twoEvents(t)
	for _, first := range []string{fire, "False alarm", "Is anyone coming?"} {
		for _, news := range []string{"Resolved, thanks", "False alarm", "The fire is out", fireOut} {
			for _, pinned := range []bool{false, true} {
				w := windowOf([]sent{{"a", fire, 0}, {"a", first, 0}, {"a", "big " + fire, 0}})
				correction := report.Report{Reporter: "a", Text: news, Corrects: 2}
				if pinned {
					correction.Location = spot(0).Location
				}
				vote, _ := reader.Vote("p", nil, 4, &correction)
				w.Votes, w.Cuts.Cut = append(w.Votes, vote), 4
				stands := func() bool { return slices.ContainsFunc(w.Members(scheme), func(m Member) bool { return m.Seq == 3 }) }
				whole := stands()
				for len(w.Votes) > 2 {
					if w.Votes = w.Votes[1:]; stands() != whole {
						t.Errorf("%q became %q, pinned %t: the later vote stood at first: %t, but not later", first, news, pinned, whole)
					}
				}
			}
		}
	}
}
