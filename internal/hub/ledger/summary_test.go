package ledger_test

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/homeward"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// bulkyCommand is randomCommand, with all that a summary holds.
func bulkyCommand(random *rand.Rand, l *ledger.Ledger, now int64) {
	anEvent := func() string { return catalog.ID(1 + random.IntN(6)).String() }
	provisional := (catalog.Series(7) + catalog.ID(1+random.IntN(40))).String()
	switch random.IntN(8) {
	case 0:
		must(0, l.Handle(incident.Handling{Events: []string{anEvent()}, Status: incident.Statuses[random.IntN(4)], Pinned: new(random.IntN(2) == 0), By: "ops", At: lt.During(now)}, nil))
	case 1:
		must(0, l.AddProvisional([]homeward.Event{{ID: provisional}}, lt.During(now)))
	case 2:
		e := lt.Next(l, now, "a", "b", "c", "d", "e", "f")
		for i := range random.Uint64N(20) {
			c := ranking.Change{Seq: l.LastChange() + 1 + i, Epoch: now, Type: []ranking.ChangeType{ranking.Merge, ranking.Split, ranking.Belated}[i%3], From: []string{anEvent()}, To: []string{anEvent()}}
			if i == 12 {
				c.From[0] = provisional
			}
			e.Ranking.Changes = append(e.Ranking.Changes, c)
		}
		must(0, l.Commit(e))
	case 3:
		e := lt.Next(l, now+1)
		e.Step.Type, e.Step.Revision, e.Ranking = ranking.Learn, 0, ranking.Ranking{}
		for range 700 {
			id := catalog.ID(10 + random.IntN(2000))
			e.State.Catalog.Retired = append(e.State.Catalog.Retired, catalog.Record{ID: id, Event: &catalog.Event{ID: id, FadedAt: now}})
		}
		must(0, l.Commit(e))
	default:
		_, _ = randomCommand(random, l, now) // Some are refused.
	}
}

// openedCopy returns what a copy of a ledger's folder holds, once a change has been made to its summary's folder.
func openedCopy(t *testing.T, dir string, change func(summaries string) error) (all []any, summarized bool) {
	copied := t.TempDir()
	must(0, errors.Join(os.CopyFS(copied, os.DirFS(dir)), change(filepath.Join(copied, ledger.SummaryDir))))
	l := lt.Open(t, copied)
	defer l.Close()
	memory, summarized := l.Memory()
	_, state, _ := l.Head()
	lists := must(json.MarshalIndent([]any{l.OpenLate(), l.Incidents(incident.Query{Limit: 99}), state.Catalog.Known(9999)}, "", ""))
	return []any{memory, summary(l), string(lists)}, summarized
}

func differences(want, got []any) string {
	isFunction := func(p cmp.Path) bool { return p.Last().Type().Kind() == reflect.Func }
	return cmp.Diff(want, got, cmp.Exporter(func(reflect.Type) bool { return true }), cmpopts.EquateEmpty(), cmp.FilterPath(isFunction, cmp.Ignore()),
		cmp.Comparer(func(a, b *rules.Rules) bool { return reflect.DeepEqual(a, b) }))
}

func unchanged(string) error { return nil }

// The model is the same ledger, opened without its summary.
func TestAStartFromASummaryHasTheSameMemory(t *testing.T) {
	t.Parallel()
	random, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	l := publishThrough(t, lt.Open(t, dir), 1, 50)
	for round := range int64(6) {
		for i := range int64(70) {
			if bulkyCommand(random, l, 60+(70*round+i)/4); i == 69-10*round {
				must(0, l.Seal(t.Context()))
			}
		}
		want, _ := openedCopy(t, dir, os.RemoveAll)
		got, summarized := openedCopy(t, dir, unchanged)
		if diff := differences(want, got); diff != "" || !summarized {
			t.Fatalf("round %d, from a summary (%t): %s", round, summarized, diff)
		}
		if round%2 == 0 {
			l.Close()
			l = lt.Open(t, dir)
		}
	}

	files := must(os.ReadDir(filepath.Join(dir, ledger.SummaryDir)))
	if len(files) < 2 {
		t.Fatal("no block of the register is in a file")
	}
	want, _ := openedCopy(t, dir, os.RemoveAll)
	for _, file := range files {
		sound := must(os.ReadFile(filepath.Join(dir, ledger.SummaryDir, file.Name())))
		flipped := append([]byte(nil), sound...)
		flipped[random.IntN(len(sound))] ^= 4
		for _, damaged := range [][]byte{flipped, sound[:len(sound)/2], nil} {
			got, summarized := openedCopy(t, dir, func(summaries string) error {
				return os.WriteFile(filepath.Join(summaries, file.Name()), damaged, 0o600)
			})
			if diff := differences(want, got); diff != "" || summarized {
				t.Fatalf("a damaged %s is used (%t): %s", file.Name(), summarized, diff)
			}
		}
	}
}

func TestASummaryOfAnotherHistoryIsNotUsed(t *testing.T) {
	t.Parallel()
	// The first two have the same volumes, and as many facts.
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	for i, dir := range dirs {
		l := publishThrough(t, lt.Open(t, dir), 1, 55)
		must(0, l.Handle(incident.Handling{Events: []string{"E-1"}, Status: incident.Statuses[i%2], By: "ops", At: lt.During(56)}, nil))
		if i == 2 {
			publishThrough(t, l, 56, 110)
		}
		must(0, l.Seal(t.Context()))
	}
	for _, dir := range dirs {
		want, _ := openedCopy(t, dir, os.RemoveAll)
		for _, other := range dirs {
			got, summarized := openedCopy(t, dir, func(summaries string) error {
				return errors.Join(os.RemoveAll(summaries), os.CopyFS(summaries, os.DirFS(filepath.Join(other, ledger.SummaryDir))))
			})
			if diff := differences(want, got); diff != "" || summarized != (other == dir) {
				t.Errorf("%s, with the summary of %s (%t): %s", dir, other, summarized, diff)
			}
		}
	}
}
