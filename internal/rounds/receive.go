package rounds

import (
	"time"

	"crest/internal/step/parallel"
)

// Arrivals are the messages that have come from one cloudlet, in order.
type Arrivals struct {
	From     string
	Messages [][]byte
	// Err is what Receive returned, if it refused one. The rest are then dropped.
	Err error
}

// ReceiveAll is Receive for the messages of different cloudlets. An answer concerns
// only its own cloudlet, so those are taken in on all cores.
func (c *Coordinator) ReceiveAll(all []*Arrivals, now time.Time) {
	next := func(a *Arrivals) { a.Err, a.Messages = c.Receive(a.From, a.Messages[0], now), a.Messages[1:] }
	for _, a := range all {
		if c.byID[a.From].awaitsHello() {
			next(a) // a Hello
		}
	}
	parallel.Each(len(all), func(i int) {
		for a := all[i]; a.Err == nil && len(a.Messages) > 0; {
			next(a)
		}
	})
}
