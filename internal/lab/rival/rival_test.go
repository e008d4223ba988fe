package rival

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/lab/sim"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// randomOptions has steep, flat or tied scores, weighted kinds and repeating reporters.
func randomOptions(t *testing.T, seed uint64) Options {
	t.Helper()
	s, err := sim.Random(seed)
	if err != nil {
		t.Fatal(err)
	}
	if s.Rules.Settings.Window == rules.WindowAll {
		s.Rules.Settings.Window = 2
	}
	return Options{Rules: s.Rules, Fleet: s.Fleet, Reports: s.Reports, Replays: 3, Runs: 1, Conditions: []Condition{{}}, Seed: seed}
}

func TestEveryMethodEqualsTheCentralizedComputation(t *testing.T) {
	for seed := range uint64(6) {
		all, err := Compare(randomOptions(t, seed))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if c := all[0]; c.Checked < (len(methods)+1)*c.Epochs || c.Rows[0].IP.Mean <= c.Rows[0].Payload || !strings.Contains(c.String(), "\ntput_once_delay_p99_s=") {
			t.Fatalf("seed %d: got\n%v", seed, c)
		}
	}
}

func TestAWrongRankingIsCaught(t *testing.T) {
	on, err := newTrial(randomOptions(t, 2))
	if err != nil {
		t.Fatal(err)
	}
	ranked := slices.IndexFunc(on.epochs, func(e *epoch) bool { return len(e.Ranking.Events) > 0 })
	on.epochs[ranked].Ranking.Events[0].Score++
	for _, m := range methods {
		if _, err := m.play(on); err == nil {
			t.Errorf("%s agrees with a wrong score", m.name)
		}
	}
}

func TestEveryMethodRanksEachDistrict(t *testing.T) {
	o := generate.Region(generate.Peak)
	o.Cloudlets, o.Districts, o.ReportsPerHour, o.Duration, o.Dark = 12, 3, 2400, 15*time.Minute, 0
	w, err := generate.New(o)
	dir := t.TempDir()
	if err = cmp.Or(err, w.WriteSetting(dir)); err != nil {
		t.Fatal(err)
	}
	options := Options{Fleet: w.Fleet, Replays: 1, Runs: 1}
	sources := rules.Sources{Fleet: w.Fleet, Epoch: o.Epoch, Window: "6", K: 5, DistrictsFile: filepath.Join(dir, workload.DistrictsFile), DistrictK: 4}
	if options.Rules, err = sources.Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		options.Reports = append(options.Reports, r.Line)
	}
	on, err := newTrial(options)
	if err != nil {
		t.Fatal(err)
	}
	last := &on.epochs[len(on.epochs)-1].Districts[2].Events[3]
	for _, m := range methods {
		if _, err := m.play(on); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		last.Score++
		if _, err := m.play(on); err == nil {
			t.Errorf("%s agrees with a wrong score in a district", m.name)
		}
		last.Score--
	}
}

// The hub is lent the scores of earlier votes, which is fair only if the
// messages would have told it every vote's age.
func TestNewVotesAreEnoughToFadeScores(t *testing.T) {
	renewals := 0
	for seed := range uint64(20) {
		on, err := newTrial(randomOptions(t, seed))
		if err != nil {
			t.Fatal(err)
		}
		e := on.epochs[len(on.epochs)-1]
		for i, w := range e.Windows {
			v, window := e.newVotes(i, w.Cuts.Earlier[0], w.Cuts.Cut), len(w.Cuts.Earlier)
			for age := 1; age < window; age++ {
				// The voters up to this age are those before, the first-timers, and older ones who renewed.
				want := e.voters(i, between(w.Votes, w.Cuts.Earlier[age], w.Cuts.Cut))
				got := e.voters(i, between(w.Votes, w.Cuts.Earlier[age], w.Cuts.Earlier[0]))
				got.add(v.first)
				for _, older := range v.renewed[age:] {
					got.add(older)
				}
				if maps.DeleteFunc(got, func(_ key, n uint64) bool { return n == 0 }); !maps.Equal(got, want) {
					t.Fatalf("seed %d, cloudlet %d: the voters of the last %d epochs differ", seed, i, age+1)
				}
				for _, n := range v.renewed[age-1] {
					renewals += int(n)
				}
			}
		}
	}
	if renewals == 0 {
		t.Error("no scenario renewed a vote")
	}
}

// Two reporters come back with forwards, which a third then replaces.
func TestNewVotesAreNeverNegative(t *testing.T) {
	on, err := newTrial(randomOptions(t, 2))
	if err != nil {
		t.Fatal(err)
	}
	e := on.epochs[len(on.epochs)-1]
	i := slices.IndexFunc(e.Windows, func(w *tally.Window) bool { return len(w.Members(e.Scheme)) > 0 })
	w := &tally.Window{Site: e.Windows[i].Site, Cuts: ranking.Cuts{Cut: 6, Earlier: []uint64{2, 0}}}
	vote := tally.After(e.Windows[i].Votes, e.Windows[i].Members(e.Scheme)[0].Seq-1)[0]
	for n, reporter := range []uint64{1, 2, 1, 2, 3, 3} {
		vote.Seq, vote.Reporter, vote.Forward = uint64(n+1), reporter, []uint64{0, 0, 7, 8, 7, 8}[n]
		w.Votes = append(w.Votes, vote)
	}
	e.Windows[i] = w
	v := e.newVotes(i, 2, 6)
	for _, counts := range append(v.renewed, v.first) {
		if len(counts) == 0 || slices.Max(slices.Collect(maps.Values(counts))) > 3 {
			t.Errorf("three reporters cast %v", counts)
		}
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for remedy, spoil := range map[string]func(*Options){
		"no reports": func(o *Options) { o.Reports = nil },
		"sort them":  func(o *Options) { o.Reports[0].Received = o.Reports[0].Received.AddDate(1, 0, 0) },
		"the fleet":  func(o *Options) { o.Reports[0].Producer = "stranger" },
		"--window":   func(o *Options) { o.Rules.Settings.Window = rules.WindowAll },
		"--warmup":   func(o *Options) { o.Warmup = 100 },
		"--loss":     func(o *Options) { o.Conditions[0].Loss = new(1.0) },
		"--replays":  func(o *Options) { o.Replays = 0 },
		"spans":      func(o *Options) { o.Reports[0].Received = o.Reports[0].Received.AddDate(-1, 0, 0) },
	} {
		o := randomOptions(t, 1)
		spoil(&o)
		if _, err := Compare(o); err == nil || !strings.Contains(err.Error(), remedy) {
			t.Errorf("got %v, want an error that says %q", err, remedy)
		}
	}
}
