package membership

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
)

// A hub that is put back, with its witness and settings, from when it was alone has no record of any other, and no port for them.
// So each other hub keeps a roster that the founder has signed, and brings it to the founder's API while that port is silent.

const (
	signedRosterOf peers.Method[struct{}, peers.Raw] = "/signed-roster"

	reminderPath  = "/hubs/reminder"
	reminderGap   = time.Second
	rosterContext = "crest roster "
	// maxReminder is room for thousands of former hubs.
	maxReminder = 1 << 20
)

func (s *Service) signRoster(struct{}) (peers.Raw, error) { return s.signRosterAs(rosterContext) }

func (s *Service) remindFounder(ctx context.Context, id string) {
	path := filepath.Join(s.Config.Witness, "roster-of-"+id)
	signed, _ := os.ReadFile(path) // The founder gives it again.
	kept, _ := s.openRoster(rosterContext, signed, s.Roster().Find(id).PublicKey)
	for ok := true; ok; ok = sleep.Tick(ctx, reminderGap) {
		roster := s.Roster()
		switch founder := roster.Find(id); {
		case roster.Number == 0 || !founder.Added.IsZero():
		case !s.Node.Hears(id) && kept.Number > 0:
			sendReminder(ctx, founder.URL, signed)
		case s.Node.Hears(id) && kept.Number < roster.Number:
			given, _ := signedRosterOf.Call(ctx, s.Network, id, struct{}{}) // It is asked again.
			if newer, ok := s.openRoster(rosterContext, given, founder.PublicKey); ok && newer.Number > kept.Number && durable.WriteFile(path, given) == nil {
				signed, kept = given, newer
			}
		}
	}
}

// anyServer may take a reminder, which holds no secret and gets no answer.
var anyServer = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}

func sendReminder(ctx context.Context, url string, signed []byte) {
	ctx, cancel := context.WithTimeout(ctx, peers.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+reminderPath, bytes.NewReader(signed))
	if err != nil {
		return
	}
	if reply, err := anyServer.RoundTrip(request); err == nil {
		reply.Body.Close()
	}
}

// WithReminder has a lone hub start again as one of several, once it is shown its own signature on their roster.
func (s *Service) WithReminder(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != reminderPath {
			next.ServeHTTP(w, r)
			return
		}
		signed, _ := io.ReadAll(io.LimitReader(r.Body, maxReminder)) // A part fails its signature.
		s.heedVerdict(signed)
		s.joining.Lock()
		defer s.joining.Unlock()
		roster, isOwn := s.openRoster(rosterContext, signed, s.Roster().Find(s.Config.ID).PublicKey)
		if isOwn && roster.Number > 0 && s.IsLone() && s.Save(roster) == nil {
			slog.Error("this hub was put back from when it was alone, and now rejoins the others")
			close(s.joined)
		}
		w.WriteHeader(http.StatusNoContent)
	})
}
