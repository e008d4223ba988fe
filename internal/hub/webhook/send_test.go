package webhook

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/push"
)

func TestAPushIsStampedByTheMachinesClock(t *testing.T) {
	stamps := make(chan string, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { stamps <- r.Header.Get("Webhook-Timestamp") }))
	defer receiver.Close()
	p := Pusher{client: newClient(), About: func() (string, bool) { return "", false }, Now: func() time.Time { return time.Now().Add(2 * time.Hour) }}
	if err := p.send(t.Context(), &access.Webhook{URL: receiver.URL}, push.Push{Data: []byte("{}")}); err != nil {
		t.Fatal(err)
	}
	if at, _ := strconv.ParseInt(<-stamps, 10, 64); time.Since(time.Unix(at, 0)).Abs() > 5*time.Minute {
		t.Errorf("it is stamped %v", time.Unix(at, 0))
	}
}
