package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// One cloudlet pauses over a cut. Another dies just after it has been counted, and a third returns too, but dies again at once.
func TestALatecomerCostsOneExchangeOnItsOwnLinkWhoeverFails(t *testing.T) {
	t.Parallel()
	const end, back = 600, 20
	o := generate.Options{Seed: 8, Shape: generate.Ordinary, Cloudlets: 12, ReportsPerHour: 60_000, Duration: 2 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 4
	for _, leaderDies := range []bool{false, true} {
		s := withDistricts(t, o)
		latecomer, dead, fitful := s.Fleet.Producers[0].ID, s.Fleet.Producers[1].ID, s.Fleet.Producers[2].ID
		s.Fleet.Producers[0].Kbps = 512
		s.Faults = []workload.Fault{
			{AtS: 400, ForS: end + back - 400, Producer: latecomer, Fault: workload.Stall},
			{AtS: end + 10, ForS: 100, Producer: dead, Fault: workload.Kill},
			{AtS: 400, ForS: end + back - 400, Producer: fitful, Fault: workload.Stall},
			{AtS: end + back + 0.7, ForS: 100, Producer: fitful, Fault: workload.Cut},
		}
		_, last := s.span()
		if leaderDies {
			s.Failovers = []time.Time{s.Rules.Settings.End(last)}
		}
		second := inEpoch(s, mustRun(t, s), 1)[1]
		if len(second.Missing) != 1 || second.Missing[0].ID != fitful || isUnexamined(second) {
			t.Errorf("leader dies %v: the revision lacks %v, and leaves %v unresolved", leaderDies, second.Missing, second.Unresolved)
		}
		if took := delay(second) - back*time.Second; took > 1500*time.Millisecond || second.Effort.Rounds > 0 {
			t.Errorf("leader dies %v: it came %v after the latecomer: %s", leaderDies, took, second.Effort.Timeline())
		}
	}
}

// The latecomer brings a top event, which the dead producer cannot be asked about.
func TestALatecomerCountsAtOnceAlthoughADeadProducerCannotCountAgain(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	latecomer, end := s.Fleet.Producers[0].ID, s.Reports[0].Received.Truncate(epoch).Add(2*epoch)
	at := slices.IndexFunc(s.Reports, func(r workload.Line) bool { return r.Received.After(end.Add(-time.Second)) })
	for i := range 300 {
		r := s.Reports[at]
		r.ID, r.Reporter, r.Producer = fmt.Sprint("sudden-", i), fmt.Sprint("witness-", i), latecomer
		r.Text, r.Tags, r.Location = "Gas leak at Zorblat Depot", nil, nil
		s.Reports = slices.Insert(s.Reports, at, r)
	}
	s.Faults = []workload.Fault{
		{AtS: 599, ForS: 20, Producer: latecomer, Fault: workload.Stall}, {AtS: 605, ForS: 100, Producer: s.Fleet.Producers[1].ID, Fault: workload.Kill},
	}
	result := mustRun(t, s)
	second, next := inEpoch(s, result, 1)[1], inEpoch(s, result, 2)[0]
	if !second.Complete || delay(second) > 29*time.Second || !isUnexamined(second) {
		t.Errorf("the revision came after %v, lacks %v, and leaves %v unresolved", delay(second), second.Missing, second.Unresolved)
	}
	if !slices.ContainsFunc(second.Unresolved, func(u ranking.Unresolved) bool { return u.Score >= 300*uint64(s.Rules.Settings.Window) }) {
		t.Errorf("the revision bounds what it lacks by %v, which is under the event's score", second.Unresolved)
	}
	if !slices.ContainsFunc(next.Events, func(e ranking.Event) bool { return strings.Contains(e.Title, "Zorblat") }) {
		t.Error("the next epoch lacks the latecomer's event")
	}
}

func isUnexamined(p Published) bool {
	return slices.ContainsFunc(p.Unresolved, func(u ranking.Unresolved) bool { return u.Guard == "unexamined" })
}
