package events

import (
	"testing"

	"crest/internal/model/ranking"
)

// without ends so many epochs, in all of which a cloudlet is missing.
func (s *scene) without(cloudlet string, epochs int, each func()) *ranking.Ranking {
	for range epochs {
		each()
		for _, kind := range []ranking.StepType{ranking.Learn, ranking.Rank} {
			var err error
			if s.last, err = s.fold.Next(s.step(kind, cloudlet)); err != nil {
				s.t.Fatalf("epoch %d: %v", s.epoch, err)
			}
		}
		s.changes, s.epoch = append(s.changes, s.last.Ranking.Changes...), s.epoch+1
	}
	return &s.last.Ranking
}

// Only p1 hears of the middle of a row of burning buildings, and goes on hearing of it while it is cut off.
func TestNoEventSplitsHoweverLongItsCloudletIsMissing(t *testing.T) {
	t.Parallel()
	splits := func(epochs int) error {
		s := newScene(t, 2)
		burn := func() {
			for east := int64(0); east <= 800; east += 80 {
				cloudlet := "p1"
				if east == 0 || east == 800 {
					cloudlet = "p0"
				}
				s.sayAt(cloudlet, 4, "Big fire, lots of smoke", within(40, at(east, 0)))
			}
		}
		for range 2 {
			burn()
			s.rank()
		}
		s.want(&s.last.Ranking, "fire", 88)
		r := s.without("p1", epochs, burn)
		return wrongIf(len(s.reshaped()) > 0, r)
	}
	markBeside(t, "long-absence-splits-an-event", splits(12), splits(70))
}
