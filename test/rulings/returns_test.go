package rulings

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// The model: whatever the earlier reporters say after a mark-false, and whichever cloudlet is missing, only more new ones lift it.
func TestOnlyALargerCrowdLiftsAMarkFalse(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, earlier, later := newStory(t, 12), rapid.IntRange(3, 8).Draw(t, "earlier"), rapid.IntRange(1, 10).Draw(t, "later")
		s.tell(school.named("hoax", earlier)).next()
		s.rule(rules.MarkFalse, "E-1")
		s.next()
		for i := range earlier - rapid.IntRange(0, 1).Draw(t, "silent") {
			word := s.logs["p0"][i].Report
			switch rapid.SampledFrom([]string{"withdraws", "corrects", "denies"}).Draw(t, "sender") {
			case "withdraws":
				word = report.Report{Reporter: word.Reporter, Corrects: uint64(i + 1), Withdraws: true}
			case "corrects":
				word.Corrects, word.Text = uint64(i+1), "Thank you all"
			case "denies":
				word.Text = "False alarm, there is no fire"
			}
			s.save("p0", word)
		}
		newcomers, want := school.named("new", later), rows{}
		if newcomers.at = 1; later > earlier {
			want["E-1"] = uint64(later)
		}
		s.cut["p0"] = rapid.Bool().Draw(t, "cut")
		b := s.tell(newcomers).next().want(want)
		asked, err := b.Ask(ranking.Query{Kind: "fire"}, rapid.SampledFrom([][]string{nil, {"p0"}}).Draw(t, "cannot answer"))
		if err != nil {
			t.Fatal(err)
		}
		board{t, asked}.want(want)
	})
}

func TestNobodyMustOutnumberThoseWhoWithdrewBeforeTheMarkFalse(t *testing.T) {
	t.Parallel()
	s := newStory(t, 12)
	s.tell(school).next()
	for i := range school.people {
		s.save("p0", report.Report{Reporter: fmt.Sprint("school-", i), Corrects: uint64(i + 1), Withdraws: true})
	}
	s.rule(rules.MarkFalse, "E-1")
	s.tell(school.named("new", 2)).next().want(rows{"E-1": 2})
}

// The model counts people, wherever they correct their reports.
func TestACorrectionElsewhereMakesNobodyNew(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s, earlier, later := newStory(t, 5), rapid.IntRange(3, 5).Draw(t, "earlier"), rapid.IntRange(0, 6).Draw(t, "later")
		action := rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action")
		s.tell(school.named("first", earlier)).next()
		s.rule(action, "E-1")
		s.next()
		s.tell(school.named("new", later))
		var notes []report.Report
		for i, first := range s.logs["p0"] {
			if i < earlier || rapid.Bool().Draw(t, "moves") {
				first.CorrectsID = "first"
				s.save("p1", first.Report)
				notes = append(notes, report.Report{Reporter: first.Reporter, Corrects: uint64(i + 1), Withdraws: true, ReplacedBy: report.OriginID{Producer: "p1", Counter: 1}})
			}
		}
		if rapid.Bool().Draw(t, "the epoch ends before p0 hears") {
			s.next()
		}
		for _, note := range notes {
			s.save("p0", note)
		}
		s.next()
		returns := later > earlier || action == rules.Resolve && later > 0
		for range 3 {
			if b := s.next(); len(b.rows()) > 0 != returns {
				t.Fatalf("got %v", b)
			}
		}
	})
}

func TestACorrectionElsewhereLiftsNoClosingWhileItsCloudletIsCutOff(t *testing.T) {
	t.Parallel()
	s := newStory(t, 12)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	correction := s.logs["p0"][0].Report
	correction.CorrectsID, s.cut["p0"] = "first", true
	s.save("p1", correction)
	s.next().want(rows{})
	s.next().want(rows{})
}
