package learn

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// fleet is a world in which each crowd has a cloudlet, which may be cut off or
// still read by earlier words. Every event that has a report is ranked.
type fleet struct {
	censuses
	*world
	crowds []crowd
	// homes gives the cloudlet of each crowd, which is otherwise its position.
	homes []int
	cut   map[int]bool
	// words is what each cloudlet reads by, if not the first words, and taught what it last taught by.
	words, taught map[int]*feature.Extractor
	first         *feature.Extractor
	changes       []ranking.Change
	seed          uint64
}

func newFleet(t testing.TB, seed uint64, crowds ...crowd) *fleet {
	w := newWorld(t, seed, school)
	return &fleet{world: w, crowds: crowds, first: w.extractor, seed: seed, cut: map[int]bool{}, words: map[int]*feature.Extractor{}, taught: map[int]*feature.Extractor{}}
}

func (f *fleet) home(crowd int) int {
	if crowd < len(f.homes) {
		return f.homes[crowd]
	}
	return crowd
}

// hear reads the reports of the cloudlets that are not cut. A crowd always sends the same.
func (f *fleet) hear() Input {
	in := Input{Rules: f.rules, Epoch: f.epoch, Ranked: f.ranked}
	var truth []string
	for c, people := range f.crowds {
		home, id := f.home(c), fmt.Sprint("p", f.home(c))
		if f.cut[home] {
			in.Absent = append(in.Absent, id)
			continue
		}
		in.Reread = in.Reread || f.words[home] != f.taught[home]
		if f.extractor, f.random = f.first, rand.New(rand.NewPCG(f.seed, uint64(c))); f.words[home] != nil {
			f.extractor = f.words[home]
		}
		for _, e := range f.tell(people).evidence {
			// The reports are as old as the story, so every ruling came after them.
			e.Producer, e.Reporter, e.Before = len(in.Producers), e.Reporter+uint64(c)<<32, 1
			in.Evidence = append(in.Evidence, e)
		}
		in.Producers, truth = append(in.Producers, id), append(truth, f.truth...)
	}
	f.evidence, f.truth = in.Evidence, truth
	f.closeAsAStepDoes(&in)
	return in
}

// next runs an epoch, and returns its merges and splits as text.
func (f *fleet) next() (said []string) {
	f.epoch++
	var changes []ranking.Change
	f.catalog, changes = Review(f.catalog, f.hear())
	for home, words := range f.words {
		if !f.cut[home] {
			f.taught[home] = words
		}
	}
	f.rank()
	f.changes = append(f.changes, changes...)
	for _, c := range changes {
		if c.Type != ranking.Ruling {
			said = append(said, fmt.Sprint(c.Type, c.From, c.To))
		}
	}
	return said
}

func (f *fleet) want(said ...string) *fleet {
	f.t.Helper()
	if got := f.next(); !slices.Equal(got, said) {
		f.t.Fatalf("epoch %d announced %q, want %q", f.epoch, got, said)
	}
	return f
}

// revise is a ranking that may only add to the catalog.
func (f *fleet) revise() *fleet {
	f.catalog = Grow(f.catalog, f.hear())
	f.rank()
	return f
}

// reword changes the rules, which reach the given cloudlets.
func (f *fleet) reword(change func(*rules.Rules), homes ...int) *fleet {
	change(f.rules)
	words := feature.NewExtractor(f.rules)
	for _, home := range homes {
		f.words[home] = words
	}
	return f
}

func addAlias(r *rules.Rules) {
	r.Places = []rules.Place{{Name: school.Name, Aliases: []string{"Zorblat"}, At: school.At}}
}

func addKind(words ...string) func(*rules.Rules) {
	return func(r *rules.Rules) {
		r.Lexicon.Kinds = append(slices.Clone(r.Lexicon.Kinds), rules.Kind{Name: "glorp", Label: "Glorp spill", Weight: 1, Words: words})
	}
}

// Two events that the evidence alone would make one.
func twins() []crowd {
	return []crowd{
		{event: "a", n: 30, text: "fire at Maple Depot", at: at(0, 0), scatterM: 10},
		{event: "b", n: 20, text: "fire at Heron Market", at: at(120, 0), scatterM: 10},
	}
}

