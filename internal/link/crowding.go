package link

import "time"

// Guests resend whatever their host drops. If they shared too small a room as their datagrams came, no message would ever be whole.
// So once a datagram has lacked room, those that come after it in a fixed order leave room for it: calls first, and then one guest's rankings after another's.

// place is a datagram's place in that order.
type place int

const (
	// linkPlace is that of handshakes and keys, without which nothing else moves.
	linkPlace place = iota
	callsPlace
	firstRankingsPlace
	photosPlace = firstRankingsPlace + 256

	// roomForCalls and roomForRankings are what the later places leave, in bytes.
	roomForCalls    = maxRelayed + 2*hostOverhead + 200
	roomForRankings = 4 * maxRelayed
	// crowdedEpochs is for how long they leave it.
	crowdedEpochs = 4
)

func placeOf(relayed []byte) place {
	switch id, sealed := sealedLane(relayed[1:]); {
	case !sealed, id == controlLane:
		return linkPlace
	case id == dispatchLane:
		return callsPlace
	case id == photoLane:
		return photosPlace
	}
	return firstRankingsPlace + place(relayed[0])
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
		if earlier == callsPlace {
			owed = roomForCalls
		}
		if linkPlace < earlier && earlier < own && now.Sub(at) < crowdedEpochs*epoch && left < owed {
			return false
		}
	}
	return true
}
