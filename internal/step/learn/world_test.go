package learn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

var origin = geo.FromDegrees(29.31234, -89.92345)

// at is the point so many metres east and north of origin.
func at(east, north int64) *geo.Point { return new(origin.Move(east, north)) }

// bare is the event of those who give no place. All those of one kind at one cloudlet must count for one event of
// that kind: a true event, or a nameless one that is roughly at that cloudlet.
const bare = "bare"

// crowd is a number of people who send like reports.
type crowd struct {
	// event is what they tell of. With none, they must match no event. With
	// "?", they may, as long as no event gathers more than a few of them.
	event string
	n     int
	// text has alternatives separated by "|". In it, %d is the report's number.
	text string
	tags []string
	// Pins fall along the line from at to to, and scatterM around that.
	at, to    *geo.Point
	scatterM  float64
	accuracyM float64
	// squareM spreads the pins evenly over a square of that side too.
	squareM float64
	// site is their cloudlet's, by default 2 km from origin.
	site      *geo.Point
	oneSender bool
	// here is true if they tick the box which says that the trouble is at that site.
	here bool
}

// world turns crowds into evidence, and follows a catalog through epochs.
type world struct {
	t         testing.TB
	rules     *rules.Rules
	extractor *feature.Extractor
	random    *rand.Rand
	catalog   *catalog.Catalog
	epoch     int64
	// ranked holds the scores of the latest ranking.
	ranked map[catalog.ID]uint64
	// stride above 1 makes the reports a sample of so many times more.
	stride   uint64
	evidence []Evidence
	truth    []string
}

var (
	defaultRules = sync.OnceValue(rules.Default)
	// extractors holds one for each gazetteer, since they are slow to make.
	extractors   = map[string]*feature.Extractor{}
	extractorsMu sync.Mutex
)

func extractorOf(r *rules.Rules) *feature.Extractor {
	key := fmt.Sprint(r.Places)
	extractorsMu.Lock()
	defer extractorsMu.Unlock()
	if extractors[key] == nil {
		extractors[key] = feature.NewExtractor(r)
	}
	return extractors[key]
}

func newWorld(t testing.TB, seed uint64, places ...rules.Place) *world {
	r := *defaultRules()
	r.Places = places
	return &world{t: t, rules: &r, extractor: extractorOf(&r), random: rand.New(rand.NewPCG(seed, 1)), catalog: &catalog.Catalog{}, stride: 1}
}

// tell replaces the evidence.
func (w *world) tell(crowds ...crowd) *world {
	w.evidence, w.truth = nil, nil
	var sites []geo.Point
	for c, people := range crowds {
		texts, site := strings.Split(people.text, "|"), people.site
		if site == nil {
			site = at(-2000, 500)
		}
		if !slices.Contains(sites, *site) {
			sites = append(sites, *site)
		}
		for i := range people.n {
			text := strings.ReplaceAll(texts[i%len(texts)], "%d", fmt.Sprint(100+7*i))
			r := report.Report{Text: text, Tags: people.tags, Location: w.pin(people), Here: people.here}
			reporter := uint64(c)<<32 + uint64(i)
			if people.oneSender {
				reporter = uint64(c) << 32
			}
			w.evidence = append(w.evidence, Evidence{Features: w.extractor.Extract(&r, site), Site: site, Producer: slices.Index(sites, *site), Reporter: reporter, Value: 1, Weight: w.stride})
			w.truth = append(w.truth, people.event)
		}
	}
	return w
}

func (w *world) pin(people crowd) *report.Location {
	if people.at == nil {
		return nil
	}
	east, north := w.random.NormFloat64()*people.scatterM, w.random.NormFloat64()*people.scatterM
	if people.squareM > 0 {
		east, north = east+(w.random.Float64()-0.5)*people.squareM, north+(w.random.Float64()-0.5)*people.squareM
	}
	if people.to != nil {
		x, y := people.at.Offset(*people.to)
		along := w.random.Float64()
		east, north = east+along*float64(x), north+along*float64(y)
	}
	lat, lon := people.at.Move(int64(east), int64(north)).Degrees()
	return &report.Location{Lat: lat, Lon: lon, AccuracyM: people.accuracyM}
}

func (w *world) input() Input {
	return Input{Rules: w.rules, Epoch: w.epoch, Evidence: w.evidence, Ranked: w.ranked}
}

