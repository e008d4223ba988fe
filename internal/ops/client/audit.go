package client

import (
	"context"
	"fmt"
	"net/url"

	"crest/internal/cloudlet/excerpt"
	"crest/internal/hub/ledger"
)

// Dossier returns that of a ranking. A zero asks for the latest epoch, or the newest revision.
func (c *Client) Dossier(ctx context.Context, epoch int64, revision int) (*ledger.Dossier, error) {
	return insist[ledger.Dossier](ctx, c, get(fmt.Sprintf("/v1/audit?epoch=%d&revision=%d", epoch, revision)))
}

// Excerpt fetches a piece of a cloudlet's log.
func (c *Client) Excerpt(ctx context.Context, cloudlet string, q excerpt.Question) (*excerpt.Piece, error) {
	return call[excerpt.Piece](ctx, c, get(fmt.Sprintf("/v1/cloudlets/%s/log?after=%d&through=%d&offset=%d", url.PathEscape(cloudlet), q.After, q.Through, q.Offset)))
}
