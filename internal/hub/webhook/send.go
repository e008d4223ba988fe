package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/access"
	"crest/internal/model/push"
)

const (
	firstPause, longestPause = time.Second, 30 * time.Second
	// A pass is cut short after this long, so that a new grave scene does not wait behind a backlog.
	longestPass = 2 * time.Second
)

// newClient follows no redirection, which would turn the push into a GET, or take it to a host that no admin has named.
func newClient() *http.Client {
	return &http.Client{
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute}, Timeout: 10 * time.Second,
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

// statusError is a reply other than 2xx.
type statusError int

func (s statusError) Error() string {
	return fmt.Sprintf("the receiver answered %d %s", int(s), http.StatusText(int(s)))
}

// mayBeOfOnePush is false if the receiver says that it can take nothing now.
func (s statusError) mayBeOfOnePush() bool {
	return s < http.StatusBadGateway && s != http.StatusTooManyRequests && s != http.StatusRequestTimeout
}

// empty sends a webhook's queue. A push that was sent and not yet noted is sent again by the next leader.
func (p *Pusher) empty(ctx context.Context, t access.Token, filled <-chan struct{}) {
	refusals, pause := map[string]int{}, firstPause
	for ctx.Err() == nil {
		q := p.Ledger.Pushes(t.Hash)
		if len(q.Waiting) == 0 {
			clear(refusals)
			select {
			case <-filled:
			case <-ctx.Done():
			}
			continue
		}
		change, err := p.pass(ctx, t, q.Waiting, refusals)
		if isFailing := err != nil; isFailing && q.Failure == "" && ctx.Err() == nil {
			slog.Warn("a webhook's receiver fails; its pushes wait", "webhook", t.Name, "error", err)
			change.Failure = new(fmt.Sprintf("%.200s", err))
		} else if !isFailing && q.Failure != "" {
			change.Failure = new("")
		}
		if len(change.Delivered) > 0 {
			pause = firstPause
		}
		if !p.commit(ctx, t, change) || err != nil {
			sleep.For(ctx, pause)
			pause = min(2*pause, longestPause)
		}
	}
}

// pass sends pushes until one fails, the most urgent first. Those that were refused go last, so that they hold up no other.
func (p *Pusher) pass(ctx context.Context, t access.Token, waiting []push.Push, refusals map[string]int) (c push.Change, _ error) {
	slices.SortStableFunc(waiting, func(a, b push.Push) int {
		return cmp.Or(refusals[a.ID]-refusals[b.ID], slices.Index(push.Types, a.Type)-slices.Index(push.Types, b.Type))
	})
	began := time.Now()
	for _, next := range waiting {
		p.Ledger.AwaitRanking(ctx)
		if err := p.send(ctx, t.Webhook, next); err != nil {
			if status, ok := errors.AsType[statusError](err); ok && status.mayBeOfOnePush() {
				refusals[next.ID]++
			}
			return c, err
		}
		delete(refusals, next.ID)
		if c.Delivered = append(c.Delivered, next.ID); time.Since(began) > longestPass {
			break
		}
	}
	return c, nil
}

// send signs as the Standard Webhooks specification says.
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
	at, mac := strconv.FormatInt(p.Now().Unix(), 10), hmac.New(sha256.New, to.Secret)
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
		return statusError(reply.StatusCode)
	}
	return nil
}
