package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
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
	latecomer := s.Fleet.Producers[0].ID
	addLeak(&s, 2*epoch-time.Second, 300, nil, latecomer)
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
	if err := lacksLeak(next.Events); err != nil {
		t.Errorf("the next epoch: %v", err)
	}
	knownbug.Always(t, "new-event-waits-an-epoch", lacksLeak(second.Events))
}

// The event is too light for the region, and begins after the last Learn.
func TestADistrictRanksAnEventThatBeginsJustBeforeTheCut(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 8, Shape: generate.Ordinary, Cloudlets: 12, ReportsPerHour: 120_000, Duration: 3 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 4
	s := withDistricts(t, o)
	s.Rules.Settings.K = 3
	site := s.Fleet.Producers[len(s.Fleet.Producers)-1]
	addLeak(&s, 2*epoch-time.Second, 300, &report.Location{Lat: site.Lat, Lon: site.Lon}, site.ID)
	home, _ := s.Rules.Districts.At(*s.Rules.Site(site.ID))
	result := mustRun(t, s)
	own, next := inEpoch(s, result, 1)[0].Districts[home], inEpoch(s, result, 2)[0].Districts[home]
	if err := lacksLeak(next.Events); err != nil || len(own.Unresolved) == 0 {
		t.Errorf("the district leaves %v unresolved; in the next epoch: %v", own.Unresolved, err)
	}
	knownbug.Always(t, "new-event-waits-an-epoch", lacksLeak(own.Events))
}

// addLeak has some witnesses report a new event at once, so long after the start of the first epoch.
func addLeak(s *Scenario, after time.Duration, witnesses int, pin *report.Location, producers ...string) {
	when := s.Reports[0].Received.Truncate(epoch).Add(after)
	at := slices.IndexFunc(s.Reports, func(r workload.Line) bool { return r.Received.After(when) })
	for i := range witnesses {
		r := s.Reports[at]
		r.ID, r.Reporter, r.Producer = fmt.Sprint("sudden-", i), fmt.Sprint("witness-", i), producers[i%len(producers)]
		r.Text, r.Tags, r.Location = "Gas leak at Zorblat Depot", nil, pin
		s.Reports = slices.Insert(s.Reports, at, r)
	}
}

func lacksLeak(events []ranking.Event) error {
	if slices.ContainsFunc(events, func(e ranking.Event) bool { return strings.Contains(e.Title, "Zorblat") }) {
		return nil
	}
	return fmt.Errorf("none of its %d events is the new one", len(events))
}

func isUnexamined(p Published) bool {
	return slices.ContainsFunc(p.Unresolved, func(u ranking.Unresolved) bool { return u.Guard == "unexamined" })
}
