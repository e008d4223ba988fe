package events

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
)

// T is what a scene needs of a test, which may be a property's.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

var origin = geo.FromDegrees(29.50123, -90.50321)

// at is the point so many metres east and north of origin.
func at(east, north int64) geo.Point { return origin.Move(east, north) }

func listed(name string, p geo.Point, aliases ...string) rules.Place {
	return rules.Place{Name: name, Aliases: aliases, At: p}
}

// scene is a fleet's reports, ranked epoch by epoch.
type scene struct {
	t      T
	random *rand.Rand
	fold   *central.Fold
	// versions holds all rules so far, and version names those in force.
	versions map[string]*rules.Rules
	version  string
	// behind gives the version that a cloudlet still reads by.
	behind map[string]string
	budget int64

	ids  []string
	logs map[string][]saved
	// epoch is the one in which reports arrive, and late is true once its learning cut has passed.
	epoch  int64
	late   bool
	people int

	last    *central.Outcome
	changes []ranking.Change
}

type saved struct {
	report.Report
	received time.Time
}

// receipt finds a saved report.
type receipt struct {
	cloudlet, reporter string
	seq                uint64
}

func newScene(t T, cloudlets int, places ...rules.Place) *scene {
	r := rules.Default()
	r.Settings.EpochMs, r.Settings.Window, r.Settings.K = 10_000, 6, 25
	r.Places, r.Sites = places, map[string]geo.Point{}
	s := &scene{t: t, random: rand.New(rand.NewPCG(1, 1)), versions: map[string]*rules.Rules{"0": r}, version: "0", logs: map[string][]saved{}, epoch: 1000}
	for i := range cloudlets {
		id := fmt.Sprint("p", i)
		s.ids, r.Sites[id] = append(s.ids, id), at(int64(2000*i-3000), -3000)
	}
	s.fold = central.NewFold(s, s.versions)
	return s
}

func (s *scene) rules() *rules.Rules { return s.versions[s.version] }

// load puts changed rules in force.
func (s *scene) load(change func(*rules.Rules)) {
	next := *s.rules()
	next.Sites = maps.Clone(next.Sites)
	change(&next)
	s.version = fmt.Sprint(len(s.versions))
	s.versions[s.version] = &next
}

// Windows implements central.Reports.
func (s *scene) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for _, p := range producers {
		w := &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts}
		for seq := tally.Start(p.Cuts) + 1; seq <= p.Cut; seq++ {
			if vote, ok := reader.Vote(p.ID, w.Site, seq, &s.logs[p.ID][seq-1].Report); ok {
				w.Votes = append(w.Votes, vote)
			}
		}
		windows = append(windows, w)
	}
	return windows, nil
}

func (s *scene) save(cloudlet string, r report.Report) receipt {
	received := s.rules().Settings.End(s.epoch - 1)
	if s.late {
		received = s.rules().Settings.End(s.epoch).Add(-time.Millisecond)
	}
	s.logs[cloudlet] = append(s.logs[cloudlet], saved{r, received})
	return receipt{cloudlet, r.Reporter, uint64(len(s.logs[cloudlet]))}
}

// pins gives each report its pin, or none.
type pins func(*rand.Rand) *geo.Point

func unpinned(*rand.Rand) *geo.Point { return nil }

// within spreads pins evenly over the square that reaches so far from p.
func within(metres int64, p geo.Point) pins {
	return func(r *rand.Rand) *geo.Point {
		return new(p.Move(r.Int64N(2*metres+1)-metres, r.Int64N(2*metres+1)-metres))
	}
}

// say has n new people send a text, at the cloudlets in turn. Its alternatives are separated by "|".
func (s *scene) say(n int, text string, where pins) (sent []receipt) {
	texts := strings.Split(text, "|")
	for i := range n {
		s.people++
		r := report.Report{Reporter: fmt.Sprint("r", s.people), Text: texts[i%len(texts)]}
		if p := where(s.random); p != nil {
			lat, lon := p.Degrees()
			r.Location = &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}
		}
		sent = append(sent, s.save(s.ids[s.people%len(s.ids)], r))
	}
	return sent
}

// again has the sender of each report send it once more, as changed.
func (s *scene) again(sent []receipt, change func(r *report.Report, seq uint64)) {
	for _, old := range sent {
		r := s.logs[old.cloudlet][old.seq-1].Report
		change(&r, old.seq)
		s.save(old.cloudlet, r)
	}
}

func repeat(*report.Report, uint64)       {}
func allClear(r *report.Report, _ uint64) { r.Text = "False alarm, all clear" }
func withdraw(r *report.Report, seq uint64) {
	*r = report.Report{Reporter: r.Reporter, Corrects: seq, Withdraws: true}
}

