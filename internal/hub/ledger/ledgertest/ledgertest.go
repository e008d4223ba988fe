// Package ledgertest fills ledgers with made-up steps, for tests.
package ledgertest

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// Epoch is a five-minute epoch of January 2027.
const Epoch = 5_997_144

// The ledgers' shared compressor makes a channel at its first use, which must not be inside a synctest bubble.
var _, _ = new(ledger.Trace).Pack()

// During returns a time in the middle of an epoch of the default rules.
func During(epoch int64) time.Time { return time.Unix(epoch*300+150, 0).UTC() }

// Open opens a ledger with the default rules, and closes it when the test ends.
func Open(t testing.TB, dir string) *ledger.Ledger {
	t.Helper()
	l, err := ledger.Open(dir, rules.Default())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// Next returns the next entry for an epoch. It counts cloudlet "p0", and ranks
// events E-1 and on with the given titles.
func Next(l *ledger.Ledger, epoch int64, titles ...string) ledger.Entry {
	index, state, _ := l.Head()
	r := l.RulesFor(epoch)
	revision := 1
	if earlier, err := l.Ranking(epoch); err == nil {
		revision = earlier.Revision + 1
	}
	known := &catalog.Catalog{LastID: catalog.ID(len(titles))}
	if state != nil {
		known.LastID = max(known.LastID, state.Catalog.LastID)
	}
	for id := range known.LastID {
		known.Events = append(known.Events, catalog.Event{ID: id + 1})
	}
	end, cut := r.Settings.End(epoch), 10*(index+1)
	e := ledger.Entry{
		Step: ranking.Step{
			Index: index + 1, Epoch: epoch, Revision: revision,
			Producers: []ranking.StepProducer{{ID: "p0", Cuts: ranking.Cuts{Cut: cut}}},
		},
		Ranking: ranking.Ranking{
			Epoch: epoch, Revision: revision, EndsAt: end, PublishedAt: end.Add(time.Duration(revision) * time.Second),
			Complete: true, Producers: []ranking.Producer{{ID: "p0", Cut: cut}},
		},
		State: &step.State{Epoch: epoch, Catalog: known},
		Rules: r,
		Marks: map[string]ledger.Mark{"p0": {Log: 7, Cut: cut, Hash: ^cut}},
	}
	for i, title := range titles {
		e.Ranking.Events = append(e.Ranking.Events, ranking.Event{
			Rank: i + 1, ID: catalog.ID(i + 1).String(), Score: uint64(6000 / (i + 1)), Reporters: uint64(1200 / (i + 1)),
			Cloudlets: 1, Trend: ranking.Steady,
			Description: ranking.Description{
				Kind: "bridge", Title: title, Location: &ranking.Location{Lat: 29.31, Lon: -89.92}, ExtentM: 150, FirstSeen: end,
			},
		})
	}
	return e
}

// Partial makes an entry lack the given number of cloudlets.
func Partial(e ledger.Entry, missing int) ledger.Entry {
	for i := range missing {
		e.Ranking.Missing = append(e.Ranking.Missing,
			ranking.Missing{ID: fmt.Sprintf("m%d", i), Reason: ranking.Unreachable, Since: e.Ranking.EndsAt.Add(-time.Hour)})
	}
	e.Step.Missing, e.Ranking.Complete = e.Ranking.Missing, missing == 0
	return e
}

// Commit commits an entry, or fails the test.
func Commit(t testing.TB, l *ledger.Ledger, e ledger.Entry) {
	t.Helper()
	if err := l.Commit(e); err != nil {
		t.Fatal(err)
	}
}
