package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// sides is two ledgers that can begin operations, together or apart.
type sides struct {
	t       *testing.T
	dirs    [2]string
	ledgers [2]*ledger.Ledger
	// reached are the sides that the next entry comes to.
	reached []int
	index   uint64
	epoch   int64
}

const lostSide, keptSide = 0, 1

func (s *sides) Append(entry []byte, _ bool) error {
	s.index++
	for _, i := range s.reached {
		if err := s.ledgers[i].Apply(s.index, entry); err != nil && !errors.Is(err, ledger.ErrNextOperation) {
			return err
		}
	}
	return nil
}

func (s *sides) open(i int) {
	s.ledgers[i] = lt.Open(s.t, s.dirs[i])
	s.ledgers[i].Replicate(s)
}

// on has the next commands reach some sides, and returns the first.
func (s *sides) on(reached ...int) *ledger.Ledger {
	s.reached = reached
	return s.ledgers[reached[0]]
}

func (s *sides) rank(reached ...int) {
	s.epoch++
	lt.Commit(s.t, s.on(reached...), lt.Next(s.on(reached...), s.epoch, "a"))
}

func (s *sides) begin(isDrill bool, reached ...int) {
	s.epoch++
	l, id := s.on(reached...), operation.ID(lt.During(s.epoch).UnixMilli())
	must(0, l.Begin(ledger.Beginning{Operation: operation.Operation{ID: id, Name: fmt.Sprint("o", s.epoch), Drill: isDrill, By: "Ana"}, CallsSeen: l.CallEntries()}))
	for _, i := range reached {
		must(0, s.ledgers[i].Close())
		s.open(i)
	}
	must(0, s.on(reached...).NoteProgress(map[string]operation.Progress{operation.CloudletNode("p0"): {Running: id}})) // Else its pleas in a drill are real.
	s.rank(reached...)
}

// traces lists the notes on calls, the messages and the titles that a ledger holds, and the authors of what it has dropped.
func traces(l *ledger.Ledger) (held, dropped []string) {
	now, _ := l.NewestRules()
	for _, r := range now.InForce() {
		held = append(held, r.Name)
	}
	for n := range l.CallEntries() {
		entry := must(l.CallEntry(n + 1))
		if entry.Decision != nil {
			held = append(held, entry.Decision.Note)
		}
		for _, q := range entry.Messages() {
			held = append(held, q.Text)
		}
	}
	for _, d := range l.Dropped() {
		dropped = append(dropped, d.By)
	}
	return held, dropped
}

// Whichever side has begun operations, and whenever: a real plea and a decision on it come back, a ruling
// on an event comes back or is listed, nothing of a drill enters another operation, and the running one goes on.
func TestNothingOfAPartedLedgerIsDroppedUnlistedAcrossOperations(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		s := &sides{t: t, dirs: [2]string{t.TempDir(), t.TempDir()}, epoch: lt.Epoch}
		s.open(lostSide)
		s.open(keptSide)
		defer func() { s.ledgers[lostSide].Close(); s.ledgers[keptSide].Close() }()
		s.rank(lostSide, keptSide)
		if rapid.Bool().Draw(rt, "in a second operation") {
			s.begin(rapid.Bool().Draw(rt, "a drill"), lostSide, keptSide)
		}
		type made struct {
			kind, name string
			in         operation.Operation
		}
		var all []made
		for i, kind := range rapid.SliceOfN(rapid.SampledFrom([]string{"plea", "note", "title", "start", "drill"}), 1, 4).Draw(rt, "lost") {
			l, name, at := s.on(lostSide), fmt.Sprint(kind, i), lt.During(s.epoch)
			switch all = append(all, made{kind, name, l.Operation()}); kind {
			case "plea":
				origin := report.OriginID{Producer: "p0", Boot: 1, Counter: uint64(i + 1)}
				plea := call.Call{Key: call.KeyOf(origin), Origin: origin, Seq: uint64(i + 1), Text: name, Received: at}
				must(l.AddCalls(&call.Entry{At: at, Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Calls: []call.Call{plea}}}}}))
			case "note":
				must(l.AddCalls(&call.Entry{At: at, Decision: &call.Decision{Effect: call.Effect{Key: uint64(i + 1)}, By: name, Note: name}}))
			case "title":
				_, _, err := l.Rule(rules.Ruling{By: name, Action: rules.Rename, Events: []string{"E-1"}, Name: name}, "", at)
				must(0, err)
			default:
				s.begin(kind == "drill", lostSide)
			}
		}
		if rapid.Bool().Draw(rt, "the kept side begins one") {
			s.begin(false, keptSide)
		}
		running := s.on(keptSide).Operation()
		for range 2 {
			must(s.on(keptSide).Regain(s.ledgers[lostSide]))
		}
		held, dropped := traces(s.ledgers[keptSide])
		starts := 0
		for _, m := range all {
			isHeld, isListed, isElsewhere := slices.Contains(held, m.name), slices.Contains(dropped, m.name), m.in.ID != running.ID
			switch m.kind {
			case "plea", "note":
				if isHeld == (m.in.Drill && isElsewhere) || isListed {
					rt.Errorf("%+v is held: %t, and listed: %t", m, isHeld, isListed)
				}
			case "title":
				if isHeld == isElsewhere || isListed != isElsewhere {
					rt.Errorf("%+v is held: %t, and listed: %t", m, isHeld, isListed)
				}
			default:
				starts++
			}
		}
		if listed := strings.Count(strings.Join(dropped, " "), "Ana"); listed != starts || s.ledgers[keptSide].Operations().Running().ID != running.ID {
			rt.Errorf("%d of %d starts are listed, and the operations are %+v", listed, starts, s.ledgers[keptSide].Operations())
		}
	})
}

