package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func rename(title string) rules.Ruling {
	return rules.Ruling{By: "ops", Action: rules.Rename, Events: []string{"E-1"}, Name: title}
}

func rule(t *testing.T, l *ledger.Ledger, r rules.Ruling, key string, at time.Time) rules.Ruling {
	t.Helper()
	made, _, err := l.Rule(r, key, at)
	if err != nil {
		t.Fatal(err)
	}
	return made
}

func TestARulingHoldsFromAnOpenEpoch(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "bridge"))
	for i, c := range []struct{ running, from int64 }{
		{3, 11},  // the clock is behind a published epoch
		{13, 13}, // the usual case
		{12, 13}, // the clock is behind an earlier ruling
	} {
		if r := rule(t, l, rename(string(rune('a'+i))), "", lt.During(c.running)); r.Seq != uint64(i+1) || r.FromEpoch != c.from {
			t.Errorf("in epoch %d: ruling %d from epoch %d", c.running, r.Seq, r.FromEpoch)
		}
	}
	for epoch, want := range map[int64]int{10: 0, 11: 1, 12: 1, 13: 3, 99: 3} {
		if got := len(l.RulesFor(epoch).Rulings); got != want {
			t.Errorf("epoch %d has %d rulings, want %d", epoch, got, want)
		}
	}
	if l.RulesFor(11) != l.RulesFor(12) {
		t.Error("unchanged rules are two pointers")
	}
}

func TestAStepCannotPassOverARuling(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "bridge"))
	underWay := lt.Next(l, 11, "bridge")
	rule(t, l, rename("a"), "", lt.During(12))
	lt.Commit(t, l, underWay) // a ruling for the next epoch does not hold this one up

	underWay = lt.Next(l, 12, "bridge")
	rule(t, l, rename("b"), "", lt.During(12))
	if err := l.Commit(underWay); !errors.Is(err, ledger.ErrStale) {
		t.Errorf("got %v, want ErrStale", err)
	}
	lt.Commit(t, l, lt.Next(l, 12, "bridge"))
	late := lt.Next(l, 9)
	_, _, late.Rules = l.Head()
	lt.Commit(t, l, late)
	steps := must(l.Steps())
	if got := steps.Rules[steps.Steps[3].Rules]; len(steps.Rules) != 2 || got != l.RulesFor(12) {
		t.Errorf("the steps name %d versions, and the late one has %d rulings", len(steps.Rules), len(got.Rulings))
	}
}

func TestARetryMakesNoSecondRuling(t *testing.T) {
	dir, at := t.TempDir(), lt.During(11)
	l := lt.Open(t, dir)
	lt.Commit(t, l, lt.Next(l, 10, "bridge"))
	for i, c := range []struct {
		title, key string
		after      time.Duration
		seq        uint64
	}{
		{"a", "k", 0, 1},
		{"b", "", 0, 2},
		{"b", "", time.Second, 2},
		{"a", "k", time.Hour, 1},
		{"a", "", time.Second, 3}, // back to the first title is a new decision
		{"a", "other", time.Hour, 3},
	} {
		if r := rule(t, l, rename(c.title), c.key, at.Add(c.after)); r.Seq != c.seq {
			t.Errorf("request %d gave ruling %d, want %d", i, r.Seq, c.seq)
		}
		l.Close()
		l = lt.Open(t, dir)
	}
	if _, _, err := l.Rule(rename("c"), "k", at); !errors.Is(err, ledger.ErrKeyReused) {
		t.Errorf("got %v, want ErrKeyReused", err)
	}
}

