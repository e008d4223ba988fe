package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func TestAStragglerIsLeftOutAndThenRevisedIn(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 3)
	slow := s.Fleet.Producers[7].ID
	s.Faults = []workload.Fault{{AtS: 599, ForS: 30, Producer: slow, Fault: workload.Pause}}
	revisions := inEpoch(s, mustRun(t, s), 1)
	if len(revisions) != 2 {
		t.Fatalf("want 2 revisions, got %d", len(revisions))
	}
	first, second := revisions[0], revisions[1]
	if len(first.Missing) != 1 || first.Missing[0].ID != slow || first.Complete || delay(first) > 3200*time.Millisecond {
		t.Errorf("the first came after %v, with %+v missing", delay(first), first.Missing)
	}
	if !second.Complete || delay(second) > 35*time.Second {
		t.Errorf("the second came after %v, with %+v missing", delay(second), second.Missing)
	}
}

func TestACloudletKnownToBeDownCostsNoWait(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 4)
	s.Faults = []workload.Fault{{AtS: 400, ForS: 550, Producer: s.Fleet.Producers[3].ID, Fault: workload.Cut}}
	result := mustRun(t, s)
	during, healed := inEpoch(s, result, 2)[0], inEpoch(s, result, 3)[0]
	if during.Complete || during.Effort.Restarts > 0 || delay(during) >= 3*time.Second {
		t.Errorf("with the cloudlet down: complete %v after %v and %d restarts", during.Complete, delay(during), during.Effort.Restarts)
	}
	if since := during.Missing[0].Since; !since.Equal(during.EndsAt.Add(-epoch)) {
		t.Errorf("missing since %v, not since the epoch before", since)
	}
	if !healed.Complete {
		t.Errorf("the epoch in which it healed lacks %+v", healed.Missing)
	}
}

func TestTheFirstBusyEpochAfterAQuietOneIsLearntAheadOfItsCut(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	lone := s.Reports[0]
	lone.ID, lone.Received = "lone", lone.Received.Add(-epoch)
	s.Reports = slices.Insert(s.Reports, 0, lone)
	effort := inEpoch(s, mustRun(t, s), 1)[0].Effort
	if push := effort.Waits[0]; push.For != "push" || push.Until > 600*time.Millisecond {
		t.Errorf("the push waited for a message sent after the cut: %s", effort.Timeline())
	}
}

// The first death makes no second push necessary, so the others come too late to matter.
func TestDeathsOneAfterAnotherDoNotAddTheirDeadlines(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	for i, at := range []float64{599.9, 600.8, 602} {
		s.Faults = append(s.Faults, workload.Fault{AtS: at, ForS: 30, Producer: s.Fleet.Producers[i].ID, Fault: workload.Cut})
	}
	if first := inEpoch(s, mustRun(t, s), 1)[0]; len(first.Missing) != 1 || delay(first) > 1500*time.Millisecond {
		t.Errorf("it came after %v, with %+v missing: %s", delay(first), first.Missing, first.Effort.Timeline())
	}
}

// An event that erupts after the learning cut takes more rounds, and a death falls in each.
func TestDeathsInOneRoundAfterAnotherDoNotAddTheirDeadlines(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	end := s.Reports[0].Received.Truncate(epoch).Add(2 * epoch)
	at := slices.IndexFunc(s.Reports, func(r workload.Line) bool { return r.Received.After(end.Add(-time.Second)) })
	for i := range 300 {
		r := s.Reports[at]
		r.ID, r.Reporter, r.Producer = fmt.Sprint("sudden-", i), fmt.Sprint("witness-", i), s.Fleet.Producers[5+i%3].ID
		r.Text, r.Tags, r.Location = "Gas leak at Zorblat Depot", nil, nil
		s.Reports = slices.Insert(s.Reports, at, r)
	}
	for i, at := range []float64{599.9, 600.8, 601.4} {
		s.Faults = append(s.Faults, workload.Fault{AtS: at, ForS: 30, Producer: s.Fleet.Producers[i].ID, Fault: workload.Cut})
	}
	first := inEpoch(s, mustRun(t, s), 1)[0]
	if len(first.Missing) != 3 || delay(first) > 5*time.Second {
		t.Errorf("it came after %v, with %+v missing: %s", delay(first), first.Missing, first.Effort.Timeline())
	}
}

