package learn

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

type ids = map[string]catalog.ID

func fire(event string, n int, text string, east int64) crowd {
	return crowd{event: event, n: n, text: text, at: at(east, 0), scatterM: 35}
}

func TestIDSurvivesGrowthDriftFadingAndReturn(t *testing.T) {
	w := newWorld(t, 1)
	for i, n := range []int{1, 5, 40, 400, 40, 40, 40, 40} {
		w.tell(fire("a", n, "fire at Cypress School|fire", int64(i)*90)).wantReview()
		w.wantIDs(ids{"a": 1})
	}
	w.tell(bridge).wantReview()
	if view := w.catalog.View(w.rules); len(view.Events) != 1 || view.Events[0].ID != 2 {
		t.Fatalf("the view holds %+v, want only the bridge", view.Events)
	}
	if d, ok := w.catalog.Describe(1, w.rules); !ok || d.Title != "Fire at Cypress School" {
		t.Errorf("the faded event is described as %+v", d)
	}
	w.tell(bridge, fire("a", 10, "fire at Cypress School", 630)).wantReview()
	w.wantIDs(ids{"a": 1, "bridge": 2})
}

func TestFreshSamplesChangeLittle(t *testing.T) {
	w := newWorld(t, 2)
	w.stride = 40
	crowds := append(row(3, 400, 40, "fire at Cypress School", "fire at Heron Market", "fire"),
		crowd{event: "wide", n: 80, text: "flooding in Heron Flats|street flooded", at: at(3000, 3000), scatterM: 450})
	w.tell(crowds...).wantReview()
	first, _ := w.judge()
	changed := 0
	for range 20 {
		before := w.catalog.View(w.rules).Entries()
		w.tell(crowds...).wantReview()
		w.wantIDs(first)
		changed += count(w.catalog.View(w.rules).Entries(), func(entry string) bool { return !slices.Contains(before, entry) })
	}
	if changed > 5 {
		t.Errorf("%d entries changed in 20 epochs of the same events", changed)
	}
}

func TestMergeIsAnnouncedAndRedirects(t *testing.T) {
	w := newWorld(t, 3)
	w.tell(crowd{event: "a", n: 20, text: "bridge down at Rusty Swing"}, crowd{event: "b", n: 10, text: "Pelican Bridge is down"}).wantReview()
	w.wantIDs(ids{"a": 1, "b": 2})
	w.tell(fire("a", 20, "bridge down at Rusty Swing", 0), fire("a", 10, "Pelican Bridge is down", 0)).wantReview("merge [E-1 E-2] [E-1]")
	w.wantIDs(ids{"a": 1})
	w.tell().wantReview()
	if to, ok := w.catalog.Resolve(2); !ok || to != 1 {
		t.Errorf("E-2 resolves to %v, %v", to, ok)
	}
}

func TestLargerPartOfASplitKeepsTheID(t *testing.T) {
	w := newWorld(t, 4)
	w.tell(crowd{event: "a", n: 60, text: "fire", at: at(0, 0), to: at(400, 0), scatterM: 40}).wantReview()
	w.wantIDs(ids{"a": 1})
	w.tell(fire("small", 20, "fire at Cypress School", 30), fire("large", 40, "fire at Heron Market", 370))
	if grown := Grow(w.catalog, w.input()); len(grown.Events) != 1 {
		t.Errorf("Grow split an event: %+v", grown.Events)
	}
	w.wantReview("split [E-1] [E-1 E-2]")
	w.wantIDs(ids{"large": 1, "small": 2})
	w.wantReview()
}

