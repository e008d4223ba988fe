package events

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
)

const floodedStreets = "Flooding on STREET Street|STREET Street is under water|TOWN is flooded|Water in the houses on STREET Ave in TOWN|Our house is flooded"

func TestAFloodThatEbbsNeitherJoinsNorLivesOnTheNextTowns(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		ebbing, next := v.towns[0], v.towns[1]
		first, steady, trickle := rapid.IntRange(30, 60).Draw(t, "first"), rapid.IntRange(30, 80).Draw(t, "steady"), rapid.IntRange(0, 1).Draw(t, "trickle")
		visitors := rapid.SampledFrom([]int{0, 20}).Draw(t, "percent at the other cloudlet")
		flood := func(in, other town, n int, widthM int64) {
			visiting, where := in, sometimes(70, within(widthM, in.middle))
			visiting.cloudlet = other.cloudlet
			v.tell(in, n-n*visitors/100, floodedStreets, where)
			v.tell(visiting, n*visitors/100, floodedStreets, where)
		}
		var ids []string
		var r *ranking.Ranking
		for epoch := range 10 {
			flood(ebbing, next, []int{first, first, trickle}[min(epoch, 2)]*min(max(4-epoch, 0), 1), 1200)
			flood(next, ebbing, steady, 2200)
			if r = v.rank(); epoch == 1 {
				ids = []string{rowsNear(r.Events, ebbing)[0].ID, rowsNear(r.Events, next)[0].ID}
			}
		}
		for _, c := range v.reshaped() {
			if c.Type == ranking.Merge && slices.Contains(c.From, ids[0]) && slices.Contains(c.From, ids[1]) {
				t.Fatalf("the towns' floods merge in epoch %d", c.Epoch)
			}
		}
		// A visitor who names only a street cannot be told from one of the cloudlet's own town.
		if visitors == 0 && len(rowsNear(r.Events, ebbing)) > 0 {
			t.Fatalf("%s has had no report for a window, and %s", ids[0], brief(r))
		}
	})
}

func TestANamesakeInAnotherTownGetsNeitherThePlaceNorTheOwner(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		old, other := v.towns[0], v.towns[2]
		texts := rapid.SampledFrom([]string{"Fire at Mount Zion Church|Mount Zion Church is burning", "Gas leak at Lincoln School", "The roof of Riverside Hospital has collapsed"}).Draw(t, "texts")
		begins, pinsFrom, rate := rapid.IntRange(1, 5).Draw(t, "begins"), rapid.IntRange(2, 12).Draw(t, "pins from"), rapid.IntRange(4, 15).Draw(t, "rate")
		var oldID string
		var r *ranking.Ranking
		for epoch := range 10 {
			if epoch < 2 {
				v.tell(old, 10, texts, within(30, old.middle))
			}
			if epoch >= begins {
				v.tell(other, rate, texts, sometimes(100*min(max(epoch-pinsFrom, 0), 1), within(30, other.middle)))
			}
			if r = v.rank(); epoch == 0 {
				oldID = r.Events[0].ID
			}
		}
		if top := r.Events[0]; len(r.Events) > 1 || top.ID == oldID || len(rowsNear(r.Events, old)) > 0 {
			t.Fatalf("%s has had no report for a window, and %s", oldID, brief(r))
		}
		for _, c := range v.reshaped() {
			if handsDownTheOwner := c.Type == ranking.Merge || c.Note == ""; handsDownTheOwner && slices.Contains(c.From, oldID) {
				t.Fatalf("%s is followed to another town by %+v", oldID, c)
			}
		}
	})
}

func TestATownsTroubleIsTitledByTheTownAndNotByOneStreet(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		home, byTown := v.towns[0], rapid.IntRange(0, 20).Draw(t, "give the town")
		where := sometimes(75, within(rapid.Int64Range(1000, 2500).Draw(t, "width"), home.middle))
		for range 2 {
			v.tell(home, byTown, "Power outage in TOWN", where)
			v.tell(home, 60-byTown, "No electricity on STREET Street|The power is out", where)
			v.tell(home, 40, floodedStreets, where)
			for _, e := range v.rank().Events {
				if e.Reporters >= 40 && !strings.HasSuffix(e.Title, home.name) {
					t.Fatalf("%d people's trouble is titled %q", e.Reporters, e.Title)
				}
			}
		}
	})
}
