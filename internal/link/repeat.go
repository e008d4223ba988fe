package link

import "time"

// A ranking goes without a cloudlet that has been silent for 1.25 s after the cut. In a large fleet a timeout comes later than that, since it allows
// for the hub's queue of acknowledgements. And among thousands of links, one loses an answer with all of its spare pieces in about every fiftieth epoch.

const (
	// repeatArrives is how long after an answer left its repeat should reach the hub.
	repeatArrives = 1150 * time.Millisecond
	// A longer answer than mostRepeated is more likely in a queue than lost.
	mostRepeated = 600
)

// RepeatIfLate follows a cloudlet's answer at the cut. In a large fleet it sends that once more, unless it has been acknowledged by the last moment that is of use.
func (c *Conn) RepeatIfLate() {
	if c.flow.Crowd(time.Now()).Fleet == 0 {
		return
	}
	time.AfterFunc(max(repeatArrives-c.RoundTrip()/2, repeatArrives/5), func() {
		c.locked(func() {
			if l := c.lanes[rankingLane]; l.Pending() <= mostRepeated {
				l.Repeat(time.Now())
				c.pump()
			}
		})
	})
}
