package api

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const (
	// pulse is how often a stream looks for new photos and shows that the hub
	// is alive. A new ranking does not wait for it.
	pulse = time.Second
	// stallLimit drops a reader that has stopped reading.
	stallLimit = 30 * time.Second
)

// stream sends server-sent events: "status" at every pulse, and "ranking" at
// the start and whenever the latest ranking or its photos change. It ends when
// its token is revoked.
func (s *server) stream(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // for proxies that would hold events back
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	var sent string
	for r.Method != http.MethodHead {
		changed := s.Ledger.Changed()
		if _, stillValid := s.identify(r); !stillValid || s.send(w, r, &sent) != nil {
			break
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-r.Context().Done():
			return nil
		}
	}
	return nil
}

// send leaves the ranking out if its ETag is the one last sent.
func (s *server) send(w http.ResponseWriter, r *http.Request, sent *string) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(stallLimit)) // not every writer has deadlines
	latest := s.Ledger.Latest()
	var fresh []byte
	if latest != nil {
		body, err := s.pageOf(latest, redacted(r)).bodies["json"]()
		if err != nil {
			return err
		}
		if body.etag != *sent {
			fresh, *sent = body.plain, body.etag
			// A new ranking does not wait for the counts of calls.
			ended, end := context.WithCancel(r.Context())
			end()
			r = r.WithContext(ended)
		}
	}
	status, err := encodeJSON(s.summary(r, latest))
	if err != nil {
		return err
	}
	if fmt.Fprintf(w, "event: status\ndata: %s\n", status); fresh != nil {
		fmt.Fprintf(w, "event: ranking\ndata: %s\n", fresh)
	}
	return control.Flush()
}
