package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

// One cloudlet returns from a cut while another is down, so revisions count that one from its stored votes.
// The leader dies before it has heard of them.
func TestNoBookIsLostToRevisionsThatACloudletWasAwayFor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		epoch                 time.Duration
		gazetteers, revisions int
	}{
		"by words that it no longer holds":     {5 * time.Second, 3, 2},
		"more than one question has notes for": {time.Second, 0, 33},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := storm(3, c.epoch, 10)
			if err != nil {
				t.Fatal(err)
			}
			s.Fleet.Producers = s.Fleet.Producers[:3]
			for i := range s.Fleet.Producers {
				s.Fleet.Producers[i].Kbps, s.Fleet.Producers[i].RTTMs = 2000, 20
			}
			for i := range s.Reports {
				s.Reports[i].Producer = s.Fleet.Producers[i%3].ID
			}
			start, heldUp, away := s.Reports[0].Received.Truncate(c.epoch), s.Fleet.Producers[1].ID, s.Fleet.Producers[2].ID
			s.Faults = []workload.Fault{{AtS: 4, ForS: 54, Producer: heldUp, Fault: workload.Cut}, {AtS: 55, ForS: 60, Producer: away, Fault: workload.Kill}}
			s.Failovers = []time.Time{start.Add(105 * time.Second)}
			for n := range c.gazetteers {
				place := rules.Place{Name: fmt.Sprint("Finch Wharf ", n), At: geo.FromDegrees(29, -90)}
				s.Gazetteers = append(s.Gazetteers, Gazetteer{At: start.Add(time.Duration(20+10*n) * time.Second), Places: []rules.Place{place}})
			}
			unheardOf := 0
			for _, p := range mustRun(t, s).Published {
				whileAway := p.PublishedAt.After(start.Add(56*time.Second)) && p.PublishedAt.Before(s.Failovers[0])
				if whileAway && slices.ContainsFunc(p.Producers, func(p ranking.Producer) bool { return p.ID == away }) {
					unheardOf++
				}
			}
			if unheardOf < c.revisions {
				t.Errorf("only %d revisions counted it while it was away", unheardOf)
			}
		})
	}
}