func TestAFallbackLeavesNoSlowCloudletOut(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	s.Faults = []workload.Fault{{AtS: 599.9, ForS: 1.4, Producer: s.Fleet.Producers[0].ID, Fault: workload.Pause}}
	var wrong error
	if first := inEpoch(s, mustRun(t, s), 1)[0]; !first.Complete {
		wrong = fmt.Errorf("%+v are missing: %s", first.Missing, first.Effort.Timeline())
	}
	knownbug.Always(t, "brief-pause-misses-first-ranking", wrong)
}

// The hub hears the same in both cases, until after a ranking without a dead cloudlet is due.
func TestABriefPauseLooksLikeADeathUntilTheRankingIsOut(t *testing.T) {
	t.Parallel()
	const at, pause, oneWay = -100 * time.Millisecond, 1400 * time.Millisecond, 300 * time.Millisecond
	var delays []time.Duration
	for _, silence := range []time.Duration{pause, time.Minute} {
		s := small(t, 2)
		s.Faults = []workload.Fault{{AtS: (2*epoch + at).Seconds(), ForS: silence.Seconds(), Producer: s.Fleet.Producers[0].ID, Fault: workload.Pause}}
		delays = append(delays, delay(inEpoch(s, mustRun(t, s), 1)[0]))
	}
	if firstSign := at + pause + oneWay; delays[0] != delays[1] || delays[0] >= firstSign {
		t.Errorf("the rankings came after %v, and the first sign of life after %v", delays, firstSign)
	}
}

func TestACloudletThatLagsIsTakenBackOrRevisedInAtOnce(t *testing.T) {
	t.Parallel()
	for pause, revisions := range map[float64]int{0.6: 1, 1.4: 2} {
		s := generated(t, generate.Ordinary, 2)
		s.Faults = []workload.Fault{{AtS: 599.9, ForS: pause, Producer: s.Fleet.Producers[0].ID, Fault: workload.Pause}}
		got := inEpoch(s, mustRun(t, s), 1)
		first, last := got[0], got[len(got)-1]
		if len(got) > revisions || delay(first) > 1500*time.Millisecond || !last.Complete || delay(last) > 3*time.Second {
			t.Errorf("after a pause of %v s, %d revisions came from %v to %v, and the last lacks %+v", pause, len(got), delay(first), delay(last), last.Missing)
		}
	}
}

const pacedFor = 30 * time.Second

// paced is a fleet of 12 on satellite links, for half a minute of short epochs.
func paced(t *testing.T, epoch time.Duration, reportsPerEpoch int) Scenario {
	t.Helper()
	w, err := generate.New(generate.Options{
		Seed: 9, Cloudlets: 12, ReportsPerHour: reportsPerEpoch * int(time.Hour/epoch), Duration: pacedFor, Epoch: epoch,
		RoundTrip: 600 * time.Millisecond, Loss: 0.02,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet}
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Kbps = 512
	}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	return s
}

func medianDelay(published []Published) time.Duration {
	var delays []time.Duration
	for _, p := range published {
		delays = append(delays, delay(p))
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

func TestFewReportsTakeOneWayAcrossTheLink(t *testing.T) {
	t.Parallel()
	for _, reports := range []int{100, 600} {
		if median := medianDelay(mustRun(t, paced(t, 5*time.Second, reports)).Published); median > 600*time.Millisecond {
			t.Errorf("at %d reports an epoch the median delay is %v", reports, median)
		}
	}
}

func TestShortEpochsCatchUpAfterAFault(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		epoch   time.Duration
		reports int
	}{{time.Second, 100}, {time.Second, 300}, {2 * time.Second, 600}} {
		s := paced(t, c.epoch, c.reports)
		for i, at := range []float64{7.9, 9.2} {
			s.Faults = append(s.Faults, workload.Fault{AtS: at, ForS: 6, Producer: s.Fleet.Producers[i].ID, Fault: workload.Cut})
		}
		result := mustRun(t, s)
		var firsts []Published
		for n := range int64(pacedFor / c.epoch) {
			firsts = append(firsts, inEpoch(s, result, n)[0])
		}
		if worst := slices.MaxFunc(firsts, func(a, b Published) int { return cmp.Compare(delay(a), delay(b)) }); delay(worst) > 5*time.Second {
			t.Errorf("%v epochs of %d reports: one came after %v: %s", c.epoch, c.reports, delay(worst), worst.Effort.Timeline())
		}
		if median := medianDelay(firsts[len(firsts)*2/3:]); median > time.Second {
			t.Errorf("%v epochs of %d reports: after the faults the median delay is %v", c.epoch, c.reports, median)
		}
	}
}

func TestANewLeaderRanksOneRoundTripAfterItsElection(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-500 * time.Millisecond, 0, 200 * time.Millisecond} {
		s := generated(t, generate.Ordinary, 5)
		s.FailOverAtCuts(after)
		first := inEpoch(s, mustRun(t, s), 2)[0]
		if !first.Complete || delay(first) > after+2100*time.Millisecond {
			t.Errorf("killed at %v: it took %v, lacking %d: %s", after, delay(first), len(first.Missing), first.Effort.Timeline())
		}
	}
}

