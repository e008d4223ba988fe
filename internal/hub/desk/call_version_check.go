package desk

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// A hub that works by itself gives a row the versions that the others give it too, with other words in it. So while any hub may have
// something that the ledger lacks, a version without "seen_of" counts only from a token and a machine that have read
// the row, or a list, at this hub since the row's last news.

var isHome = peers.Method[struct{}, bool]("/home")

func (m *Minority) isHome(struct{}) (bool, error) {
	desk, _ := m.front.current()
	return desk == nil && len(m.Outbox.Waiting()) == 0, nil
}

// allAreHome is false if another hub may have shown calls or decisions that the ledger lacks.
func (m *Minority) allAreHome(ctx context.Context) bool {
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

// checkingVersions doubts no news up to the Counts.Version that every hub shares.
func checkingVersions(next http.Handler, register *calls.Register, shared uint64, allAreHome func(context.Context) bool) http.Handler {
	// A look's row is "" for a list. One that is forgotten costs a 409 at most.
	type look struct{ token, host, row string }
	looks, _ := lru.New[look, uint64](1 << 16) // That size is valid.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const longest = 500
		rest, ofCalls := strings.CutPrefix(r.URL.Path, "/v1/calls")
		_, row, _ := strings.Cut(rest, "/")
		if strings.HasPrefix(r.URL.Path, "/v1/scenes") { // A scene is a list of rows.
			ofCalls, row = true, ""
		}
		token, doubted := api.TokenOf(r), false
		if !ofCalls || len(token)+len(row) > longest {
			next.ServeHTTP(w, r)
			return
		}
		host, _, _ := net.SplitHostPort(r.RemoteAddr) // The server has set it.
		isOneHistory := sync.OnceValue(func() bool { return allAreHome(r.Context()) })
		// A long reply can be answered before its handler returns, so the look is noted with the first bytes.
		reply := &showing{ResponseWriter: w, shows: func() {
			if counts, _ := register.Counts(); !doubted {
				looks.Add(look{token, host, row}, counts.Version)
			}
		}}
		defer reply.show()
		next.ServeHTTP(reply, r.WithContext(calls.Doubting(r.Context(), func(id string, news uint64) bool {
			ofList, _ := looks.Get(look{token, host, ""})
			ofRow, _ := looks.Get(look{token, host, id})
			isUnseen := max(ofList, ofRow, shared) < news && !isOneHistory()
			doubted = doubted || isUnseen
			return isUnseen
		})))
	})
}

// showing calls shows before each part of a reply that is no refusal.
type showing struct {
	http.ResponseWriter
	shows   func()
	refuses bool
}

func (s *showing) show() {
	if !s.refuses {
		s.shows()
	}
}

func (s *showing) WriteHeader(status int) {
	s.refuses = status >= http.StatusBadRequest
	s.show()
	s.ResponseWriter.WriteHeader(status)
}

func (s *showing) Write(data []byte) (int, error) {
	s.show()
	return s.ResponseWriter.Write(data)
}

func (s *showing) Unwrap() http.ResponseWriter { return s.ResponseWriter }
