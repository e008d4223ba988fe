package link

import (
	"math/rand/v2"
	"time"
)

// A ranking goes without a cloudlet that has been silent for 1.25 s after the cut. In a large fleet a timeout comes later than that, since it allows
// for the hub's queue of acknowledgements. And among thousands of links, one loses an answer with all of its spare pieces in about every fiftieth epoch.

const (
	// repeatArrives is how long after an answer left its repeat should reach the hub.
	repeatArrives = 1150 * time.Millisecond
	// A longer answer than mostRepeated is more likely in a queue than lost.
	mostRepeated = 600
)

// Stagger goes before a cloudlet's answer at the cut. In a large fleet it has that leave at a random moment, within about the time that the hub's line needs for all answers anyway.
func (c *Conn) Stagger() {
	c.locked(func() { c.lane(rankingLane).Stagger(time.Now()) })
}

// RepeatIfLate follows a cloudlet's answer at the cut. In a large fleet it sends that once more, unless it has been acknowledged by the last moment that is of use.
// Many others do so at that moment, and may overflow the hub's line. So it does so again a random time later, when most have had their acknowledgements.
func (c *Conn) RepeatIfLate() {
	fleet := c.flow.Crowd(time.Now()).Fleet
	if fleet == 0 {
		return
	}
	first := max(repeatArrives-c.RoundTrip()/2, repeatArrives/5)
	time.AfterFunc(first, c.repeat)
	time.AfterFunc(first+fleet/4+rand.N(fleet), c.repeat)
}

func (c *Conn) repeat() {
	c.locked(func() {
		if l := c.lanes[rankingLane]; l.Pending() <= mostRepeated {
			l.Repeat(time.Now())
			c.pump()
		}
	})
}
