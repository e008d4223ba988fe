package client

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"crest/internal/model/ranking"
)

// Get returns the body at a path of the API.
func (c *Client) Get(ctx context.Context, path string) ([]byte, error) { return c.read(ctx, get(path)) }

// Latest returns the newest revision of the highest epoch, or ErrNotFound
// before the first.
func (c *Client) Latest(ctx context.Context) (*ranking.Ranking, error) {
	return call[ranking.Ranking](ctx, c, get("/v1/rankings/latest"))
}

// Ranking returns the newest revision of an epoch, or ErrNotFound.
func (c *Client) Ranking(ctx context.Context, epoch int64) (*ranking.Ranking, error) {
	return call[ranking.Ranking](ctx, c, get(fmt.Sprintf("/v1/rankings/%d", epoch)))
}

// Revision returns one revision of an epoch, or ErrNotFound.
func (c *Client) Revision(ctx context.Context, epoch int64, revision int) (*ranking.Ranking, error) {
	return call[ranking.Ranking](ctx, c, get(fmt.Sprintf("/v1/rankings/%d?revision=%d", epoch, revision)))
}

// Steps returns the inputs of every published ranking.
func (c *Client) Steps(ctx context.Context) (*ranking.Steps, error) {
	return call[ranking.Steps](ctx, c, get("/v1/steps"))
}

// Status is how a hub stands among the others.
type Status struct {
	Cluster string    `json:"cluster"`
	Now     time.Time `json:"now"`
	EpochMs int64     `json:"epoch_ms"`
	Hub     string    `json:"hub"`
	Role    string    `json:"role"`
	Leader  string    `json:"leader"`
	Fresh   bool      `json:"fresh"`
	// Facts is higher at a hub whose ledger has come further.
	Facts uint64 `json:"facts"`
	// Damage names damage in the hub's ledger, if it has found any.
	Damage string `json:"damage"`
}

// Status returns how the hub stands.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return call[Status](ctx, c, get("/v1/status"))
}

// Photo returns the preview at a ranking's photo URL.
func (c *Client) Photo(ctx context.Context, p ranking.Photo) ([]byte, error) {
	return c.Get(ctx, p.URL)
}

// Watch calls fn with the latest ranking, and again whenever there is a newer
// one or its photos change. It returns the first error: fn's, the context's or
// the connection's.
func (c *Client) Watch(ctx context.Context, fn func(*ranking.Ranking) error) error {
	body, err := c.open(ctx, get("/v1/rankings/stream"))
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewReader(body)
	for isRanking := false; ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return fmt.Errorf("the stream from %s ended: %w", c.url, err)
		}
		if data, ok := bytes.CutPrefix(line, []byte("data: ")); ok && isRanking {
			var r ranking.Ranking
			if err := json.Unmarshal(data, &r); err != nil {
				return fmt.Errorf("reading the stream from %s: %w", c.url, err)
			}
			if err := fn(&r); err != nil {
				return err
			}
		}
		isRanking = string(line) == "event: ranking\n"
	}
}
