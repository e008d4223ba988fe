package clock

import "time"

// Approach promises a cut that is near, and makes final one that is due. It
// reports whether the timeline must be saved before the cut is given out.
func (t *Timeline) Approach(cut Stamp, uptime time.Duration) (save bool) {
	now, ok := t.Now(uptime)
	if !ok || cut > now+Stamp(MaxLead) {
		return false // The clock was corrected while this waited its turn.
	}
	if cut <= now {
		t.Floor = max(t.Floor, cut)
	}
	if cut <= t.Promised {
		return false
	}
	// Promising the present too lets one write serve a backlog of past cuts.
	t.Promised = max(cut, now)
	return true
}
