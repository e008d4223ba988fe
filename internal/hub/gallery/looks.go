package gallery

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"crest/internal/hub/peers"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// A region's districts rank thousands of events, most of which nobody opens. So a district's rows get photos only
// while someone reads its ranking, and texts only while someone reads their samples. The region's own rows and late events always get both.

const (
	// A look holds for lookEpochs, and for shortestLook at least.
	lookEpochs   = 12
	shortestLook = 10 * time.Minute
	mostLooks    = 8192
	// mostPastLooks wait for the leader, which must read a ranking for each. The oldest is dropped.
	mostPastLooks = 16
)

// tellLooks gives a hub another's new looks. Every hub gets them, so that they outlast a failover.
const tellLooks peers.Method[[]look, struct{}] = "/gallery/looks"

// look is a reader's interest in a district's rows.
type look struct {
	District string `json:"district"`
	// Epoch is 0 for the latest ranking and those to come.
	Epoch int64 `json:"epoch,omitempty"`
	Texts bool  `json:"texts,omitempty"`
}

// looks is safe for concurrent use.
type looks struct {
	lasts time.Duration

	mu sync.Mutex
	at *simplelru.LRU[look, time.Time]
	// fresh has the epochs with looks that the leader has yet to act on.
	fresh []int64
	// untold has the looks to pass on to each other hub.
	untold map[string]chan look
}

func newLooks(epoch time.Duration) *looks {
	l := &looks{lasts: max(lookEpochs*epoch, shortestLook), untold: map[string]chan look{}}
	l.at, _ = simplelru.NewLRU[look, time.Time](mostLooks, nil) // It fails only for a size below 1.
	return l
}

// note reports whether the look is new. One of this hub's own readers is passed on, and again while it is repeated.
func (l *looks) note(k look, isOwn bool) (isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last, _ := l.at.Get(k)
	if isOwn && time.Since(last) < l.lasts/lookEpochs {
		return false
	}
	if isNew = time.Since(last) >= l.lasts; isNew && !slices.Contains(l.fresh, k.Epoch) {
		if l.fresh = append(l.fresh, k.Epoch); len(l.fresh) > mostPastLooks {
			oldest := slices.IndexFunc(l.fresh, func(epoch int64) bool { return epoch != 0 })
			l.fresh = slices.Delete(l.fresh, oldest, oldest+1)
		}
	}
	if l.at.Add(k, time.Now()); isOwn {
		for _, untold := range l.untold {
			select {
			case untold <- k:
			default:
			}
		}
	}
	return isNew
}

func (l *looks) holds(k look) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	last, _ := l.at.Peek(k)
	return time.Since(last) < l.lasts
}

func (l *looks) takeFresh() (epochs []int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	epochs, l.fresh = l.fresh, nil
	return epochs
}

// lookAt notes that someone reads a district's rows in a ranking.
func (g *Gallery) lookAt(r *ranking.Ranking, district string, texts bool) {
	k := look{District: district, Texts: texts}
	if latest := g.ledger.Latest(); latest != nil && r.Epoch < latest.Epoch {
		k.Epoch = r.Epoch
	}
	if district != "" && g.looks.note(k, true) {
		nudge(g.wakeLeader)
	}
}

// shareLooks returns once the gallery is closed.
func (g *Gallery) shareLooks(network *peers.Network) {
	network.ForEach(g.ctx, func(ctx context.Context, hub string) {
		untold := make(chan look, mostLooks/8)
		g.looks.mu.Lock()
		g.looks.untold[hub] = untold
		g.looks.mu.Unlock()
		for {
			select {
			case <-ctx.Done():
				return
			case k := <-untold:
				some := []look{k}
				for len(untold) > 0 {
					some = append(some, <-untold)
				}
				_, _ = tellLooks.Call(ctx, network, hub, some) // A look that goes on is told again.
			}
		}
	})
}

func (g *Gallery) hearLooks(some []look) (struct{}, error) {
	for _, k := range some {
		g.looks.note(k, false)
	}
	nudge(g.wakeLeader)
	return struct{}{}, nil
}

// interestIn returns a function that says what to fetch for each of a ranking's events.
func (g *Gallery) interestIn(r *ranking.Ranking) func(event uint64) (photos, texts bool) {
	districts := map[uint64]string{}
	for _, d := range r.Districts {
		for _, e := range d.Events {
			districts[numberOf(e.ID)] = d.ID
		}
	}
	for _, e := range r.Events {
		delete(districts, numberOf(e.ID))
	}
	return func(event uint64) (photos, texts bool) {
		district, isDistrictsAlone := districts[event]
		if !isDistrictsAlone || announcesLate(r.Changes, event) {
			return true, true
		}
		texts = g.looks.holds(look{district, 0, true}) || g.looks.holds(look{district, r.Epoch, true})
		return texts || g.looks.holds(look{District: district}) || g.looks.holds(look{District: district, Epoch: r.Epoch}), texts
	}
}

func numberOf(event string) uint64 {
	id, _ := catalog.ParseID(event) // The ledger lists only sound ones.
	return uint64(id)
}

// takeLooks goes through each ranking again that has a new look.
func (g *Gallery) takeLooks() {
	for _, epoch := range g.looks.takeFresh() {
		r, err := g.ledger.Latest(), error(nil)
		if epoch != 0 {
			r, err = g.ledger.Ranking(epoch)
		}
		if err == nil && r != nil {
			err = g.lookAgain(r, epoch != 0)
		}
		if err != nil {
			slog.Warn("cannot fetch a district's photos and texts", "epoch", epoch, "error", err)
		}
	}
}

// lookAgain takes only the districts of a past ranking that someone has looked at there, since past searches are few.
func (g *Gallery) lookAgain(r *ranking.Ranking, isPast bool) error {
	m, err := g.members(r)
	if err != nil {
		return err
	}
	schemes, err := m.Schemes()
	if err != nil {
		return err
	}
	holders, err := g.ledger.Holders(r)
	rows := r.Listed()
	if isPast {
		rows = nil
		for _, d := range r.Districts {
			if g.looks.holds(look{d.ID, r.Epoch, true}) || g.looks.holds(look{d.ID, r.Epoch, false}) {
				rows = append(rows, d.Events...)
			}
		}
	}
	var events []Wanted
	for _, e := range rows {
		events = append(events, Wanted{numberOf(e.ID), holders[numberOf(e.ID)]})
	}
	if err == nil {
		g.take(published{r, schemes.Digest, events}, m)
	}
	return err
}
