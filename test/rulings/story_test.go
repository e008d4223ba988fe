package rulings

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
)

// tester is what both testing.T and rapid.T offer.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// story is a fleet of two cloudlets whose reports and rulings come one after another.
type story struct {
	t     tester
	rules rules.Rules
	fold  *central.Fold
	// versions holds the rules by how many rulings and carried runs they have.
	versions map[string]*rules.Rules
	logs     map[string][]saved
	// cut holds the cloudlets that steps go without.
	cut map[string]bool
	// budget is each link's, or zero for none.
	budget int64
	epoch  int64
	now    time.Time
	// said holds every announcement so far.
	said []ranking.Change
	// counted holds the event that a ranking last counted each report for.
	counted map[position]string
	seen    incident.Record
}

type saved struct {
	at time.Time
	report.Report
}

var (
	cloudlets    = []string{"p0", "p1"}
	origin       = geo.FromDegrees(29.5, -90.5)
	defaultRules = sync.OnceValue(rules.Default)
)

func newStory(t tester, window int) *story {
	s := &story{t: t, rules: *defaultRules(), versions: map[string]*rules.Rules{}, logs: map[string][]saved{}, cut: map[string]bool{}, epoch: 6_000_000}
	s.rules.Settings.Window, s.counted = window, map[position]string{}
	s.fold, s.now = central.NewFold(s, s.versions), s.rules.Settings.End(s.epoch-1)
	return s
}

// Windows implements central.Reports.
func (s *story) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for _, p := range producers {
		w := &tally.Window{Site: reader.Rules.Site(p.ID), Cuts: p.Cuts}
		families := tally.Families{}
		for seq := uint64(1); seq <= p.Cut; seq++ {
			r := &s.logs[p.ID][seq-1].Report
			if seq <= tally.Start(p.Cuts) && !r.IsCorrection() {
				continue
			}
			if r = reader.Standing(p.ID, r); r == nil {
				continue
			}
			if vote, counts := reader.Vote(p.ID, w.Site, seq, r); counts {
				families.Join(&vote)
				w.Votes = append(w.Votes, vote)
			}
		}
		windows = append(windows, w)
	}
	return windows, nil
}

// crowd is so many people who say the same, pinned within spreadM of a point, or unpinned if that is zero.
type crowd struct {
	name                   string
	people                 int
	text                   string
	northM, eastM, spreadM int64
	// at is the position of their cloudlet.
	at int
}

func (c crowd) named(name string, people int) crowd {
	c.name, c.people = name, people
	return c
}

func (s *story) tick() time.Time {
	s.now = s.now.Add(2 * time.Millisecond)
	return s.now
}

func (s *story) save(cloudlet string, r report.Report) {
	s.logs[cloudlet] = append(s.logs[cloudlet], saved{s.tick(), r})
}

func (s *story) tell(crowds ...crowd) *story {
	for _, c := range crowds {
		seed := fnv.New64()
		seed.Write([]byte(c.name))
		dice := rand.New(rand.NewPCG(seed.Sum64(), 1))
		for i := range c.people {
			r := report.Report{Reporter: fmt.Sprint(c.name, "-", i), Text: c.text}
			if c.spreadM > 0 {
				lat, lon := origin.Move(c.eastM-c.spreadM+dice.Int64N(2*c.spreadM), c.northM-c.spreadM+dice.Int64N(2*c.spreadM)).Degrees()
				r.Location = &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}
			}
			s.save(cloudlets[c.at], r)
		}
	}
	return s
}

// make records a ruling that holds from the running epoch, and returns its Seq.
func (s *story) make(r rules.Ruling) uint64 {
	r.Seq, r.At, r.FromEpoch, r.By = uint64(len(s.rules.Rulings)+1), s.tick(), max(s.epoch, s.fold.State().Learned+1), "duty officer"
	if r.Action.ClearsLate() {
		r.LastChange = s.fold.State().LastChange
	}
	s.rules.Rulings = append(slices.Clip(s.rules.Rulings), r)
	return r.Seq
}

func (s *story) rule(action rules.Action, events ...string) uint64 {
	return s.make(rules.Ruling{Action: action, Events: events})
}

func (s *story) undo(seq uint64) uint64 { return s.make(rules.Ruling{Action: rules.Undo, Undoes: seq}) }

func (s *story) splitAt(northM, eastM int64) uint64 {
	lat, lon := origin.Move(eastM, northM).Degrees()
	return s.make(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Lat: &lat, Lon: &lon})
}

func (s *story) splitOff(event, name string) uint64 {
	return s.make(rules.Ruling{Action: rules.Split, Events: []string{event}, Name: name})
}

// miss ends the running epoch without a step, and returns it.
func (s *story) miss() int64 {
	s.now = s.rules.Settings.End(s.epoch)
	s.epoch++
	return s.epoch - 1
}

// next ends the running epoch, and returns its ranking.
func (s *story) next() board { return s.rank(s.miss()) }

// learn runs the Learn of the running epoch. Later rulings hold from the next.
func (s *story) learn() {
	s.t.Helper()
	s.now = s.rules.Settings.LearnAt(s.epoch)
	record := s.record(s.epoch)
	record.Type = ranking.Learn
	if _, err := s.fold.Next(record); err != nil {
		s.t.Fatalf("epoch %d: %v", s.epoch, err)
	}
}

