package rounds

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// This is why a revision must name a dead producer as missing, as in `revision-lacks-dead-producer`. A busy cloudlet
// says the same in two histories, and the exact revision differs. So only that cloudlet can tell which is right.
func TestWhatABusyCloudletHasSaidDoesNotDecideARevision(t *testing.T) {
	play := func(lastReport string) (said []string, score uint64) {
		f := newIdleFleet(t, 2, func(r *rules.Rules) { r.Settings.K = 1 })
		f.reportAt("p0", 0)
		reader := tally.NewReader(f.rules)
		save := func(id, text string, times int) {
			for range times {
				seq := uint64(len(f.votes[id]) + 1)
				vote, _ := reader.Vote(id, nil, seq, &report.Report{Reporter: fmt.Sprint(seq), Text: text})
				f.votes[id] = append(f.votes[id], vote)
			}
		}
		clear(f.votes)
		save("p0", "Pelican Bridge is down", 4001)
		save("p0", lastReport, 1) // No sample draws it.
		save("p1", "Fire at Tarrow Wharf", 5000)
		f.cutAt = func(id string, at time.Time) uint64 {
			if at.Before(benchStart.Add(time.Second)) {
				return 0
			}
			return uint64(len(f.votes[id]))
		}
		answer := f.reply
		f.reply = func(id string, task *Task, window *tally.Window) []byte {
			data := answer(id, task, window)
			if id == "p0" {
				said = append(said, string(data))
			}
			return data
		}
		f.hangUp("p1")
		f.runUntil(12 * time.Second)
		saidAlone := slices.Clone(said)
		f.call("p1")
		f.runUntil(16 * time.Second)
		return saidAlone, f.newest(0).Events[0].Score
	}
	said, score := play("Fire at Tarrow Wharf")
	saidElse, scoreElse := play("Fire at Finch Wharf")
	if !slices.Equal(said, saidElse) || score == scoreElse {
		t.Errorf("it said the same: %t, and the scores are %d and %d", slices.Equal(said, saidElse), score, scoreElse)
	}
}
