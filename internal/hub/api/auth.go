package api

import (
	"context"
	"io"
	"net/http"
	"strings"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
)

type holderKey struct{}

// holderOf returns who sent a request.
func holderOf(r *http.Request) access.Holder {
	holder, _ := r.Context().Value(holderKey{}).(access.Holder)
	return holder
}

// act attributes a request to its token's holder.
func (s *server) act(r *http.Request, claimed, note string) access.Act {
	return access.Act{By: holderOf(r).Author(claimed), Note: note, At: s.Now().UTC()}
}

// redacted reports whether a request's replies must leave out personal details.
func redacted(r *http.Request) bool { return holderOf(r).Role.Redacted() }

// allowOtherOrigins lets a board that has lost its own hub read from this one.
// Any origin is safe, since a browser never adds a bearer token by itself.
func allowOtherOrigins(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Access-Control-Allow-Origin", "*")
		h.Set("Access-Control-Expose-Headers", "*")
		if r.Method != http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		h.Set("Access-Control-Allow-Headers", "Authorization, *")
		h.Set("Access-Control-Allow-Methods", "*")
		h.Set("Access-Control-Max-Age", "7200")
		w.WriteHeader(http.StatusNoContent)
	})
}

// bearerOf returns a request's token, or "".
func bearerOf(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

func (s *server) identify(r *http.Request) (access.Holder, bool) {
	return s.Tokens.Identify(bearerOf(r))
}

func (s *server) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "private, no-cache")
		r, err := s.takeFeedToken(r)
		if err != nil {
			writeError(w, err)
			return
		}
		holder, ok := s.identify(r)
		if lapse := s.Tokens.Lapse(); !ok && lapse != nil {
			writeError(w, fail(http.StatusUnauthorized, "%v", lapse))
			return
		}
		if !ok {
			if err := s.hubState().whyMute(); err != nil { // it may not know the token yet
				writeMute(w, err)
				return
			}
			writeError(w, errBadToken)
			return
		}
		if holder.Role, err = roleAskedFor(r, holder.Role); err != nil {
			writeError(w, err)
			return
		}
		r = r.WithContext(context.WithValue(access.WithWarrant(r.Context(), bearerOf(r)), holderKey{}, holder))
		r.Body = checkedBody{r.Body, func() error { return s.checkToken(r) }}
		next.ServeHTTP(w, r)
	})
}

// roleAskedFor lowers a token's role to one that sees no more than a viewer, so that a redacted export needs no token of its own.
// It refuses what it cannot do, since the reader would take the reply for redacted.
func roleAskedFor(r *http.Request, own access.Role) (access.Role, error) {
	asked := r.Header.Values("Crest-Role")
	switch {
	case len(asked) == 0:
		return own, nil
	case len(asked) > 1 || !strings.EqualFold(asked[0], access.Viewer.String()):
		return 0, fail(http.StatusBadRequest, `the header Crest-Role takes only "viewer"`)
	case own == access.Crew:
		return 0, fail(http.StatusForbidden, "a crew's scenes cannot be redacted; leave out the header Crest-Role, or use a viewer's token")
	case own.IsFeed():
		return access.Feed, nil
	}
	return access.Viewer, nil
}

var errBadToken = fail(http.StatusUnauthorized, `the token is missing or wrong, or has been revoked; send "Authorization: Bearer TOKEN" with a token from an admin or from cluster.json`)

// checkToken is for a request that has waited since its token was first checked.
func (s *server) checkToken(r *http.Request) error {
	if _, stillValid := s.identify(r); !stillValid {
		return errBadToken
	}
	return nil
}

// checkedBody gives nothing that came after its token was revoked. A sender can hold a body back for minutes.
type checkedBody struct {
	io.ReadCloser
	check func() error
}

func (b checkedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if refusal := b.check(); refusal != nil {
		return 0, refusal
	}
	return n, err
}

// abreast is for a change that takes no warrant into the ledger. The hub hears of any revocation before it reads the body.
// Without a leader it cannot, and the change then says for itself whether it needs one.
func (s *server) abreast(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		_ = s.awaitLeader(r.Context())
		return next(w, r)
	}
}

// ledgerFor returns the ledger through which a request makes its changes.
func (s *server) ledgerFor(r *http.Request) *ledger.Ledger {
	return s.Ledger.As(access.WarrantOf(r.Context()))
}
