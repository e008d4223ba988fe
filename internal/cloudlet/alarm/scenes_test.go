package alarm

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
	"crest/internal/step/tally"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

var (
	scenesSeed      = flag.Uint64("scenes-seed", 1, "the seed of the region whose calls are grouped")
	scenesCloudlets = flag.Int("scenes-cloudlets", 100, "how many cloudlets it has")
	scenesHours     = flag.Float64("scenes-hours", 1, "for how long it runs")
	scenesExamples  = flag.Bool("scenes-examples", false, "print the calls that are grouped wrongly")
)

// generatedCalls is a hub with the calls of a generated region, as its cloudlets read them.
type generatedCalls struct {
	hub *calls.Register
	// truths go by the rows' IDs.
	truths map[string]generate.Report
}

func newGeneratedCalls(t *testing.T) generatedCalls {
	o := generate.Region(generate.Peak)
	o.Seed, o.Duration, o.Dark = *scenesSeed, time.Duration(*scenesHours*float64(time.Hour)), 0
	o.ReportsPerHour, o.Districts, o.Cloudlets = o.ReportsPerHour**scenesCloudlets/o.Cloudlets, o.Districts**scenesCloudlets/o.Cloudlets, *scenesCloudlets
	w, dir, known := must(generate.New(o)), t.TempDir(), rules.Default()
	must(0, w.WriteSetting(dir))
	known.Places, known.Districts = must(rules.ReadPlaces(bytes.NewReader(must(os.ReadFile(filepath.Join(dir, workload.PlacesFile)))))), must(district.Read(filepath.Join(dir, workload.DistrictsFile)))
	known.Sites = map[string]geo.Point{}
	for _, p := range w.Fleet.Producers {
		known.Sites[p.ID] = geo.FromDegrees(p.Lat, p.Lon)
	}
	j := &journal{changed: make(chan struct{})}
	g := generatedCalls{must(calls.Open(t.TempDir(), j)), map[string]generate.Report{}}
	reading, seq, e := tally.NewReader(known), uint64(0), &call.Entry{}
	for r := range w.Reports() {
		seq++
		r.Origin.ID = report.OriginID{Producer: r.Producer, Boot: 1, Counter: seq}
		at := reader{Reader: reading, producer: r.Producer}
		if got := at.read(store.Saved{Seq: seq, Report: r.Report}); got.Danger {
			c := at.callWith(got, &word{says: call.Danger})
			c.Received, g.truths[fmt.Sprintf("C-%s-%d", r.Producer, seq)] = r.Received, r
			e.Deliveries = append(e.Deliveries, call.Delivery{Producer: r.Producer, Batch: call.Batch{Calls: []call.Call{c}}})
		}
		if len(e.Deliveries) == 500 {
			must(j.AddCalls(e))
			e = &call.Entry{}
		}
	}
	must(j.AddCalls(e))
	followed := make(chan error)
	go func() { followed <- g.hub.Follow(t.Context()) }()
	t.Cleanup(func() { must(0, <-followed); must(0, g.hub.Close()) })
	must(0, g.hub.CatchUp(t.Context(), time.Hour))
	g.hub.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return known, known.Site })
	return g
}

// isSamePlace takes two troubles within 150 m for one place, since one building may have both.
func isSamePlace(a, b generate.Report) bool {
	return a.Truth == b.Truth || geo.FromDegrees(a.Facts.Lat, a.Facts.Lon).Distance(geo.FromDegrees(b.Facts.Lat, b.Facts.Lon)) <= 150
}

// typicalOf returns the first of a scene's rows about the trouble that most of them are about.
func (g generatedCalls) typicalOf(s *scene.Scene) *scene.Member {
	rows := map[string]int{}
	for _, m := range s.Members {
		rows[g.truths[m.ID].Truth]++
	}
	return slices.MaxFunc(s.Members, func(a, b *scene.Member) int { return rows[g.truths[a.ID].Truth] - rows[g.truths[b.ID].Truth] })
}

// errorRate counts how often something happened.
type errorRate struct{ n, of int }

func (s *errorRate) add(happened bool) bool {
	if s.of++; happened {
		s.n++
	}
	return happened
}

