package idle_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/idle"
	"crest/internal/workload/generate"
)

// traffic has, for each epoch, the reports of each site.
type traffic []map[string]uint64

func trafficOf(t testing.TB, o generate.Options) (all traffic) {
	w, err := generate.New(o)
	if err != nil {
		t.Fatal(err)
	}
	for range o.Duration / (5 * time.Minute) {
		all = append(all, map[string]uint64{})
	}
	for r := range w.Reports() {
		all[r.Received.Sub(o.Start)/(5*time.Minute)][r.Producer]++
	}
	return all
}

func (all traffic) sites() []string {
	sites := map[string]uint64{}
	for _, epoch := range all {
		maps.Copy(sites, epoch)
	}
	return slices.Sorted(maps.Keys(sites))
}

type rates struct {
	// falseAlarms counts the times that a working site was called idle, in siteDays.
	falseAlarms int
	siteDays    float64
	// lost has the reports that each dead site had lost when it was called idle, and missed counts those that lost 50 unnoticed.
	lost   []uint64
	missed int
}

// judge has the Wi-Fi of a tenth of the sites die, at some time between the first hour and the middle.
func judge(all traffic, seed uint64) (r rates) {
	random, sites, diesAt := rand.New(rand.NewPCG(seed, 0)), all.sites(), map[string]int{}
	for _, n := range random.Perm(len(sites))[:(len(sites)+9)/10] {
		diesAt[sites[n]] = 12 + random.IntN(len(all)/2-12)
	}
	var watch idle.Watch
	cuts, lost, found, wasIdle := map[string]uint64{}, map[string]uint64{}, map[string]bool{}, map[string]bool{}
	for epoch, reports := range all {
		isDead := func(id string) bool { return diesAt[id] > 0 && epoch >= diesAt[id] }
		for _, id := range sites {
			if isDead(id) {
				lost[id] += reports[id]
			} else {
				cuts[id], r.siteDays = cuts[id]+reports[id], r.siteDays+1.0/288
			}
		}
		watch.Take(int64(epoch), cuts)
		isIdle := map[string]bool{}
		for _, s := range watch.Idle() {
			if isIdle[s.ID] = true; isDead(s.ID) && !found[s.ID] {
				found[s.ID], r.lost = true, append(r.lost, lost[s.ID])
			} else if !isDead(s.ID) && !wasIdle[s.ID] {
				r.falseAlarms++
			}
		}
		wasIdle = isIdle
	}
	for id, n := range lost {
		if n >= 50 && !found[id] {
			r.missed++
		}
	}
	slices.Sort(r.lost)
	return r
}

func (r rates) String() string {
	return fmt.Sprintf("%d false alarms in %.0f site-days; %d found after a median of %d lost reports, and 90%% by %d; %d missed",
		r.falseAlarms, r.siteDays, len(r.lost), r.lost[len(r.lost)/2], r.lost[len(r.lost)*9/10], r.missed)
}

func region(phase string, cloudlets int, hours time.Duration, seed uint64) generate.Options {
	o := generate.Region(phase)
	o.ReportsPerHour, o.Districts = o.ReportsPerHour*cloudlets/o.Cloudlets, o.Districts*cloudlets/o.Cloudlets
	o.Cloudlets, o.Duration, o.Seed = cloudlets, hours*time.Hour, seed
	return o
}

var phases = map[string]time.Duration{generate.Peak: 5, generate.Lull: 48, generate.WholeDay: 24}

func TestDeadSitesAreFoundAndWorkingOnesLeftAlone(t *testing.T) {
	for phase, hours := range phases {
		r := judge(trafficOf(t, region(phase, 200, hours, 11)), 11)
		if len(r.lost) < 10 || r.lost[len(r.lost)/2] > 35 || r.missed > 2 || float64(r.falseAlarms) > 1+r.siteDays/50 {
			t.Errorf("%s: %+v", phase, r)
		}
	}
}

// BenchmarkErrorRates prints the figures of journal/idle-sites.md. Run it with -benchtime 1x.
func BenchmarkErrorRates(b *testing.B) {
	for phase, hours := range phases {
		for seed := uint64(21); seed <= 23; seed++ {
			fmt.Println(phase, seed, judge(trafficOf(b, region(phase, 2000, hours, seed)), seed))
		}
	}
}

// Whatever else happens, a site is idle only while it has had no report, and a lull of the whole fleet or an import makes none idle.
func TestOnlyASiteThatAloneHasStoppedIsIdle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var watch idle.Watch
		cuts, rate := map[string]uint64{}, rapid.Uint64Range(5, 500).Draw(t, "rate")
		var epoch int64
		pass := func(epochs int, reports func(site int) uint64) {
			for range epochs {
				for site := range 20 {
					cuts[fmt.Sprint("p", site)] += reports(site)
				}
				epoch++
				watch.Take(epoch, cuts)
			}
		}
		only := func(site int, own, others uint64) func(int) uint64 {
			return func(n int) uint64 { return map[bool]uint64{true: own, false: others}[n == site] }
		}
		pass(12, only(0, rate, rate))
		pass(rapid.IntRange(0, 300).Draw(t, "lull"), only(0, 0, 0))
		pass(1, only(1, rapid.Uint64Range(0, 1e6).Draw(t, "import"), 0))
		if found := watch.Idle(); len(found) > 0 {
			t.Fatalf("idle after a lull and an import: %v", found)
		}
		pass(3, only(0, rate, rate))
		last := epoch
		pass(rapid.IntRange(6, 300).Draw(t, "dead"), only(2, 0, rate))
		if found := watch.Idle(); len(found) != 1 || found[0].ID != "p2" || found[0].LastActive != last {
			t.Fatalf("p2 has been dead since %d, and these are idle: %v", last, found)
		}
		pass(1, only(2, 1, rate))
		if found := watch.Idle(); len(found) > 0 {
			t.Fatalf("idle after a report: %v", found)
		}
	})
}
