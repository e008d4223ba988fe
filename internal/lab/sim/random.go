package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

// Random returns a small scenario with everything drawn from the seed: the
// settings, the fleet, how scores fall (steep, flat or tied), how reports are
// split across cloudlets, rulings and faults. Its samples are thin, so that
// even a few hundred reports bring floors, pulls and guards into play.
func Random(seed uint64) (Scenario, error) {
	d := dice{rand.New(rand.NewPCG(seed, 1))}
	s := Scenario{Seed: seed, Fleet: d.fleet(), Mishap: pick(d, 0, 0.01, 0.05, 0.2), HubCrashes: pick(d, 0, 0, 1, 3)}
	var err error
	s.Rules, err = rules.Sources{
		Fleet: s.Fleet, Epoch: pick(d, 8*time.Second, 30*time.Second, 5*time.Minute),
		Window: pick(d, "1", "3", "6", "all"), K: pick(d, 1, 3, 8, 25),
	}.Assemble()
	if err != nil {
		return s, err
	}
	if short := (dice{rand.New(rand.NewPCG(seed, 2))}); short.IntN(5) == 0 {
		s.Rules.Settings.EpochMs = pick[int64](short, 2000, 3000)
	}
	s.Rules.Settings.EvidencePerEvent = pick[uint64](d, 2, 4, 12, 48)
	s.Rules.Lexicon = d.lexicon()

	const firstEpoch, epochs = 1_000_000, 4
	s.Reports = d.reports(s.Fleet, s.Rules.Settings.End(firstEpoch-1), epochs*s.Rules.Settings.Epoch())
	for n := range pick(d, 0, 0, 3) {
		ruling := pick(d,
			rules.Ruling{Action: rules.Mute, Reporter: "phone 1"},
			rules.Ruling{Action: rules.Merge, Events: []string{"E-1", "E-2"}},
			rules.Ruling{Action: rules.Resolve, Events: []string{"E-1"}})
		ruling.By, ruling.At = "commander", s.Rules.Settings.End(firstEpoch+1+int64(n)).Add(-2*time.Second)
		s.Rulings = append(s.Rulings, ruling)
	}
	kinds := dice{rand.New(rand.NewPCG(seed, 4))}
	s.AllBusy, s.Switching = kinds.IntN(4) == 0, pick(kinds, 0, 0.1, 0.5)
	s.Parting = pick(kinds, 0, 0.3, 0.9)
	s.Post = s.Fleet.Producers[0].ID
	s.AskAtRandom(int(seed % 3))
	return s, nil
}

type dice struct{ *rand.Rand }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// spot returns a place in a region some 50 km across.
func (d dice) spot() report.Location {
	return report.Location{Lat: 29 + d.Float64()/2, Lon: -90 + d.Float64()/2}
}

// lexicon has only the scenario's words, since every cloudlet that starts reads it.
func (d dice) lexicon() rules.Lexicon {
	lexicon := rules.Lexicon{Stop: []string{"at", "in", "is", "no", "of", "on", "our", "roof"}}
	heaviest := pick[uint64](d, 1, 1, 1, 3)
	for _, word := range []string{"fire", "down", "leak", "flooding", "collapsed", "power"} {
		lexicon.Kinds = append(lexicon.Kinds, rules.Kind{Name: word, Label: word, Weight: 1 + d.Uint64N(heaviest), Words: []string{word}})
	}
	return lexicon
}

func (d dice) fleet() *fleet.Fleet {
	f := &fleet.Fleet{}
	for i := range pick(d, 1, 2, 5, 12) {
		site := d.spot()
		f.Producers = append(f.Producers, fleet.Producer{
			ID: fmt.Sprintf("p%02d", i), Lat: site.Lat, Lon: site.Lon,
			Kbps: pick(d, 64.0, 512), BudgetBytes: pick[int64](d, 12_000, 0, 0), RTTMs: 600, Loss: 0.02,
		})
	}
	return f
}

func (d dice) name() string {
	name := pick(d, "Bal", "Cor", "Dun", "Fer", "Gal", "Hol", "Mor", "Tar")
	for range 3 {
		name += pick(d, "ba", "di", "ko", "lu", "me", "ni", "ro", "sa", "tu", "vi")
	}
	return name
}

func (d dice) reports(f *fleet.Fleet, start time.Time, span time.Duration) (lines []workload.Line) {
	events, size, phones := pick(d, 2, 12, 60), pick(d, 3, 20, 80), pick(d, 20, 100_000)
	shape := pick(d, "steep", "flat", "tied")
	add := func(producer int, at time.Duration, r report.Report) {
		r.ID = strconv.Itoa(len(lines))
		if d.IntN(10) > 0 && shape != "tied" {
			r.Reporter = fmt.Sprint("phone ", d.IntN(phones))
		}
		lines = append(lines, workload.Line{Report: r, Producer: f.Producers[producer%len(f.Producers)].ID, Received: start.Add(at)})
	}
	within := func(span time.Duration) time.Duration { return time.Duration(d.Int64N(int64(span))) }

	for event := range events {
		at, text := d.spot(), fmt.Sprintf(pick(d, "fire at %s Mall", "%s Bridge is down", "leak on %s Street", "flooding in %s"), d.name())
		home, spread := d.IntN(len(f.Producers)), pick(d, 1, 3, len(f.Producers))
		count, from, lasts := size, time.Duration(0), span/4
		if shape == "steep" {
			count = max(6*size/(event+1), 1)
		}
		if shape != "tied" {
			from = within(span)
			lasts = pick(d, min(time.Second, span-from), span-from)
		}
		for range count {
			r := report.Report{Text: text}
			if shape == "tied" || d.IntN(4) > 0 {
				r.Location = &report.Location{Lat: at.Lat + d.NormFloat64()/3000, Lon: at.Lon + d.NormFloat64()/3000}
			}
			add(home+d.IntN(spread), from+within(lasts), r)
		}
	}
	for range pick(d, 1, 100, 1500) {
		at := d.spot()
		add(d.IntN(len(f.Producers)), within(span), pick(d,
			report.Report{Text: "our roof collapsed", Location: &at},
			report.Report{Text: "no power on " + d.name() + " Lane", Location: &at},
			report.Report{Text: "thinking of Marisol tonight"}))
	}
	slices.SortStableFunc(lines, func(a, b workload.Line) int { return a.Received.Compare(b.Received) })
	return lines
}
