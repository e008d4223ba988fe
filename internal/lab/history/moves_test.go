package history

import (
	"slices"
	"testing"
	"time"
)

// mergeBeta has a commander merge Beta into Alpha in the last epoch, which moves the 12 reports of the epoch before.
func mergeBeta(r *Record) *Ranking {
	for epoch := range epochs {
		ranked(r, epoch).Moved = []Move{}
	}
	r.Steps[0].Value.Producers[0].RemembersFrom = 1
	r.Rulings = []Ruling{{Seq: 1, FromEpoch: firstEpoch + epochs - 1, Action: Merge, Events: []string{"E-1", "E-2"}}}
	r.Steps[epochs-1].Value.Rulings, r.Lookups[1].Value.MergedInto = r.Rulings, "E-1"
	announce(r, Change{Type: Merge, From: []string{"E-1", "E-2"}, To: []string{"E-1"}, Ruling: 1})
	last := ranked(r, epochs-1)
	last.Events[0].Score, last.Events[0].Reporters = 14*3*2, 14*2*2
	last.Events[1].ID, last.Events[1].Location = "E-3", &r.Scenes[2].Location
	last.Moved = []Move{{"E-2", "E-1", 12}}
	return last
}

func TestMovesAreCountedFromTheReceipts(t *testing.T) {
	for name, c := range map[string]struct {
		words  string
		doctor func(*Record, *Ranking)
	}{
		"as it is":       {"", func(*Record, *Ranking) {}},
		"a report short": {"gives the moves", func(_ *Record, last *Ranking) { last.Moved[0].Reports-- }},
		"none":           {"gives the moves", func(_ *Record, last *Ranking) { last.Moved = []Move{} }},
		"no list":        {"does not say", func(_ *Record, last *Ranking) { last.Moved = nil }},
		"one too many":   {"gives the moves", func(_ *Record, last *Ranking) { last.Moved = append(last.Moved, Move{"E-1", "E-3", 1}) }},
		"left out":       {"lacks the moves of a", func(_ *Record, last *Ranking) { last.MovedWithout, last.Moved[0].Reports = []string{"a"}, 6 }},
		"a needless loss": {"has forgotten", func(r *Record, last *Ranking) {
			r.Steps[epochs-1].Value.Producers[0].RemembersFrom, last.Moved[0].Reports = epochs, 6
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			c.doctor(r, mergeBeta(r))
			wantViolation(t, r, IDs, c.words)
		})
	}
}

func TestAnAttachedRunExcusesOnlyTheMovesOfACloudletThatWasSilent(t *testing.T) {
	for name, c := range map[string]struct {
		attached bool
		silent   string
		ago      time.Duration
		tries    int
		words    string
	}{
		"just before":         {true, "a", time.Second, 3, ""},
		"an impatient sender": {true, "a", time.Second, 2, "lacks the moves of a"},
		"long before":         {true, "a", time.Hour, 3, "lacks the moves of a"},
		"afterwards":          {true, "a", -time.Second, 3, "lacks the moves of a"},
		"another cloudlet":    {true, "b", time.Second, 3, "lacks the moves of a"},
		"with known faults":   {false, "a", time.Second, 3, "lacks the moves of a"},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			last := mergeBeta(r)
			r.Attached, last.MovedWithout, last.Moved[0].Reports = c.attached, []string{"a"}, 6
			at, report := last.PublishedAt.Add(-c.ago), r.Reports[slices.IndexFunc(r.Reports, func(r *Report) bool { return r.Cloudlet == c.silent })]
			report.Attempts = append(report.Attempts, slices.Repeat([]Attempt{{Sent: at, Done: at}}, c.tries)...)
			wantViolation(t, r, IDs, c.words)
		})
	}
}

func TestOnlyARulingsRecentSplitMayBeRepeatedForAMove(t *testing.T) {
	for name, doctor := range map[string]func(ruled, again *Change, moves *[]Move){
		"":              func(_, _ *Change, _ *[]Move) {},
		"no ruling":     func(ruled, _ *Change, _ *[]Move) { ruled.Ruling = 0 },
		"long ago":      func(ruled, _ *Change, _ *[]Move) { ruled.Epoch -= 6 },
		"another way":   func(ruled, _ *Change, _ *[]Move) { ruled.To = []string{"E-1", "E-3"} },
		"a merge":       func(_, again *Change, _ *[]Move) { again.Type = Merge },
		"nothing moved": func(_, _ *Change, moves *[]Move) { *moves = nil },
	} {
		ruled := Change{Seq: 1, Epoch: 10, Type: Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}, Ruling: 1}
		again, moves := ruled, []Move{{"E-1", "E-2", 4}}
		again.Seq, again.Epoch, again.Ruling = 2, 11, 0
		doctor(&ruled, &again, &moves)
		j := &judge{Record: &Record{Settings: Settings{Window: 6}}}
		j.ledger = []entry{{Ranking: &Ranking{Changes: []Change{ruled}}}, {Ranking: &Ranking{Changes: []Change{again}, Moved: moves}}}
		if j.repeatsRuledSplit(again) != (name == "") {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}
