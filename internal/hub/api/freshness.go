package api

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/sleep"
)

// freshFor is how long a hub counts as fresh without word from a leader. It
// outlasts an election.
const freshFor = 3 * time.Second

// returnPatience is how long a request waits at a hub that has just started, before its sender is told to try another.
const returnPatience = 2 * time.Second

var errCatchingUp = fail(http.StatusServiceUnavailable,
	"this hub is new, or has lost part of its disk, and answers only once it has caught up with the others; ask another hub")

var errReturning = fail(http.StatusServiceUnavailable,
	"this hub has just started, and answers only once it has caught up with the others; try again in a moment, or at another hub")

// HubState is how one of several hubs stands among them.
type HubState struct {
	// Leader is the hub that this one follows, which may be itself, or "".
	Leader string
	// CatchingUp means that the hub may lack something that it has shown before.
	CatchingUp bool
	// Returning means that it may lack only what was committed before it started, and can expect to get that.
	Returning bool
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

// whyMute returns an error if the hub must not answer from its ledger.
func (s HubState) whyMute() error {
	switch {
	case s.CatchingUp:
		return errCatchingUp
	case s.Returning:
		return errReturning
	}
	return nil
}

func (s HubState) readiness() error {
	if err := s.whyMute(); err != nil || s.fresh() {
		return err
	}
	return fail(http.StatusServiceUnavailable, "this hub is in touch with no leader, so its rankings may be old; check the other hubs and the network between them")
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

func writeMute(w http.ResponseWriter, why error) {
	w.Header().Set("Retry-After", "1")
	writeError(w, why)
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

// awaitReturn gives a hub that has just started the moment that it mostly needs to catch up.
func (s *server) awaitReturn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mayWait := strings.HasPrefix(r.URL.Path, "/v1/")
		for asked := time.Now(); mayWait && s.hubState().Returning && time.Since(asked) < returnPatience && sleep.For(r.Context(), freshFor/100); {
		}
		next.ServeHTTP(w, r)
	})
}

// withhold comes before the check of the token, which may be one that was revoked.
func (s *server) withhold(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.withheld(); err != nil {
			writeMute(w, fail(http.StatusServiceUnavailable, "%v", err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *server) requireCaughtUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := s.hubState().whyMute(); err != nil {
			writeMute(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}
