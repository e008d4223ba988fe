package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"crest/internal/model/operation"
)

// Operations lists them, the running one last.
func (c *Client) Operations(ctx context.Context) ([]operation.Listed, error) {
	reply, err := call[struct{ Operations []operation.Listed }](ctx, c, get("/v1/operations"))
	if err != nil {
		return nil, err
	}
	return reply.Operations, nil
}

// StartOperation is safe to repeat.
func (c *Client) StartOperation(ctx context.Context, r operation.Request) (*operation.Listed, error) {
	body, _ := json.Marshal(r) // That type always encodes.
	return call[operation.Listed](ctx, c.patient(), request{method: http.MethodPost, path: "/v1/operations", body: body})
}

// PurgeOperation is safe to repeat.
func (c *Client) PurgeOperation(ctx context.Context, name, by string) (*operation.Listed, error) {
	body, _ := json.Marshal(map[string]string{"by": by}) // Strings always encode.
	return call[operation.Listed](ctx, c, request{method: http.MethodPost, path: "/v1/operations/" + url.PathEscape(name) + "/purge", body: body})
}
