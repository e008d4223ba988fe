package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestOnlyCarriedReportsInTransitMakeAFullFleetsRankingPartial(t *testing.T) {
	for name, c := range map[string]struct {
		holder          string
		moving, shown   uint64
		complete, wrong bool
	}{
		"in transit":       {"b", 2, 2, false, false},
		"called complete":  {"b", 2, 2, true, true},
		"miscounted":       {"b", 2, 1, false, true},
		"not in the rules": {"b", 0, 2, false, true},
		"for no reason":    {"b", 0, 0, false, true},
		"never carried":    {"a", 2, 2, false, true},
	} {
		r, line := sound(), Line{Cloudlet: c.holder}
		line.Origin.ID = "a:7:1"
		r.Lines = []Line{line}
		r.Rankings[0].Value.InTransit, r.Rankings[0].Value.Complete = c.shown, c.complete
		for i := range r.Steps {
			if step := &r.Steps[i].Value; step.Edition == r.Rankings[0].Value.Edition && c.moving > 0 {
				step.Moving = []Carried{{First: line.Origin.ID, Count: c.moving}}
			}
		}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Partial }) != c.wrong {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestOnlyAnOldCopyThatHasCountedMayCountNowhere(t *testing.T) {
	for name, c := range map[string]struct {
		origin string
		saved  float64
		wrong  bool
	}{
		"faded":         {"a:7:1", 2, false},
		"in the window": {"a:7:1", 10*epochs - 5, true},
		"never carried": {"b:7:1", 2, true},
		"never counted": {"gone:7:1", 2, true},
	} {
		r, line := sound(), Line{Cloudlet: "b"}
		line.Origin.ID, line.Origin.Latest = c.origin, at(c.saved)
		r.Lines = []Line{line}
		r.Steps[len(r.Steps)-1].Value.Carried = []Carried{{First: c.origin, Count: 1}}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return strings.Contains(v.Detail, "nobody count") }) != c.wrong {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestAReportThatHasCountedMayComeBackAged(t *testing.T) {
	// The last epoch's second report at a is its sender's only one, and is of the first event.
	const seq = (epochs-1)*perEpoch + 2
	for name, c := range map[string]struct {
		aged, less uint64
		saved      float64
		wrong      bool
	}{
		"aged":             {1, 1, 10*epochs - 15, false},
		"down to 1":        {2, 1, 10*epochs - 25, false},
		"just past a cut":  {2, 1, 10*epochs - 19.5, false},
		"an epoch too old": {2, 1, 10*epochs - 15, true},
		"at its old value": {1, 0, 10*epochs - 15, true},
		"for no reason":    {0, 1, 10*epochs - 15, true},
		"beyond its age":   {2, 1, 10*epochs - 5, true},
	} {
		r, line := sound(), Line{Cloudlet: "a", Seq: seq, ID: fmt.Sprint("a", seq)}
		line.Origin.ID, line.Origin.Latest = "a:7:1", at(c.saved)
		r.Lines = []Line{line}
		r.Steps[epochs-1].Value.Carried = []Carried{{First: line.Origin.ID, Count: 1, CountedBy: "a", Aged: c.aged}}
		r.Rankings[epochs-1].Value.Events[0].Score -= c.less
		if found := Judge(r).Violations; len(found) > 0 != c.wrong {
			t.Errorf("%s: %v", name, found)
		}
	}
}

// In a window of 6, a report has come back to a in the ranking's own epoch, 4 epochs after it was first saved.
func TestAReportThatComesBackLosesAllThatHasFaded(t *testing.T) {
	const epoch, origin = firstEpoch + 4, "a:7:1"
	for name, c := range map[string]struct {
		aged uint64
		// carriedIn is the last epoch in which b counted it, if any.
		carriedIn int64
		wrong     bool
	}{
		"by its age":               {4, 0, false},
		"too little":               {3, 0, true},
		"by its time at a carrier": {2, epoch - 2, false},
		"less than that":           {1, epoch - 2, true},
	} {
		line, run := Line{Cloudlet: "a", Seq: 1}, Carried{First: origin, Count: 1, CountedBy: "a", Aged: c.aged}
		line.Origin.ID, line.Origin.Latest = origin, at(5)
		r := &Record{Settings: Settings{EpochMs: 10_000, Window: 6}, Lines: []Line{line}}
		r.Steps = []Reading[Step]{
			{Value: Step{Edition: Edition{firstEpoch, 1}, Producers: []Producer{{ID: "a"}}}},
			{Value: Step{Edition: Edition{c.carriedIn, 1}, Carried: []Carried{{First: origin, Count: 1, CountedBy: "b"}}}},
		}
		j, home := &judge{Record: r, whole: r}, Producer{ID: "a", Cut: 1, Earlier: make([]uint64, 6)}
		j.checkAged(entry{Ranking: &Ranking{Edition: Edition{epoch, 1}}, step: Step{Producers: []Producer{home}}}, run)
		if found := j.verdict.Violations; len(found) > 0 != c.wrong {
			t.Errorf("%s: %v", name, found)
		}
	}
}

// In a window of 6, a has lost its disk, and has its first report back 4 epochs later. No rule ages it.
func TestAReportThatHasCountedMayNotComeBackAtItsFullValue(t *testing.T) {
	for _, hadCounted := range []bool{false, true} {
		line := Line{Cloudlet: "a", Seq: 1, ID: "first"}
		line.Origin.ID, line.Origin.Latest = "a:7:1", at(5)
		report := &Report{Cloudlet: "a", ID: "first", Attempts: []Attempt{{Sent: at(5), Done: at(5), Status: 201, Producer: "a", Seq: 1}}}
		r := &Record{Settings: Settings{EpochMs: 10_000, Window: 6}, Cloudlets: []string{"a"}, Reports: []*Report{report}, Lines: []Line{line}}
		r.Forks = []Fork{{Cloudlet: "a", Log: 1, At: at(15)}}
		counting := func(epoch int64) entry {
			end := at(float64(10*epoch + 10))
			ranking := &Ranking{Edition: Edition{firstEpoch + epoch, 1}, Complete: true, EndsAt: end, PublishedAt: end}
			return entry{Ranking: ranking, step: Step{Producers: []Producer{{ID: "a", Cut: 1, Earlier: make([]uint64, 6)}}}}
		}
		j := &judge{Record: r, whole: r, ledger: []entry{counting(4)}}
		if j.rebuildLogs(); hadCounted {
			j.ledger = []entry{counting(0), counting(4)}
		}
		if j.checkTravels(); len(j.verdict.Violations) > 0 != hadCounted {
			t.Errorf("if it had counted is %v: %v", hadCounted, j.verdict.Violations)
		}
	}
}
