package rulings

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// visit sends a report of p0 to p1 as a correction.
func (s *story) visit(seq int) {
	correction := s.logs["p0"][seq-1].Report
	correction.CorrectsID = "first"
	s.save("p1", correction)
}

// depart has p0 hear that one of its reports was corrected or withdrawn elsewhere.
func (s *story) depart(seq int) {
	winner := report.OriginID{Producer: "p1", Counter: 1}
	s.save("p0", report.Report{Reporter: s.logs["p0"][seq-1].Reporter, Corrects: uint64(seq), Withdraws: true, ReplacedBy: winner})
}

func resolvedSchool(t *testing.T, window int) *story {
	s := newStory(t, window)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	s.next()
	return s
}

// person is one who reported the school at p0, and may go on to correct that at p1.
type person struct {
	// first is the seq of their report at p0, and newest that of their last version at p1, or zero.
	first, newest int
	isHeard       bool
}

// correct has a person send another version to p1.
func (s *story) correct(p *person) {
	if p.newest == 0 {
		s.visit(p.first)
	} else {
		again := s.logs["p0"][p.first-1].Report
		again.Corrects = uint64(p.newest)
		s.save("p1", again)
	}
	p.newest = len(s.logs["p1"])
}

// The model counts people: however often they correct their reports at p1, whenever p0 hears of that,
// and whatever is cut off, the earlier ones bring nothing back and the new ones do.
func TestOnlyNewPeopleLiftAClosingWhereverTheyCorrectTheirReports(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		const earlier = 4
		action := rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action")
		s := newStory(t, rapid.SampledFrom([]int{2, 4, rules.WindowAll}).Draw(t, "window"))
		s.tell(school.named("first", earlier)).next()
		s.rule(action, "E-1")
		var people []*person
		for seq := range earlier {
			people = append(people, &person{first: seq + 1})
		}
		roam := func(people []*person) {
			for _, p := range people {
				if rapid.Bool().Draw(t, "corrects") {
					s.correct(p)
				}
				if p.newest > 0 && !p.isHeard && rapid.Bool().Draw(t, "p0 hears") {
					s.depart(p.first)
					p.isHeard = true
				}
			}
		}
		for range rapid.IntRange(1, 8).Draw(t, "epochs") {
			roam(people)
			out := rapid.SampledFrom([]string{"", "p0", "p1", "the hubs"}).Draw(t, "out")
			if s.cut = map[string]bool{out: true}; out == "the hubs" {
				s.miss()
			} else {
				s.next().want(rows{})
			}
		}
		s.cut = nil
		s.next().want(rows{})
		s.wantNoNote()

		later, logged := rapid.SampledFrom([]int{1, 2*earlier + 1}).Draw(t, "new people"), len(s.logs["p0"])
		s.tell(school.named("new", later))
		for i := range later {
			people = append(people, &person{first: logged + i + 1})
		}
		roam(people)
		for _, p := range people[earlier:] {
			if p.newest > 0 && !p.isHeard {
				s.depart(p.first)
			}
		}
		if b := s.next(); len(b.rows()) == 0 && (action == rules.Resolve || later > earlier) {
			t.Fatalf("%d new people do not bring it back: %v", later, b)
		}
	})
}

func TestThoseWhoWithdrawElsewhereCancelNoNewReporters(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 12)
	s.tell(school.named("new", 3))
	for seq := 1; seq <= 3; seq++ {
		s.depart(seq)
		s.visit(school.people + seq)
		s.depart(school.people + seq)
	}
	s.next().want(rows{"E-1": 3})
}

func TestANewPersonWhoWithdrawsElsewhereLiftsNoClosing(t *testing.T) {
	t.Parallel()
	s := resolvedSchool(t, 12)
	s.tell(school.named("new", 1)).depart(school.people + 1)
	s.next().want(rows{})
}

func TestASecondCorrectionElsewhereLiftsNoClosing(t *testing.T) {
	t.Parallel()
	s, ana := resolvedSchool(t, 4), &person{first: 1}
	s.correct(ana)
	s.depart(ana.first)
	for range 4 {
		s.next()
	}
	s.correct(ana)
	s.next().want(rows{})
	s.next().want(rows{})
	stranger := school.named("stranger", 1)
	stranger.at = 1
	s.tell(stranger).next().want(rows{"E-1": 2})
}

// The crowd first wrote to p0, which died before any ranking counted them. They cannot all be the closing's few reporters.
func TestACrowdThatIsKnownOnlyByCorrectionsBringsAClosedEventBack(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		action := rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action")
		earlier := rapid.IntRange(4, 8).Draw(t, "earlier reporters")
		s := newStory(t, rapid.SampledFrom([]int{2, 12, rules.WindowAll}).Draw(t, "window"))
		s.tell(school.named("first", earlier)).next()
		s.rule(action, "E-1")
		for range rapid.IntRange(0, 4).Draw(t, "quiet epochs") {
			s.next().want(rows{})
		}
		s.cut["p0"] = true
		s.tell(school.named("new", 2*earlier+1))
		for i := range 2 * earlier {
			s.visit(earlier + i + 1)
		}
		s.next().want(rows{})
		s.visit(3*earlier + 1)
		s.next().want(rows{"E-1": uint64(2*earlier + 1)})
	})
}