// landmark makes up a name, a different one for each number.
func landmark(i int) string {
	const consonants, vowels = "bdfgklmnprtvz", "aeiou"
	random, name := rand.New(rand.NewPCG(uint64(i), 2)), ""
	for range 4 {
		name += string(consonants[random.IntN(len(consonants))]) + string(vowels[random.IntN(len(vowels))])
	}
	return strings.ToUpper(name[:1]) + name[1:]
}

// plain has n people report the i-th of some events that lie 5 km apart, far from origin.
func (s *scene) plain(i, n int) []receipt {
	text := fmt.Sprintf([]string{"Fire at %s Market", "Gas leak at %s School"}[i%2], landmark(i))
	return s.say(n, text, within(20, at(int64(i%6*5000), int64(20_000+i/6*5000))))
}

// others reports so many plain events, by n people each.
func (s *scene) others(events, n int) (sent []receipt) {
	for i := range events {
		sent = append(sent, s.plain(i, n)...)
	}
	return sent
}

// step returns the epoch's record, without some cloudlets.
func (s *scene) step(kind ranking.StepType, missing ...string) *ranking.Step {
	record := &ranking.Step{Type: kind, Epoch: s.epoch, Revision: 1, Rules: s.version, Prepares: true}
	for _, id := range s.ids {
		if slices.Contains(missing, id) {
			record.Missing = append(record.Missing, ranking.Missing{ID: id})
			continue
		}
		log := s.logs[id]
		cuts := tally.CutsOf(s.rules(), s.epoch, func(end time.Time) uint64 {
			return uint64(sort.Search(len(log), func(i int) bool { return !log[i].received.Before(end) }))
		})
		record.Producers = append(record.Producers, ranking.StepProducer{ID: id, BudgetBytes: s.budget, Vocabulary: s.behind[id], Cuts: cuts})
	}
	return record
}

// rank ends the epoch. Some cloudlets may go missing after its Learn.
func (s *scene) rank(missing ...string) *ranking.Ranking {
	s.t.Helper()
	for _, record := range []*ranking.Step{s.step(ranking.Learn), s.step(ranking.Rank, missing...)} {
		var err error
		if s.last, err = s.fold.Next(record); err != nil {
			s.t.Fatalf("epoch %d: %v", s.epoch, err)
		}
	}
	s.changes, s.epoch, s.late = append(s.changes, s.last.Ranking.Changes...), s.epoch+1, false
	return &s.last.Ranking
}

// after ends so many epochs, and returns the last ranking.
func (s *scene) after(epochs int) (r *ranking.Ranking) {
	s.t.Helper()
	for range epochs {
		r = s.rank()
	}
	return r
}

// ask returns a ranking on demand.
func (s *scene) ask(q ranking.Query) *ranking.Ranking {
	s.t.Helper()
	answer, err := s.last.Ask(q, nil)
	if err != nil {
		s.t.Fatalf("%+v: %v", q, err)
	}
	return &answer.Ranking
}

// reshaped returns the merges and splits so far.
func (s *scene) reshaped() []ranking.Change {
	return slices.DeleteFunc(slices.Clone(s.changes), func(c ranking.Change) bool { return c.Type != ranking.Merge && c.Type != ranking.Split })
}

func ofKind(r *ranking.Ranking, kind string) []ranking.Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(e ranking.Event) bool { return e.Kind != kind })
}

func rowsOf(r *ranking.Ranking) (rows []string) {
	for _, e := range r.Events {
		rows = append(rows, fmt.Sprintf("%s %q %d", e.ID, e.Title, e.Reporters))
	}
	return rows
}

func brief(r *ranking.Ranking) string {
	return fmt.Sprintf("epoch %d ranks %v, and leaves unresolved %+v", r.Epoch, rowsOf(r), r.Unresolved)
}

// want checks the reporters of the rows of a kind, and returns those rows.
func (s *scene) want(r *ranking.Ranking, kind string, reporters ...uint64) []ranking.Event {
	s.t.Helper()
	rows := ofKind(r, kind)
	if !slices.EqualFunc(rows, reporters, func(e ranking.Event, n uint64) bool { return e.Reporters == n }) {
		s.t.Fatalf("want rows of %s with %v reporters, but %s", kind, reporters, brief(r))
	}
	return rows
}

// wantAt checks that an event is shown within so many metres of p.
func (s *scene) wantAt(e ranking.Event, metres int64, p geo.Point) {
	s.t.Helper()
	if e.Location == nil || geo.FromDegrees(e.Location.Lat, e.Location.Lon).Distance(p) > metres {
		s.t.Fatalf("%s %q is at %+v, over %d m from %v", e.ID, e.Title, e.Location, metres, p)
	}
}