// Each cloudlet that a recount goes without changes the new event, and all are asked again.
func TestFadesDoNotChainRecounts(t *testing.T) {
	t.Parallel()
	rankASurgeThroughFades(t, 0)
}

// Here every exchange has a fade that outlasts the hub's patience.
func TestNorDoLongFades(t *testing.T) {
	t.Parallel()
	rankASurgeThroughFades(t, 5)
}

func surgeThroughFades(t *testing.T, seed uint64) Scenario {
	s := generated(t, generate.Surge, 3)
	s.Burst, s.Seed = 3, seed
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Kbps, s.Fleet.Producers[i].Loss = 64, 0.1
	}
	return s
}

func rankASurgeThroughFades(t *testing.T, seed uint64) {
	s := surgeThroughFades(t, seed)
	first := inEpoch(s, mustRun(t, s), 2)[0]
	if first.Effort.Restarts > 3 || delay(first) > 6*time.Second {
		t.Errorf("the surge was ranked after %v, lacking %d: %s", delay(first), len(first.Missing), first.Effort.Timeline())
	}
}

func TestANewLeaderAsksASmallLoadOnce(t *testing.T) {
	t.Parallel()
	s := paced(t, 10*time.Second, 600)
	s.FailOverAtCuts(0)
	if first := inEpoch(s, mustRun(t, s), 2)[0]; !first.Complete || first.Effort.Rounds > 1 {
		t.Errorf("it took %v, lacking %d: %s", delay(first), len(first.Missing), first.Effort.Timeline())
	}
}

func TestANewLeaderAsksForSamplesWithItsPull(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Surge, 3)
	s.FailOverAtCuts(0)
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Kbps = 512
	}
	if first := inEpoch(s, mustRun(t, s), 2)[0]; !first.Complete || delay(first) > 4100*time.Millisecond {
		t.Errorf("it took %v, lacking %d: %s", delay(first), len(first.Missing), first.Effort.Timeline())
	}
}

func TestADeathInARecountAfterLateAnswersHoldsNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	s, end := generated(t, generate.Surge, 3), 3*epoch.Seconds()
	for _, p := range s.Fleet.Producers[:4] {
		s.Faults = append(s.Faults, workload.Fault{AtS: end - 0.05, ForS: 0.8, Producer: p.ID, Fault: workload.Pause})
	}
	s.Faults = append(s.Faults, workload.Fault{AtS: end + 0.7, ForS: 30, Producer: s.Fleet.Producers[9].ID, Fault: workload.Cut})
	if first := inEpoch(s, mustRun(t, s), 2)[0]; delay(first) > 5*time.Second {
		t.Errorf("it took %v: %s", delay(first), first.Effort.Timeline())
	}
}

// Until a fade would have ended, a cut looks like one.
func TestADeathInARecountAmongFadesHoldsNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	s := surgeThroughFades(t, 0)
	s.Faults = append(s.Faults, workload.Fault{AtS: 3*epoch.Seconds() + 0.7, ForS: 30, Producer: s.Fleet.Producers[9].ID, Fault: workload.Cut})
	if first := inEpoch(s, mustRun(t, s), 2)[0]; delay(first) > 5*time.Second {
		t.Errorf("it took %v: %s", delay(first), first.Effort.Timeline())
	}
}

func TestADeathInARecountCostsNoThirdCount(t *testing.T) {
	t.Parallel()
	s, end := generated(t, generate.Surge, 3), 3*epoch.Seconds()
	for i, at := range []float64{-0.1, 0.7} {
		s.Faults = append(s.Faults, workload.Fault{AtS: end + at, ForS: 30, Producer: s.Fleet.Producers[9*i].ID, Fault: workload.Cut})
	}
	result := mustRun(t, s)
	first := inEpoch(s, result, 2)[0]
	taught := slices.ContainsFunc(result.Steps, func(step ranking.Step) bool { return step.Teaching != nil })
	if !taught || len(first.Missing) != 2 || delay(first) > 2300*time.Millisecond {
		t.Errorf("it took %v, lacking %d: %s", delay(first), len(first.Missing), first.Effort.Timeline())
	}
}
