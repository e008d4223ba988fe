package hub

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
)

// A hub that is put back, with its witness and settings, from when it was alone has no record of any other, and no port for them.
// So each other hub keeps a roster that the founder has signed, and brings it to the founder's API while that port is silent.

const (
	signedRosterOf peers.Method[struct{}, peers.Raw] = "/signed-roster"

	reminderPath  = "/hubs/reminder"
	reminderGap   = 500 * time.Millisecond
	rosterContext = "crest roster "
	// maxReminder is room for thousands of former hubs.
	maxReminder = 1 << 20
)

func (h *hub) signRoster(struct{}) (peers.Raw, error) { return h.signRosterAs(rosterContext) }

// signRosterAs returns a signature, and then the roster as JSON.
func (h *hub) signRosterAs(purpose string) ([]byte, error) {
	key, err := link.PrivateKey(h.cfg.Key)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(h.roster())
	return append(ed25519.Sign(key, h.asSigned(purpose, text)), text...), err
}

func (h *hub) asSigned(purpose string, text []byte) []byte {
	return append([]byte(purpose+h.cluster), text...)
}

// openRoster reports whether the hub with that public key signed the roster.
func (h *hub) openRoster(purpose string, signed []byte, publicKey string) (roster config.Roster, ok bool) {
	key, err := config.ParsePublicKey(publicKey)
	if err != nil || len(signed) < ed25519.SignatureSize {
		return roster, false
	}
	signature, text := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	ok = ed25519.Verify(key, h.asSigned(purpose, text), signature) && json.Unmarshal(text, &roster) == nil
	return roster, ok
}

func (h *hub) remindFounder(ctx context.Context, id string) {
	path := filepath.Join(h.cfg.Witness, "roster-of-"+id)
	signed, _ := os.ReadFile(path) // The founder gives it again.
	kept, _ := h.openRoster(rosterContext, signed, h.roster().Find(id).PublicKey)
	for ok := true; ok; ok = sleep.Tick(ctx, reminderGap) {
		roster := h.roster()
		switch founder := roster.Find(id); {
		case roster.Number == 0 || !founder.Added.IsZero():
		case !h.node.Hears(id) && kept.Number > 0:
			sendReminder(ctx, founder.URL, signed)
		case h.node.Hears(id) && kept.Number < roster.Number:
			given, _ := signedRosterOf.Call(ctx, h.network, id, struct{}{}) // It is asked again.
			if newer, ok := h.openRoster(rosterContext, given, founder.PublicKey); ok && newer.Number > kept.Number && durable.WriteFile(path, given) == nil {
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

// withReminder has a lone hub start again as one of several, once it is shown its own signature on their roster.
func (h *hub) withReminder(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != reminderPath {
			next.ServeHTTP(w, r)
			return
		}
		signed, _ := io.ReadAll(io.LimitReader(r.Body, maxReminder)) // A part fails its signature.
		h.heedVerdict(signed)
		h.hubs.joining.Lock()
		defer h.hubs.joining.Unlock()
		roster, isOwn := h.openRoster(rosterContext, signed, h.roster().Find(h.cfg.ID).PublicKey)
		if isOwn && roster.Number > 0 && h.isLone() && h.saveRoster(roster) == nil {
			slog.Error("this hub was put back from when it was alone, and now rejoins the others")
			close(h.hubs.joined)
		}
		w.WriteHeader(http.StatusNoContent)
	})
}
