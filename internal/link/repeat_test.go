package link

import (
	"testing"
	"time"
)

func TestAnAnswerThatIsLostWithAllItsSparesStillComesInTimeInALargeFleet(t *testing.T) {
	for _, way := range []shape{satellite(256, 0), {kbps: 22, delay: 900 * time.Millisecond}} {
		simulateAs(t, way.delay.String(), daily, func(t *testing.T, r *rig) {
			s := r.add(way.kbps, 0, way)
			r.startHub()
			up, down := s.connect(time.Minute)
			time.Sleep(time.Minute)
			up.flow.SetFleet(450 * time.Millisecond)
			s.set(shape{cut: true})
			must(0, up.SendUrgent(junk(1, 60)))
			up.RepeatIfLate()
			lostFor := max(time.Second-way.delay*3/2, 200*time.Millisecond)
			s.loseBetween(0, lostFor, way)
			r.expect(down, junk(1, 60), 1250*time.Millisecond-lostFor)
		})
	}
}
