package learn

import (
	"cmp"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	fleetfile "crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// lightStorm returns every report of trouble in half an hour of a generated storm, and the true event of each by its Seq.
func lightStorm(t *testing.T, seed uint64) (in Input, truth []string) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, o := t.TempDir(), generate.Daily()
	o.Seed, o.Cloudlets, o.ReportsPerHour, o.Duration = seed, 40, 2000, 30*time.Minute
	must(generate.Write(dir, o))
	sites, err := fleetfile.Read(filepath.Join(dir, workload.FleetFile))
	must(err)
	in.Rules, err = (&rules.Sources{Fleet: sites, PlacesFile: filepath.Join(dir, workload.PlacesFile), Epoch: 5 * time.Minute, Window: "6", K: 25}).Assemble()
	must(err)
	reports, err := os.Open(filepath.Join(dir, workload.ReportsFile))
	must(err)
	defer reports.Close()
	reader := feature.NewExtractor(in.Rules)
	must(workload.ReadTruth(reports, func(l workload.Line, event string) error {
		site := in.Rules.Site(l.Producer)
		if f := reader.Extract(&l.Report, site); f.Stance == feature.Happening {
			sender := xxhash.Sum64String(cmp.Or(l.Reporter, l.ID))
			in.Evidence, truth = append(in.Evidence, Evidence{Features: f, Site: site, Reporter: sender, Seq: uint64(len(truth)), Value: 1, Weight: 1}), append(truth, event)
		}
		return nil
	}))
	return in, truth
}

// trial is an offer whose truth is known.
type trial struct {
	clues
	gain odds
	one  bool
}

func TestTheOddsOfAJoinAreFair(t *testing.T) {
	var trials []trial
	for seed := range uint64(8) {
		in, truth := lightStorm(t, 9000+seed)
		eventOf := func(p *piece) string {
			events := partition(p.items, func(it *item) string { return truth[it.Seq] })
			return truth[slices.MaxFunc(events, func(a, b []*item) int { return len(a) - len(b) })[0].Seq]
		}
		s := findClearGroups(in, fitMixture)
		s.measureHabits(s.groups)
		for _, p := range s.link(s.piecesOf(remaining(s.groups)), true) {
			for _, other := range p.near {
				if o := s.offerOf(other, p); o.gain > -8*nat {
					trials = append(trials, trial{s.cluesOf(o), o.gain, eventOf(p) != "" && eventOf(p) == eventOf(other)})
				}
			}
		}
	}
	for _, band := range []struct {
		from, to    odds
		least, most int
	}{{never, toDoubt, 0, 6}, {toDoubt, 0, 8, 35}, {toJoin, 2 * nat, 60, 95}, {2 * nat, -never, 85, 100}} {
		within := filter(trials, func(c trial) bool { return band.from <= c.gain && c.gain < band.to })
		right := 100 * count(within, func(c trial) bool { return c.one }) / max(len(within), 1)
		if t.Logf("%d%% of %d offers are right", right, len(within)); len(within) < 50 || right < band.least || right > band.most {
			t.Errorf("want %+v", band)
		}
	}
	t.Logf("these storms alone would give the weights %.0f", refitted(trials))
}

// refitted returns the weights that logistic regression finds, by stochastic descent from the present ones.
func refitted(trials []trial) (fitted [clueCount][2]float64) {
	const steps = 400_000
	for i, w := range weights {
		fitted[i] = [2]float64{float64(w[0]), float64(w[1])}
	}
	dice := rand.New(rand.NewPCG(1, 1))
	for step := range steps {
		c, sum := trials[dice.IntN(len(trials))], 0.0
		for i, clue := range c.clues {
			sum += fitted[i][c.worded()] / 100 * float64(clue) / float64(nat)
		}
		miss := -1 / (1 + math.Exp(-sum))
		if c.one {
			miss++
		}
		for i, clue := range c.clues {
			fitted[i][c.worded()] += miss * float64(clue) / float64(nat) * (1 - float64(step)/steps) / 2
		}
	}
	return fitted
}
