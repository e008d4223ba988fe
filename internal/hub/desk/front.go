package desk

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"crest/internal/base/serve"
	"crest/internal/base/sleep"
	"crest/internal/hub/board"
)

const (
	// openingTime is how long a request waits for a Desk to open, and to rank.
	openingTime = 10 * time.Second
	openingPoll = 20 * time.Millisecond
)

// Front answers under /local/ and /v1/local/, from a node's Desk while one is open. It is safe for concurrent use.
type Front struct {
	// Opens reports whether a request has a token of the node's. No other opens a Desk.
	Opens func(*http.Request) bool
	// Instead, if set, gives the API that serves while the node needs no Desk, or else nil.
	Instead func() http.Handler

	mu   sync.Mutex
	desk *Desk
	// term ends when a Desk opens. users counts the requests under way, and usedAt is when the last ended.
	term    context.Context
	endTerm context.CancelFunc
	users   int
	usedAt  time.Time
	asked   chan struct{}
}

// Show has requests go to a Desk, until that has ended.
func (f *Front) Show(d *Desk) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.desk = d; f.endTerm != nil {
		f.endTerm()
		f.term, f.endTerm = nil, nil
	}
}

// UsedWithin reports whether somebody has wanted a Desk so lately.
func (f *Front) UsedWithin(d time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.users > 0 || time.Since(f.usedAt) < d
}

func (f *Front) use(by int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.users, f.usedAt = f.users+by, time.Now(); f.asked != nil {
		close(f.asked)
		f.asked = nil
	}
}

// Asked returns a channel that is closed at the next use.
func (f *Front) Asked() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked == nil {
		f.asked = make(chan struct{})
	}
	return f.asked
}

// current returns the open Desk or nil, and a context that ends when that changes.
func (f *Front) current() (*Desk, context.Context) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.desk != nil && f.desk.ctx.Err() == nil {
		return f.desk, f.desk.ctx
	}
	if f.term == nil {
		f.term, f.endTerm = context.WithCancel(context.Background())
	}
	return nil, f.term
}

// IsLocal reports whether a request is for a Front.
func IsLocal(r *http.Request) bool {
	return r.URL.Path == "/local" || strings.HasPrefix(r.URL.Path, "/local/") || strings.HasPrefix(r.URL.Path, "/v1/local/")
}

// ownPath returns a Front's path as the API knows it.
func ownPath(path string) string {
	path = strings.TrimPrefix(path, "/local")
	if rest, ok := strings.CutPrefix(path, "/v1/local/"); ok && rest != "ranking" {
		return "/v1/" + rest
	}
	return path
}

var boardFiles = board.Handler(nil, http.NotFoundHandler())

func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	r = r.Clone(ctx)
	r.URL.Path, r.URL.RawPath = ownPath(r.URL.Path), ""
	if r.URL.Path == "" {
		w.Header().Set("Location", "local/")
		w.WriteHeader(http.StatusFound)
		return
	}
	if !strings.HasPrefix(r.URL.Path, "/v1/") {
		boardFiles.ServeHTTP(w, r)
		return
	}
	if !f.Opens(r) {
		w.Header().Set("WWW-Authenticate", `Bearer realm="crest"`)
		refuse(w, http.StatusUnauthorized, `the token is missing or wrong, or has expired in a week's cut; send "Authorization: Bearer TOKEN", at a cloudlet with the "token" in its settings`)
		return
	}
	f.use(1)
	defer f.use(-1)
	handler, term := f.await(ctx)
	if handler == nil {
		w.Header().Set("Retry-After", "1")
		refuse(w, http.StatusServiceUnavailable, "this node cannot yet work by itself; try again in a moment, or read its log")
		return
	}
	defer context.AfterFunc(term, cancel)() // A stream must go on from the node that serves next.
	handler.ServeHTTP(w, r)
}

// isReady allows a new Desk a while to load its calls, and a moment to rank, since an empty page looks like safety.
func (d *Desk) isReady() bool {
	open := time.Since(d.openedAt)
	return (d.loaded.Load() || open > openingTime) && (d.Ledger.Latest() != nil || open > openingTime/4)
}

// await returns nil if no Desk opens in time.
func (f *Front) await(ctx context.Context) (http.Handler, context.Context) {
	for began := time.Now(); ; {
		desk, term := f.current()
		late := time.Since(began) > openingTime
		if desk != nil && (late || desk.isReady()) {
			return desk.handler, term
		}
		if desk == nil && f.Instead != nil {
			if handler := f.Instead(); handler != nil {
				return handler, term
			}
		}
		if late || !sleep.For(ctx, openingPoll) {
			return nil, nil
		}
	}
}

func refuse(w http.ResponseWriter, status int, why string) {
	serve.JSON(w, status, map[string]string{"error": why})
}
