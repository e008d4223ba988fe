package client

import (
	"context"
	"encoding/json"
	"net/http"

	"crest/internal/model/config"
)

// Hubs lists the cluster's hubs.
func (c *Client) Hubs(ctx context.Context) (*config.Roster, error) {
	return call[config.Roster](ctx, c, get("/v1/hubs"))
}

// AddHub lets another hub join. A lone hub takes the others' connections at ownPeer from then on.
func (c *Client) AddHub(ctx context.Context, m config.Member, ownPeer string) (*config.Roster, error) {
	return c.changeHubs(ctx, map[string]any{"add": m, "own_peer": ownPeer})
}

// RemoveHub takes a hub out of the cluster for good.
func (c *Client) RemoveHub(ctx context.Context, id string, force bool) (*config.Roster, error) {
	return c.changeHubs(ctx, map[string]any{"remove": id, "force": force})
}

func (c *Client) changeHubs(ctx context.Context, change map[string]any) (*config.Roster, error) {
	body, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	return insist[config.Roster](ctx, c, request{method: http.MethodPost, path: "/v1/hubs", body: body})
}