func TestRulingsAreCheckedAgainstTheRecord(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(11)
	_, _, err := l.Rule(rename("too early"), "", at)
	wantError(t, err, "no event E-1")
	e := lt.Next(l, 10, "a", "b", "c")
	e.State.Catalog.Merged = map[catalog.ID]catalog.ID{3: 1}
	e.State.Catalog.LastID = 4
	lt.Commit(t, l, e)
	lat, lon := 29.3, -89.9
	for _, c := range []struct {
		ruling  rules.Ruling
		refusal string
	}{
		{rules.Ruling{Action: rules.Merge, Events: []string{"E-1", "E-5"}}, "no event E-5"},
		{rules.Ruling{Action: rules.Resolve, Events: []string{"E-4"}}, "faded too long ago"},
		{rules.Ruling{Action: rules.Merge, Events: []string{"E-1", "bridge"}}, "not an event ID"},
		{rules.Ruling{Action: rules.Merge, Events: []string{"E-1", "E-3"}}, "one event already"},
		{rules.Ruling{Action: rules.KeepApart, Events: []string{"E-1", "E-3"}}, "split it"},
		{rules.Ruling{Action: rules.Undo, Undoes: 1}, "no earlier ruling"},
		{rules.Ruling{Action: rules.AddAlias, Name: "heron marina", Aliases: []string{"x"}}, "no place"},
		{rules.Ruling{Action: rules.AddPlace, Name: "Heron Marina", Lat: &lat, Lon: &lon}, ""},
		{rules.Ruling{Action: rules.AddAlias, Name: "heron marina", Aliases: []string{"x"}}, ""},
		{rules.Ruling{Action: rules.Merge, Events: []string{"E-2", "E-3"}}, ""},
		{rules.Ruling{Action: rules.Undo, Undoes: 3}, ""},
		{rules.Ruling{Action: rules.Mute, Reporter: "d1"}, ""},
		{rules.Ruling{Action: rules.Undo, Undoes: 4}, ""},
		{rules.Ruling{Action: rules.Undo, Undoes: 3}, ""},
		{rules.Ruling{Action: rules.Dismiss, Events: []string{"E-1"}}, "never announced as late"},
		{rules.Ruling{Action: rules.KeepApart, Events: []string{"E-1", "E-3"}}, ""}, // an undo is waiting
	} {
		c.ruling.By = "ops"
		if _, _, err := l.Rule(c.ruling, "", at); c.refusal != "" {
			wantError(t, err, c.refusal)
		} else if err != nil {
			t.Errorf("%+v: %v", c.ruling, err)
		}
	}
}

func TestTwoCommandersMakeOneRuling(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(11)
	lt.Commit(t, l, lt.Next(l, 10, "a", "b", "c"))
	on := func(action rules.Action, events ...string) rules.Ruling {
		return rules.Ruling{Action: action, Events: events}
	}
	undo := func(seq uint64) rules.Ruling { return rules.Ruling{Action: rules.Undo, Undoes: seq} }
	for i, c := range []struct {
		ruling rules.Ruling
		seq    uint64
	}{
		{on(rules.Merge, "E-1", "E-2"), 1},
		{on(rules.Resolve, "E-3"), 2},
		{on(rules.Merge, "E-2", "E-1"), 1},
		{on(rules.Resolve, "E-3"), 2},
		{undo(2), 3},
		{rules.Ruling{Action: rules.Mute, Reporter: "d1"}, 4},
		{undo(2), 3},
		{rules.Ruling{Action: rules.Mute, Reporter: "d1"}, 4},
		{on(rules.Resolve, "E-3"), 5},
	} {
		c.ruling.By = fmt.Sprint("commander ", i)
		if r := rule(t, l, c.ruling, c.ruling.By, at); r.Seq != c.seq {
			t.Errorf("request %d gave ruling %d, want %d", i, r.Seq, c.seq)
		}
	}
	lt.Commit(t, l, lt.Next(l, 11, "a", "b", "reported again"))
	if r := rule(t, l, rules.Ruling{By: "ops", Action: rules.Resolve, Events: []string{"E-3"}}, "", lt.During(12)); r.Seq != 6 {
		t.Errorf("closing an event that is back gave ruling %d", r.Seq)
	}
}

func TestALogEntryOfTheFirstReleaseIsDecidedAsItWasThen(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "a"))
	for _, key := range []string{"a", "b"} {
		entry := `{"rule": {"key": "` + key + `", "ruling": {"by": "ops", "action": "resolve", "events": ["E-1"], "at": "1970-01-01T00:57:00Z"}}}`
		if err := l.ApplyJSON([]byte(entry)); err != nil {
			t.Fatal(err)
		}
	}
	if newest, _ := l.NewestRules(); len(newest.Rulings) != 2 {
		t.Errorf("the rulings are %+v", newest.Rulings)
	}
}

