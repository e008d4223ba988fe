package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/memledger"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// bench is a hub with one cloudlet, whose messages a test writes by hand.
type bench struct {
	*Coordinator
	t      *testing.T
	ledger *memledger.Ledger
}

var benchStart = time.Unix(1_799_143_200, 0)

func newBench(t *testing.T) bench { return benchWith(t, nil) }

func benchWith(t *testing.T, marks map[string]ranking.Mark) bench {
	ledger := memledger.New(rules.Default())
	ledger.Commit(&ranking.Step{Type: ranking.Learn}, nil, nil, nil, marks)
	c := NewCoordinator(Config{Fleet: []Member{{ID: "p", Kbps: 64, Budget: 12_000}}, Ledger: ledger}, benchStart)
	t.Cleanup(c.Close)
	return bench{c, t, ledger}
}

func (b bench) call(hello message.Hello) {
	b.Disconnected("p")
	hello.Vocabularies[0] = b.rules.Vocabulary().Version
	if err := b.Receive("p", hello.Encode(), benchStart); err != nil {
		b.t.Fatal(err)
	}
}

// advance commits any Learn, and returns the next ranking if it is ready.
func (b bench) advance(now time.Time) *ranking.Ranking {
	for {
		p, err := b.Advance(now)
		if err != nil {
			b.t.Fatal(err)
		}
		if p == nil {
			return nil
		}
		b.ledger.Commit(&p.Step, p.State, &p.Ranking, p.Snapshot, p.Marks)
		if b.Committed(p); p.Step.Type == ranking.Rank {
			return &p.Ranking
		}
	}
}

// missing returns why the first ranking lacks the cloudlet, which never answers.
func (b bench) missing() ranking.Reason {
	for now := benchStart; now.Before(benchStart.Add(time.Hour)); now = b.Wake() {
		if r := b.advance(now); r != nil {
			return r.Missing[0].Reason
		}
		b.Outbox(now)
	}
	b.t.Fatal("nothing was published")
	return ""
}

func TestWhoHasLostData(t *testing.T) {
	for name, c := range map[string]struct {
		calls []message.Hello
		lost  bool
	}{
		"a process that calls again": {[]message.Hello{{Log: 1, Instance: 1}, {Log: 1, Instance: 1}}, false},
		"a restarted process":        {[]message.Hello{{Log: 1, Instance: 1}, {Log: 1, Instance: 2}, {Log: 1, Instance: 3}}, false},
		"a restored log":             {[]message.Hello{{Log: 1, Instance: 1}, {Log: 2, Instance: 2}, {Log: 1, Instance: 3}}, false},
		"another log":                {[]message.Hello{{Log: 1, Instance: 1}, {Log: 2, Instance: 2}}, true},
		"a log damaged from before":  {[]message.Hello{{Log: 1, Damaged: true}}, true},
		"a clone, even once stopped": {[]message.Hello{{Log: 1, Instance: 1}, {Log: 1, Instance: 2}, {Log: 1, Instance: 1}, {Log: 1, Instance: 3}}, true},
	} {
		b := newBench(t)
		for _, hello := range c.calls {
			b.call(hello)
		}
		if reason := b.missing(); (reason == ranking.DataLost) != c.lost {
			t.Errorf("%s is missing as %s", name, reason)
		}
		if !c.lost {
			continue
		}
		restarted := benchWith(t, map[string]ranking.Mark{"p": *b.byID["p"].mark})
		if restarted.call(c.calls[len(c.calls)-1]); restarted.missing() != ranking.DataLost {
			t.Errorf("%s is forgotten when the hub restarts", name)
		}
		b.SetMarks(nil) // an operator accepts the loss
		if b.call(c.calls[len(c.calls)-1]); b.byID["p"].lost {
			t.Errorf("%s is still lost once that is accepted", name)
		}
	}
}

