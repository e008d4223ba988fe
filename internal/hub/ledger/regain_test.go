package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// sharedLog applies each entry to some ledgers. It fails once it has taken as many as its patience.
type sharedLog struct {
	ledgers  []*ledger.Ledger
	index    uint64
	patience int
}

func (s *sharedLog) Append(entry []byte, _ bool) error {
	if s.patience--; s.patience == 0 {
		return ledger.ErrUnavailable
	}
	s.index++
	for _, l := range s.ledgers {
		must(0, l.Apply(s.index, entry))
	}
	return nil
}

// forked is two ledgers that share a ranking of two events.
type forked struct {
	*sharedLog
	lost, kept *ledger.Ledger
	keptDir    string
	clock      time.Time
}

func newFork(t *testing.T) *forked {
	f := &forked{lost: lt.Open(t, t.TempDir()), keptDir: t.TempDir(), clock: lt.During(11)}
	f.kept = lt.Open(t, f.keptDir)
	f.sharedLog = &sharedLog{ledgers: []*ledger.Ledger{f.lost, f.kept}}
	f.lost.Replicate(f)
	f.kept.Replicate(f)
	lt.Commit(t, f.lost, lt.Next(f.lost, 10, "a", "b"))
	return f
}

// on has the next commands reach only one ledger.
func (f *forked) on(l *ledger.Ledger) *ledger.Ledger {
	f.ledgers = []*ledger.Ledger{l}
	return l
}

func (f *forked) now() time.Time {
	f.clock = f.clock.Add(time.Second)
	return f.clock
}

// rule takes rulings such as "merge E-1 E-2", "rename E-1" and "undo 2".
func (f *forked) rule(l *ledger.Ledger, rulings ...string) {
	for _, text := range rulings {
		words := strings.Fields(text)
		r := rules.Ruling{By: "ops", Action: rules.Action(words[0]), Events: words[1:]}
		switch r.Action {
		case rules.Undo:
			r.Events, r.Undoes = nil, uint64(words[1][0]-'0')
		case rules.Rename:
			r.Name = f.now().String()
		}
		_, _, err := f.on(l).Rule(r, "", f.now())
		must(0, err)
	}
}

func inForce(l *ledger.Ledger) (list []string) {
	now, _ := l.NewestRules()
	for _, r := range now.InForce() {
		if r.Action != rules.Undo {
			list = append(list, fmt.Sprint(r.Action, " ", strings.Join(r.Events, " ")))
		}
	}
	return list
}

func TestLostRulingsComeBackInTheKeptLedgersTerms(t *testing.T) {
	type list = []string
	for name, c := range map[string]struct {
		// lostEvents and keptEvents are the titles of E-3 and on.
		lostEvents, keptEvents, lost, kept, want list
		keptMerges                               bool
		dropped                                  int
	}{
		"beside a later one":              {lost: list{"resolve E-1"}, kept: list{"rename E-1"}, want: list{"rename E-1", "resolve E-1"}},
		"not against a later one":         {lost: list{"merge E-1 E-2"}, kept: list{"keep-apart E-1 E-2"}, want: list{"keep-apart E-1 E-2"}, dropped: 1},
		"not after it was made again":     {lost: list{"resolve E-1"}, kept: list{"resolve E-1"}, want: list{"resolve E-1"}},
		"nor after that was undone":       {lost: list{"resolve E-1"}, kept: list{"resolve E-1", "undo 1"}, dropped: 1},
		"an undo follows its ruling":      {lost: list{"resolve E-1", "undo 1"}, kept: list{"resolve E-2"}, want: list{"resolve E-2"}},
		"an undo of a dropped one":        {lost: list{"rename E-1", "undo 1"}, kept: list{"rename E-1"}, want: list{"rename E-1"}, dropped: 1},
		"an event with another ID":        {lostEvents: list{"c"}, keptEvents: list{"d", "c"}, lost: list{"resolve E-3"}, want: list{"resolve E-4"}},
		"an ID of another event":          {lostEvents: list{"c"}, keptEvents: list{"d"}, lost: list{"resolve E-3"}, dropped: 1},
		"an event with two lookalikes":    {lostEvents: list{"c"}, keptEvents: list{"c", "c"}, lost: list{"resolve E-3"}, dropped: 1},
		"an event that has taken in more": {lost: list{"resolve E-1", "rename E-1"}, keptMerges: true, want: list{"rename E-1"}, dropped: 1},
	} {
		f := newFork(t)
		lt.Commit(t, f.on(f.lost), lt.Next(f.lost, 11, append(list{"a", "b"}, c.lostEvents...)...))
		f.rule(f.lost, c.lost...)
		next := lt.Next(f.kept, 11, append(list{"a", "b"}, c.keptEvents...)...)
		if c.keptMerges {
			next.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: 11, Type: ranking.Merge, From: list{"E-1", "E-2"}, To: list{"E-1"}}}
		}
		lt.Commit(t, f.on(f.kept), next)
		f.rule(f.kept, c.kept...)
		for range 2 {
			must(f.kept.Regain(f.lost))
			if got := inForce(f.kept); !slices.Equal(got, c.want) || len(f.kept.Dropped()) != c.dropped {
				t.Errorf("%s: %q are in force, and %+v dropped", name, got, f.kept.Dropped())
			}
		}
	}
}

