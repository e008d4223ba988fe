package client

import (
	"context"
	"encoding/json"
	"net/http"

	"crest/internal/cloudlet/carrier"
	"crest/internal/model/homeward"
)

// Carry has a cloudlet that the hubs choose save some lines of an export. Sending them again saves none twice.
func (c *Client) Carry(ctx context.Context, lines []byte) (*carrier.Tally, error) {
	return insist[carrier.Tally](ctx, c.patient(), request{method: http.MethodPost, path: "/v1/bundles/reports", body: lines})
}

// Visit gives the hubs a bundle's decisions, and returns the return bundle.
func (c *Client) Visit(ctx context.Context, visit homeward.Visit) (*homeward.Signed[homeward.Question], error) {
	body, err := json.Marshal(visit)
	if err != nil {
		return nil, err
	}
	return insist[homeward.Signed[homeward.Question]](ctx, c.patient(), request{method: http.MethodPost, path: "/v1/bundles/news", body: body})
}