func TestImpossibleEvidenceEndsTheLink(t *testing.T) {
	some := tally.Load{Reports: 2000, Mass: 2000}
	surge := make([]tally.Vote, fewVotes+1)
	for i := range surge {
		surge[i].Seq = uint64(i + 1)
	}
	for name, c := range map[string]struct {
		evidence message.Evidence
		sound    bool
	}{
		"a withheld sample":       {message.Evidence{Load: some, Withheld: true}, true},
		"a sample":                {message.Evidence{Load: some, Floor: 1, Size: 1, New: []tally.Vote{{Seq: 5}}}, true},
		"reports with no value":   {message.Evidence{Load: tally.Load{Reports: 2000}, Withheld: true}, false},
		"more than the cuts hold": {message.Evidence{Load: tally.Load{Reports: 9000, Mass: 9000}, Withheld: true}, false},
		"withheld, yet sent":      {message.Evidence{Load: some, Withheld: true, Size: 1, New: []tally.Vote{{Seq: 5}}}, false},
		"a vote after the cut":    {message.Evidence{Load: some, Floor: 1, Size: 1, New: []tally.Vote{{Seq: 2001}}}, false},
		"votes that never came":   {message.Evidence{Load: some, Floor: 1, Size: 3}, false},
		"more than it may send":   {message.Evidence{Load: some, Floor: 1, Size: len(surge), New: surge}, false},
		"more than its limit":     {message.Evidence{Load: some, Floor: 1, Size: 100_000}, false},
	} {
		b := newBench(t)
		b.call(message.Hello{Log: 1})
		if _, err := b.Advance(benchStart); err != nil {
			t.Fatal(err)
		}
		question, err := message.DecodeQuestion(b.Outbox(benchStart)[0].Data)
		if err != nil {
			t.Fatal(err)
		}
		answer := &message.Answer{Cuts: ranking.Cuts{LearnCut: 2000, Earlier: make([]uint64, 6)}, Sample: &c.evidence}
		if err := b.Receive("p", codec(tally.NewReader(b.rules), "p", nil, nil).Encode(question, answer), benchStart); (err == nil) != c.sound {
			t.Errorf("%s: got %v", name, err)
		}
		if reason := b.missing(); !c.sound && reason != ranking.Unreachable {
			t.Errorf("%s: the cloudlet is missing as %s", name, reason)
		}
	}
}

// answerAll plays a cloudlet with five reports, whose replies about sums pass
// through lie, and returns the first two rankings.
func (b bench) answerAll(lie func(*message.Question, *message.Answer)) (published []ranking.Ranking) {
	b.call(message.Hello{Log: 1})
	for now := benchStart; len(published) < 2; {
		if r := b.advance(now); r != nil {
			published = append(published, *r)
			continue
		}
		messages := b.Outbox(now)
		if len(messages) == 0 {
			now = b.Wake()
		}
		for _, m := range messages {
			q, _ := message.DecodeQuestion(m.Data)
			a := &message.Answer{Cuts: ranking.Cuts{Cut: 5, LearnCut: 5, Earlier: make([]uint64, 6)}, Sample: &message.Evidence{Floor: 1}}
			if q.Sums != nil {
				a.Sums = bounds.Answer(&tally.Sums{}, q.Sums)
			}
			lie(q, a)
			_ = b.Receive("p", codec(tally.NewReader(b.rules), "p", nil, nil).Encode(q, a), now) // the ranking shows what became of it
		}
	}
	return published
}

func TestACloudletThatContradictsItselfIsMissing(t *testing.T) {
	second := rules.Default().Settings.EpochOf(benchStart) + 1
	for name, c := range map[string]struct {
		lie      func(*message.Question, *message.Answer)
		complete bool
	}{
		"the truth": {func(*message.Question, *message.Answer) {}, true},
		"a cut that goes back": {func(q *message.Question, a *message.Answer) {
			if q.Epoch == second {
				a.Cuts.Cut, a.Cuts.LearnCut = 2, 2
			}
		}, false},
		"more reports than its cut": {func(q *message.Question, a *message.Answer) {
			if q.Epoch == second && a.Sums != nil {
				a.Sums.Summary.All = tally.Load{Reports: 6, Mass: 6}
			}
		}, false},
	} {
		if published := newBench(t).answerAll(c.lie); !published[0].Complete || published[1].Complete != c.complete {
			t.Errorf("%s: the rankings lack %v and %v", name, published[0].Missing, published[1].Missing)
		}
	}
}

func TestAScoreMustFitItsReporters(t *testing.T) {
	k := &knowledge{reader: tally.NewReader(rules.Default()), cuts: ranking.Cuts{Cut: 5, Earlier: make([]uint64, 6)}}
	for sum, want := range map[tally.Sum]bool{{Score: 30, Reporters: 5}: true, {Score: 31, Reporters: 5}: false, {Score: 6, Reporters: 6}: false} {
		if k.fitsSums(&bounds.Reply{Events: []bounds.EventSum{{Sum: sum}}}) != want {
			t.Errorf("%+v from five reports should fit: %v", sum, want)
		}
	}
}
