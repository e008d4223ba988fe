package client

import (
	"context"
	"encoding/json"
	"net/http"

	"crest/internal/base/sealed"
	"crest/internal/hub/rollout"
)

// SendProgram gives the hub a program for the next upgrade.
func (c *Client) SendProgram(ctx context.Context, program []byte) (*sealed.File, error) {
	return insist[sealed.File](ctx, c.patient(), request{method: http.MethodPost, path: "/v1/upgrade/programs", body: program})
}

// OrderUpgrade begins, hurries or cancels an upgrade.
func (c *Client) OrderUpgrade(ctx context.Context, order rollout.Order) (*rollout.Progress, error) {
	body, err := json.Marshal(order)
	if err != nil {
		return nil, err
	}
	return insist[rollout.Progress](ctx, c.patient(), request{method: http.MethodPost, path: "/v1/upgrade", body: body})
}

// Upgrade returns how the newest upgrade stands.
func (c *Client) Upgrade(ctx context.Context) (*rollout.Progress, error) {
	return call[rollout.Progress](ctx, c, get("/v1/upgrade"))
}