func (s *errorRate) percent() float64 { return 100 * float64(s.n) / float64(s.of) }

func (s *errorRate) String() string { return fmt.Sprintf("%.1f%% of %d", s.percent(), s.of) }

// repeatsOf returns the rows that name one place for one trouble, the oldest first, under the name as it was meant.
func (g generatedCalls) repeatsOf(scenes []calls.FoundScene) map[[2]string][]*scene.Member {
	named := map[[2]string][]*scene.Member{}
	for _, s := range scenes {
		for _, m := range s.Members {
			if r := g.truths[m.ID]; r.Facts != nil && m.House+m.Building != 0 {
				if i := slices.IndexFunc(r.Facts.Links, func(link string) bool { return link != workload.Ground }); i >= 0 {
					named[[2]string{r.Truth, r.Facts.Links[i]}] = append(named[[2]string{r.Truth, r.Facts.Links[i]}], m)
				}
			}
		}
	}
	for _, rows := range named {
		slices.SortFunc(rows, func(a, b *scene.Member) int { return cmp.Or(cmp.Compare(a.Since, b.Since), cmp.Compare(a.Row, b.Row)) })
	}
	return named
}

// With -v this prints the rates. journal/scenes.md has those of larger regions.
func TestGeneratedCallsAreGroupedByTheirPlace(t *testing.T) {
	g, began := newGeneratedCalls(t), time.Now()
	page := must(g.hub.Scenes(calls.SceneQuery{Now: began, Limit: math.MaxInt}))
	t.Logf("%d rows make %d scenes, in %v", page.Counts.Calls, page.Counts.Scenes, time.Since(began))
	var wrong, wrongGuests, apart, housesApart, unwarned, needless errorRate
	sceneOf := map[string]*scene.Scene{}
	for _, s := range page.Scenes {
		typical := g.typicalOf(s.Scene)
		first := g.truths[typical.ID]
		for _, m := range s.Members {
			r, joins := g.truths[m.ID], &wrong
			if sceneOf[m.ID] = s.Scene; slices.Contains(s.Guests, m.Row) {
				joins = &wrongGuests
			}
			if m != typical && r.Facts != nil && first.Facts != nil && joins.add(!isSamePlace(r, first)) && *scenesExamples {
				t.Logf("joined in %s: %q of %s, and %q of %s", s.ID(), first.Text, first.Truth, r.Text, r.Truth)
			}
		}
	}
	for name, rows := range g.repeatsOf(page.Scenes) {
		for i, m := range rows[1:] {
			hasEarlier := func(s *scene.Scene) bool {
				return slices.ContainsFunc(rows[:i+1], func(earlier *scene.Member) bool { return sceneOf[earlier.ID] == s })
			}
			if strings.ContainsAny(name[1], "0123456789") && m.House != 0 {
				housesApart.add(!hasEarlier(sceneOf[m.ID]))
			}
			isUnwarned := apart.add(!hasEarlier(sceneOf[m.ID])) && !slices.ContainsFunc(must(g.hub.Scene(m.ID)).Nearby, hasEarlier)
			if unwarned.add(isUnwarned) && *scenesExamples {
				t.Logf("apart: %q, and %q", g.truths[rows[0].ID].Text, g.truths[m.ID].Text)
			}
		}
	}
	for _, s := range page.Scenes {
		if near := must(g.hub.Scene(s.ID())).Nearby; len(near) > 0 { // Taking all would weigh only the largest events.
			if a, b := g.truths[s.Anchor().ID], g.truths[near[0].Anchor().ID]; a.Facts != nil && b.Facts != nil {
				needless.add(!isSamePlace(a, b))
			}
		}
	}
	t.Logf("joined to another place: %v, and by their device %v; left apart: %v, house numbers %v; apart without a warning: %v; needless warnings: %v",
		&wrong, &wrongGuests, &apart, &housesApart, &unwarned, &needless)
	if wrong.percent() > 3 || apart.percent() > 60 || unwarned.percent() > 15 || needless.percent() > 20 {
		t.Error("a rate is too high")
	}
}
