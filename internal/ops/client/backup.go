package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"

	"crest/internal/hub/backup"
	"crest/internal/hub/ledger"
)

// Copied sums up a backup, and counts the bytes of it that came from the hub.
type Copied struct {
	ledger.Summary
	Fetched int64
	// Fresh means that it has all that was confirmed before it began.
	Fresh bool
}

// ErrBehind means that a hub which was fresh a moment ago did not catch up with the leader. Another may have.
var ErrBehind = errors.New("the hub did not catch up with the leader; try again, or name the other hubs too")

// Backup has complete save a backup of the hub's ledger, as backup.Complete does. complete is also given
// wanted.After if the ledger has passed through that, and else nothing.
func (c *Client) Backup(ctx context.Context, wanted backup.Request, complete func(io.Reader, ledger.Lineage) (ledger.Summary, error)) (Copied, error) {
	copied, err := c.patient().copyLedger(ctx, wanted, complete)
	if err == nil {
		return copied, nil
	}
	// A hub can only break off a reply that it has begun.
	if status, _ := c.Status(ctx); status != nil && status.Damage != "" && !errors.Is(err, ErrBehind) {
		err = errors.New(status.Damage)
	}
	return Copied{}, fmt.Errorf("no backup was made from %s: %w", c.url, err)
}

func (c *Client) copyLedger(ctx context.Context, wanted backup.Request, complete func(io.Reader, ledger.Lineage) (ledger.Summary, error)) (Copied, error) {
	before, _ := c.Status(ctx)      // The backup meets any error that matters.
	text, _ := json.Marshal(wanted) // hashes always encode
	resp, err := c.do(ctx, request{method: http.MethodPost, path: "/v1/backup", body: text})
	if err != nil {
		return Copied{}, err
	}
	defer resp.Body.Close()
	fresh := resp.Header.Get("Crest-Fresh") == "true"
	if hadALeader := before != nil && before.Fresh; hadALeader && !fresh {
		return Copied{}, ErrBehind
	}
	var passed ledger.Lineage
	if resp.Header.Get(backup.ContinuesHeader) == "true" {
		passed = wanted.After
	}
	unread := &io.LimitedReader{R: resp.Body, N: math.MaxInt64}
	found, err := complete(unread, passed)
	return Copied{found, math.MaxInt64 - unread.N, fresh}, err
}
