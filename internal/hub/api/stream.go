package api

import (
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

// status lets a reader judge a ranking's age by the hub's clock and not its own.
type status struct {
	Now     time.Time `json:"now"`
	EpochMs int64     `json:"epoch_ms"`
	// Changes is the seq of the newest announcement.
	Changes uint64 `json:"changes"`
	Freshness
}

func (s *server) status() status {
	now := status{Now: s.Now().UTC(), EpochMs: s.Ledger.FirstRules().Settings.EpochMs, Freshness: s.freshness(s.standing())}
	if changes := s.Ledger.Changes(0); len(changes) > 0 {
		now.Changes = changes[len(changes)-1].Seq
	}
	return now
}

func (s *server) getStatus(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, s.status())
}

// stream sends server-sent events: "status" at every pulse, and "ranking" at
// the start and whenever the latest ranking or its photos change.
func (s *server) stream(w http.ResponseWriter, r *http.Request) error {
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("X-Accel-Buffering", "no") // for proxies that would hold events back
	ticker := time.NewTicker(pulse)
	defer ticker.Stop()
	var sent *page
	for r.Method != http.MethodHead {
		changed, page := s.Ledger.Changed(), s.latestPage()
		if s.send(w, page, sent) != nil {
			break
		}
		sent = page
		select {
		case <-changed:
		case <-ticker.C:
		case <-r.Context().Done():
			return nil
		}
	}
	return nil
}

func (s *server) send(w http.ResponseWriter, latest, sent *page) error {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(stallLimit)) // not every writer has deadlines
	status, err := encodeJSON(s.status())
	if err != nil {
		return err
	}
	fmt.Fprintf(w, "event: status\ndata: %s\n", status)
	if latest != sent {
		body, err := latest.bodies["json"]()
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "event: ranking\ndata: %s\n", body.plain)
	}
	return control.Flush()
}
