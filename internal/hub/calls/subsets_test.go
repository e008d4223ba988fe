package calls

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/scene"
	"crest/internal/model/scene/scenetest"
)

// decideOn takes a decision on a row as it stands, and returns the entry in which that reaches another node.
func (x *draftIndex) decideOn(r *row, d call.Decision, decisionKey uint64) *call.Entry {
	d.ID, d.Seen, d.Key = r.ID, r.Version, decisionKey
	d.Effect, _ = x.effectOf(&d, decisionKey, noon.Add(100*time.Hour+time.Duration(decisionKey)*time.Second))
	x.take(&call.Entry{Format: call.Format, Decision: &d})
	return &call.Entry{Format: call.Format, Decision: &d, Again: true}
}

// The hubs have every message, and close or assign each row. A site has only some, may hear of those decisions, and sends a boat of its own.
// The model: that boat is in a row that is not closed, and the row has a conflict if it has a decision that the site's staff did not see.
func TestASitesAssignmentMeansTheSameAtTheHubsWhicheverMessagesItHad(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		readings, hubs, site := scenetest.Readings(t), newDraftIndex(db), newDraftIndex(db)
		hubs.take(entryOf(readings...))
		some := rapid.Permutation(readings).Draw(t, "the site's")
		site.take(entryOf(some[:rapid.IntRange(1, min(len(some), 4)).Draw(t, "how many")]...))
		isLinked, decisionKey := rapid.Bool().Draw(t, "linked"), uint64(0)
		for _, r := range hubs.rows() {
			asked := call.Decision{State: call.Closed}
			if decisionKey++; rapid.IntRange(0, 2).Draw(t, "assigns") == 2 {
				asked = call.Decision{State: call.Acknowledged, Owner: new("boat 1")}
			}
			if made := hubs.decideOn(hubs.row(r.number()), asked, decisionKey); isLinked {
				site.take(made)
			}
		}
		if len(site.rows()) == 0 {
			return // It has only withdrawals and good news.
		}
		decisionKey++
		seen := rapid.SampledFrom(site.rows()).Draw(t, "row")
		hubs.take(site.decideOn(seen, call.Decision{State: call.Acknowledged, Owner: new("boat 2"), Effect: call.Effect{Site: "p1"}}, decisionKey))

		withBoat := slices.DeleteFunc(hubs.rows(), func(r *row) bool { return !r.has(decisionKey) })
		if len(withBoat) == 0 {
			t.Fatal("no row has the site's boat")
		}
		for _, r := range withBoat {
			shown := hubs.present(r, math.MaxInt, math.MaxInt)
			atOdds := slices.ContainsFunc(r.Decisions, func(d scene.Decided) bool { return d.Key != decisionKey && !seen.has(d.Key) })
			if shown.State == call.Closed || shown.Owner != "boat 2" || atOdds && !shown.Conflict {
				t.Fatalf("the row is %s, with the owner %q and conflict: %v; it has %+v", shown.State, shown.Owner, shown.Conflict, hubs.marksOn(r))
			}
		}
	})
}

// The hubs have every message, and close some rows. A site has only one of a caller's later messages, and hears what was decided on that.
// The model: its row is closed just if the hubs have closed the row that stands for the message, which is its own if it has one.
func TestASiteShowsALaterMessageAsClosedJustIfTheHubsDo(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	rapid.Check(t, func(t *rapid.T) {
		readings, hubs := scenetest.Readings(t), newDraftIndex(db)
		hubs.take(entryOf(readings...))
		for n, r := range hubs.rows() {
			if rapid.Bool().Draw(t, "closes") {
				hubs.decideOn(hubs.row(r.number()), call.Decision{State: call.Closed}, uint64(n+1))
			}
		}
		for _, reading := range readings {
			m := hubs.storedMessage(reading.Key)
			atHubs := hubs.rowWith(call.Ref{Key: m.Key, As: call.Apart})
			if hubs.isOnlyFiled(m) {
				atHubs = hubs.rowWith(call.Ref{Key: m.Key})
			}
			if m.Says == call.Danger || m.Fixed || atHubs == nil || slices.ContainsFunc(m.Marks, func(mark scene.Mark) bool { return mark.As >= call.Mentioned }) {
				continue
			}
			site, heard := newDraftIndex(db), newExcerpt(hubs.index)
			site.take(entryOf(scene.Message{Producer: m.Producer, Call: m.Call}))
			heard.add(m.Key, func(uint64) bool { return true })
			for _, d := range heard.newestFirst() {
				site.take(&call.Entry{Format: call.Format, Decision: &d, Again: true})
			}
			for _, r := range site.rows() {
				if r.State() != atHubs.State() {
					t.Fatalf("%q is %s at the site, and %s at the hubs", m.Text, r.State(), atHubs.State())
				}
			}
		}
	})
}
