// Package client calls a hub's HTTP API.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"crest/internal/base/authority"
)

// answerTimeout limits the wait for a reply's header. A body may take longer:
// the steps of a long run are large, and a stream never ends.
const answerTimeout = 30 * time.Second

// loadTimeout takes its place for a document, which the hubs may pass on at 1 Mbit/s.
const loadTimeout = 10 * time.Minute

// chooseTimeout limits the search for a fresh hub.
const chooseTimeout = 3 * time.Second

// idleConnections lets a reader fetch all the photos of a ranking at once without dialling again.
const idleConnections = 64

// ErrNotFound matches the error for something that the hub does not have, such
// as a ranking that is not out yet.
var ErrNotFound = errors.New("not found")

// Error is a hub's refusal.
type Error struct {
	Status  int
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Is makes a 404 match ErrNotFound.
func (e *Error) Is(target error) bool {
	return target == ErrNotFound && e.Status == http.StatusNotFound
}

// Client calls one hub. It is safe for concurrent use.
type Client struct {
	url, token string
	http       *http.Client
}

// New returns a client of the hub at an address such as "https://hub0.example.org:8443".
func New(address, token string) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout, transport.MaxIdleConnsPerHost = answerTimeout, idleConnections
	if u, err := url.Parse(address); err == nil { // or else each request fails
		transport.TLSClientConfig = authority.Trust(u.Hostname(), token)
	}
	return &Client{strings.TrimRight(address, "/"), token, &http.Client{Transport: transport}}
}

// patient returns a client that waits for loadTimeout.
func (c *Client) patient() *Client {
	transport := c.http.Transport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout, transport.DisableKeepAlives = loadTimeout, true
	return &Client{c.url, c.token, &http.Client{Transport: transport}}
}

// Close ends the connections that it keeps.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// URL returns the hub's address.
func (c *Client) URL() string { return c.url }

// Choose returns a client of the first hub to say that it is fresh. If none does within a few
// seconds, it is of the one that has come furthest, or of the first of urls if none answers.
func Choose(ctx context.Context, urls []string, token string) *Client {
	ctx, cancel := context.WithTimeout(ctx, chooseTimeout)
	defer cancel()
	type answer struct {
		*Client
		status *Status
	}
	answers := make(chan answer, len(urls))
	for _, url := range urls {
		go func() {
			c := New(url, token)
			status, _ := c.Status(ctx) // another may answer
			answers <- answer{c, status}
		}()
	}
	best := answer{Client: New(urls[0], token)}
	for range urls {
		switch a := <-answers; {
		case a.status == nil:
		case a.status.Fresh:
			return a.Client
		case best.status == nil || a.status.Facts > best.status.Facts:
			best = a
		}
	}
	return best.Client
}

// request is one call. A request with a key is safe to send twice.
type request struct {
	method, path string
	body         []byte
	key          string
	// asViewer asks for no more than a viewer sees.
	asViewer bool
}

// open returns the body of a successful reply, for the caller to close.
func (c *Client) open(ctx context.Context, r request) (io.ReadCloser, error) {
	resp, err := c.do(ctx, r) //nolint:bodyclose // The caller closes it.
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// do is open, with the reply's headers.
func (c *Client) do(ctx context.Context, r request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, c.url+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, fmt.Errorf("%w; a hub's address looks like https://hub0.example.org:8443", err)
	}
	req.Header.Set("Authorization", authority.Bearer(c.token))
	if r.asViewer {
		req.Header.Set("Crest-Role", "viewer")
	}
	if r.key != "" {
		req.Header.Set("Idempotency-Key", r.key)
	}
	resp, err := c.http.Do(req)
	if errors.Is(err, authority.ErrUntrusted) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w; check that a hub is running at %s", err, c.url)
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	defer resp.Body.Close()
	refusal := &Error{Status: resp.StatusCode}
	if json.NewDecoder(resp.Body).Decode(refusal) != nil || refusal.Message == "" {
		refusal.Message = fmt.Sprintf("%s answered %s; check that it is a crest hub, and whether it needs https://", c.url, resp.Status)
	}
	return nil, refusal
}

func (c *Client) read(ctx context.Context, r request) ([]byte, error) {
	body, err := c.open(ctx, r)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// call decodes the JSON reply to a request.
func call[T any](ctx context.Context, c *Client, r request) (*T, error) {
	data, err := c.read(ctx, r)
	if err != nil {
		return nil, err
	}
	var reply T
	if err := json.Unmarshal(data, &reply); err != nil {
		return nil, fmt.Errorf("reading the reply of %s%s: %w", c.url, r.path, err)
	}
	return &reply, nil
}

func get(path string) request { return request{method: http.MethodGet, path: path} }
