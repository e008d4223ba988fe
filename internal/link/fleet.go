package link

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"crest/internal/model/config"
)

// fleet holds a hub's enrolled cloudlets.
type fleet struct {
	mu      sync.RWMutex
	byHint  map[keyHint]*member
	byBrief map[briefID][]*member
	byID    map[string]*member
	// size is that of byID, and needs no lock.
	size atomic.Int64
}

// add needs the lock, once the Listener runs.
func (f *fleet) add(m *member) {
	brief := sessionID(m.key).brief()
	f.byID[m.id], f.byHint[keyHint(m.key)], f.byBrief[brief] = m, m, append(f.byBrief[brief], m)
	f.size.Store(int64(len(f.byID)))
}

// remove needs the lock. It copies the slice, which the socket's reader may hold.
func (f *fleet) remove(m *member) {
	brief := sessionID(m.key).brief()
	f.byBrief[brief] = slices.DeleteFunc(slices.Clone(f.byBrief[brief]), func(other *member) bool { return other == m })
	delete(f.byHint, keyHint(m.key))
	delete(f.byID, m.id)
}

func (f *fleet) named(id string) *member {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.byID[id]
}

func (f *fleet) owner(id sessionID) *member {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.byHint[id.hint()]
}

// alike returns those that a brief datagram may be from.
func (f *fleet) alike(id sessionID) []*member {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.byBrief[id.brief()]
}

func (f *fleet) all() []*member {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return slices.Collect(maps.Values(f.byID))
}

const (
	// ackCost is an acknowledgement's size at IP level.
	ackCost = 56
	// A cloudlet's timeouts allow for shortestFleetMs anyway, and never for more than longestFleetMs.
	shortestFleetMs, longestFleetMs = 30, 2000
)

// tellFleet says how long the fleet's acknowledgements take on the hub's line. A cloudlet would
// else repeat its answer, and search for another leader, while it waits for its own. It needs the Conn's lock.
func (l *Listener) tellFleet(c *Conn) {
	if l.outKbps <= 0 || c.foreign {
		return
	}
	if ms := airtime(int(l.fleet.size.Load())*ackCost, l.outKbps*bytesPerKbit).Milliseconds(); ms >= shortestFleetMs {
		_ = c.lane(controlLane).Queue(binary.AppendUvarint([]byte{controlFleet}, uint64(ms)), false) // the lane has room
	}
}

// newMember checks a cloudlet against the fleet, and needs its lock once the Listener runs.
func (l *Listener) newMember(e config.Enrolled) (*member, error) {
	key, err := config.ParsePublicKey(e.PublicKey)
	if err != nil {
		return nil, fmt.Errorf("cloudlet %s: %w", e.ID, err)
	}
	if other := l.fleet.byHint[keyHint(key)]; other != nil && other.id != e.ID {
		return nil, fmt.Errorf("the keys of cloudlets %s and %s begin alike; give one of them a new key", other.id, e.ID)
	}
	if err := checkLink(e.ID, e.Uplink, l.epoch); err != nil {
		return nil, err
	}
	m := &member{line: line{uplink: e.Uplink, epoch: l.epoch, leadership: l.leadership}, hub: l, id: e.ID, enrolled: e, signer: signer{key: key}}
	if l.aside {
		m.added = asideOverhead
	}
	m.flow = l.exit.Join(e.Terminal.ID, e.Terminal.Kbps*bytesPerKbit, m.takeTurn)
	m.complaints.Interval = complaintGap
	for i := range m.limits {
		m.limits[i].home, m.limits[i].away = m.newReplyLimit(), m.newReplyLimit()
	}
	return m, nil
}
