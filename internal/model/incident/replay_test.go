package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// The model has two events, each with a status and an owner, which are one incident while they are merged.
func TestNoMergeMoveUndoOrReturnErasesADecisionOrAStep(t *testing.T) {
	both := []string{"E-1", "E-2"}
	rapid.Check(t, func(t *rapid.T) {
		merged, statuses, owners := false, map[string]Status{"E-1": Open, "E-2": Open}, map[string]string{}
		partsOf := func(id string) []string {
			if merged {
				return both
			}
			return []string{id}
		}
		statusOf := func(id string) Status {
			parts := partsOf(id)
			return lessAdvanced(statuses[parts[0]], statuses[parts[len(parts)-1]])
		}
		seen := Sighting{}.And(1, endOf(1), 6)
		r := Record{Sightings: map[string]Sighting{"E-1": seen, "E-2": seen}, PresentID: func(id string) string { return partsOf(id)[0] }}
		var ruled rules.Rules
		last := map[string]Incident{}
		for epoch := int64(2); epoch < 40; epoch++ {
			parts := partsOf(rapid.SampledFrom(both).Draw(t, "event"))
			id, status, owner := parts[0], Status(""), (*string)(nil)
			announce := func(c ranking.Change) {
				c.Epoch = epoch
				r.Changes = append(r.Changes, announced(c))
			}
			rule := func(ruling rules.Ruling) uint64 {
				ruling.Seq, ruling.At, ruling.FromEpoch = uint64(len(ruled.Rulings)+1), endOf(epoch), epoch+1
				ruled.Rulings = append(ruled.Rulings, ruling)
				r.Closings = ClosingsOf(&ruled)
				return ruling.Seq
			}
			resolve := rules.Ruling{Action: rules.Resolve, Events: parts[len(parts)-1:], LastChange: uint64(epoch)}
			switch rapid.SampledFrom([]string{"status", "owner", "resolve", "undone", "return", "holds", "move", "regroup"}).Draw(t, "deed") {
			case "status":
				status = rapid.SampledFrom(Statuses).Draw(t, "status")
				r.Handlings = append(r.Handlings, Handling{Events: parts, Status: status, At: endOf(epoch)})
			case "owner":
				owner = new(rapid.SampledFrom([]string{"", fmt.Sprintf("Boat %02d", epoch)}).Draw(t, "owner"))
				r.Handlings = append(r.Handlings, Handling{Events: parts, Owner: owner, At: endOf(epoch)})
			case "resolve":
				status = Closed
				rule(resolve)
			case "undone":
				rule(rules.Ruling{Action: rules.Undo, Undoes: rule(resolve)})
			case "return":
				if statusOf(id) == Closed {
					status = Open
					announce(ranking.Change{Type: ranking.Ruling, Action: "resolve", From: parts[:1], Note: "no longer holds: it is back"})
				}
			case "holds":
				announce(ranking.Change{Type: ranking.Ruling, Action: "resolve", From: parts[:1], Note: ranking.HoldsAgain.Note()})
			case "move":
				announce(ranking.Change{Type: ranking.Split, From: both[:1], To: both, Note: "some reports moved"})
			case "regroup":
				if merged = !merged; merged {
					announce(ranking.Change{Type: ranking.Merge, From: both, To: both[:1]})
				} else {
					announce(ranking.Change{Type: ranking.Split, From: both[:1], To: both})
				}
			}
			for _, part := range parts {
				if status != "" {
					statuses[part] = status
				} else if owner != nil {
					owners[part] = *owner
				}
			}
			for _, in := range r.All() {
				if want := setOf(owners[in.Events[0]], owners[in.Events[len(in.Events)-1]]); setOf(strings.Split(in.Owner, " + ")...) != want || in.Status != statusOf(in.ID) {
					t.Fatalf("%s is %s with %q, want %s with %q", in.ID, in.Status, in.Owner, statusOf(in.ID), want)
				}
				for _, event := range in.Events {
					checkGrowth(t, last[event], in, 2*int(epoch))
					last[event] = in
				}
			}
		}
	})
}

func checkGrowth(t *rapid.T, was, now Incident, mostSteps int) {
	for _, step := range was.History {
		if !slices.ContainsFunc(now.History, func(s Step) bool { return s.ID == step.ID }) {
			t.Fatalf("%s has lost %s", now.ID, step.ID)
		}
	}
	differs := fmt.Sprint(was.Status, was.Owner, was.Events) != fmt.Sprint(now.Status, now.Owner, now.Events)
	if differs && now.Version == was.Version || now.Version > mostSteps {
		t.Fatalf("%+v became %+v", was, now)
	}
}

