package outage

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

// splitMarket has a commander split an event that only one cloudlet hears.
func (r *rig) splitMarket() (larger, smaller string) {
	r.Helper()
	annex := market.north(130)
	for range 10 {
		r.tell(far, market, 3)
		r.tell(far, annex, 2)
	}
	r.tell(near, depot, 10)
	ids := r.ranked(market, depot)
	r.rule("split", ids[0], "--lat", fmt.Sprint(annex.lat), "--lon", fmt.Sprint(annex.lon))
	p := r.settled()
	if len(p.Events) != 3 || p.Events[0].Reporters != 30 || p.Events[1].Reporters != 20 {
		r.Fatalf("the split gave %v, want 30, 20 and 10 reporters", p)
	}
	return p.Events[0].ID, p.Events[1].ID
}

func TestASplitOutlastsAnOutage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault     fault
		window    string
		rankings  int
		keepApart bool
	}{
		"a cut":                 {fault: cut, rankings: 1},
		"a cut, and keep-apart": {fault: cut, rankings: 1, keepApart: true},
		"a kill, unfaded":       {fault: kill, rankings: 2, window: "all"},
		"a long pause":          {fault: pause, rankings: 5},
		"a cut and a restart":   {fault: cutAndRestart, rankings: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{window: c.window})
			if larger, smaller := r.splitMarket(); c.keepApart {
				r.rule("keep-apart", larger, smaller)
			}
			before := r.settled()
			r.miss(c.fault, far, c.rankings)
			r.unchangedSince(before)
		})
	}
}

// Whether each pair is one event or two is crest's choice, but an outage may not change it.
func TestNeighboursStayAsTheyWereAfterACut(t *testing.T) {
	r := start(t, plan{})
	scenes := []scene{market, depot, chapel, school, library}
	for _, s := range scenes {
		r.tell(far, s, 30)
	}
	r.ranked(scenes...)
	for i, s := range scenes {
		r.tell(far, s.north(200+100*float64(i)), 20)
	}
	r.settled()
	before := r.settled()
	r.miss(cut, far, 1)
	r.unchangedSince(before)
}

func TestAMergeAndANameOutlastCuts(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, market, 30)
	r.tell(third, library, 20)
	r.tell(far, chapel, 10)
	ids := r.ranked(market, library, chapel)
	r.rule("merge", ids[0], ids[1])
	r.rule("rename", ids[2], "The old chapel")
	before := r.settled()
	r.wantReporters(before, map[string]uint64{ids[0]: 50, ids[2]: 10})
	r.miss(cut, far, 2)
	if title := r.miss(cut, third, 2).at(chapel).Title; title != "The old chapel" {
		t.Errorf("the renamed event is now %q", title)
	}
	r.unchangedSince(before)
}

func TestRulingsMadeDuringACutHoldAfterIt(t *testing.T) {
	r := start(t, plan{})
	r.tell(far, market, 40)
	r.tell(far, library, 20)
	r.tell(near, depot, 15)
	r.tell(far, chapel, 10)
	ids := r.ranked(market, library, depot, chapel)
	first := r.rule("merge", ids[2], ids[3])
	r.settled()
	heal := cut(r, far)
	r.without(far)
	r.rule("merge", ids[0], ids[1])
	r.rule("undo", first)
	r.without(far)
	r.without(far)
	heal()
	after := r.settled()
	if len(after.Events) != 3 || after.Events[0].Reporters != 60 {
		t.Fatalf("got %v, want the two fires as one event", after)
	}
	r.wantReporters(after, map[string]uint64{after.Events[0].ID: 60, ids[2]: 15, ids[3]: 10})
}

// loadWord teaches the lexicon another word for a fire.
func (r *rig) loadWord(word string) {
	r.Helper()
	file := r.write("rules.yaml", "")
	r.must(os.Remove(file))
	r.crest("rule", "save", "--rules", file)
	text, err := os.ReadFile(file)
	r.must(err)
	at := regexp.MustCompile(`(?s)name: fire\n.*?words: \[`).FindIndex(text)
	if at == nil {
		r.Fatal("the rules file lists no words for a fire")
	}
	r.crest("rule", "load", "--rules", r.write("edited.yaml", fmt.Sprintf("%s%s, %s", text[:at[1]], word, text[at[1]:])))
}

func TestAnIDOutlastsNewRulesDuringACut(t *testing.T) {
	t.Parallel()
	rusty := scene{text: "Fire at Big Rusty"}
	for name, c := range map[string]struct {
		scene  scene
		change func(*rig)
	}{
		"an alias": {rusty, func(r *rig) {
			r.crest("rule", "load", "--places", r.write("places.csv", "name,aliases,lat,lon\nPelican Bridge,Big Rusty,29.5,-89.6\n"))
		}},
		"a place by ruling": {rusty, func(r *rig) {
			r.rule("add-place", "Pelican Bridge", "--lat", "29.5", "--lon", "-89.6", "--alias", "Big Rusty")
		}},
		"a word that changes the kind": {scene{"Zundel and flooding at Harbor Market", 29.5, -89.6}, func(r *rig) { r.loadWord("zundel, zundel and flooding") }},
		"a word that was a name":       {scene{text: "Gas leak at Zundel Yard"}, func(r *rig) { r.loadWord("leak at zundel") }},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, plan{})
			r.tell(far, c.scene, 40)
			r.tell(near, depot.north(20_000), 10)
			before := r.settled()
			if len(before.Events) != 2 {
				t.Fatalf("got %v, want two events", before)
			}
			heal := cut(r, far)
			r.without(far)
			c.change(r)
			r.without(far)
			r.without(far)
			heal()
			r.settled()
			r.settled()
			r.unchangedSince(before)
		})
	}
}

