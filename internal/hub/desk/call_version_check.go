package desk

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// A hub that works by itself gives a row the versions that the others give it too, with other words in it. So while any hub may have
// something that the ledger lacks, a version without "seen_of" counts only from a token and a machine that have read
// that very row at this hub since its last news.

var isHome = peers.Method[struct{}, bool]("/home")

func (m *Minority) isHome(struct{}) (bool, error) {
	desk, _ := m.front.current()
	return desk == nil && len(m.Outbox.Waiting()) == 0, nil
}

// allAreHome is false if any hub, this one too, may have shown calls or decisions that the ledger lacks.
func (m *Minority) allAreHome(ctx context.Context) bool {
	if home, _ := m.isHome(struct{}{}); !home {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, other := range m.Members.Roster().Hubs {
		if other.ID == m.Config.ID || other.State == config.Joining {
			continue
		}
		if home, _ := isHome.Call(ctx, m.Members.Network, other.ID, struct{}{}); !home {
			return false
		}
	}
	return true
}

// look stands for a token on one machine, and a row that it was shown.
type look struct{ reader, row uint64 }

// reader is a calls.Reader for one request.
type reader struct {
	name uint64
	// looks has the newest version that each has shown. One that is forgotten costs a 409 at most.
	looks *lru.Cache[look, int]
	// refusals has the rows on which each was refused.
	refusals     *lru.Cache[look, struct{}]
	shared       uint64
	isOneHistory func() bool
}

func (r *reader) Sees(id string, version int) {
	r.looks.Add(look{r.name, xxhash.Sum64String(id)}, version)
}

func (r *reader) MayLack(id string, version int, at uint64) bool {
	seen, _ := r.looks.Get(look{r.name, xxhash.Sum64String(id)})
	return at > r.shared && seen < version && !r.isOneHistory()
}

func (r *reader) RereadsAfterRefusal(id string) bool {
	own := look{r.name, xxhash.Sum64String(id)}
	hasReread := r.refusals.Contains(own) && r.looks.Contains(own)
	if r.refusals.Remove(own); !hasReread {
		r.refusals.Add(own, struct{}{})
		r.looks.Remove(own)
	}
	return hasReread
}

// checkingVersions doubts no news up to the Counts.Version that every hub shares.
func checkingVersions(next http.Handler, shared uint64, allAreHome func(context.Context) bool) http.Handler {
	looks, _ := lru.New[look, int](1 << 17) // That size is valid.
	refusals, _ := lru.New[look, struct{}](1 << 12)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.RemoteAddr) // The server has set it.
		asker := &reader{xxhash.Sum64String(host + " " + api.TokenOf(r)), looks, refusals, shared, sync.OnceValue(func() bool { return allAreHome(r.Context()) })}
		next.ServeHTTP(w, r.WithContext(calls.WithReader(r.Context(), asker)))
	})
}
