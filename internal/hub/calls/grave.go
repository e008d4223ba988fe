package calls

import (
	"slices"

	"crest/internal/model/call"
)

// A cloudlet's batches are committed in their order, since each moves its cursor. So a grave call that would wait
// behind a backlog is taken out of its batch, and committed first in one that leaves the cursor where it is.

// graveSenders is how many of a link's last grave callers are remembered, so that their addresses go as soon as their calls did.
const graveSenders = 64

// graveCaller is a device, by its SenderKey, and its gravest call.
type graveCaller struct {
	sender  uint64
	gravity call.Gravity
}

// gravitiesOf returns one for each call of a batch, or nil if all are ordinary. It needs the taker's lock.
func (t *taker) gravitiesOf(calls []call.Call) (gravities []call.Gravity) {
	for i := range calls {
		c := &calls[i]
		g, sender := c.Gravity(), call.SenderKey(c.Reporter)
		switch {
		case c.More > 0, c.Flood && g != call.Dying:
			continue
		case g != call.Ordinary && sender != 0:
			t.grave = append(t.grave[max(len(t.grave)+1-graveSenders, 0):], graveCaller{sender, g})
		case c.HelpsToFind():
			for _, caller := range t.grave {
				if caller.sender == sender {
					g = min(g, caller.gravity)
				}
			}
		}
		if g == call.Ordinary {
			continue
		}
		if gravities == nil {
			gravities = slices.Repeat([]call.Gravity{call.Ordinary}, len(calls))
		}
		gravities[i] = g
	}
	return gravities
}

// takeGrave takes up to so many grave calls out of the waiting batches, the gravest and then the oldest first. It needs the Collector's lock.
func (c *Collector) takeGrave(most int) (deliveries []call.Delivery, taken int) {
	committed := map[string]call.Batch{}
	for g := range call.Ordinary {
		for i := range c.batches {
			o := &c.batches[i]
			if _, known := committed[o.Producer]; !known {
				committed[o.Producer] = o.before
			}
			ahead := committed[o.Producer]
			if ahead.Calls = o.take(g, most-taken); ahead.Calls != nil {
				deliveries, taken = append(deliveries, call.Delivery{Producer: o.Producer, Batch: ahead}), taken+len(ahead.Calls)
			}
		}
	}
	return deliveries, taken
}

// take removes up to so many calls of one gravity.
func (o *offered) take(g call.Gravity, most int) (calls []call.Call) {
	for i := 0; i < len(o.gravities) && len(calls) < most; {
		if o.gravities[i] != g {
			i++
			continue
		}
		calls = append(calls, o.Calls[i])
		o.Calls, o.gravities = slices.Delete(o.Calls, i, i+1), slices.Delete(o.gravities, i, i+1)
	}
	return calls
}
