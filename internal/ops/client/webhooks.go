package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"crest/internal/hub/access"
)

// AddWebhook returns the new webhook, with its secret.
func (c *Client) AddWebhook(ctx context.Context, address string, holder access.Holder, by, note string) (*access.WebhookStatus, error) {
	body, err := json.Marshal(map[string]any{"url": address, "name": holder.Name, "role": holder.Role, "districts": holder.Districts, "by": by, "note": note})
	if err != nil {
		return nil, err
	}
	return call[access.WebhookStatus](ctx, c, request{method: http.MethodPost, path: "/v1/webhooks", body: body})
}

// Webhooks lists them, oldest first.
func (c *Client) Webhooks(ctx context.Context) ([]access.WebhookStatus, error) {
	reply, err := call[struct{ Webhooks []access.WebhookStatus }](ctx, c, get("/v1/webhooks"))
	if err != nil {
		return nil, err
	}
	return reply.Webhooks, nil
}

// RemoveWebhook ends the one with the given name.
func (c *Client) RemoveWebhook(ctx context.Context, name, by, note string) error {
	query := url.Values{"by": {by}, "note": {note}}
	_, err := insist[access.Token](ctx, c, request{method: http.MethodDelete, path: "/v1/webhooks/" + url.PathEscape(name) + "?" + query.Encode()})
	return err
}