// record returns that of an epoch's steps, over the reports so far.
func (s *story) record(epoch int64) *ranking.Step {
	then := s.rules
	then.Rulings = slices.DeleteFunc(slices.Clone(then.Rulings), func(r rules.Ruling) bool { return r.FromEpoch > epoch })
	record := &ranking.Step{Epoch: epoch, Revision: 1, Rules: fmt.Sprint(len(then.Rulings), len(then.Carried))}
	if s.versions[record.Rules] == nil {
		s.versions[record.Rules] = &then
	}
	for _, id := range cloudlets {
		if s.cut[id] {
			record.Missing = append(record.Missing, ranking.Missing{ID: id})
			continue
		}
		log := s.logs[id]
		cutAt := func(t time.Time) uint64 {
			return uint64(sort.Search(len(log), func(i int) bool { return !log[i].at.Before(t) }))
		}
		producer := ranking.StepProducer{ID: id, BudgetBytes: s.budget, Cuts: tally.CutsOf(&then, epoch, cutAt), Censuses: tally.SpansOf(&then, cutAt)}
		if slices.ContainsFunc(log, func(r saved) bool { return r.Precedes != 0 }) {
			for i := range producer.Censuses {
				producer.Censuses[i].Late = ranking.LateCensus{Through: producer.Cut, Vocabulary: s.versions[record.Rules].Vocabulary().Version}
			}
		}
		record.Producers = append(record.Producers, producer)
	}
	return record
}

// rank runs the steps that an ended epoch has yet to have.
func (s *story) rank(epoch int64) board {
	s.t.Helper()
	record := s.record(epoch)
	if state := s.fold.State(); state.Learned == epoch && state.Epoch < epoch {
		record.Type, record.Prepares = ranking.Rank, true
	}
	outcome, err := s.fold.Next(record)
	if err != nil {
		s.t.Fatalf("epoch %d: %v", epoch, err)
	}
	s.said = append(s.said, outcome.Ranking.Changes...)
	s.sight(&outcome.Ranking)
	s.checkIncidents(board{s.t, outcome})
	return s.checkMoves(board{s.t, outcome})
}

// checkMoves holds the moves of every ranking of every story to their definition.
func (s *story) checkMoves(b board) board {
	s.t.Helper()
	got, want := map[[2]string]uint64{}, map[[2]string]uint64{}
	moved := b.Ranking.Moved
	for _, d := range b.Districts {
		moved = slices.Concat(moved, d.Moved)
	}
	for _, m := range moved {
		got[[2]string{m.From, m.To}] = m.Reports
	}
	for report, event := range b.labels() {
		if was := s.counted[report]; was != "" && was != event {
			want[[2]string{was, event}]++
		}
		s.counted[report] = event
	}
	if !maps.Equal(got, want) {
		s.t.Fatalf("the moves are %v, and the labels give %v: %v", got, want, b)
	}
	return b
}

// board is a ranking.
type board struct {
	t tester
	*central.Outcome
}

// rows gives each ranked event's reporters.
type rows = map[string]uint64

func (b board) rows() rows {
	got := rows{}
	for _, e := range b.Ranking.Events {
		got[e.ID] = e.Reporters
	}
	return got
}

// position is a report's place in its cloudlet's log.
type position struct {
	cloudlet string
	seq      uint64
}

// labels gives the ranked event of each report that one counts.
func (b board) labels() map[position]string {
	labels, ranked := map[position]string{}, b.rows()
	for _, d := range b.Districts {
		for _, e := range d.Events {
			ranked[e.ID] = e.Reporters
		}
	}
	for i, w := range b.Windows {
		for member := range w.EachMember(b.Scheme) {
			if id := b.Scheme.Events[member.Event].ID.String(); ranked[id] > 0 {
				labels[position{b.Ranking.Producers[i].ID, member.Seq}] = id
			}
		}
	}
	return labels
}

func (b board) String() string {
	var events []string
	for _, e := range b.Ranking.Events {
		events = append(events, fmt.Sprintf("%s %q %d", e.ID, e.Title, e.Reporters))
	}
	return fmt.Sprintf("%v, unresolved %v, announcing %+v", events, b.Ranking.Unresolved, b.Ranking.Changes)
}

// want requires just these rows, and nothing unresolved.
func (b board) want(want rows) board {
	b.t.Helper()
	if !maps.Equal(b.rows(), want) || len(b.Ranking.Unresolved) > 0 {
		b.t.Fatalf("got %v; want %v", b, want)
	}
	return b
}

// id returns that of the one event with a word in its title.
func (b board) id(word string) string {
	b.t.Helper()
	found := slices.DeleteFunc(slices.Clone(b.Ranking.Events), func(e ranking.Event) bool { return !strings.Contains(e.Title, word) })
	if len(found) != 1 {
		b.t.Fatalf("want one event called %q in %v", word, b)
	}
	return found[0].ID
}

// wantNoNote requires that no ruling has been announced as failed or lapsed.
func (s *story) wantNoNote() {
	s.t.Helper()
	for _, c := range s.said {
		if c.Type == ranking.Ruling && c.Note != "" {
			s.t.Fatalf("announced %+v", c)
		}
	}
}

var (
	school = crowd{name: "school", people: 30, text: "Fire at Cypress School", spreadM: 20}
	// hotel is so near the school that the evidence makes them one.
	hotel  = crowd{name: "hotel", people: 20, text: "Fire at Alder Hotel", eastM: 90, spreadM: 20}
	market = crowd{name: "market", people: 10, text: "Fire at Heron Market", northM: 9000, spreadM: 20}
)