// decide makes a random decision, and returns its subject and what it says of that. A photo is hidden or shown only if it is not so already.
func (f *forked) decide(t *rapid.T, l *ledger.Ledger) (subject, value string) {
	at, one := f.now(), rapid.SampledFrom([]string{"E-1", "E-2"}).Draw(t, "subject")
	value = fmt.Sprint("v", at.Unix())
	switch f.on(l); rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		_, _, err := l.Rule(rules.Ruling{By: "ops", Action: rules.Rename, Events: []string{one}, Name: value}, "", at)
		return must("title "+one, err), value
	case 1:
		hide := !l.Hidden(one)
		return must("photo "+one, l.HidePhoto(one, "ops", hide, at)), fmt.Sprint(hide)
	case 2:
		must(l.SetRules(ledger.RulesChange{By: "ops", At: at, Places: &[]rules.Place{{Name: value}}}))
		return "places", value
	case 3:
		return must("token "+value, l.CreateToken(access.Holder{Name: value, Role: access.Viewer}, value, access.Act{By: "ops", At: at})), "once"
	}
	must(l.AddCalls(&call.Entry{At: at, Decision: &call.Decision{Effect: call.Effect{Key: uint64(at.Unix())}, By: "ops", Note: value}}))
	return "call " + value, "once"
}

func decided(l *ledger.Ledger) map[string]string {
	all := map[string]string{}
	now, _ := l.NewestRules()
	for _, r := range now.InForce() {
		all["title "+r.Events[0]] = r.Name
	}
	for _, h := range l.Hidings() {
		all["photo "+h.Photo] = fmt.Sprint(l.Hidden(h.Photo))
	}
	for _, place := range now.Places {
		all["places"] += place.Name
	}
	for _, token := range l.Tokens() {
		all["token "+token.Name] += "once"
	}
	for n := range l.CallEntries() {
		all["call "+must(l.CallEntry(n+1)).Decision.Note] += "once"
	}
	return all
}

// The model is one map that takes the decisions of both ledgers, in the order in which they were made.
func TestEveryLostDecisionComesBackOnceAndOverridesNoLaterOne(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		f, want := newFork(t), map[string]string{}
		defer func() { f.lost.Close(); f.kept.Close() }()
		for _, l := range []*ledger.Ledger{f.lost, f.kept} {
			for range rapid.IntRange(1, 6).Draw(rt, "decisions") {
				subject, value := f.decide(rt, l)
				want[subject] = value
			}
		}
		for _, step := range rapid.Permutation([]string{"cut short", "restart", "reincarnate", "regain", "regain"}).Draw(rt, "order") {
			switch f.on(f.kept); step {
			case "cut short":
				f.patience = rapid.IntRange(1, 4).Draw(rt, "patience")
				_, _ = f.kept.Regain(f.lost)
				f.patience = 0
			case "restart":
				f.kept.Close()
				f.kept = lt.Open(t, f.keptDir)
				f.kept.Replicate(f)
			case "reincarnate":
				must(0, f.kept.Reincarnate(f.lost.Reach(), f.now()))
			default:
				must(f.kept.Regain(f.lost))
			}
		}
		if got := decided(f.kept); !maps.Equal(got, want) || !f.kept.Reach().Covers(f.lost.Reach()) {
			rt.Fatalf("the ledger holds %v, not %v", got, want)
		}
	})
}
