package sim

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

// The revisions count the others from votes that the hub has kept, which were read by words that they no longer hold.
func TestNoBookIsLostWhenAnOutageIsRevisedAfterSeveralNewGazetteers(t *testing.T) {
	t.Parallel()
	s, err := storm(3, 5*time.Second, 10)
	if err != nil {
		t.Fatal(err)
	}
	s.Failovers, s.Faults = nil, []workload.Fault{{AtS: 7, ForS: 35, Producer: s.Fleet.Producers[1].ID, Fault: workload.Cut}}
	first, _ := s.span()
	for n := range int64(3) {
		place := rules.Place{Name: fmt.Sprint("Finch Wharf ", n), At: geo.FromDegrees(29, -90)}
		s.Gazetteers = append(s.Gazetteers, Gazetteer{At: s.Rules.Settings.End(first + 2 + 2*n), Places: []rules.Place{place}})
	}
	result := mustRun(t, s)
	if len(inEpoch(s, result, 2))+len(inEpoch(s, result, 3)) < 3 {
		t.Error("the outage was not revised")
	}
}

// Each is killed before it has heard of a ranking that read its reports by the older of its two vocabularies.
func TestNoBookIsLostByARestartJustAfterANewGazetteer(t *testing.T) {
	t.Parallel()
	s, err := storm(3, 5*time.Second, 40)
	if err != nil {
		t.Fatal(err)
	}
	s.Failovers, s.Faults = nil, nil
	first, _ := s.span()
	for n := range int64(6) {
		place := rules.Place{Name: fmt.Sprint("Finch Wharf ", n), At: geo.FromDegrees(29, -90)}
		s.Gazetteers = append(s.Gazetteers, Gazetteer{At: s.Rules.Settings.End(first + n).Add(time.Second), Places: []rules.Place{place}})
		s.Faults = append(s.Faults, workload.Fault{AtS: float64(5*n) + 15.4, ForS: 1, Producer: s.Fleet.Producers[n].ID, Fault: workload.Kill})
	}
	mustRun(t, s)
}
