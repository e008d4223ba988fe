package calls

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

// However many rows are left out, and whenever a team is sent, its scene has each call at its house, also after a restart.
func TestATeamsSceneIsWholeAmongTooManyRows(t *testing.T) {
	defer func(was int) { mostGrouped = was }(mostGrouped)
	mostGrouped = 8
	for seed := range uint64(4) {
		d, maker, dice := openSceneDesk(t.TempDir()), &desk{}, rand.New(rand.NewPCG(seed, 0))
		defer d.Close()
		var houses []int
		callsAt, hasTeam := map[int]int{}, map[int]bool{}
		for n := range 60 {
			house := dice.IntN(20)
			c := maker.from(fmt.Sprint("phone-", n), 1000*int64(house), func(c *call.Call) {
				c.House, c.Place, c.Plight = fmt.Sprintf("#%d oak", house+1), fmt.Sprint(house+1, " Oak"), plight.Plight{People: int32(1 + dice.IntN(100))}
			})
			check(d.journal.AddCalls(entryOf(scene.Message{Producer: "p1", Call: c})))
			houses = append(houses, house)
			callsAt[house]++
			switch i := dice.IntN(len(houses)); dice.IntN(12) {
			case 0:
				must(d.Decide(t.Context(), call.Decision{ID: fmt.Sprint("C-p1-", i+1), Owner: new("Boat 3"), By: "ops"}, noon))
				hasTeam[houses[i]] = true
			case 1:
				d.grouping.Store(&grouping{})
			}
			must(d.CatchUp(t.Context(), Patience))
			want := 0
			for house := range hasTeam {
				want += callsAt[house]
			}
			crews := SceneQuery{Team: "Boat 3", Now: noon, Limit: 100}
			if ids, _, err := d.CallsOfScenes(crews, nil); err != nil || len(ids) != want || check(d.Scenes(crews)).Partial {
				t.Fatalf("seed %d: after %d calls, the team has %v, and not %d: %v", seed, n+1, ids, want, err)
			}
		}
		if !check(d.Scenes(SceneQuery{Now: noon, Limit: 100})).Partial {
			t.Errorf("seed %d left out no row", seed)
		}
	}
}
