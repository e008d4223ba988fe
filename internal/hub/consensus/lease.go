package consensus

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// lease dates a leader's support by when its requests were sent. Raft's own
// VerifyLeader counts any reply that arrives after the call, even one that lay
// unread while the process was paused and another hub was elected.
type lease struct {
	mu   sync.Mutex
	term uint64
	sent map[raft.ServerID]time.Time // of the last request that each follower accepted
}

// followed notes that a follower accepted a request which was sent at that time.
func (l *lease) followed(id raft.ServerID, term uint64, sent time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term > l.term {
		l.term, l.sent = term, map[raft.ServerID]time.Time{}
	}
	if term == l.term && sent.After(l.sent[id]) {
		l.sent[id] = sent
	}
}

// since returns the last moment at which so many followers were still in the term, or zero.
func (l *lease) since(term uint64, followers int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term != l.term || len(l.sent) < followers {
		return time.Time{}
	}
	return slices.SortedFunc(maps.Values(l.sent), time.Time.Compare)[len(l.sent)-followers]
}

// of returns one follower's time, or zero.
func (l *lease) of(id raft.ServerID, term uint64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if term != l.term {
		return time.Time{}
	}
	return l.sent[id]
}
