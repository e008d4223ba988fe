package learn

import (
	"slices"
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

var (
	school  = rules.Place{Name: "Cypress School", At: *at(0, 0)}
	zorblat = crowd{event: "b", n: 12, text: "Zorblat is on fire"}
	// nicknamed are the same reports, when they tell of event "a".
	nicknamed = crowd{event: "a", n: zorblat.n, text: zorblat.text}
)

// published marks every event as having been ranked, and reads reports by the rules as they are now.
func (w *world) published() *world {
	for i := range w.catalog.Events {
		w.catalog.Events[i].Published = true
	}
	w.extractor = feature.NewExtractor(w.rules)
	return w
}

func TestPlaceAliasAnnouncesTheMergeThatItCauses(t *testing.T) {
	w, blaze := newWorld(t, 1, school), fire("a", 30, "fire at Cypress School", 0)
	w.tell(blaze, zorblat).wantReview()
	w.rule(rules.Ruling{Action: rules.AddAlias, Name: school.Name, Aliases: []string{"Zorblat"}})
	w.published().tell(blaze, nicknamed).wantReview("ruling [] []", "merge [E-1 E-2] [E-1]")
	w.wantIDs(ids{"a": 1})
	if to, _ := w.catalog.Resolve(2); to != 1 {
		t.Errorf("E-2 resolves to %v", to)
	}
}

func TestEventKeepsItsIDWhenItsNameIsReadAnew(t *testing.T) {
	w := newWorld(t, 2, school)
	w.tell(zorblat).wantReview()
	w.rule(rules.Ruling{Action: rules.AddAlias, Name: school.Name, Aliases: []string{"Zorblat"}})
	w.published().tell(zorblat).wantReview("ruling [] []")
	w.wantReview()
	w.wantIDs(ids{"b": 1})
}

func TestEventKeepsItsIDWhenItGetsAKind(t *testing.T) {
	w, spill := newWorld(t, 3), fire("a", 20, "glorp everywhere at Maple Depot", 0)
	w.tell(spill).wantReview()
	w.rules.Lexicon.Kinds = append(slices.Clone(w.rules.Lexicon.Kinds), rules.Kind{Name: "glorp", Label: "Glorp spill", Weight: 1, Words: []string{"glorp"}})
	in := w.published().tell(spill).input()
	in.Reread = true
	w.catalog, _ = Review(w.catalog, in)
	w.wantIDs(ids{"a": 1})
	if d, _ := w.catalog.Describe(1, w.rules); d.Kind != "glorp" {
		t.Errorf("its kind is %q", d.Kind)
	}
}

func TestAliasMergesTheEventKnownOnlyByIt(t *testing.T) {
	w, blaze := newWorld(t, 4), fire("a", 30, "fire at Cypress School", 0)
	far := crowd{event: "far", n: 8, text: zorblat.text, site: at(90_000, 0)}
	w.tell(blaze, zorblat, far).wantReview()
	w.rule(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Zorblat"}})
	w.published().tell(blaze, nicknamed, far).wantReview("ruling [E-1] []", "merge [E-1 E-2] [E-1]")
	w.wantReview()
	w.wantIDs(ids{"a": 1, "far": 3})
	w.undo(1).tell(blaze, zorblat, far).wantReview("ruling [] []", "split [E-1] [E-1 E-2]")
	w.wantIDs(ids{"a": 1, "b": 2, "far": 3})
}

func TestDroppedPlaceAliasAnnouncesTheSplitThatItCauses(t *testing.T) {
	w, blaze := newWorld(t, 6, school), fire("a", 30, "fire at Cypress School", 0)
	w.rule(rules.Ruling{Action: rules.AddAlias, Name: school.Name, Aliases: []string{"Zorblat"}})
	w.published().tell(blaze, nicknamed).wantReview("ruling [] []")
	w.wantIDs(ids{"a": 1})
	w.undo(1).published().tell(blaze, zorblat).wantReview("ruling [] []", "split [E-1] [E-1 E-2]")
	w.wantIDs(ids{"a": 1, "b": 2})
}

func TestEventKeepsItsIDWhenItsOnlyAliasIsDropped(t *testing.T) {
	w := newWorld(t, 7, school)
	w.rule(rules.Ruling{Action: rules.AddAlias, Name: school.Name, Aliases: []string{"Zorblat"}})
	w.published().tell(zorblat).wantReview("ruling [] []")
	w.undo(1).published().tell(zorblat).wantReview("ruling [] []")
	w.wantReview()
	w.wantIDs(ids{"b": 1})
}

func TestUndonePlaceLeavesTheTitle(t *testing.T) {
	lat, lon := at(0, 0).Degrees()
	place := rules.Ruling{Action: rules.AddPlace, Name: "Grain Depot", Aliases: []string{"zorblat"}, Lat: &lat, Lon: &lon}
	alias := rules.Ruling{Action: rules.AddAlias, Name: school.Name, Aliases: []string{"zorblat"}}
	for _, c := range []struct {
		ruling              rules.Ruling
		text, ruled, undone string
	}{
		{place, "fire by the zorblat", "Fire at Grain Depot", "Fire near Cypress School"},
		{place, "fire at Zorblat", "Fire at Grain Depot", "Fire at Zorblat"},
		{place, "fire at Grain Depot", "Fire at Grain Depot", "Fire at Grain Depot"},
		{alias, "fire by the zorblat", "Fire at Cypress School", "Fire near Cypress School"},
	} {
		w, blaze := newWorld(t, 8, school), fire("a", 30, c.text, 0)
		wantShown := func(title string) {
			t.Helper()
			w.published().tell(blaze).wantReview("ruling [] []")
			w.wantIDs(ids{"a": 1})
			if d, _ := w.catalog.Describe(1, w.rules); d.Title != title || len(d.Names) > 0 {
				t.Errorf("%q in epoch %d is %q, also %q; want %q alone", c.text, w.epoch, d.Title, d.Names, title)
			}
		}
		w.rule(c.ruling)
		wantShown(c.ruled)
		w.undo(1)
		wantShown(c.undone)
	}
}

func TestUndonePlaceGivesBackTheReportsThatItsAliasBrought(t *testing.T) {
	w, blaze := newWorld(t, 9), fire("a", 30, "fire at Heron Market", 0)
	lat, lon := at(0, 0).Degrees()
	w.tell(blaze, zorblat).wantReview()
	w.rule(rules.Ruling{Action: rules.AddPlace, Name: "Acacia Hall", Aliases: []string{"Zorblat"}, Lat: &lat, Lon: &lon})
	w.published().tell(blaze, nicknamed).wantReview("ruling [] []", "merge [E-1 E-2] [E-1]")
	w.wantReview()
	w.undo(1).published().tell(blaze, zorblat).wantReview("ruling [] []", "split [E-1] [E-1 E-2]")
	w.wantReview()
	w.wantIDs(ids{"a": 1, "b": 2})
}

func TestUndonePlaceLeavesANameThatPinsBearOut(t *testing.T) {
	w, blaze := newWorld(t, 10), fire("a", 30, "fire at Zorblat", 0)
	lat, lon := at(0, 0).Degrees()
	w.tell(blaze, nicknamed).wantReview()
	w.rule(rules.Ruling{Action: rules.AddPlace, Name: "Acacia Hall", Aliases: []string{"Zorblat"}, Lat: &lat, Lon: &lon})
	w.published().tell(blaze, nicknamed).wantReview("ruling [] []")
	w.undo(1).published().tell(blaze, nicknamed).wantReview("ruling [] []")
	w.wantIDs(ids{"a": 1})
}

func TestEventWithNoPinsKeepsItsIDThroughAPlaceAndItsUndo(t *testing.T) {
	w := newWorld(t, 11)
	lat, lon := at(0, 0).Degrees()
	w.tell(zorblat).wantReview()
	w.rule(rules.Ruling{Action: rules.AddPlace, Name: "Acacia Hall", Aliases: []string{"Zorblat"}, Lat: &lat, Lon: &lon})
	w.published().tell(zorblat).wantReview("ruling [] []")
	w.undo(1).published().tell(zorblat).wantReview("ruling [] []")
	w.wantIDs(ids{"b": 1})
	if d, _ := w.catalog.Describe(1, w.rules); d.Title != "Fire at Zorblat" || d.Location != nil {
		t.Errorf("it is %q, at %v", d.Title, d.Location)
	}
	lat2, lon2 := at(4000, 0).Degrees()
	w.rule(rules.Ruling{Action: rules.AddPlace, Name: "Acacia Hall", Aliases: []string{"Zorblat"}, Lat: &lat2, Lon: &lon2})
	w.published().tell(zorblat).wantReview("ruling [] []")
	w.wantIDs(ids{"b": 1})
	if d, _ := w.catalog.Describe(1, w.rules); d.Location == nil || d.Location.Lon != lon2 {
		t.Errorf("with the place corrected it is at %v", d.Location)
	}
}