func TestAStaleRulingIsNotRecorded(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(11)
	lt.Commit(t, l, lt.Next(l, 10, "a", "b"))
	inTime := ledger.Conditions{Seen: new(uint64(0)), Expires: at}
	ruleIf := func(r rules.Ruling, key string, at time.Time, c ledger.Conditions) error {
		_, _, err := l.RuleIf(r, key, at, c)
		return err
	}
	other := rules.Ruling{By: "night shift", Action: rules.Resolve, Events: []string{"E-2"}}
	if err := errors.Join(ruleIf(rename("first"), "k", at, inTime), ruleIf(other, "", at, inTime)); err != nil {
		t.Fatal(err)
	}
	wantError(t, ruleIf(rename("unaware"), "", at, inTime), "ops has just ruled on this too (ruling 1, rename)")
	wantError(t, ruleIf(rename("held up"), "", at.Add(time.Second), ledger.Conditions{Expires: at}), "in time")
	if err := ruleIf(rename("first"), "k", at.Add(time.Hour), inTime); err != nil {
		t.Errorf("asking after a recorded ruling: %v", err)
	}
	if newest, _ := l.NewestRules(); len(newest.Rulings) != 2 {
		t.Errorf("the rulings are %+v", newest.Rulings)
	}
}

func TestALateEventIsOpenUntilItIsDismissed(t *testing.T) {
	l, at := lt.Open(t, t.TempDir()), lt.During(21)
	lt.Commit(t, l, lt.Next(l, 20))
	announce := func(epoch int64, events ...string) {
		e := lt.Next(l, epoch, "a", "b")
		e.Ranking.Changes = []ranking.Change{{Seq: uint64(len(l.Changes(0)) + 1), Epoch: epoch, Type: ranking.Belated, To: events}}
		lt.Commit(t, l, e)
	}
	want := func(after, open string) {
		t.Helper()
		var got []string
		for _, late := range l.OpenLate() {
			got = append(got, fmt.Sprint(late.Event, "x", len(late.Changes)))
		}
		if strings.Join(got, " ") != open {
			t.Errorf("after %s: %v, want %s", after, got, open)
		}
	}
	dismiss := rules.Ruling{By: "ops", Action: rules.Dismiss, Events: []string{"E-1"}}
	announce(10, "E-1", "E-2")
	announce(11, "E-1")
	want("two revisions", "E-1x2 E-2x1")
	rule(t, l, dismiss, "", at)
	want("a dismissal", "E-2x1")
	rule(t, l, rules.Ruling{By: "ops", Action: rules.Undo, Undoes: 1}, "", at)
	want("its undo", "E-1x2 E-2x1")
	rule(t, l, dismiss, "", at)
	announce(12, "E-1")
	want("more news", "E-2x1 E-1x1")
	rule(t, l, dismiss, "", at)
	rule(t, l, rules.Ruling{By: "ops", Action: rules.Resolve, Events: []string{"E-2"}}, "", at)
	want("dealing with both", "")
}

func TestSetRules(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	lt.Commit(t, l, lt.Next(l, 10, "bridge"))
	rule(t, l, rename("kept"), "", lt.During(11))
	first := rules.Default()
	set := func(kinds []rules.Kind) (ledger.RulesReceipt, error) {
		file := &ledger.RulesFile{Text: []byte("# edited"), Settings: first.Settings, Lexicon: first.Lexicon}
		file.Settings.K, file.Lexicon.Kinds = 3, kinds
		return l.SetRules(ledger.RulesChange{By: "ops", At: lt.During(12), File: file})
	}
	kinds := first.Lexicon.Kinds
	_, err := set(kinds[:len(kinds)-1])
	wantError(t, err, "must stay")
	_, err = set(slices.Concat(kinds[1:], kinds[:1]))
	wantError(t, err, "must stay")

	added := kinds[0]
	added.Name, added.Related = "sinkhole-test", nil
	for _, changed := range []bool{true, false} {
		receipt := must(set(append(slices.Clip(kinds), added)))
		if want := (ledger.RulesReceipt{Version: l.RulesFor(12).Version(), FromEpoch: 12, Changed: changed}); receipt != want {
			t.Errorf("got %+v, want %+v", receipt, want)
		}
	}
	if r := l.RulesFor(12); len(r.Lexicon.Kinds) != len(kinds)+1 || len(r.Rulings) != 1 || r.Settings != first.Settings {
		t.Errorf("the new rules have %d kinds, %d rulings and settings %+v", len(r.Lexicon.Kinds), len(r.Rulings), r.Settings)
	}
	if len(l.RulesFor(11).Lexicon.Kinds) != len(kinds) || len(l.RulesVersions()) != 3 {
		t.Error("the change reached an earlier epoch, or was made twice")
	}
}