func TestAClosingTakesWhatIsOneEventWhenAStepCarriesItOut(t *testing.T) {
	both, seen := []string{"E-1", "E-2"}, Sighting{}.And(1, endOf(1), 6)
	merge := func(ruling uint64) ranking.Change {
		return ranking.Change{Type: ranking.Merge, From: both, To: both[:1], Ruling: ruling}
	}
	split := func(ruling uint64) ranking.Change {
		return ranking.Change{Type: ranking.Split, From: both[:1], To: both, Ruling: ruling}
	}
	closes := ranking.Change{Type: ranking.Ruling, Action: "resolve", From: both[:1], Ruling: 3}
	for name, c := range map[string]struct {
		changes    []ranking.Change
		lastChange uint64
		want       Status
	}{
		"merged before":                 {[]ranking.Change{merge(2), closes}, 0, Closed},
		"merged after":                  {[]ranking.Change{closes, merge(4)}, 0, Open},
		"parted before":                 {[]ranking.Change{merge(1), split(2), closes}, 1, Open},
		"merged unseen, and taken back": {[]ranking.Change{merge(0), closes, split(3)}, 0, Open},
		"merged unseen, before a step":  {[]ranking.Change{merge(0)}, 0, Open},
		"merged in sight, before one":   {[]ranking.Change{merge(0)}, 1, Closed},
	} {
		r := Record{
			Sightings: map[string]Sighting{"E-1": seen, "E-2": seen}, PresentID: func(id string) string { return id },
			Closings: []Closing{{Ruling: rules.Ruling{Seq: 3, Action: rules.Resolve, Events: both[:1], At: endOf(3), FromEpoch: 5, LastChange: c.lastChange}}},
		}
		for i, change := range c.changes {
			change.Seq, change.Epoch = uint64(i+1), 5
			r.Changes = append(r.Changes, Announcement{change, endOf(5)})
		}
		if all := r.All(); all[0].Status != Closed || all[1].Status != c.want {
			t.Errorf("%s: it is %s, and the other part %s", name, all[0].Status, all[1].Status)
		}
	}
}

func TestAFadedIncidentFollowsNewBorders(t *testing.T) {
	var book Book
	book.Sight(1, 1, endOf(1), 6, Listing{Events: []string{"E-1"}, Homes: []string{"west"}})
	s := &Story{Edition: 1, PresentID: func(id string) string { return id }, HomeOf: func(Incident) (string, bool) { return "east", false }}
	for _, home := range []string{"west", "east"} {
		if page := book.List(s, Query{Districts: []string{home}, Limit: 1}); page.Total != 1 {
			t.Errorf("the %s lacks it", home)
		}
		s.Edition, s.BordersFrom = 2, 5
	}
}

func TestOnlyTheUndoOfASplitKeepsTheMoreAdvancedStatus(t *testing.T) {
	both := []string{"E-1", "E-2"}
	for action, want := range map[rules.Action]Status{"": Open, rules.Merge: Open, rules.Undo: OnScene} {
		r := Record{
			Sightings: map[string]Sighting{"E-1": Sighting{}.And(1, endOf(1), 6), "E-2": Sighting{}.And(3, endOf(3), 6)},
			Handlings: []Handling{{Events: both[:1], Status: OnScene, At: endOf(2)}}, PresentID: func(string) string { return "E-1" },
			Changes: []Announcement{
				announced(ranking.Change{Epoch: 3, Type: ranking.Split, From: both[:1], To: both, Ruling: 1}),
				announced(ranking.Change{Epoch: 4, Type: ranking.Merge, From: both, To: both[:1], Action: string(action)}),
			},
		}
		if got := r.All()[0].Status; got != want {
			t.Errorf("after a merge by %q it is %s", action, got)
		}
	}
}

func TestARestoredResolveClosesWhatWasAssignedMeanwhile(t *testing.T) {
	one := []string{"E-1"}
	r := Record{
		Sightings: map[string]Sighting{"E-1": Sighting{}.And(1, endOf(1), 6)}, PresentID: func(id string) string { return id },
		Handlings: []Handling{{Events: one, Status: Assigned, At: endOf(5)}},
	}
	ruled := rules.Rules{Rulings: []rules.Ruling{{Seq: 1, Action: rules.Resolve, Events: one, At: endOf(2)}}}
	for _, want := range []Status{Assigned, Closed, Assigned} {
		last := uint64(len(ruled.Rulings))
		ruled.Rulings = append(ruled.Rulings, rules.Ruling{Seq: last + 1, Action: rules.Undo, Undoes: last, At: endOf(2*int64(last) + 2)})
		if r.Closings = ClosingsOf(&ruled); r.All()[0].Status != want {
			t.Errorf("after %d undos it is %s", last, r.All()[0].Status)
		}
	}
}

func TestAClosingTakesTheOffshootOfASplitThatItsAuthorHadNotSeen(t *testing.T) {
	both := []string{"E-1", "E-2"}
	ruled := rules.Rules{Rulings: []rules.Ruling{{Seq: 1, Action: rules.Resolve, Events: both[:1], At: endOf(2), FromEpoch: 4}}}
	r := Record{
		Sightings: map[string]Sighting{"E-1": Sighting{}.And(3, endOf(1), 6), "E-2": Sighting{}.And(3, endOf(3), 6)}, PresentID: func(id string) string { return id },
		Changes: []Announcement{announced(ranking.Change{Epoch: 3, Type: ranking.Split, From: both[:1], To: both})},
	}
	for version, want := range []Status{Closed, Open} {
		r.Closings = ClosingsOf(&ruled)
		if got := r.All()[1]; got.Status != want || got.Version != version+2 {
			t.Errorf("the offshoot is %+v", got)
		}
		ruled.Rulings = append(ruled.Rulings, rules.Ruling{Seq: 2, Action: rules.Undo, Undoes: 1, At: endOf(5)})
	}
}
