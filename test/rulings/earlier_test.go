package rulings

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestThoseWhoHadTakenTheirReportsBackAreNoEarlierReporters(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const all = 12
		s, stay, later := newStory(t, 12), rapid.IntRange(3, 8).Draw(t, "stay"), rapid.IntRange(1, 10).Draw(t, "later")
		takeBack := func(from, to int) {
			for i := from; i < to; i++ {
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
		}
		s.tell(school.named("hoax", all)).next()
		takeBack(stay, all)
		s.next().want(rows{"E-1": uint64(stay)})
		s.rule(rules.MarkFalse, "E-1")
		takeBack(0, rapid.IntRange(0, stay).Draw(t, "after the ruling"))
		s.next()
		want := rows{}
		if later > stay {
			want["E-1"] = uint64(later)
		}
		s.tell(school.named("new", later)).next().want(want)
	})
}

func TestAMarkFalseHoldsAsLongAfterItsReportsAreLostOrMuted(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		ruledAt, lostAt, later := rapid.IntRange(0, 3).Draw(t, "ruled"), rapid.IntRange(1, 3).Draw(t, "lost"), rapid.IntRange(1, 8).Draw(t, "later")
		muted := rapid.Bool().Draw(t, "muted")
		whole, bereft := newStory(t, 6), newStory(t, 6)
		play := func(s *story, epoch int) board {
			newcomers := school.named("new", later)
			switch newcomers.at = 1; {
			case epoch < 0:
				s.tell(school.named("hoax", 6))
			case epoch == ruledAt:
				s.rule(rules.MarkFalse, "E-1")
			case epoch > ruledAt:
				s.tell(newcomers)
			}
			if s == bereft && muted && epoch == ruledAt+lostAt-1 {
				for _, hoax := range s.logs["p0"] {
					s.make(rules.Ruling{Action: rules.Mute, Reporter: hoax.Reporter})
				}
			}
			return s.next()
		}
		for epoch := -1; epoch < 8; epoch++ {
			if !muted && epoch == ruledAt+lostAt {
				bereft.logs["p0"] = nil
			}
			play(bereft, epoch).want(play(whole, epoch).rows())
		}
	})
}

func TestALastKnownEventFollowsARenameAndItsUndo(t *testing.T) {
	t.Parallel()
	s := newStory(t, 12)
	own := s.tell(school).next().Ranking.Events[0].Title
	s.cut["p0"] = true
	wantTitle := func(title string) {
		if got := s.next().Ranking.LastKnown; len(got) != 1 || got[0].Title != title {
			t.Fatalf("want %q, and have %+v", title, got)
		}
	}
	wantTitle(own)
	s.rename("E-1", "Gym fire")
	wantTitle("Gym fire")
	s.undo(1)
	wantTitle(own)
}