func splitTwins(t *testing.T) *fleet {
	f := newFleet(t, 1, twins()...)
	f.homes = []int{0, 0}
	f.want().rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Name: "Heron Market"})
	return f
}

func TestMissingCloudletChangesNothing(t *testing.T) {
	f := splitTwins(t).want("split[E-1] [E-1 E-2]").want()
	before := encode(t, &catalog.Catalog{Events: f.catalog.Events})
	f.cut[0] = true
	for range 300 {
		f.want()
	}
	if after := encode(t, &catalog.Catalog{Events: f.catalog.Events}); after != before {
		t.Errorf("the events went from\n%s\nto\n%s", before, after)
	}
	f.cut[0] = false
	f.revise().wantIDs(ids{"a": 1, "b": 2})
	f.want().wantIDs(ids{"a": 1, "b": 2})
}

func TestSplitWaitsForAMissingCloudlet(t *testing.T) {
	f := splitTwins(t)
	f.cut[0] = true
	if f.want().want(); len(f.changes) != 1 || !strings.Contains(f.changes[0].Note, "waits") {
		t.Errorf("announced %+v", f.changes)
	}
	f.cut[0] = false
	f.want("split[E-1] [E-1 E-2]").want().wantIDs(ids{"a": 1, "b": 2})
}

func TestRuledPartsOutlastASilence(t *testing.T) {
	for _, silent := range [][]crowd{nil, twins()[:1], twins()[1:]} {
		f := splitTwins(t).want("split[E-1] [E-1 E-2]")
		f.crowds = silent
		f.want().want()
		f.crowds = twins()
		f.revise().wantIDs(ids{"a": 1, "b": 2})
		f.want().wantIDs(ids{"a": 1, "b": 2})
	}
}

func TestFadedEventsDoNotFuseUnannounced(t *testing.T) {
	apart := []crowd{{event: "a", n: 30, text: "bridge down at Rusty Swing"}, {event: "b", n: 20, text: "Pelican Bridge is down"}}
	together := []crowd{fire("a", 30, apart[0].text, 0), fire("b", 20, apart[1].text, 0)}
	for _, silent := range [][]crowd{nil, apart[:1]} {
		for _, revised := range []bool{false, true} {
			f := newFleet(t, 2, apart...).want()
			f.crowds = silent
			f.want().want()
			if f.crowds = together; revised {
				f.revise().wantIDs(ids{"a": 1, "b": 2})
			}
			f.want("merge[E-1 E-2] [E-1]")
		}
	}
}

func TestCloudletThatIsGoneForGoodStopsHoldingWhatOthersReport(t *testing.T) {
	f := newFleet(t, 3, fire("a", 60, "fire", 0), fire("a", 20, "fire", 0)).want()
	f.cut[0], f.crowds[1].at = true, at(100, 0)
	shape := f.want().catalog.Find(1).Shape[0]
	if !shape.Holds(*at(-100, 0), 0) {
		t.Errorf("the event moved to %+v at once", shape)
	}
	for range 60 {
		f.want()
	}
	f.crowds[1].n = 0
	if f.want(); f.catalog.Find(1).FadedAt != 0 {
		return
	}
	t.Errorf("it is still held: %+v", f.catalog.Find(1))
}

func TestIDSurvivesNewWords(t *testing.T) {
	spill, blaze := fire("b", 20, "glorp everywhere at Maple Depot", 0), fire("b", 20, "glorp glorp, smoke at Maple Depot", 0)
	blaze.tags = []string{"glorp"}
	for name, c := range map[string]struct {
		people crowd
		change func(*rules.Rules)
	}{"alias": {zorblat, addAlias}, "first kind": {spill, addKind("glorp")}, "other kind": {blaze, addKind("glorp")}} {
		for how, story := range map[string]func(f *fleet){
			"cut": func(f *fleet) {
				f.cut[0], f.cut[1] = true, true
				f.reword(c.change, 0, 1, 2).want().want()
				clear(f.cut)
			},
			"faded": func(f *fleet) {
				f.crowds[0].n, f.crowds[1].n = 0, 0
				f.want().reword(c.change, 0, 1, 2).want().want()
				f.crowds[0], f.crowds[1] = c.people, c.people
			},
			"slow to arrive": func(f *fleet) {
				f.reword(c.change, 2).want().want()
				f.words[0] = f.words[2]
				f.want().want().wantIDs(ids{"b": 1})
				f.words[1] = f.words[2]
			},
		} {
			for _, revised := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", how, "/", revised), func(t *testing.T) {
					f := newFleet(t, 4, c.people, c.people, fire("far", 10, "gas leak", 5000)).want()
					if story(f); revised {
						f.revise().wantIDs(ids{"b": 1})
					}
					f.want().wantIDs(ids{"b": 1})
					f.want().wantIDs(ids{"b": 1})
				})
			}
		}
	}
}

