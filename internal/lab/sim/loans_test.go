package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

const loanEpoch = 10 * time.Second

// twoFires has the first cloudlet hear of a large fire and a small one, without pins. It returns when the first epoch starts.
func twoFires(t *testing.T, seed uint64) (Scenario, time.Time) {
	s := paced(t, loanEpoch, 10)
	start := s.Reports[0].Received.Truncate(loanEpoch)
	s.Seed, s.Reports, s.Faults, s.Rules.Settings.Window = seed, nil, nil, 12
	s.Background = time.Duration(seed%3) * 50 * time.Millisecond
	say := func(people int, text string, after time.Duration) {
		for n := range people {
			said := report.Report{Reporter: fmt.Sprint(text, n), Text: text}
			s.Reports = append(s.Reports, workload.Line{Report: said, Producer: s.Fleet.Producers[0].ID, Received: start.Add(after)})
		}
	}
	say(40, "Fire at Northgate Academy", time.Second)
	say(5, "Fire at Cypress School", time.Second)
	say(1, "Gas leak at Birch Market", 8*loanEpoch)
	return s, start
}

// changeWords makes the two fires' names one, and then changes the gazetteer again and again, by rulings or by files.
func changeWords(s *Scenario, from time.Time, apart time.Duration) {
	d := rand.New(rand.NewPCG(s.Seed, 9))
	places := []rules.Place{{Name: "Lincoln Campus", Aliases: []string{"Northgate Academy", "Cypress School"}, At: geo.FromDegrees(29, -90)}}
	if d.IntN(2) == 0 {
		places[0].Name, places[0].Aliases = "Cypress School", []string{"Northgate Academy"}
	}
	for n := range 1 + d.IntN(3) {
		places = append(places, rules.Place{Name: fmt.Sprint("Heron Depot ", n), At: geo.FromDegrees(29.1, -90)})
	}
	byFile := d.IntN(2) == 0
	for n, p := range places {
		at := from.Add(time.Duration(n) * apart)
		if byFile {
			s.Gazetteers = append(s.Gazetteers, Gazetteer{at, places[:n+1]})
			continue
		}
		lat, lon := p.At.Degrees()
		s.Rulings = append(s.Rulings, rules.Ruling{Action: rules.AddPlace, By: "commander", At: at, Name: p.Name, Aliases: p.Aliases, Lat: &lat, Lon: &lon})
	}
}

func TestAClosingTakesTheReportsThatWereSeenHoweverOftenTheWordsChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s, start := twoFires(t, seed)
		made := start.Add(2*loanEpoch + time.Second)
		s.Rulings = []rules.Ruling{{Action: rules.MarkFalse, By: "commander", At: made, Events: []string{"E-2"}}}
		changeWords(&s, made, 1500*time.Millisecond)
		for _, p := range inEpoch(s, mustRun(t, s), 4) {
			if closed := p.Totals["fire"].Closed; closed != 5 || p.Totals["fire"].Ranked != 40 {
				t.Errorf("seed %d: the ruling closed %d reports of 5, and left %d of 40", seed, closed, p.Totals["fire"].Ranked)
			}
		}
	}
}

func TestARevisionIsReadByItsOwnWordsHoweverOftenTheyChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s, start := twoFires(t, seed)
		// The ranking of 20.3 s is revised for 30 s, and a healed cloudlet may take 10 s to answer. So the long cut ends by 40.3 s.
		s.Faults = []workload.Fault{{AtS: 15, ForS: 13 + float64(seed%2)*12.3, Producer: s.Fleet.Producers[2].ID, Fault: workload.Cut}}
		changeWords(&s, start.Add(2*loanEpoch+2*time.Second), 1500*time.Millisecond)
		if seed%4 == 0 {
			s.Failovers = []time.Time{start.Add(26 * time.Second)}
		}
		revisions := inEpoch(s, mustRun(t, s), 1)
		var reporters []uint64
		for _, e := range revisions[len(revisions)-1].Events {
			reporters = append(reporters, e.Reporters)
		}
		if len(revisions) < 2 && s.Failovers == nil || !slices.Equal(reporters, []uint64{40, 5}) {
			t.Errorf("seed %d: revision %d has rows of %v reporters", seed, len(revisions), reporters)
		}
	}
}
