package identity

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/step"
	"crest/internal/workload/score"
)

func (s storm) score(t *testing.T) (result *score.Result, moves int) {
	t.Helper()
	var rankings, labels bytes.Buffer
	file, rows := s.file(), csv.NewWriter(&labels)
	must(t, rows.Write(central.LabelHeader))
	must(t, central.Rank(file, s.rules, s.fleet, func(o *central.Outcome) error {
		told := len(o.Ranking.Changes)
		o.Ranking.Changes = slices.DeleteFunc(o.Ranking.Changes, func(c ranking.Change) bool { return c.Note == step.MovedNote })
		moves += told - len(o.Ranking.Changes)
		lines := json.NewEncoder(&rankings)
		err := errors.Join(file.WriteLabels(rows, o), lines.Encode(o.Ranking))
		for _, d := range o.Districts {
			err = errors.Join(err, lines.Encode(o.Ranking.Of(d)))
		}
		return err
	}))
	rows.Flush()
	reports, err := s.open()
	must(t, err)
	defer reports.Close()
	result, err = score.Score(reports, &rankings, &labels, score.Options{Epoch: epoch, Window: window, K: k, Districts: s.rules.Districts, DistrictK: districtK})
	must(t, err)
	return result, moves
}

// TestEventsAreRight holds each world to floors a little under its scores, to catch what equality
// with the centralized computation cannot: a Step that has become less wise.
func TestEventsAreRight(t *testing.T) {
	for _, floor := range []struct {
		world         string
		shownOnce, f1 float64
		// changes counts all, and moves those of them that are splits which only tell of a move.
		changes, moves int
	}{
		{"gulf", 21.5, 0.905, 8, 0},
		{"nicknames", 24, 0.95, 4, 0},
		{"namesakes", 21.5, 0.9, 7, 0},
		{"evacuated", 21.5, 0.885, 8, 1},
		{"nameless", 23, 0.92, 5, 0},
	} {
		t.Run(floor.world, func(t *testing.T) {
			t.Parallel()
			r, moves := newStorm(t, floor.world, 7, 60, 60_000).score(t)
			shownOnce, changes := float64(r.ShownOnce)/float64(r.Epochs), r.IDChanges+r.Merges+r.Splits
			t.Logf("%.2f shown once, F1 %.3f, %d needless changes, %d announced moves", shownOnce, r.F1(), changes, moves)
			if shownOnce < floor.shownOnce || r.F1() < floor.f1 || changes+moves > floor.changes || moves > floor.moves || r.Top3Absent > 0 {
				t.Errorf("want %+v and every top-3 event, got\n%v", floor, r)
			}
		})
	}
}

// The goal is one needless change an hour.
func TestALightLoadKeepsItsIDs(t *testing.T) {
	r, _ := newStorm(t, "gulf", 7, 5, 1500).score(t)
	var wrong error
	const worstKnown = 5
	changes, hours := r.IDChanges+r.Merges+r.Splits, (time.Duration(r.Epochs) * epoch).Hours()
	if float64(changes) > math.Ceil(hours) {
		wrong = fmt.Errorf("%d needless changes in %.1f hours", changes, hours)
	}
	if changes > worstKnown {
		t.Error(wrong)
	}
	knownbug.Always(t, "needless-merges-and-splits", wrong)
}

func TestALightLoadShowsEachEventInOneRow(t *testing.T) {
	r, _ := newStorm(t, "gulf", 7, 5, 1500).score(t)
	var wrong error
	if r.Fragments > r.Found {
		wrong = fmt.Errorf("%d rows show %d events", r.Fragments, r.Found)
	}
	knownbug.Always(t, "light-event-in-two-rows", wrong)
}
