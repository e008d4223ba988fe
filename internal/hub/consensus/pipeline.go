package consensus

import (
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/peers"
)

// Once a hub has accepted a request, Raft sends it the next ones without waiting for their answers. So a commit takes one
// round trip, whatever else is under way. Raft also repeats the commit index every commitNotice, which the pipeline holds back.

const (
	// inFlight bounds the requests that await their answers.
	inFlight = 64
	// longestLull bounds how long a hub that has restarted goes without the commit index.
	longestLull = 2 * leaderTimeout
)

var errNarrow = errors.New("the hub is far away, so the pipeline begins again on a bundle of connections")

// pipeline is Raft's, with the gate's checks.
type pipeline struct {
	raft.AppendPipeline
	gate    *gate
	id      raft.ServerID
	answers chan raft.AppendFuture
	// ended is closed when Raft has no more use for it.
	ended chan struct{}
	end   func()
	// told is what the last request said.
	told      notice
	isBundled bool
}

type notice struct{ last, committed uint64 }

func (g *gate) AppendEntriesPipeline(id raft.ServerID, to raft.ServerAddress) (raft.AppendPipeline, error) {
	isBundled := g.node.Network.CanBundle(to)
	if isBundled {
		to = peers.Bundled(to)
	}
	inner, err := g.NetworkTransport.AppendEntriesPipeline(id, to)
	if err != nil {
		return nil, err
	}
	p := g.newPipeline(id, inner)
	p.isBundled = isBundled
	return p, nil
}

func (g *gate) newPipeline(id raft.ServerID, inner raft.AppendPipeline) *pipeline {
	p := &pipeline{AppendPipeline: inner, gate: g, id: id, answers: make(chan raft.AppendFuture, 1), ended: make(chan struct{})}
	p.end = sync.OnceFunc(func() { close(p.ended) })
	go p.passAnswers()
	return p
}

// AppendEntries returns no future for a request that it drops. Raft reads only those of Consumer.
func (p *pipeline) AppendEntries(request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	if !p.isBundled && len(request.Entries) == 0 && p.gate.node.Network.CanBundle(raft.ServerAddress(p.id)) {
		return nil, errNarrow
	}
	p.gate.awaitLine(p.id, request)
	says := notice{request.PrevLogEntry + uint64(len(request.Entries)), request.LeaderCommitIndex}
	if says == p.told && !p.outlastsLull() {
		return nil, nil //nolint:nilnil // See above.
	}
	if err := p.gate.whyMute(request.Term); err != nil {
		return nil, err
	}
	p.told = says
	p.gate.node.commitEarly(p.id, request)
	return p.AppendPipeline.AppendEntries(request, reply)
}

// outlastsLull waits until there is something new to tell, and reports whether longestLull passed first.
func (p *pipeline) outlastsLull() bool {
	news := p.gate.store.news.after(p.told.last)
	if news == nil || p.told.committed < p.told.last { // Raft looks for a commit only by asking again, and in a handover without a pause.
		time.Sleep(time.Millisecond)
		return false
	}
	select {
	case <-time.After(longestLull):
		return true
	case <-news:
	case <-p.ended:
	case <-p.gate.done:
	}
	return false
}

func (p *pipeline) passAnswers() {
	defer p.end()
	for followed := true; followed; {
		select {
		case <-p.ended:
			return
		case answer := <-p.AppendPipeline.Consumer():
			if answer.Error() != nil {
				*answer.Response() = raft.AppendEntriesResponse{}
			}
			if followed = answer.Response().Success; followed {
				p.gate.noteFollowed(p.id, answer.Request().Term, answer.Start())
			}
			select {
			case p.answers <- answer:
			case <-p.ended:
			}
		}
	}
}

func (p *pipeline) Consumer() <-chan raft.AppendFuture { return p.answers }

func (p *pipeline) Close() error {
	p.end()
	return p.AppendPipeline.Close()
}

// news tells the pipelines of each entry that is stored.
type news struct {
	mu sync.Mutex
	// stored is the end of the log, and changed is closed when that changes.
	stored  uint64
	changed chan struct{}
}

func (n *news) note(stored uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stored = stored; n.changed != nil {
		close(n.changed)
		n.changed = nil
	}
}

// after returns a channel that is closed when the log no longer ends with an entry, or nil if it does not now.
func (n *news) after(entry uint64) <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stored != entry {
		return nil
	}
	if n.changed == nil {
		n.changed = make(chan struct{})
	}
	return n.changed
}