// A drill has ended on the kept side. What only the lost side has of it comes back if its sender has told either side that it is no drill.
func TestADrillsRealVictimsComeBackFromAPartedLedger(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		s := &sides{t: t, dirs: [2]string{t.TempDir(), t.TempDir()}, epoch: lt.Epoch}
		s.open(lostSide)
		s.open(keptSide)
		defer func() { s.ledgers[lostSide].Close(); s.ledgers[keptSide].Close() }()
		s.rank(lostSide, keptSide)
		s.begin(true, lostSide, keptSide)
		s.epoch++
		at, isReal, owed := lt.During(s.epoch), map[string]bool{}, map[string]string{}
		var sent []call.Call
		for _, reached := range [][]int{{lostSide, keptSide}, {lostSide}, {keptSide}} {
			for range rapid.IntRange(0, 3).Draw(rt, "pleas") {
				origin := report.OriginID{Producer: "p0", Boot: 1, Counter: uint64(len(sent) + 1)}
				plea := call.Call{Key: call.KeyOf(origin), Origin: origin, Seq: origin.Counter, Text: fmt.Sprint("plea ", origin.Counter), Received: at}
				if plea.Reporter = rapid.SampledFrom([]string{"ana", "ben", "cy"}).Draw(rt, "sender"); rapid.IntRange(0, 2).Draw(rt, "says so") == 0 {
					plea.Plight.Signs, plea.DeniesDrill, isReal[plea.Reporter] = plight.NoDrill, true, true
				}
				must(s.on(reached...).AddCalls(&call.Entry{At: at, Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Calls: []call.Call{plea}}}}}))
				if sent = append(sent, plea); slices.Equal(reached, []int{lostSide}) {
					owed[plea.Text] = plea.Reporter
				}
			}
			for i := 0; i < len(sent) && slices.Equal(reached, []int{lostSide}); i++ {
				d := &call.Decision{By: "ops", Note: "on " + sent[i].Text, Effect: call.Effect{Key: uint64(i + 1)}}
				d.Add(call.Cover{State: call.Acknowledged}, call.Ref{Key: sent[i].Key})
				must(s.on(lostSide).AddCalls(&call.Entry{At: at, Decision: d}))
				owed[d.Note] = sent[i].Reporter
			}
		}
		s.begin(false, keptSide)
		must(s.on(keptSide).Regain(s.ledgers[lostSide]))
		held, _ := traces(s.ledgers[keptSide])
		for what, sender := range owed {
			if slices.Contains(held, what) != isReal[sender] {
				rt.Errorf("%q of %s: the real senders are %v, and the storm holds %q", what, sender, isReal, held)
			}
		}
	})
}

// The kept side has ended a real operation, and may have purged it. A call that the lost side has last left open is in the next one, with those
// decisions. So is any decision on a call that was carried. Nothing else of a purged operation comes back.
func TestWhatAPartedLedgerLeftOpenOutlastsItsOperation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(rt *rapid.T) {
		s := &sides{t: t, dirs: [2]string{t.TempDir(), t.TempDir()}, epoch: lt.Epoch}
		s.open(lostSide)
		s.open(keptSide)
		defer func() { s.ledgers[lostSide].Close(); s.ledgers[keptSide].Close() }()
		s.rank(lostSide, keptSide)
		at, origin := lt.During(s.epoch), report.OriginID{Producer: "p0", Boot: 1, Counter: 1}
		plea := &call.Entry{At: at, Quotes: []*call.Quote{call.QuoteOf("p0", call.Call{Key: call.KeyOf(origin), Origin: origin, Seq: 1, Text: "plea", Received: at})}}
		sidesWithIt := rapid.IntRange(1, 2).Draw(rt, "sides that have the plea")
		must(s.on([]int{lostSide, keptSide}[:sidesWithIt]...).AddCalls(plea))
		states := rapid.SliceOfN(rapid.SampledFrom([]call.State{call.Open, call.Acknowledged, call.Closed}), 1, 3).Draw(rt, "states")
		for i, state := range states {
			d := &call.Decision{By: "ops", Note: "note", Effect: call.Effect{Key: uint64(i + 1)}}
			d.Add(call.Cover{State: state}, call.Ref{Key: call.KeyOf(origin)})
			must(s.on(lostSide).AddCalls(&call.Entry{At: at, Decision: d}))
		}
		s.begin(false, keptSide)
		isCarried, isPurged := sidesWithIt == 2 && rapid.Bool().Draw(rt, "carried"), rapid.Bool().Draw(rt, "purged")
		if isCarried {
			must(s.on(keptSide).AddCalls(plea))
		}
		if isPurged {
			must(0, s.on(keptSide).Purge(0, "Ana", lt.During(s.epoch)))
		}
		must(s.on(keptSide).Regain(s.ledgers[lostSide]))
		held, _ := traces(s.ledgers[keptSide])
		isOwed := isCarried || states[len(states)-1] != call.Closed
		if isWhole := slices.Contains(held, "plea") && strings.Count(fmt.Sprint(held), "note") == len(states); isOwed && !isWhole || !isOwed && isPurged && len(held) > 0 {
			rt.Errorf("the next operation holds %q", held)
		}
	})
}
