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
}

// Backup has complete save a backup of the hub's ledger, as backup.Complete does.
// It fetches nothing that an earlier one has, which may be nil.
func (c *Client) Backup(ctx context.Context, earlier *backup.Archive, rows bool, complete func(io.Reader) (ledger.Summary, error)) (Copied, error) {
	copied, err := c.patient().copyLedger(ctx, earlier, rows, complete)
	if err == nil {
		return copied, nil
	}
	// A hub can only break off a reply that it has begun.
	if status, _ := c.Status(ctx); status != nil && status.Damage != "" {
		err = errors.New(status.Damage)
	}
	return Copied{}, fmt.Errorf("no backup was made from %s: %w", c.url, err)
}

func (c *Client) copyLedger(ctx context.Context, earlier *backup.Archive, rows bool, complete func(io.Reader) (ledger.Summary, error)) (Copied, error) {
	wanted := backup.Request{Rows: rows}
	if earlier != nil {
		wanted.Has = earlier.Sound()
	}
	text, _ := json.Marshal(wanted) // hashes always encode
	body, err := c.open(ctx, request{method: http.MethodPost, path: "/v1/backup", body: text})
	if err != nil {
		return Copied{}, err
	}
	defer body.Close()
	unread := &io.LimitedReader{R: body, N: math.MaxInt64}
	found, err := complete(unread)
	return Copied{found, math.MaxInt64 - unread.N}, err
}
