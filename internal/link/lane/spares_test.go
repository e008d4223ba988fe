package lane

import (
	"testing"
	"time"
)

type crowdedLine struct {
	alone
	crowd Crowd
}

func (l crowdedLine) Crowd(time.Time) Crowd { return l.crowd }

// A slow link has met a queue whenever it has sent a few packets in a row.
func TestADistantLinkOfALargeFleetSendsItsSparePiecesAtOnce(t *testing.T) {
	for _, c := range []struct {
		roundTrip, fleet time.Duration
		pauses           bool
	}{{1800 * time.Millisecond, 450 * time.Millisecond, false}, {1800 * time.Millisecond, 0, true}, {600 * time.Millisecond, 450 * time.Millisecond, true}} {
		l := New(Options{BytesPerSecond: 2750, MaxProbeGap: time.Minute, Line: crowdedLine{crowd: Crowd{Queue: time.Second, Fleet: c.fleet}}})
		l.out.path.measure(c.roundTrip, 0)
		now := time.Unix(1e9, 0)
		if err := l.Queue(make([]byte, 27), true); err != nil {
			t.Fatal(err)
		}
		l.Emit(now, MaxPacket)
		if wait := l.Wake(now).Sub(now); (wait > spareSpan) != c.pauses {
			t.Errorf("%+v: the first spare piece follows after %v", c, wait)
		}
	}
}
