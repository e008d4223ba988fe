package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

const epoch = 5 * time.Minute

// generated is a fleet of 40 on satellite links, with 20,000 reports an epoch.
func generated(t *testing.T, shape string, epochs time.Duration) Scenario {
	t.Helper()
	w, err := generate.New(generate.Options{
		Seed: 5, Shape: shape, Cloudlets: 40, ReportsPerHour: 240_000, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	return s
}

func mustRun(t *testing.T, s Scenario) *Result {
	t.Helper()
	result, err := Run(s)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

// inEpoch returns the revisions of the scenario's nth epoch, counting from 0.
func inEpoch(s Scenario, result *Result, n int64) []Published {
	wanted := s.Rules.Settings.EpochOf(s.Reports[0].Received) + n
	return slices.DeleteFunc(slices.Clone(result.Published), func(p Published) bool { return p.Epoch != wanted })
}

func delay(p Published) time.Duration { return p.PublishedAt.Sub(p.EndsAt) }

func TestTheRoundsPrune(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 7)
	result := mustRun(t, s)
	last := inEpoch(s, result, 6)[0]
	traffic := result.Traffic[last.Epoch]

	// Sending every count takes at least two bytes for each key of each cloudlet.
	keys := 0
	for _, w := range result.Last.Windows {
		keys += len(w.Count(result.Last.Scheme).Guards)
	}
	if sent := traffic.Sums + traffic.Requests; 5*sent > 2*keys {
		t.Errorf("sums and requests took %d bytes, more than a fifth of what the fleet's %d counts would", sent, keys)
	}

	text := 0
	for _, line := range s.Reports {
		if s.Rules.Settings.EpochOf(line.Received) == last.Epoch {
			text += len(line.Text)
		}
	}
	if up := traffic.Sums + traffic.Evidence; 8*up > text {
		t.Errorf("cloudlets sent %d bytes, more than an eighth of the epoch's %d bytes of text", up, text)
	}
}

func TestFlatScoresStayWithinBounds(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Flat, 4)
	result := mustRun(t, s)
	last := result.Published[len(result.Published)-1]
	traffic := result.Traffic[last.Epoch]
	if each := (traffic.Sums + traffic.Requests) / len(s.Fleet.Producers); each > 8000 || len(last.Events) != 25 {
		t.Errorf("%d events were proved with %d bytes of sums and requests a cloudlet", len(last.Events), each)
	}
}

// Ten cloudlets each hear of one collapse under another name and in another
// spot. Each fragment is lighter than all of 30 rival events.
func TestTenFragmentsReachTheTop(t *testing.T) {
	t.Parallel()
	for name, lead := range map[string]time.Duration{"learned ahead": time.Minute, "caught by a guard": time.Second} {
		t.Run(name, func(t *testing.T) {
			s := generated(t, generate.Ordinary, 1)
			end := s.Rules.Settings.End(s.Rules.Settings.EpochOf(s.Reports[0].Received))
			s.Reports = nil
			tell := func(producer int, at time.Time, text string, lat, lon float64) {
				s.Reports = append(s.Reports, workload.Line{
					Producer: s.Fleet.Producers[producer%40].ID, Received: at,
					Report: report.Report{Text: text, Time: at.AddDate(producer-5, 0, 0).Format(time.RFC3339), Location: &report.Location{Lat: lat, Lon: lon}},
				})
			}
			for rival := range 30 {
				for n := range 60 + rival {
					tell(n, end.Add(-2*time.Minute), fmt.Sprintf("fire at Pier %d", rival+1), 29.5+float64(rival)/50, -89.5)
				}
			}
			for i, text := range []string{
				"Pelican Bridge is down", "puente Pelícano caído", "the old swing bridge collapsed", "bridge out on Route 9",
				"#PelicanBridge collapsed", "se cayó el puente viejo", "Pelcan bridge gone", "Harbor Bridge has collapsed",
				"the big rusty bridge fell", "puente del puerto colapsado",
			} {
				for n := range 40 {
					tell(i, end.Add(-lead), text, 29.31+float64((i+n)%5)/5000, -89.92+float64(i%3)/4000)
				}
			}

			events := mustRun(t, s).Published[0].Events
			bridges := slices.DeleteFunc(slices.Clone(events), func(e ranking.Event) bool { return e.Kind != "bridge" })
			if len(bridges) != 1 || bridges[0].Rank != 1 || bridges[0].Reporters != 400 || bridges[0].Cloudlets != 10 {
				t.Fatalf("want one bridge in first place, with 400 reporters at 10 cloudlets; got %+v", bridges)
			}
			if fragment := uint64(40 * 6); events[24].Score <= fragment || !strings.Contains(events[24].Title, "Pier") {
				t.Errorf("rank 25 is %+v, which a fragment alone would have beaten", events[24])
			}
		})
	}
}

func TestOutagesLeaveLittleTraceInTheRanking(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 4)
	s.Mishap, s.HubCrashes = 0.01, 2
	if shared, err := mustRun(t, s).SharedWithCold(); err != nil || shared < 22 {
		t.Errorf("a step with no history shares %d of the top 25; %v", shared, err)
	}
}
