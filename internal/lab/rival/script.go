package rival

import "time"

// script is the traffic that one ranking takes. The hub starts each round once
// it has every reply of the round before.
type script struct {
	rounds []round
	// pulled counts the partial scores that the hub asked for by name.
	pulled int
}

// round has an exchange for each cloudlet, which may be empty.
type round []exchange

// exchange is what one link carries in a round. Without a request, the
// cloudlet speaks unasked.
type exchange struct {
	request parcel
	replies []parcel
}

// parcel stands for a message.
type parcel struct {
	bytes int
	// ahead is how long before the epoch's end a reply can first be sent.
	ahead time.Duration
	// urgent asks the lane for redundancy.
	urgent bool
}

// atCut is a message that the ranking waits for after the epoch's end.
func atCut(data []byte) parcel { return parcel{bytes: len(data), urgent: true} }

func (x exchange) bytes() int {
	bytes := x.request.bytes
	for _, m := range x.replies {
		bytes += m.bytes
	}
	return bytes
}

// afterCut reports whether the round cannot end before the epoch does.
func (r round) afterCut() bool {
	for _, x := range r {
		if len(x.replies) > 0 && x.replies[len(x.replies)-1].ahead == 0 {
			return true
		}
	}
	return false
}

// leastDelay returns the delay that no transport could beat: no loss, no
// headers, no window and no sharing, only the links' rates and round trips.
func (s script) leastDelay(logs []*log, epoch time.Duration) time.Duration {
	now := -epoch
	for _, r := range s.rounds {
		start := now
		for i, x := range r {
			shape, at := logs[i].shape(), start
			if shape.Delay += logs[i].beyond; x.request.bytes > 0 {
				at += airtime(shape, x.request.bytes) + shape.Delay
			}
			for _, m := range x.replies {
				at = max(at, -m.ahead) + airtime(shape, m.bytes)
				now = max(now, at+shape.Delay)
			}
		}
	}
	return max(now, 0)
}

func (s script) bytes() (bytes int) {
	for _, r := range s.rounds {
		for _, x := range r {
			bytes += x.bytes()
		}
	}
	return bytes
}
