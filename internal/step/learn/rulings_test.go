package learn

import (
	"maps"
	"strings"
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func (w *world) rule(r rules.Ruling) *world {
	r.Seq, r.By = uint64(len(w.rules.Rulings)+1), "duty officer"
	w.rules.Rulings = append(w.rules.Rulings, r)
	return w
}

func (w *world) undo(seq uint64) *world { return w.rule(rules.Ruling{Action: rules.Undo, Undoes: seq}) }

func on(action rules.Action, events ...string) rules.Ruling {
	return rules.Ruling{Action: action, Events: events}
}

func twoFires(second string) []crowd {
	return []crowd{fire("a", 30, "fire at Cypress School", 0), fire(second, 20, "fire at Heron Market", 600)}
}

func TestRuledMergeHoldsUntilUndone(t *testing.T) {
	w := newWorld(t, 1)
	w.tell(twoFires("b")...).wantReview()
	w.rule(on(rules.Merge, "E-2", "E-1")).tell(twoFires("a")...)
	w.wantReview("ruling [E-2 E-1] []", "merge [E-1 E-2] [E-1]")
	w.wantReview()
	w.wantIDs(ids{"a": 1})
	if to, _ := w.catalog.Resolve(2); to != 1 {
		t.Errorf("E-2 resolves to %v", to)
	}
	w.undo(1).tell(twoFires("b")...).wantReview("ruling [] []", "split [E-1] [E-1 E-2]")
	w.wantIDs(ids{"a": 1, "b": 2})
	w.undo(2).tell(twoFires("a")...).wantReview("ruling [] []", "merge [E-1 E-2] [E-1]")
	w.wantIDs(ids{"a": 1})
}

func TestKeepApartWinsOverEvidence(t *testing.T) {
	w := newWorld(t, 2)
	w.tell(twoFires("b")...).wantReview()
	w.rule(on(rules.KeepApart, "E-1", "E-2")).tell(fire("a", 30, "fire at Cypress School", 300), fire("b", 20, "fire at Heron Market", 300))
	w.wantReview("ruling [E-1 E-2] []")
	w.wantReview()
	w.wantIDs(ids{"a": 1, "b": 2})
	w.undo(1).wantReview("ruling [] []", "merge [E-1 E-2] [E-1]")
}

func TestRuledSplit(t *testing.T) {
	lat, lon := at(120, 0).Degrees()
	for name, r := range map[string]rules.Ruling{
		"by the smaller part's name": {Name: "Heron Market"},
		"by the larger part's name":  {Name: "Cypress School"},
		"by place":                   {Lat: &lat, Lon: &lon},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			crowds := func(second string) []crowd {
				return []crowd{
					{event: "a", n: 30, text: "fire at Cypress School", at: at(0, 0), scatterM: 10},
					{event: second, n: 20, text: "fire at Heron Market", at: at(120, 0), scatterM: 10},
				}
			}
			w.tell(crowds("a")...).wantReview()
			w.wantIDs(ids{"a": 1})
			r.Action, r.Events = rules.Split, []string{"E-1"}
			w.rule(r).tell(crowds("b")...).wantReview("ruling [E-1] []", "split [E-1] [E-1 E-2]")
			w.wantReview()
			w.wantIDs(ids{"a": 1, "b": 2})
			w.undo(1).tell(crowds("a")...).wantReview("ruling [] []", "merge [E-1 E-2] [E-1]")
			w.wantIDs(ids{"a": 1})
		})
	}
}

// wantClosedBy checks which ruling closes each event of the view, as a cloudlet reads it.
func (w *world) wantClosedBy(want map[catalog.ID]uint64) {
	w.t.Helper()
	view, err := catalog.ParseView(w.catalog.View(w.rules).Entries())
	if err != nil {
		w.t.Fatal(err)
	}
	got := map[catalog.ID]uint64{}
	for _, e := range view.Events {
		if got[e.ID] = e.ClosedBy; e.Weight != 1 {
			w.t.Errorf("the weight of %v is %d", e.ID, e.Weight)
		}
	}
	if !maps.Equal(got, want) {
		w.t.Fatalf("epoch %d: closed by %v, want %v", w.epoch, got, want)
	}
}

type closedBy = map[catalog.ID]uint64

func TestClosedEventKeepsItsIDAndItsNewestRuling(t *testing.T) {
	for _, action := range []rules.Action{rules.Resolve, rules.MarkFalse} {
		w := newWorld(t, 4)
		w.tell(bridge).wantReview()
		w.rule(on(action, "E-1")).wantReview("ruling [E-1] []")
		w.tell().wantReview()
		w.wantClosedBy(closedBy{1: 1})
		w.tell(bridge).wantReview()
		w.wantIDs(ids{"bridge": 1})
		w.rule(on(rules.Resolve, "E-1")).wantReview("ruling [E-1] []")
		w.wantClosedBy(closedBy{1: 2})
		w.undo(2).wantReview("ruling [] []")
		w.wantClosedBy(closedBy{1: 1})
		w.undo(1).wantReview("ruling [] []")
		w.wantClosedBy(closedBy{1: 0})
	}
}

