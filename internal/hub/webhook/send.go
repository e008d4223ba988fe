package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/model/push"
)

const (
	// A lane begins its next attempt when the last has ended, or has taken this long. So a receiver mostly gets one push at a time.
	overtakenAfter = 2 * time.Second
	// A lane of retries rests after each failure, so that a long queue does not hammer a receiver that is down.
	retryRest = 100 * time.Millisecond
	// longestRetryAfter keeps a receiver's mistake from silencing it for days.
	longestRetryAfter = time.Hour
)

// newClient follows no redirection, which would turn the push into a GET, or take it to a host that no admin has named.
func newClient() *http.Client {
	return &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute, MaxIdleConnsPerHost: 2 * len(push.Types)}, Timeout: 10 * time.Second,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// message is the body of a push.
type message struct {
	Type      push.Type       `json:"type"`
	Timestamp time.Time       `json:"timestamp"`
	Cluster   string          `json:"cluster"`
	Exercise  bool            `json:"exercise"`
	Data      json.RawMessage `json:"data"`
}

// refusal is a reply other than 2xx.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r refusal) Error() string {
	return fmt.Sprintf("the receiver answered %d %s", r.status, http.StatusText(r.status))
}

// retryAfter reads that header, which has seconds or a date. It is 0 if there is neither.
func retryAfter(h http.Header) time.Duration {
	said := h.Get("Retry-After")
	if seconds, err := strconv.ParseUint(said, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, longestRetryAfter)
	} else if at, err := http.ParseTime(said); err == nil {
		return min(max(time.Until(at), 0), longestRetryAfter)
	}
	return 0
}

// empty sends one lane's pushes.
func (p *Pusher) empty(ctx context.Context, to *access.Webhook, out *outbox, in lane) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for ctx.Err() == nil {
		p.Ledger.AwaitRanking(ctx)
		next, wait, over := out.next(in, time.Now())
		if next != nil {
			ended := make(chan struct{})
			wait, over = overtakenAfter, ended
			attempts.Go(func() {
				defer close(ended)
				err := p.send(ctx, to, next.Push)
				out.finish(next, err, time.Now())
				if err != nil && in.retries {
					sleep.For(ctx, retryRest)
				}
			})
		}
		select {
		case <-over:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// send signs as the Standard Webhooks specification says. The receiver compares the stamp with its own clock, so it is not the fleet's.
func (p *Pusher) send(ctx context.Context, to *access.Webhook, next push.Push) error {
	cluster, isDrill := p.About()
	var scene struct{ Real bool }
	_ = json.Unmarshal(next.Data, &scene) // Anything else is not real.
	body, err := json.Marshal(message{next.Type, next.At, cluster, isDrill && !scene.Real, next.Data})
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, to.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	at, mac := strconv.FormatInt(time.Now().Unix(), 10), hmac.New(sha256.New, to.Secret)
	fmt.Fprintf(mac, "%s.%s.%s", next.ID, at, body)
	r.Header = http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"crest"},
		"Webhook-Id": {next.ID}, "Webhook-Timestamp": {at}, "Webhook-Signature": {"v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))},
	}
	reply, err := p.client.Do(r)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err // without the address, which may hold a secret
	} else if err != nil {
		return err
	}
	defer reply.Body.Close()
	_, _ = io.CopyN(io.Discard, reply.Body, 4<<10) // so that the connection can be used again
	if reply.StatusCode/100 != 2 {
		return refusal{reply.StatusCode, retryAfter(reply.Header)}
	}
	return nil
}