// A cloudlet keeps two vocabularies, so after two loads a new hub has it read a past epoch by later words.
func TestARevisionReadByLaterWordsKeepsItsIDs(t *testing.T) {
	r := start(t, plan{window: "3"})
	r.settled()
	heal := cut(r, far)
	r.without(far)
	earlyInAnEpoch()
	r.tell(near, scene{text: "Fire at Big Rusty"}, 40)
	r.tell(far, depot.north(20_000), 10)
	r.without(far)
	// On a slow machine, the fire may have left the window by now.
	var fire string
	for _, p := range r.history(0) {
		if fire == "" && len(p.Events) > 0 {
			fire = p.Events[0].ID
		}
	}
	if fire == "" {
		t.Fatal("the fire was never ranked")
	}
	for _, more := range []string{"", "Osprey Library,,29.7,-89.6\n"} {
		r.crest("rule", "load", "--places", r.write("places.csv", "name,aliases,lat,lon\nPelican Bridge,Big Rusty,29.5,-89.6\n"+more))
		r.without(far)
		r.without(far)
	}
	killHub(r)()
	heal()
	r.everyReportCounts()
	for _, p := range r.history(0) {
		for _, e := range p.Events {
			if e.Kind == "fire" && e.ID != fire {
				t.Fatalf("the fire was %s, and is %s in %v", fire, e.ID, p)
			}
		}
	}
}

func TestAnIDOutlastsACutLongerThanTheWindow(t *testing.T) {
	r := start(t, plan{window: "5"})
	// People keep reporting, so that the event never fades by itself.
	until := func(what string, wanted func(published) bool) published {
		return r.await(what, func(p published) bool {
			r.tell(far, market, 2)
			return wanted(p)
		})
	}
	isRanked := func(p published) bool { return p.Complete && p.at(market).ID != "" }
	before := until("the fire is ranked", isRanked)
	heal := cut(r, far)
	until("two windows have passed", func(p published) bool { return p.Epoch > before.Epoch+11 })
	heal()
	until("the fire is back", isRanked)
	for _, p := range r.history(before.Epoch) {
		if len(p.Events) > 1 || len(p.Events) == 1 && p.Events[0].ID != before.at(market).ID {
			t.Fatalf("%v became %v", before, p)
		}
	}
}

func TestARestoreIsAnnounced(t *testing.T) {
	t.Parallel()
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			r := start(t, plan{hubs: hubs})
			r.tell(near, market, 30)
			r.tell(far, library, 20)
			ids := r.ranked(market, library)
			restore := r.backUp()
			r.rule("merge", ids[0], ids[1])
			r.tell(near, depot, 10)
			lostID := r.ranked(depot)[0]
			merge := r.announced(ranking.Merge)[0]
			restore()
			r.tell(near, chapel, 40)
			if after := r.settled(); after.at(chapel).ID == lostID || after.at(market).ID != ids[0] || after.at(depot).Reporters != 10 {
				t.Errorf("after the restore there is %v; the fire was %s and the leak %s", after, ids[0], lostID)
			}
			if told := r.announced(ranking.Restore); len(told) != 1 || told[0].Seq <= merge.Seq || told[0].Note == "" {
				t.Errorf("want one announcement of the restore, with a note, after number %d; got %+v", merge.Seq, told)
			}
		})
	}
}

// Search gives the IDs of events that no ranking has shown, and a client may keep them.
func TestAnUnrankedEventsIDLeadsToTheEventThatItJoined(t *testing.T) {
	r := start(t, plan{window: "all", k: "2"})
	r.tellAtOnce(near, market, 60)
	r.tellAtOnce(near, depot, 50)
	r.ranked(market, depot)
	nickname := scene{text: "Fire at Rusty Barn"}
	r.tellAtOnce(far, nickname, 30)
	var found []ranking.Event
	r.until("search finds the nickname", func() bool {
		found = get[struct{ Events []ranking.Event }](r, "/v1/search?q=Rusty+Barn").Events
		return len(found) > 0
	})
	old, whole := found[0].ID, r.ranked(market)[0]
	if old == whole {
		r.Fatalf("the nickname was %s's from the start", whole)
	}

	r.tellAtOnce(near, scene{nickname.text, market.lat, market.lon}, 40)
	r.await("the market counts the nickname", func(p published) bool { return p.at(market).Reporters == 130 })
	if got := get[map[string]any](r, "/v1/events/"+old)["merged_into"]; got != whole {
		r.Errorf("%s gives merged_into %v, want %s", old, got, whole)
	}
	if merges := r.announced(ranking.Merge); len(merges) != 1 || !slices.Equal(merges[0].From, []string{whole, old}) {
		r.Errorf("the merges are %+v, want that of %s into %s", merges, old, whole)
	}
}