// review moves on an epoch, and returns its announcements as text.
func (w *world) review() (said []string) {
	w.epoch++
	var changes []ranking.Change
	w.catalog, changes = Review(w.catalog, w.input())
	w.ranked = nil
	for _, c := range changes {
		said = append(said, strings.TrimSpace(fmt.Sprintln(c.Type, c.From, c.To, c.Note)))
	}
	return said
}

// rank shows every event that has reports, all tied.
func (w *world) rank() {
	w.ranked = map[catalog.ID]uint64{}
	for _, id := range w.labels() {
		w.ranked[id] = 1
	}
	w.catalog = w.catalog.Publish(func(id catalog.ID) bool { return w.ranked[id] > 0 })
}

// wantReview checks what a review announces, and ranks its events.
func (w *world) wantReview(want ...string) {
	w.t.Helper()
	if got := w.review(); !slices.Equal(got, want) {
		w.t.Fatalf("epoch %d announced %q, want %q", w.epoch, got, want)
	}
	w.rank()
}

// labels returns the event of each piece of evidence, or zero.
func (w *world) labels() []catalog.ID {
	view := w.catalog.View(w.rules)
	matcher, labels := catalog.NewMatcher(view, w.rules), make([]catalog.ID, len(w.evidence))
	for i, e := range w.evidence {
		if event := matcher.Place(&e.Features, e.Site, e.Before, e.Held...).Event; event >= 0 {
			labels[i] = view.Events[event].ID
		}
	}
	return labels
}

// judge returns the ID of each true event, and what is wrong with the catalog:
// each true event must have nine tenths of its reports in an event of its own.
func (w *world) judge() (ids map[string]catalog.ID, faults []string) {
	type pair struct {
		truth string
		id    catalog.ID
	}
	both, ofTruth, ofID := map[pair]int{}, map[string]int{}, map[catalog.ID]int{}
	labels := w.labels()
	for i, id := range labels {
		truth := w.truth[i]
		if truth == bare {
			if !w.countsAsBare(labels, i) {
				faults = append(faults, fmt.Sprintf("bare report %d counts for %v", i, id))
			}
			continue
		}
		both[pair{truth, id}]++
		ofTruth[truth]++
		ofID[id]++
	}
	ids = map[string]catalog.ID{}
	for p, n := range both {
		switch {
		case p.id == 0:
		case p.truth == "" || p.truth == "?" && n > 20 && 8*n > ofID[p.id]:
			faults = append(faults, fmt.Sprintf("%v has %d reports of no event", p.id, n))
		case 10*n >= 9*ofTruth[p.truth] && 10*n >= 8*ofID[p.id]:
			ids[p.truth] = p.id
		}
	}
	for truth := range ofTruth {
		if truth != "" && truth != "?" && ids[truth] == 0 {
			faults = append(faults, fmt.Sprintf("%s is not shown once: %v", truth, both))
		}
	}
	return ids, faults
}

// countsAsBare reports whether the i-th report, which is bare, has the label that it must.
func (w *world) countsAsBare(labels []catalog.ID, i int) bool {
	e, report := w.catalog.Find(labels[i]), w.evidence[i]
	if e == nil || e.Reach.NearKm == 0 || catalog.NewKinds(w.rules).Number(e.Kind) != report.Kind {
		return false
	}
	for j, other := range w.evidence {
		if w.truth[j] == bare && other.Kind == report.Kind && *other.Site == *report.Site && labels[j] != e.ID {
			return false
		}
	}
	isRough := len(e.Names) == 0 && e.ErrorM >= 1000 && *e.Home() == *report.Site
	return isRough || w.truth[slices.Index(labels, e.ID)] != bare
}

// wantIDs checks that the true events are shown once, and some under given IDs.
func (w *world) wantIDs(want map[string]catalog.ID) {
	w.t.Helper()
	ids, faults := w.judge()
	for truth, id := range want {
		if ids[truth] != id {
			faults = append(faults, fmt.Sprintf("%s is %v, want %v", truth, ids[truth], id))
		}
	}
	if len(faults) > 0 {
		w.t.Fatalf("epoch %d: %s\ncatalog: %+v", w.epoch, strings.Join(faults, "\n"), w.catalog.Events)
	}
}