func TestMergeClosesNothingThatWasOpen(t *testing.T) {
	w := newWorld(t, 4)
	w.tell(twoFires("b")...).wantReview()
	w.rule(on(rules.Resolve, "E-1")).rule(on(rules.Merge, "E-1", "E-2"))
	w.wantReview("ruling [E-1] []", "ruling [E-1 E-2] []", "merge [E-2 E-1] [E-2]")
	w.wantClosedBy(closedBy{2: 0})
	w.rule(on(rules.MarkFalse, "E-1")).review()
	w.wantClosedBy(closedBy{2: 3})
	w.undo(3).undo(2).review()
	w.wantClosedBy(closedBy{1: 1, 2: 0})
	w.rule(on(rules.Resolve, "E-2")).rule(on(rules.Merge, "E-1", "E-2")).review()
	w.wantClosedBy(closedBy{1: 6})
}

func TestBothPartsOfAClosedEventStayClosed(t *testing.T) {
	w := newWorld(t, 4)
	w.tell(fire("a", 30, "fire at Cypress School", 0), fire("a", 20, "fire at Heron Market", 0)).wantReview()
	w.rule(on(rules.Resolve, "E-1")).rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Name: "Heron Market"}).review()
	w.wantClosedBy(closedBy{1: 1, 2: 1})
}

func TestRenameAndAlias(t *testing.T) {
	w := newWorld(t, 5)
	w.tell(bridge).wantReview()
	w.rule(rules.Ruling{Action: rules.Rename, Events: []string{"E-1"}, Name: "North crossing"})
	w.rule(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Rusty Swing"}})
	w.tell(bridge, crowd{event: "bridge", n: 20, text: "bridge down at Rusty Swing"}).wantReview("ruling [E-1] []", "ruling [E-1] []")
	w.wantIDs(ids{"bridge": 1})
	if d, _ := w.catalog.Describe(1, w.rules); d.Title != "North crossing" {
		t.Errorf("the title is %q", d.Title)
	}
	w.undo(1).undo(2).wantReview("ruling [] []", "ruling [] []")
	if d, _ := w.catalog.Describe(1, w.rules); d.Title != "Pelican Bridge down" || len(d.Names) > 0 {
		t.Errorf("after the undos it is described as %+v", d)
	}
}

func TestImpossibleRulingIsAnnouncedWithItsReason(t *testing.T) {
	for reason, r := range map[string]rules.Ruling{
		"no event E-9":    on(rules.Merge, "E-1", "E-9"),
		"not an event ID": on(rules.Resolve, "bridge"),
		"one event":       on(rules.KeepApart, "E-1", "E-1"),
		"does not divide": {Action: rules.Split, Events: []string{"E-1"}, Name: "Heron Market"},
	} {
		w := newWorld(t, 6)
		w.tell(bridge).wantReview()
		if said := w.rule(r).review(); len(said) != 1 || !strings.Contains(said[0], reason) {
			t.Errorf("announced %q, want one note with %q", said, reason)
		}
		w.wantReview()
		w.wantIDs(map[string]catalog.ID{"bridge": 1})
	}
}

// The reports at hand may be of one part alone, which the ruling was not meant to divide.
func TestASplitIsNotMadeOfOnePartWhileTheOtherIsMissing(t *testing.T) {
	for _, metres := range []int64{0, 120} {
		for cut := range 2 {
			lat, lon := at(metres, 0).Degrees()
			f := newFleet(t, 1, twins()...)
			f.want().rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Lat: &lat, Lon: &lon})
			f.cut[cut] = true
			f.want().want()
			f.cut[cut] = false
			f.want("split[E-1] [E-1 E-2]").want().wantIDs(ids{"a": 1, "b": 2})
		}
	}
}

func TestASplitWhosePartsAreBothHeardWaitsForNobody(t *testing.T) {
	lat, lon := at(120, 0).Degrees()
	f := newFleet(t, 1, append(twins(), twins()[0])...)
	f.want().rule(rules.Ruling{Action: rules.Split, Events: []string{"E-1"}, Lat: &lat, Lon: &lon})
	f.cut[2] = true
	f.want("split[E-1] [E-1 E-2]")
	f.cut[2] = false
	f.want().wantIDs(ids{"a": 1, "b": 2})
}

func TestRulingsOnTheRulesAreAnnouncedOnce(t *testing.T) {
	w := newWorld(t, 7)
	w.rule(rules.Ruling{Action: rules.Mute, Reporter: "phone-7"})
	next, changes := Review(Grow(w.catalog, w.input()), w.input())
	if len(changes) != 1 || changes[0].Ruling != 1 || changes[0].Action != "mute" || changes[0].By != "duty officer" {
		t.Errorf("announced %+v", changes)
	}
	if _, changes = Review(next, w.input()); len(changes) != 0 {
		t.Errorf("announced again: %+v", changes)
	}
}

func TestRuledMergeKeepsTheSurvivorsPlace(t *testing.T) {
	w := newWorld(t, 9)
	w.tell(fire("a", 30, "fire at Cypress School", 0), fire("b", 10, "fire at Heron Market", 4000)).wantReview()
	before, _ := w.catalog.Describe(1, w.rules)
	w.rule(on(rules.Merge, "E-1", "E-2")).review()
	if after, _ := w.catalog.Describe(1, w.rules); *after.Location != *before.Location || after.ExtentM < 4000 {
		t.Errorf("it is at %v, within %d m; want it still at %v, and reaching the other", after.Location, after.ExtentM, before.Location)
	}
}

func TestAnAliasMayBeginWithAnEverydayWord(t *testing.T) {
	w, blaze := newWorld(t, 4), fire("a", 30, "fire at Osprey Library", 0)
	w.tell(blaze).wantReview()
	w.rule(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Book Barn"}})
	w.tell(blaze, crowd{event: "a", n: 8, text: "Fire at Book Barn"}).wantReview("ruling [E-1] []")
	w.wantIDs(ids{"a": 1})
}
