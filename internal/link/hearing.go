package link

import "time"

const (
	// SearchGap is more than the time between two hellos of one search.
	SearchGap = 30 * time.Second
	// SearchHellos take 10 to 20 s. A hub that misses so many in a row, which another hears, has no mere loss on its way.
	SearchHellos = 8
)

// Hearing is how a hub's port has heard a cloudlet's hellos and visits.
type Hearing struct {
	// Ago is the time since the last one.
	Ago time.Duration
	// Searching is the time in which its last SearchHellos came. It is zero if fewer have since its last visit.
	// A cloudlet whose link this hub forwards counts as searching.
	Searching time.Duration
}

// hearing is what a Hearing is made from.
type hearing struct {
	last   time.Time
	hellos []time.Time
	// overTCP is how the last one came.
	overTCP bool
}

func (h *hearing) note(k kind, now time.Time) {
	// A hub with several addresses gets each hello at all of them.
	repeated := now.Sub(h.last) < quickGap/2
	if k == kindVisit {
		h.hellos = nil
	} else if !repeated {
		h.hellos = append(h.hellos[max(len(h.hellos)+1-SearchHellos, 0):], now)
	}
	h.last = now
}

// MayHearSearches is false only if no Hearing is both Searching and less than SearchGap ago.
func (p *Port) MayHearSearches() bool {
	at := p.searchedAt.Load()
	return at != nil && time.Since(*at) < SearchGap
}

// Hearings returns how each cloudlet was last heard, whether or not the hub led, by its public key.
func (p *Port) Hearings() map[string]Hearing {
	p.mu.Lock()
	defer p.mu.Unlock()
	all := map[string]Hearing{}
	for _, v := range p.visitors {
		v.mu.Lock()
		heard := v.heard
		v.mu.Unlock()
		switch {
		case heard.isStranded() && time.Since(heard.last) > heard.trial() && p.forwardsFor(v):
			all[v.keyText] = Hearing{Searching: directTrial}
		case len(heard.hellos) == SearchHellos:
			all[v.keyText] = Hearing{time.Since(heard.last), time.Since(heard.hellos[0])}
		case !heard.last.IsZero():
			all[v.keyText] = Hearing{Ago: time.Since(heard.last)}
		}
	}
	return all
}

// isVisiting reports whether the last that came was a visit, and not long ago.
func (h *hearing) isVisiting() bool { return len(h.hellos) == 0 && time.Since(h.last) < SearchGap }

// isStranded reports whether the cloudlet has searched for so long that it seems unable to reach the leader.
// One on TCP calls the hubs one by one, so it has tried them all when it calls again.
func (h *hearing) isStranded() bool {
	n := len(h.hellos)
	if !h.overTCP {
		return n >= forwardFrom
	}
	return n > 1 && h.hellos[n-1].Sub(h.hellos[n-2]) < forwardFor
}

// trial is how long a forwarded cloudlet is given to find the leader. Those on TCP visit only when asked, so it also
// lets this hub's last hearing of the others grow old, which would otherwise count toward a handover.
func (h *hearing) trial() time.Duration {
	if h.overTCP {
		return SearchGap
	}
	return directTrial
}

// LastSign returns when this hub last had any sign of life from a cloudlet, or zero. Unlike
// Conn.LastHeard, it counts what came before the hub led, and not the opening of a link that the cloudlet has yet to answer on.
func (l *Listener) LastSign(id string) (at time.Time) {
	m := l.fleet.named(id)
	if m == nil {
		return at
	}
	if v := l.port.visitor(keyHint(m.key)); v != nil {
		v.mu.Lock()
		at = v.heard.last
		v.mu.Unlock()
	}
	if c := m.current.Load(); c != nil {
		c.locked(func() {
			if standby := c.end.(*hubEnd).standby; standby != nil {
				at = later(at, standby.heardAt)
			} else {
				at = later(at, c.lastHeard)
			}
		})
	}
	return at
}

// StandsBy reports whether this hub, as a follower, has lately had datagrams from a cloudlet. Its signs of life at a cut then come here too.
func (l *Listener) StandsBy(id string) bool {
	m := l.fleet.named(id)
	if m == nil {
		return false
	}
	v := l.port.visitor(keyHint(m.key))
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.heard.overTCP && time.Since(v.heard.last) <= m.standbyPatience()
}