// A namesake's reports go to the event by its name until they form a group.
func TestTakingCountedReportsIsASplit(t *testing.T) {
	blaze, namesake := fire("a", 100, "fire at Cypress School", 0), fire("b", 18, "fire at Cypress School", 3000)
	for _, c := range []struct {
		name     string
		newest   bool
		announce []ranking.Change
	}{{"counted", false, []ranking.Change{{Type: ranking.Split, From: []string{"E-1"}, To: []string{"E-1", "E-2"}, Note: MovedNote}}}, {"never counted", true, nil}} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 8)
			w.tell(blaze).wantReview()
			in := w.tell(blaze, namesake).input()
			in.Uncounted = func(*Evidence) bool { return c.newest }
			if grown := Grow(w.catalog, in); len(grown.Events) > 1 != c.newest {
				t.Errorf("Grow, which cannot announce, left %+v", grown.Events)
			}
			var changes []ranking.Change
			w.catalog, changes = Review(w.catalog, in)
			if !reflect.DeepEqual(changes, c.announce) {
				t.Errorf("announced %v, want %v", changes, c.announce)
			}
			w.wantIDs(ids{"a": 1, "b": 2})
		})
	}
}

func TestWideEventKeepsItsGroundAsItThins(t *testing.T) {
	for seed := range uint64(scenarioSeeds) {
		w := newWorld(t, seed)
		w.stride = 20
		homes := crowd{event: "?", n: 300, text: "house flooded at Lot %d|no power at Lot %d|roof gone at Lot %d", at: at(0, 0), scatterM: 3000}
		for _, n := range []int{200, 60, 30, 20, 14} {
			flood := crowd{event: "flood", n: n, text: "flooding in Heron Flats|street flooded|flooding here", at: at(0, 0), scatterM: 500}
			w.tell(flood, homes).wantReview()
			if kept := count(w.labels()[:n], func(id catalog.ID) bool { return id == 1 }); 10*kept < 7*n {
				t.Fatalf("seed %d: E-1 has %d of the flood's %d reports: %+v", seed, kept, n, w.catalog.Find(1))
			}
		}
	}
}

func TestGrowOnlyAdds(t *testing.T) {
	w := newWorld(t, 5)
	w.tell(bridge, fire("a", 20, "fire", 2000)).wantReview()
	w.tell(fire("a", 20, "fire at Cypress School", 2000), crowd{event: "a", n: 9, text: "fire at Cypress School"}, fire("b", 9, "gas leak", 4000))
	w.catalog = Grow(w.catalog, w.input())
	w.wantIDs(ids{"a": 2, "b": 3})
	if len(w.catalog.Events) != 3 {
		t.Errorf("Grow faded the bridge: %+v", w.catalog.Events)
	}
}

func scattered(events, each int) (crowds []crowd) {
	for i := range int64(events) {
		crowds = append(crowds, crowd{event: fmt.Sprint(i), n: each, text: "fire", at: at(i%25*900, 3000+i/25*900), scatterM: 30})
	}
	return crowds
}

func TestWhoEntersTheCatalog(t *testing.T) {
	for _, c := range []struct {
		name        string
		stride      uint64
		crowds      []crowd
		least, most int
	}{
		{"near-equal events all do", 10, scattered(500, 12), 500, 500},
		{"tied single reports do not flood it", 1, scattered(600, 1), 25, 100},
		{"light events do not", 10, append(scattered(300, 5)[30:], scattered(30, 48)...), 30, 30},
	} {
		w := newWorld(t, 6)
		w.stride = c.stride
		w.tell(c.crowds...).review()
		w.review()
		if n := len(w.catalog.Events); n < c.least || n > c.most {
			t.Errorf("%s: %d events, want %d to %d", c.name, n, c.least, c.most)
		}
	}
}

func TestRankedEventStaysWhileItHasEvidence(t *testing.T) {
	w := newWorld(t, 7)
	w.stride = 10
	w.tell(bridge).wantReview()
	in := w.tell(append(scattered(30, 48), fire("bridge", 1, bridge.text, 0))...).input()
	in.Ranked = nil
	if next, _ := Review(w.catalog, in); next.Events[0].ID == 1 {
		t.Error("an unranked event with one sampled report stayed")
	}
	in.Ranked = map[catalog.ID]uint64{1: 300}
	if next, _ := Review(w.catalog, in); next.Events[0].ID != 1 {
		t.Error("the ranked event faded")
	}
}

