package edge

import "sync"

// Briefings are what a leader wants its successor to know of the cloudlets: a value for each cloudlet and key.
// They are kept in memory only, and may be stale or missing, so a new leader uses them just to spare questions.
type Briefings map[string]map[string][]byte

// briefing is one change. Empty data deletes the key.
type briefing struct {
	subject
	data []byte
}

type subject struct{ cloudlet, key string }

func (b Briefings) set(change briefing) {
	if b[change.cloudlet] == nil {
		b[change.cloudlet] = map[string][]byte{}
	}
	if b[change.cloudlet][change.key] = change.data; len(change.data) == 0 {
		delete(b[change.cloudlet], change.key)
	}
}

// outgoing holds a leader's briefings, and the changes that its successor has yet to be sent.
type outgoing struct {
	mu  sync.Mutex
	all Briefings
	// unsent has each subject once, oldest first, and queued has the same.
	unsent []subject
	queued map[subject]bool
	// more is signalled when unsent grows.
	more chan struct{}
}

func newOutgoing() *outgoing {
	return &outgoing{all: Briefings{}, queued: map[subject]bool{}, more: make(chan struct{}, 1)}
}

func (o *outgoing) set(change briefing) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all.set(change)
	o.queue(change.subject)
}

// queue needs the lock.
func (o *outgoing) queue(s subject) {
	if !o.queued[s] {
		o.unsent, o.queued[s] = append(o.unsent, s), true
	}
	select {
	case o.more <- struct{}{}:
	default:
	}
}

// restart has everything sent, as to a successor that has nothing.
func (o *outgoing) restart() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unsent, o.queued = nil, map[subject]bool{}
	for cloudlet, values := range o.all {
		for key := range values {
			o.queue(subject{cloudlet, key})
		}
	}
}

// next returns the change that has waited longest, with its subject's present value.
func (o *outgoing) next() (change briefing, found bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.unsent) == 0 {
		return change, false
	}
	change.subject, o.unsent = o.unsent[0], o.unsent[1:]
	delete(o.queued, change.subject)
	change.data = o.all[change.cloudlet][change.key]
	return change, true
}

// Brief sets a value for the successor, or deletes it if data is empty. It keeps data, and does not block.
func (l *Links) Brief(cloudlet, key string, data []byte) {
	if l.outgoing != nil {
		l.outgoing.set(briefing{subject{cloudlet, key}, data})
	}
}

// HasSuccessor is false at a lone hub and at a desk, where Brief does nothing.
func (l *Links) HasSuccessor() bool { return l.outgoing != nil }

// TakeBriefings returns, once, those that the last leader gave this hub.
func (l *Links) TakeBriefings() (given Briefings) {
	given, l.inherited = l.inherited, nil
	return given
}
