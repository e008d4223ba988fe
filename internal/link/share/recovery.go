package share

import "time"

// A rate may have fallen in error: a machine that stalls looks like a line that has. And a hub that then sends only
// acknowledgements gets no sample that could show it. So nothing that lowers a rate may need a sample to be undone.
const (
	// A line that has been busy for steadyFor, at one rate, is given twice that. While links are in trouble it waits longer.
	steadyFor = 5 * time.Second
	// A fall is believed for briefly, and then the rate is the best that the line has lately proved.
	// One that comes within lasting of an earlier one is believed for that long, as in rain.
	briefly, lasting = 30 * time.Second, 11 * time.Minute
)

type recovery struct {
	// steadySince is when the line was last idle, or its rate last changed.
	steadySince time.Time
	troubledAt  time.Time
	// A spell of falls began at spellFrom. The last was at lastFall, and is believed until believedTo.
	spellFrom, lastFall, believedTo time.Time
	best                            peak[float64]
}

func (r *recovery) noteFall(now time.Time) {
	if now.Sub(r.lastFall) > lasting {
		r.spellFrom = now
	}
	r.lastFall, r.steadySince, r.believedTo = now, now, now.Add(briefly)
	if now.Sub(r.spellFrom) > 2*briefly {
		r.believedTo = now.Add(lasting)
	}
}

// leastBelieved keeps a spell's first falls within what rain may do to a line.
func (r *recovery) leastBelieved(now time.Time) float64 {
	const deepest = 16
	if now.Sub(r.spellFrom) > briefly {
		return 0
	}
	return r.best.get(now) / deepest
}

func (l *line) regain(now time.Time) {
	if now.Sub(l.troubledAt) > briefly {
		l.calm()
	}
	if !l.believedTo.IsZero() && now.After(l.believedTo) {
		l.rate, l.believedTo = min(max(l.rate, l.best.get(now)), l.most), time.Time{}
	}
	wait := steadyFor + l.airtime(2*turnBytes)
	if len(l.troubled) >= fewLinks && now.Sub(l.troubledAt) < steadyFor {
		wait = briefly
	}
	if now.After(l.idleAt) {
		l.steadySince = now
	} else if now.Sub(l.steadySince) > wait {
		l.rate, l.steadySince = min(2*l.rate, l.most), now
	}
}