// TestAnyHistoryKeepsThePromises follows random mixtures of the scenarios, with
// random rulings, through Review and Grow.
func TestAnyHistoryKeepsThePromises(t *testing.T) {
	all := slices.Concat(mustMerge, mustStayApart)
	actions := []rules.Action{rules.Merge, rules.Split, rules.KeepApart, rules.Resolve, rules.Undo, rules.Undo}
	for seed := range uint64(20) {
		w := newWorld(t, seed, gazette...)
		for range 12 {
			w.stride = 1 + 30*w.random.Uint64N(2)
			w.tell(slices.Concat(all[w.random.IntN(len(all))].crowds, all[w.random.IntN(len(all))].crowds)...)
			event := func() string { return catalog.ID(1 + w.random.Uint64N(uint64(w.catalog.LastID)+1)).String() }
			r := rules.Ruling{Action: actions[w.random.IntN(len(actions))], Events: []string{event(), event()}, Name: "Heron Market"}
			if r.Action == rules.Undo {
				r.Events, r.Undoes = nil, w.random.Uint64N(uint64(len(w.rules.Rulings))+1)
			}
			w.rule(r)
			checkStep(t, w)
		}
	}
}

func checkStep(t *testing.T, w *world) {
	t.Helper()
	w.epoch++
	stored, reloaded := encode(t, w.catalog), &catalog.Catalog{}
	if err := json.Unmarshal([]byte(stored), reloaded); err != nil || !reflect.DeepEqual(reloaded, w.catalog) {
		t.Fatalf("JSON changed the catalog (%v):\n%#v\n%#v", err, w.catalog, reloaded)
	}
	next, changes := Review(w.catalog, w.input())
	again, changesAgain := Review(reloaded, w.input())
	if encode(t, next) != encode(t, again) || !reflect.DeepEqual(changes, changesAgain) {
		t.Fatal("the same input gave two results")
	}
	grown := Grow(w.catalog, w.input())
	if encode(t, w.catalog) != stored {
		t.Fatal("the previous catalog was changed")
	}
	for id := catalog.ID(1); id <= w.catalog.LastID; id++ {
		before, _ := w.catalog.Resolve(id)
		if after, _ := grown.Resolve(id); after != before {
			t.Fatalf("Grow sent %v from %v to %v", id, before, after)
		}
		after, _ := next.Resolve(id)
		announced := false
		for _, c := range changes {
			announced = announced || c.Type != "ruling" && slices.Contains(c.From, before.String())
		}
		if after != before && !announced {
			t.Fatalf("%v went from %v to %v, and the announcements were %+v", id, before, after, changes)
		}
	}
	if _, err := catalog.ParseView(next.View(w.rules).Entries()); err != nil {
		t.Fatal(err)
	}
	w.catalog = next
}

