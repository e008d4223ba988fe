package consensus

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// longestLull bounds the wait of an entry that Raft makes by itself, such as a change of members.
const longestLull = leaderTimeout / 2

// lull holds back the requests that would tell a follower nothing. Raft sends one every commitNotice, which is most of
// what idle hubs do. To Raft it is a slow network, so no safety rests on it. Heartbeats are never held.
type lull struct {
	mu sync.Mutex
	// told has what each hub last accepted, unless it took long to answer: an entry would then wait that long behind a held request.
	told map[raft.ServerID]notice
	// proposals counts the entries under way, and woken is closed when one begins.
	proposals int
	woken     chan struct{}
}

type notice struct{ term, last, committed uint64 }

func noticeOf(request *raft.AppendEntriesRequest) notice {
	return notice{request.Term, request.PrevLogEntry + uint64(len(request.Entries)), request.LeaderCommitIndex}
}

// interrupt lets every request pass until done is called.
func (l *lull) interrupt() (done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.proposals++; l.woken != nil {
		close(l.woken)
		l.woken = nil
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.proposals, l.told = l.proposals-1, nil
	}
}

// pace sends a request, in its time. send reports whether the hub accepted it.
func (l *lull) pace(id raft.ServerID, request *raft.AppendEntriesRequest, send func() bool) {
	news := noticeOf(request)
	if woken := l.holds(id, news); woken != nil {
		select {
		case <-woken:
		case <-time.After(longestLull):
		}
	}
	if sent := time.Now(); !send() || time.Since(sent) > commitNotice {
		news = notice{}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.told == nil {
		l.told = map[raft.ServerID]notice{}
	}
	l.told[id] = news
}

func (l *lull) holds(id raft.ServerID, news notice) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.proposals > 0 || l.told[id] != news || news.committed < news.last {
		return nil
	}
	if l.woken == nil {
		l.woken = make(chan struct{})
	}
	return l.woken
}
