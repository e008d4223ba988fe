package rulings

import (
	"fmt"
	"testing"
)

// floodThroughACut cuts off the cloudlet that hears the middle of a flood, while each side has so many people.
func floodThroughACut(t *testing.T, atEachSide int) error {
	s := newStory(t, 3)
	for epoch := range 24 {
		s.cut["p0"] = epoch >= 6 && epoch < 20
		for i, eastM := range []int64{0, -1400, 1400} {
			people := 14
			if i > 0 && epoch >= 6 {
				people = atEachSide
			}
			s.tell(crowd{name: fmt.Sprint(epoch, "-", i), people: people, text: "Streets are flooded", eastM: eastM, spreadM: 700, at: min(i, 1)})
		}
		if epoch == 6 {
			s.said = nil
		}
		if b := s.next(); epoch >= 6 && (len(b.rows()) != 1 || len(s.said) > 0) {
			return fmt.Errorf("epoch %d has %v", epoch, b)
		}
	}
	return nil
}

func TestALongCutSplitsNoFlood(t *testing.T) {
	t.Parallel()
	for _, atEachSide := range []int{14, 25, 42, 120} {
		if err := floodThroughACut(t, atEachSide); err != nil {
			t.Errorf("with %d at each side: %v", atEachSide, err)
		}
	}
}
