package rulings

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"crest/internal/model/ranking"
)

// Reports without a pin suit both parts, and learning may shift them before any ranking has counted the parts.
func TestASplitThatIsRuledInABlackoutIsAnnouncedAsOneSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(160) {
		s, dice := newStory(t, 4), rand.New(rand.NewPCG(seed, 1))
		next := func() {
			for i := range 4 {
				name, at := fmt.Sprint(seed, s.epoch, i), i/2
				s.tell(crowd{name: name, people: 1 + dice.IntN(4), text: school.text, eastM: int64(i % 2 * 60), spreadM: 25, at: at})
				s.tell(crowd{name: "unpinned" + name, people: dice.IntN(3), text: school.text, at: at})
			}
			s.next()
		}
		next()
		next()
		s.splitAt(0, 60)
		s.cut["p0"], s.cut["p1"] = true, true
		next()
		clear(s.cut)
		next()
		for _, c := range s.said {
			if c.Type == ranking.Split && c.Ruling == 0 {
				t.Errorf("seed %d: nobody asked for %+v", seed, c)
			}
		}
	}
}
