package events

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

func TestEndedEventsHideNoNewOne(t *testing.T) {
	for name, end := range map[string]func(*report.Report, uint64){"all-clear": allClear, "withdrawal": withdraw} {
		for _, c := range []struct {
			when          string
			people, ended int
		}{
			{"before", 100, 25}, {"before", 100, 1}, {"before", 600, 25}, {"beside", 100, 25}, {"beside", 600, 25}, {"at once", 100, 25}, {"late", 100, 25}, {"late", 600, 25},
		} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				t.Parallel()
				s := newScene(t, 2)
				sent := s.others(25, c.people)[:c.people*c.ended]
				if c.when != "at once" {
					s.rank()
				}
				rescues := func() {
					for i := range 5 {
						s.say(15, fmt.Sprintf("People trapped at %s Hotel", landmark(500+i)), within(20, at(int64(i)*5000, -20_000)))
					}
				}
				if c.when != "before" {
					rescues()
				}
				s.late = c.when == "late"
				s.again(sent, end)
				if c.when == "before" {
					s.rank()
					rescues()
				}
				for range 3 {
					s.want(s.rank(), "rescue", slices.Repeat([]uint64{15}, min(c.ended, 5))...)
				}
			})
		}
	}
}

func TestACappedSampleHidesNoEvent(t *testing.T) {
	sizes := []int{8, 4, 8, 6, 7, 4, 6, 6, 5, 5, 9, 5, 5, 6, 4, 6, 6, 8, 7, 7, 8, 7, 7, 9, 7, 6, 9, 8, 4, 8, 7, 5, 6, 7, 4, 4, 5, 6, 5, 4}
	for budget := int64(6000); budget <= 18_000; budget += 1000 {
		s := newScene(t, 1)
		s.budget = budget
		var sent [][]receipt
		for i, n := range sizes {
			sent = append(sent, s.plain(i, n))
		}
		s.again(slices.Repeat(slices.Concat(sent...), 2), repeat)
		r := s.rank()
		for i, n := range sizes {
			if !s.accountsFor(i, sent[i][0], uint64(6*n)) {
				t.Fatalf("on %d bytes, %s with %d reporters is hidden: %s", budget, landmark(i), n, brief(r))
			}
		}
		if budget == 12_000 && (len(r.Events) != 25 || r.Events[24].Reporters != 6) {
			t.Errorf("all its unmatched reports fit in the sample, but %s", brief(r))
		}
	}
}

// accountsFor reports whether the i-th plain event, which has a score, is in the last ranking, too
// light for it, or under a guard that is unresolved at no less than its weight.
func (s *scene) accountsFor(i int, sent receipt, score uint64) bool {
	r := &s.last.Ranking
	if len(r.Events) == 25 && score <= r.Events[24].Score {
		return true
	}
	vote, _ := tally.NewReader(s.rules()).Vote(sent.cloudlet, nil, sent.seq, &s.logs[sent.cloudlet][sent.seq-1].Report)
	guards := []string{"more", "unexamined"}
	for _, key := range guard.All(nil, &vote.Features) {
		guards = append(guards, key.String())
	}
	return slices.ContainsFunc(r.Events, func(e ranking.Event) bool { return strings.Contains(e.Title, landmark(i)) }) ||
		slices.ContainsFunc(r.Unresolved, func(u ranking.Unresolved) bool { return u.Score >= score && slices.Contains(guards, u.Guard) })
}

