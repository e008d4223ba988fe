package step

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestClosingsShareTheRoomForPeople(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dice := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1))
		closings, live, most := map[uint64]Closing{}, map[uint64]bool{}, rapid.SampledFrom([]int{5, 100, 1000}).Draw(t, "most")
		whole := 0
		for seq := range rapid.Uint64Range(1, 300).Draw(t, "closings") {
			devices := make([]uint32, 1+dice.IntN(most))
			for i := range devices {
				devices[i] = dice.Uint32()
			}
			closings[seq], live[seq] = Closing{People: people{}.with(devices, math.MaxUint32)}, dice.IntN(3) == 0
			whole += closings[seq].People.known()
		}
		before := maps.Clone(closings)
		fitPeople(closings, live)

		kept, remembering := 0, 0
		for seq, closing := range closings {
			now, then := closing.People, before[seq].People
			if kept += now.known(); now.known() == 0 {
				if live[seq] || now.Last != 0 {
					t.Fatalf("closing %d, live %t, is left with %+v", seq, live[seq], now)
				}
				continue
			}
			remembering++
			want := slices.DeleteFunc(then.devices(), func(device uint32) bool { return device > now.last() })
			if !slices.Equal(now.devices(), want) || now.known() < min(then.known(), mostPeople/mostRemembering) {
				t.Fatalf("closing %d keeps %d of %d, and %d are at most its last", seq, now.known(), then.known(), len(want))
			}
		}
		if kept > mostPeople || remembering != min(len(closings), mostRemembering) || remembering == len(closings) && kept != min(whole, mostPeople) {
			t.Fatalf("%d of %d closings keep %d of %d people", remembering, len(closings), kept, whole)
		}
	})
}