func TestNestedMergesComeUndoneInAnyOrder(t *testing.T) {
	for seed := range uint64(30) {
		f, random := newFleet(t, seed, scattered(4, 10)...).want(), rand.New(rand.NewPCG(seed, 3))
		f.rule(on(rules.Merge, "E-1", "E-2")).rule(on(rules.Merge, "E-3", "E-4")).rule(on(rules.Merge, "E-2", "E-4"))
		f.next()
		// undoes holds, for each merge, the ruling to undo in order to switch it.
		undoes, holds := []uint64{1, 2, 3}, []bool{true, true, true}
		into := map[string]string{"E-2": "E-1", "E-3": "E-1", "E-4": "E-3"}
		for range 8 {
			i := random.IntN(3)
			f.undo(undoes[i])
			undoes[i], holds[i] = uint64(len(f.rules.Rulings)), !holds[i]
			said, v := f.next(), f.catalog.Overlay()
			before := maps.Clone(into)
			for _, change := range said {
				untold := maps.Clone(into)
				from, to, _ := strings.Cut(strings.Trim(change, "abcdefghijklmnopqrstuvwxyz[]"), "] [")
				for id := range strings.FieldsSeq(from) {
					into[id] = strings.Fields(to)[0]
				}
				for id := range strings.FieldsSeq(to) {
					delete(into, id)
				}
				if maps.Equal(into, untold) {
					t.Fatalf("seed %d: of %q, %q tells nothing", seed, said, change)
				}
			}
			// One announcement does. A merged ID that goes into another event than before may take a split and a merge more.
			isTrue, most := true, 1
			for id := catalog.ID(1); id <= 4; id++ {
				was, now := before[id.String()], into[id.String()]
				isTrue = isTrue && (now == v.Into(id).String() || now == "" && v.Into(id) == 0)
				if was != "" && now != "" && was != now {
					most += 2
				}
			}
			isTold := isTrue && len(said) > 0 && len(said) <= most
			got := []bool{v.Shown(1) == v.Shown(2), v.Shown(3) == v.Shown(4), v.Shown(2) == v.Shown(4)}
			if !slices.Equal(got, holds) || !isTold || f.catalog.LastID != 4 {
				t.Fatalf("seed %d: the merges hold %v, want %v; announced %q", seed, got, holds, said)
			}
		}
	}
}

var outageSeeds = flag.Uint64("outage-seeds", 60, "how many histories TestOutagesChangeNoIDUnannounced follows")

// randomFleet has events that lie near one another or share names, each heard by a few of six cloudlets.
func randomFleet(t *testing.T, seed uint64) *fleet {
	random := rand.New(rand.NewPCG(seed, 4))
	f := newFleet(t, seed)
	f.stride = 1 + 9*random.Uint64N(2)
	texts := []string{"fire at Maple Depot", "fire at Heron Market", "Zorblat is on fire", "fire at Cypress School|fire", "fire", "glorp everywhere at Finch Wharf", "fire at Rusty Swing|fire at Maple Depot"}
	for event := range 3 + random.IntN(5) {
		text, east := texts[random.IntN(len(texts))], []int64{0, 130, 260, 450, 900, 3000}[random.IntN(6)]
		for range 1 + random.IntN(3) {
			people := fire(fmt.Sprint(event), 4+random.IntN(30), text, east)
			if random.IntN(4) == 0 {
				people.at = nil
			}
			f.crowds, f.homes = append(f.crowds, people), append(f.homes, random.IntN(6))
		}
	}
	return f
}