func encode(t *testing.T, c *catalog.Catalog) string {
	t.Helper()
	data, err := json.Marshal(c)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestATwinFoundedBeforeAnyPinMerges(t *testing.T) {
	w := newWorld(t, 1)
	twin := crowd{event: "bridge", n: 2, text: "bridge down at Rusty Swing"}
	w.tell(bridge, twin).wantReview()
	w.catalog.Events[1].Published = true
	w.tell(bridge, twin, crowd{event: "bridge", n: 6, text: twin.text, at: at(0, 0), scatterM: 30}).wantReview("merge [E-1 E-2] [E-1]")
	w.wantIDs(ids{"bridge": 1})
}

func TestAnUnknownKindIsTitledByItsWord(t *testing.T) {
	w := newWorld(t, 1)
	w.tell(crowd{event: "a", n: 12, text: "jellyfish at Finch Wharf", at: at(0, 0), scatterM: 30}).wantReview()
	if d, _ := w.catalog.Describe(1, w.rules); d.Title != "Jellyfish incident at Finch Wharf" {
		t.Errorf("the title is %q", d.Title)
	}
}

// others are events of another kind, enough to show which words are rare.
func others() []crowd {
	return []crowd{{event: "far", n: 200, text: "gas leak at Heron Market", at: at(3000, 0), scatterM: 30}}
}

func TestADenserSampleTeachesRareNames(t *testing.T) {
	w := newWorld(t, 1)
	w.stride = 8
	nicknamed := []crowd{fire("a", 3, "fire at zorblat", 0), {event: "a", n: 12, text: "fire at zorblat"}}
	// Its pins show that this word is said of other fires too.
	common := []crowd{fire("a", 2, "fire at yonder", 0), {n: 12, text: "fire at yonder"}, fire("", 1, "fire at yonder", 900), fire("", 1, "fire at yonder", -900)}
	uniform := append(others(), fire("a", 40, "fire at Maple Depot", 0))
	naming := w.tell(slices.Concat(nicknamed, common)...).evidence
	for i := range naming {
		naming[i].Weight = 1
	}
	for _, dense := range []bool{false, true} {
		in := w.tell(uniform...).input()
		if dense {
			in.Naming = naming
		}
		w.catalog, _ = Review(w.catalog, in)
		nickname, word := w.tell(nicknamed[1]).labels()[0], w.tell(common[1]).labels()[0]
		if (nickname != 0) != dense || word != 0 {
			t.Errorf("with the second sample %v, the nickname is of %v and the common word of %v", dense, nickname, word)
		}
	}
}

func TestAVagueReportCountsOnlyWhereOneEventIsTheTalk(t *testing.T) {
	main, vague := fire("a", 40, "fire at Maple Depot", 0), crowd{n: 5, text: "big fire, send help"}
	for name, c := range map[string]struct {
		more   []crowd
		probe  crowd
		counts bool
	}{
		"one fire":         {nil, vague, true},
		"two fires":        {[]crowd{fire("b", 30, "fire at Heron Market", 1500)}, vague, false},
		"very many":        {[]crowd{{n: 60, text: vague.text}}, vague, true},
		"another town":     {nil, crowd{n: 1, text: vague.text, site: at(40_000, 0)}, false},
		"another kind":     {nil, crowd{n: 1, text: "gas leak"}, false},
		"another landmark": {nil, crowd{n: 1, text: "fire at Finch School"}, false},
	} {
		w := newWorld(t, 2).tell(append(c.more, main, vague)...)
		w.review()
		if got := w.tell(c.probe).labels()[0]; (got != 0) != c.counts {
			t.Errorf("%s: it counts for %v", name, got)
		}
	}
}

func TestPinsAtADistantShelterMakeNoNamesake(t *testing.T) {
	const text = "fire at Maple Depot"
	shelter := at(50_000, 0)
	w := newWorld(t, 3).tell(fire("a", 40, text, 0),
		crowd{event: "a", n: 60, text: text, site: shelter},
		crowd{event: "a", n: 8, text: text, site: shelter, at: at(50_200, 0), scatterM: 30})
	w.wantReview()
	w.wantReview()
	w.wantIDs(ids{"a": 1})
}

// leaders are crowds that outweigh any other of a test, each at a place of its own.
func leaders() (crowds []crowd) {
	for i, name := range []string{"Maple Depot", "Finch Wharf", "Otter Mill", "Juniper Clinic", "Walnut Library"} {
		crowds = append(crowds, fire(name, 200, "fire at "+name, -9000*int64(i+1)))
	}
	return crowds
}

func TestASplitMustShowInTwoReviewsRunning(t *testing.T) {
	blaze, namesake := fire("a", 100, "fire at Cypress School", 0), fire("b", 18, "fire at Cypress School", 3000)
	whole, parted := append(leaders(), blaze), append(leaders(), blaze, namesake)
	w := newWorld(t, 8)
	w.tell(whole...).wantReview()
	w.tell(parted...).wantReview()
	w.tell(whole...).wantReview()
	w.tell(parted...).wantReview()
	w.wantReview("split [E-6] [E-6 E-7] " + MovedNote)
	w.wantIDs(ids{"a": 6, "b": 7})
}

func TestAMergeOfPartsThatNoRankingShowedIsAnnounced(t *testing.T) {
	w := newWorld(t, 3)
	w.tell(crowd{event: "a", n: 20, text: "bridge down at Rusty Swing"}, crowd{event: "b", n: 10, text: "Pelican Bridge is down"}).review()
	w.tell(fire("a", 20, "bridge down at Rusty Swing", 0), fire("a", 10, "Pelican Bridge is down", 0)).wantReview("merge [E-1 E-2] [E-1]")
	w.wantIDs(ids{"a": 1})
}
