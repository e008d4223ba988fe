package api

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"crest/internal/hub/ledger"
)

// A hub that is behind cannot know that something does not exist. So each 404 waits for the leader, unless it is a certainty.

// mostReplayed is the largest body with which a request is tried again.
const mostReplayed = 1 << 20

// certainty is a 404 that no news from the other hubs could change.
type certainty struct{ error }

func (c certainty) Unwrap() error { return c.error }

func surelyNotFound(format string, args ...any) error {
	return certainty{fail(http.StatusNotFound, format, args...)}
}

// denyingOnlyIfLevel has a handler that finds nothing look again once the hub has all that was committed.
func (s *server) denyingOnlyIfLevel(next handler) handler {
	if s.HubState == nil {
		return next
	}
	return func(w http.ResponseWriter, r *http.Request) error {
		body := &replayable{ReadCloser: r.Body}
		r.Body = body
		err := next(w, r)
		if _, isCertain := errors.AsType[certainty](err); isCertain || !isNotFound(err) || body.read.Len() > mostReplayed {
			return err
		}
		if err := s.awaitLeader(r.Context()); err != nil {
			return err
		}
		r.Body = io.NopCloser(io.MultiReader(&body.read, body.ReadCloser))
		return next(w, r)
	}
}

func isNotFound(err error) bool {
	f, isFailure := errors.AsType[*failure](err)
	return isFailure && f.status == http.StatusNotFound || !isFailure && errors.Is(err, ledger.ErrNotFound)
}

// replayable keeps what has been read, until that exceeds mostReplayed.
type replayable struct {
	io.ReadCloser
	read bytes.Buffer
}

func (b *replayable) Read(data []byte) (int, error) {
	n, err := b.ReadCloser.Read(data)
	if b.read.Len() <= mostReplayed {
		b.read.Write(data[:n])
	}
	return n, err
}