// crowdIDs returns the ID that has most of each crowd's reports, as if no cloudlet were cut.
func (f *fleet) crowdIDs() []catalog.ID {
	cut := f.cut
	f.cut = nil
	f.hear()
	f.cut = cut
	labels, shown := f.labels(), make([]catalog.ID, len(f.crowds))
	for c, people := range f.crowds {
		for _, same := range partition(labels[:people.n], func(id catalog.ID) catalog.ID { return id }) {
			if 3*len(same) > 2*people.n {
				shown[c] = same[0]
			}
		}
		labels = labels[people.n:]
	}
	return shown
}

// heirs returns the IDs to which announcements lead from id.
func heirs(id catalog.ID, changes []ranking.Change) map[string]bool {
	reached := map[string]bool{id.String(): true}
	for _, c := range changes {
		if slices.ContainsFunc(c.From, func(from string) bool { return reached[from] }) {
			for _, to := range c.To {
				reached[to] = true
			}
		}
	}
	return reached
}

// TestOutagesChangeNoIDUnannounced follows a history of rulings and new words twice, once with
// outages. In the end most of each event's reports must be under its ID or an announced heir, and
// under the same ID in both runs unless an announcement in one of them names it.
func TestOutagesChangeNoIDUnannounced(t *testing.T) {
	same, all := 0, 0
	for seed := range *outageSeeds {
		calm, stormy := randomFleet(t, seed), randomFleet(t, seed)
		start := live(calm, seed, false)
		live(stormy, seed, true)
		ends := map[*fleet][]catalog.ID{calm: calm.crowdIDs(), stormy: stormy.crowdIDs()}
		for _, id := range slices.Compact(slices.Sorted(slices.Values(start))) {
			if id == 0 {
				continue
			}
			mains := map[*fleet]catalog.ID{}
			for f, end := range ends {
				shares := map[catalog.ID]int{}
				for c, people := range f.crowds {
					if start[c] == id && end[c] != 0 {
						shares[end[c]] += people.n
					}
				}
				for _, to := range slices.Sorted(maps.Keys(shares)) {
					if shares[to] > shares[mains[f]] {
						mains[f] = to
					}
				}
				if mains[f] != 0 && !heirs(id, f.changes)[mains[f].String()] {
					t.Errorf("seed %d, outages %v: the reports of %v are under %v, after %+v", seed, f == stormy, id, mains[f], f.changes)
				}
			}
			if all++; mains[calm] == mains[stormy] {
				same++
			} else if len(heirs(id, calm.changes))+len(heirs(id, stormy.changes)) == 2 {
				t.Errorf("seed %d: the reports of %v are under %v, and after outages under %v", seed, id, mains[calm], mains[stormy])
			}
		}
	}
	if t.Logf("%d of %d events end under the same ID", same, all); 10*same < 9*all {
		t.Error("outages change too many")
	}
}

// live runs a history, and returns each crowd's ID from before it.
func live(f *fleet, seed uint64, outages bool) []catalog.ID {
	f.next()
	f.next()
	f.changes = nil
	start, given := f.crowdIDs(), uint64(f.catalog.LastID)
	story, faults := rand.New(rand.NewPCG(seed, 5)), rand.New(rand.NewPCG(seed, 6))
	event := func() string { return catalog.ID(1 + story.Uint64N(max(given, 1))).String() }
	reworded := story.IntN(12)
	for epoch := range 12 {
		switch story.IntN(10) {
		case 0:
			f.rule(on(rules.Merge, event(), event()))
		case 1:
			f.rule(on(rules.KeepApart, event(), event()))
		case 2:
			f.rule(rules.Ruling{Action: rules.Split, Events: []string{event()}, Name: "Heron Market"})
		case 3:
			f.rule(on(rules.Resolve, event()))
		case 4:
			f.undo(story.Uint64N(uint64(len(f.rules.Rulings)) + 1))
		}
		if epoch == reworded && epoch < 8 {
			f.reword([]func(*rules.Rules){addAlias, addKind("glorp")}[story.IntN(2)], 0, 1, 2, 3, 4, 5)
		}
		for home := range 6 {
			f.cut[home] = outages && epoch < 9 && f.cut[home] != (faults.IntN(4) == 0)
		}
		if outages && faults.IntN(2) == 0 {
			f.revise()
		}
		f.next()
	}
	return start
}
