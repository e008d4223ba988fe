package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/fleet"
	"crest/internal/model/lifeline"
	"crest/internal/model/ranking"
)

// CreateToken makes a token, and returns it. The hubs keep only its hash.
func (c *Client) CreateToken(ctx context.Context, holder access.Holder, by, note string) (string, error) {
	body, err := json.Marshal(map[string]any{"name": holder.Name, "role": holder.Role, "districts": holder.Districts, "by": by, "note": note})
	if err != nil {
		return "", err
	}
	reply, err := call[struct{ Token string }](ctx, c, request{method: http.MethodPost, path: "/v1/tokens", body: body})
	if err != nil {
		return "", err
	}
	return reply.Token, nil
}

// Tokens lists every token, revoked ones too.
func (c *Client) Tokens(ctx context.Context) ([]access.Token, error) {
	reply, err := call[struct{ Tokens []access.Token }](ctx, c, get("/v1/tokens"))
	if err != nil {
		return nil, err
	}
	return reply.Tokens, nil
}

// RevokeToken ends the token with the given name.
func (c *Client) RevokeToken(ctx context.Context, name, by, note string) (*access.Token, error) {
	path := "/v1/tokens/" + url.PathEscape(name) + "?" + url.Values{"by": {by}, "note": {note}}.Encode()
	return insist[access.Token](ctx, c, request{method: http.MethodDelete, path: path})
}

// Member is a cloudlet that is in the fleet, or once was.
type Member struct {
	ledger.Member
	Location *ranking.Location `json:"location"`
	Mirrored bool              `json:"mirrored,omitempty"`
	// ReplacedKeys still sign bundles.
	ReplacedKeys []string `json:"replaced_keys,omitempty"`
	// Health is nil unless the leading hub has heard it.
	Health *struct {
		At              time.Time
		Version, Mirror string
		FreeMB          int64 `json:"disk_free_mb"`
		Errors          int
		Troubles        []string
		Position        *ranking.Location
	} `json:"health"`
}

// Amend changes a cloudlet's name, link or site.
func (c *Client) Amend(ctx context.Context, cloudlet string, a fleet.Amendment) (*Member, error) {
	body, err := json.Marshal(a)
	if err != nil {
		return nil, err
	}
	return insist[Member](ctx, c, request{method: http.MethodPost, path: "/v1/cloudlets/" + url.PathEscape(cloudlet) + "/settings", body: body})
}

// Examine asks a cloudlet, through the hubs, for its status and its recent errors.
func (c *Client) Examine(ctx context.Context, cloudlet string) (*lifeline.Examination, error) {
	return call[lifeline.Examination](ctx, c, get("/v1/cloudlets/"+url.PathEscape(cloudlet)+"/status"))
}

// Fleet lists every cloudlet, retired ones too.
func (c *Client) Fleet(ctx context.Context) ([]Member, error) {
	reply, err := call[struct{ Cloudlets []Member }](ctx, c, get("/v1/fleet"))
	if err != nil {
		return nil, err
	}
	return reply.Cloudlets, nil
}

// Welcome is all that an enrolled cloudlet needs beside its own key.
type Welcome struct {
	Cloudlet Member          `json:"cloudlet"`
	HubKeys  []string        `json:"hub_keys"`
	Dial     []string        `json:"dial"`
	Rules    json.RawMessage `json:"rules"`
	// Cluster is the cluster's ID, and Form where its cloudlets take reports, if the hub knows.
	Cluster string `json:"cluster"`
	Form    string `json:"form"`
	// ReleaseKey is the public half of the key that signs releases.
	ReleaseKey string `json:"release_key"`
}

// Enrol gives a cloudlet a key, and puts it in the fleet if it is not.
func (c *Client) Enrol(ctx context.Context, e fleet.Enrolment) (*Welcome, error) {
	body, err := json.Marshal(e)
	if err != nil {
		return nil, err
	}
	return insist[Welcome](ctx, c, request{method: http.MethodPost, path: "/v1/fleet", body: body})
}

// AcceptClock has the fleet's clock follow a jump of the hubs' wall clocks, and returns the jump.
func (c *Client) AcceptClock(ctx context.Context, by, note string) (time.Duration, error) {
	body, err := json.Marshal(map[string]string{"by": by, "note": note})
	if err != nil {
		return 0, err
	}
	reply, err := call[struct {
		StepMs int64 `json:"step_ms"`
	}](ctx, c, request{method: http.MethodPost, path: "/v1/clock/accept", body: body})
	if err != nil {
		return 0, err
	}
	return time.Duration(reply.StepMs) * time.Millisecond, nil
}

// Retire takes a cloudlet out of the fleet from an epoch on, or from the running one if that is 0.
func (c *Client) Retire(ctx context.Context, cloudlet string, fromEpoch int64, by, note string) (*Member, error) {
	return decide[Member](ctx, c, cloudlet, "retire", map[string]any{"by": by, "note": note, "from_epoch": fromEpoch})
}
