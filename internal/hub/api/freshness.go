package api

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"crest/internal/base/sleep"
)

// freshFor is how long a hub counts as fresh without word from a leader. It
// outlasts an election.
const freshFor = 3 * time.Second

var errCatchingUp = fail(http.StatusServiceUnavailable,
	"this hub is new, or has lost part of its disk, and answers only once it has caught up with the others; ask another hub")

// HubState is how one of several hubs stands among them.
type HubState struct {
	// Leader is the hub that this one follows, which may be itself, or "".
	Leader string
	// CatchingUp means that the hub may lack something that it has shown before.
	CatchingUp bool
	// FreshAt is the last moment at which it held everything committed, by the
	// machine's clock, or zero.
	FreshAt time.Time
}

// Freshness tells a reader how far a hub's answers may lag.
type Freshness struct {
	Hub    string `json:"hub"`
	Role   string `json:"role"`
	Leader string `json:"leader"`
	Fresh  bool   `json:"fresh"`
	// BehindMs is how long ago the hub last held everything committed, or nil if
	// it has not since it started.
	BehindMs *int64 `json:"behind_ms"`
}

func (s *server) hubState() HubState {
	if s.HubState == nil {
		return HubState{Leader: s.Hub, FreshAt: time.Now()}
	}
	return s.HubState()
}

func (s HubState) fresh() bool { return !s.FreshAt.IsZero() && time.Since(s.FreshAt) < freshFor }

// awaitLeader returns once the hub holds everything that was committed before the call.
func (s *server) awaitLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, freshFor)
	defer cancel()
	for asked := time.Now(); s.hubState().FreshAt.Before(asked); {
		if !sleep.For(ctx, freshFor/100) {
			return fail(http.StatusServiceUnavailable, "this hub is behind the others, and cannot tell whether that exists; try again in a moment, or at another hub")
		}
	}
	return nil
}

func (s HubState) readiness() error {
	switch {
	case s.CatchingUp:
		return errCatchingUp
	case !s.fresh():
		return fail(http.StatusServiceUnavailable, "this hub is in touch with no leader, so its rankings may be old; check the other hubs and the network between them")
	}
	return nil
}

func (s *server) freshness(now HubState) Freshness {
	f := Freshness{Hub: s.Hub, Role: "follower", Leader: now.Leader, Fresh: now.fresh()}
	if s.Provisional {
		f.Role = "provisional"
	} else if s.HubState == nil {
		f.Role = "lone"
	} else if now.Leader == s.Hub {
		f.Role = "leader"
	}
	if !now.FreshAt.IsZero() {
		f.BehindMs = new(time.Since(now.FreshAt).Milliseconds())
	}
	return f
}

func writeCatchingUp(w http.ResponseWriter) {
	w.Header().Set("Retry-After", "1")
	writeError(w, errCatchingUp)
}

func (s *server) withheld() error {
	if s.Withheld == nil {
		return nil
	}
	return s.Withheld()
}

// sayFreshness says in every reply how fresh the hub is, and whether it runs a drill.
func (s *server) sayFreshness(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f, h := s.freshness(s.hubState()), w.Header()
		h.Set("Crest-Hub", f.Hub)
		h.Set("Crest-Fresh", strconv.FormatBool(f.Fresh && s.withheld() == nil))
		h.Del("Crest-Exercise") // An ended operation's reply has passed through the running one's.
		if s.isDrill() {
			h.Set("Crest-Exercise", "true")
		}
		if f.BehindMs != nil {
			h.Set("Crest-Behind-Ms", strconv.FormatInt(*f.BehindMs, 10))
		}
		next.ServeHTTP(w, r)
	})
}

// withhold comes before the check of the token, which may be one that was revoked.
func (s *server) withhold(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.withheld(); err != nil {
			w.Header().Set("Retry-After", "1")
			writeError(w, fail(http.StatusServiceUnavailable, "%v", err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *server) requireCaughtUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.hubState().CatchingUp {
			writeCatchingUp(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
