package identity

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"crest/internal/lab/sim"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/catalog"
	"crest/internal/workload"
)

var (
	firstStorm   = flag.Uint64("first-storm", 0, "the seed of the first storm with faults")
	storms       = flag.Uint64("storms", 4, "how many storms with faults to follow")
	stormReports = flag.Int("storm-reports", 20_000, "the reports of each")
	calm         = flag.Bool("calm", false, "leave the faults out, for comparison")
)

var worlds = []string{"gulf", "namesakes", "nicknames", "evacuated", "highlands", "template", "nameless", "tags"}

// scenario gives a third of the cloudlets faults of up to eight epochs, which is
// longer than the window, and adds broken links, crashes and two of the hub's.
func (s storm) scenario(t *testing.T, seed uint64) sim.Scenario {
	t.Helper()
	scenario := sim.Scenario{Seed: seed, Rules: s.rules, Fleet: s.fleet}
	must(t, s.read(func(line workload.Line) error {
		scenario.Reports = append(scenario.Reports, line)
		return nil
	}))
	if *calm {
		return scenario
	}
	scenario.Mishap, scenario.HubCrashes = 0.005, 2
	random := rand.New(rand.NewPCG(seed, 12))
	for _, i := range random.Perm(len(s.fleet.Producers))[:len(s.fleet.Producers)/3] {
		lasts := []float64{0.3, 1, 2, 8}[random.IntN(4)] * epoch.Seconds()
		scenario.Faults = append(scenario.Faults, workload.Fault{
			AtS: random.Float64() * (11*epoch.Seconds() - lasts), ForS: lasts,
			Producer: s.fleet.Producers[i].ID, Fault: []string{workload.Cut, workload.Kill, workload.Pause}[random.IntN(3)],
		})
	}
	return scenario
}

type reportKey struct {
	producer string
	seq      uint64
}

// counted is the event that a report last counted for, and how many announcements had been made by then.
type counted struct {
	id   string
	told int
}

// follower follows each report through the rankings that a live board would show.
type follower struct {
	latest  int64
	last    map[reportKey]counted
	changes []ranking.Change
	ranked  []string
	// highest is the highest ID that any ranking was counted under.
	highest catalog.ID

	// unannounced describes each move that no announcement leads to, of most of an event's
	// reports. Those that now count for no event do not dilute it.
	unannounced []string
	// reshaped counts the merges and splits of ranked events.
	reshaped int
}

// leads reports whether the announcements since a report was counted lead from its event to another.
func (f *follower) leads(from counted, to string) bool {
	reached := []string{from.id}
	for _, c := range f.changes[from.told:] {
		if slices.ContainsFunc(c.From, func(id string) bool { return slices.Contains(reached, id) }) {
			reached = append(reached, c.To...)
		}
	}
	return slices.Contains(reached, to)
}

func (f *follower) see(o *central.Outcome) error {
	defer func() { f.highest = max(f.highest, highestID(o)) }()
	if o.Ranking.Epoch < f.latest {
		f.seeLate(o)
		return nil
	}
	before := f.ranked
	f.latest, f.ranked = o.Ranking.Epoch, nil
	for _, e := range o.Ranking.Events {
		f.ranked = append(f.ranked, e.ID)
	}
	visible := func(id string) bool { return slices.Contains(before, id) || slices.Contains(f.ranked, id) }
	for _, c := range o.Ranking.Changes {
		if c.Type == ranking.Merge || c.Type == ranking.Split {
			if f.changes = append(f.changes, c); slices.ContainsFunc(slices.Concat(c.From, c.To), visible) {
				f.reshaped++
			}
		}
	}
	f.followReports(o)
	return nil
}

func highestID(o *central.Outcome) (id catalog.ID) {
	for _, e := range o.Scheme.Events {
		id = max(id, e.ID)
	}
	return id
}

// seeLate follows the events that a past epoch founds and ranks, which the live board shows as late.
func (f *follower) seeLate(o *central.Outcome) {
	for i, w := range o.Windows {
		for _, vote := range w.Members(o.Scheme) {
			id := o.Scheme.Events[vote.Event].ID
			if id > f.highest && slices.ContainsFunc(o.Ranking.Events, func(e ranking.Event) bool { return e.ID == id.String() }) {
				f.last[reportKey{o.Ranking.Producers[i].ID, vote.Seq}] = counted{id.String(), len(f.changes)}
			}
		}
	}
}

func (f *follower) followReports(o *central.Outcome) {
	const fewest = 4
	had, moved := map[string]int{}, map[[2]string]int{}
	for i, w := range o.Windows {
		for _, vote := range w.Members(o.Scheme) {
			key, id := reportKey{o.Ranking.Producers[i].ID, vote.Seq}, o.Scheme.Events[vote.Event].ID.String()
			was, known := f.last[key]
			if had[was.id]++; known && !f.leads(was, id) {
				moved[[2]string{was.id, id}]++
			}
			if slices.Contains(f.ranked, id) {
				f.last[key] = counted{id, len(f.changes)}
			}
		}
	}
	for _, pair := range slices.SortedFunc(maps.Keys(moved), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		if n := moved[pair]; n >= fewest && 2*n > had[pair[0]] && slices.Contains(f.ranked, pair[1]) {
			f.unannounced = append(f.unannounced, fmt.Sprintf("epoch %d, revision %d: %d of the %d reports that %s had are under %s",
				o.Ranking.Epoch, o.Ranking.Revision, n, had[pair[0]], pair[0], pair[1]))
		}
	}
}

// followStorm runs one through the rounds, and replays its steps to follow the reports.
func followStorm(t *testing.T, world string, seed uint64) (*sim.Result, follower) {
	s := newStorm(t, world, seed, 12+int(seed%5)*6, *stormReports)
	result, err := sim.Run(s.scenario(t, seed))
	must(t, err)
	steps := &ranking.Steps{Steps: result.Steps, Rules: map[string]*rules.Rules{result.Steps[0].Rules: s.rules}}
	f := follower{last: map[reportKey]counted{}}
	must(t, central.Follow(s.file(), steps, f.see))
	return result, f
}

func TestAnEventThatHasDwindledLosesNoReportsUnannounced(t *testing.T) {
	t.Parallel()
	if _, f := followStorm(t, "highlands", 9124); len(f.unannounced) > 0 {
		t.Error(f.unannounced)
	}
}

func TestFaultsMoveNoIDUnannounced(t *testing.T) {
	var mu sync.Mutex
	reshaped, shared := 0, 0
	t.Cleanup(func() {
		n := float64(*storms)
		t.Logf("%.2f merges and splits an hour; a cold step shares %.2f of the last top %d", float64(reshaped)/n, float64(shared)/n, k)
	})
	for n := range *storms {
		seed := *firstStorm + n
		world := worlds[seed%uint64(len(worlds))]
		t.Run(fmt.Sprint(world, seed), func(t *testing.T) {
			t.Parallel()
			result, f := followStorm(t, world, seed)
			for _, move := range f.unannounced {
				t.Error(move)
			}
			cold, err := result.SharedWithCold()
			must(t, err)
			t.Logf("%d merges and splits; a cold step shares %d", f.reshaped, cold)
			mu.Lock()
			defer mu.Unlock()
			reshaped, shared = reshaped+f.reshaped, shared+cold
		})
	}
}
