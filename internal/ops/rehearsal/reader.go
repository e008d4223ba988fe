package rehearsal

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/ranking"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
)

// Reader reads from one of a cluster's hubs, as any client would. It starts with
// the first. FailLeader and AwaitFirst move it to another.
type Reader struct {
	hubs    []cluster.Node
	clients []*client.Client
	hub     atomic.Int32
}

// NewReader returns a Reader of c.
func NewReader(c *cluster.Cluster) *Reader {
	r := &Reader{hubs: c.Hubs}
	for _, hub := range c.Hubs {
		r.clients = append(r.clients, client.New(hub.URL, c.Token))
	}
	return r
}

func (r *Reader) current() *client.Client { return r.clients[r.hub.Load()] }

// Get returns the body at a path of the API.
func (r *Reader) Get(ctx context.Context, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.current().Get(ctx, path)
}

// The next poll does not wait for one that takes over slowPoll, as it does if the hub asks a far one before it says 404.
const slowPoll = 40 * time.Millisecond

// AwaitFirst polls every hub until one has an epoch's ranking, and reads from that hub from then on. It returns nil if ctx ends first.
func (r *Reader) AwaitFirst(ctx context.Context, epoch int64, poll func() time.Duration) (first *ranking.Ranking) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var once sync.Once
	var polls sync.WaitGroup
	for i, hub := range r.clients {
		polls.Go(func() {
			for ctx.Err() == nil {
				waiting, answered := context.WithTimeout(ctx, slowPoll)
				polls.Go(func() {
					defer answered()
					if read, err := hub.Ranking(ctx, epoch); err == nil {
						once.Do(func() { first = read; r.hub.Store(int32(i)); found() })
					}
				})
				<-waiting.Done()
				sleep.For(ctx, poll())
			}
		})
	}
	polls.Wait()
	return first
}

// Latest returns the ranking of the highest epoch.
func (r *Reader) Latest(ctx context.Context) (*ranking.Ranking, error) {
	return r.current().Latest(ctx)
}

// Ranking returns the newest revision of an epoch's ranking.
func (r *Reader) Ranking(ctx context.Context, epoch int64) (*ranking.Ranking, error) {
	return r.current().Ranking(ctx, epoch)
}
