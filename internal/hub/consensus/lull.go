package consensus

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// longestLull bounds how long a hub that has restarted goes without the commit index.
const longestLull = 2 * leaderTimeout

// lull holds back the requests that would tell a follower nothing. Raft makes one every commitNotice, and
// an entry waits behind any that is under way. Heartbeats are never held. journal/an-idle-hub.md has the figures.
type lull struct {
	mu sync.Mutex
	// told has what each hub last accepted, and stored is the end of this hub's log.
	told   map[raft.ServerID]notice
	stored uint64
	// news is closed when that changes.
	news chan struct{}
}

type notice struct{ term, last, committed uint64 }

// end lets no request wait that stops short of an entry.
func (l *lull) end(entry uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stored = entry; l.news != nil {
		close(l.news)
		l.news = nil
	}
}

// suspend lets none wait until the next entry.
func (l *lull) suspend() { l.end(math.MaxUint64) }

// pace calls send, in its time. If an entry comes while a repeated request waits, that gets the reply which it got before.
func (l *lull) pace(id raft.ServerID, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse, send func() error) error {
	says := notice{request.Term, request.PrevLogEntry + uint64(len(request.Entries)), request.LeaderCommitIndex}
	if news := l.holds(id, says); news != nil && len(request.Entries) == 0 {
		select {
		case <-news:
			*reply = raft.AppendEntriesResponse{Term: says.term, LastLog: says.last, Success: true}
			return nil
		case <-time.After(longestLull):
		}
	}
	if err := send(); err != nil || !reply.Success {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told == nil {
		l.told = map[raft.ServerID]notice{}
	}
	l.told[id] = says
	return nil
}

// holds returns nil for a request that must go at once. An answer excuses only one.
func (l *lull) holds(id raft.ServerID, says notice) (news <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isRepeat, isLevel := l.told[id] == says, says.committed == says.last && says.last == l.stored
	if delete(l.told, id); !isRepeat || !isLevel {
		return nil
	}
	if l.news == nil {
		l.news = make(chan struct{})
	}
	return l.news
}