// The scores are worked out here, and not by a step.
func TestEveryGroupAboveTheThresholdIsRankedOrUnresolved(t *testing.T) {
	type group struct {
		standing []receipt
		epoch    int64
	}
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := newScene(t, rapid.IntRange(1, 3).Draw(t, "cloudlets"))
		s.budget = rapid.SampledFrom([]int64{0, 4000, 12_000, 40_000}).Draw(t, "budget")
		var groups []*group
		for range rapid.IntRange(1, 4).Draw(t, "epochs") {
			for half := range 2 {
				s.late = half == 1
				most := rapid.SampledFrom([]int{1, 3, 9, 20, 60}).Draw(t, "most")
				for range rapid.SampledFrom([]int{0, 1, 5, 26}).Draw(t, "new") {
					sent := s.plain(len(groups), 1+most/2+s.random.IntN(most-most/2))
					s.again(slices.Repeat(sent, s.random.IntN(3)), repeat)
					groups = append(groups, &group{sent, s.epoch})
				}
				share := rapid.SampledFrom([]int{0, 0, 10, 50, 100}).Draw(t, "percent cleared")
				for _, g := range groups {
					if s.random.IntN(100) < share {
						s.again(g.standing, allClear)
						g.standing = nil
					}
				}
			}
			r := s.rank()
			for i, g := range groups {
				score := uint64(len(g.standing)) * uint64(6-r.Epoch+g.epoch)
				if score > 0 && !s.accountsFor(i, g.standing[0], score) {
					t.Fatalf("%s with a score of %d is hidden: %s", landmark(i), score, brief(r))
				}
			}
		}
	})
}

func TestACorrectionChangesTheKind(t *testing.T) {
	for _, people := range []int{1, 2, 5, 20} {
		s := newScene(t, 1)
		sent := s.say(people, "Fire at Cypress School", within(20, origin))
		s.rank()
		s.again(sent, func(r *report.Report, seq uint64) { r.Text, r.Corrects = "Gas leak at Cypress School", seq })
		for range 3 {
			if e := s.want(s.rank(), "gas", uint64(people))[0]; e.Title != "Gas leak at Cypress School" || len(e.Kinds) != 1 {
				t.Errorf("%d people: it is %q, of the kinds %v", people, e.Title, e.Kinds)
			}
		}
	}
}

func TestRulingsOnTheRankedEventsHideNoNewOne(t *testing.T) {
	for _, action := range []rules.Action{rules.Resolve, rules.MarkFalse, rules.Merge} {
		for _, people := range []int{100, 600} {
			t.Run(fmt.Sprint(action, people), func(t *testing.T) {
				t.Parallel()
				s := newScene(t, 2)
				s.others(25, people)
				ranked := s.rank().Events
				s.load(func(r *rules.Rules) {
					for i, e := range ranked[1:] {
						ruling := rules.Ruling{Seq: uint64(i + 1), By: "ana", Action: action, Events: []string{e.ID}, At: r.Settings.End(s.epoch - 1), FromEpoch: s.epoch}
						if action == rules.Merge {
							ruling.Events = []string{ranked[0].ID, e.ID}
						}
						r.Rulings = append(r.Rulings, ruling)
					}
				})
				for i := range 5 {
					s.say(15, fmt.Sprintf("People trapped at %s Hotel", landmark(500+i)), within(20, at(int64(i)*5000, -20_000)))
				}
				for range 3 {
					s.want(s.rank(), "rescue", 15, 15, 15, 15, 15)
				}
			})
		}
	}
}

func TestAFewWhoStandAreRankedAmongManyWithdrawals(t *testing.T) {
	for _, window := range []int{6, rules.WindowAll} {
		for _, inTurn := range []bool{false, true} {
			s := newScene(t, 1)
			s.rules().Settings.Window, s.budget = window, 12_000
			sent := s.say(2010, "Fire at Cypress School", within(20, origin))
			if inTurn {
				s.rank()
			}
			s.again(sent[10:], withdraw)
			for range 3 {
				s.want(s.rank(), "fire", 10)
			}
		}
	}
}

func TestACorrectionChangesTheKindAmongManyReports(t *testing.T) {
	for _, people := range []int{1, 200} {
		s := newScene(t, 2)
		s.others(10, 200)
		sent := s.say(people, "Fire at Cypress School", within(20, origin))
		s.after(3)
		s.again(sent, func(r *report.Report, seq uint64) { r.Text, r.Corrects = "Explosion at Cypress School", seq })
		s.want(s.after(2), "explosion", uint64(people))
	}
}
