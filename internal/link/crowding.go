package link

import (
	"time"

	"crest/internal/link/lane"
)

// Guests resend whatever their host drops. If they shared too small a room as their datagrams came, no message would ever be whole.
// So once a datagram has lacked room, those that come after it in a fixed order leave room for it: calls first, and then one guest's rankings after another's.

// place is a datagram's place in that order.
type place int

const (
	// barePlace is that of acknowledgements and handshakes, without which nothing else moves.
	barePlace place = iota
	callsPlace
	firstRankingsPlace
	photosPlace = firstRankingsPlace + 256

	// roomForCalls and roomForRankings are what the later places leave, in bytes.
	roomForCalls    = maxRelayed + 2*hostOverhead + 200
	roomForRankings = 4 * maxRelayed
	// crowdedEpochs is for how long they leave it.
	crowdedEpochs = 4
)

func placeOf(id laneID, relayed []byte) place {
	switch guest, data := relayed[0], relayed[1:]; {
	case id == controlLane, !hasData(data):
		return barePlace
	case id == dispatchLane:
		return callsPlace
	case id == photoLane:
		return photosPlace
	default:
		return firstRankingsPlace + place(guest)
	}
}

func hasData(data []byte) bool {
	d, ok := parseDatagram(data)
	return ok && (d.kind == kindBrief || d.kind == kindSealed) && len(data) > lane.MaxBare+sealOverhead
}

// crowding has, for each place, when a datagram last lacked room.
type crowding map[place]time.Time

// admits reports whether a datagram may go, given the room that would be left after it.
func (c *crowding) admits(now time.Time, epoch time.Duration, own place, left int) bool {
	if left <= 0 {
		if *c == nil {
			*c = crowding{}
		}
		(*c)[own] = now
		return false
	}
	for earlier, at := range *c {
		owed := roomForRankings
		if earlier <= callsPlace {
			owed = roomForCalls
		}
		if earlier < own && own > callsPlace && now.Sub(at) < crowdedEpochs*epoch && left < owed {
			return false
		}
	}
	return true
}
