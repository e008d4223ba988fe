package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/rules"
)

const (
	// tries and retryPause ride out a lost reply or a hub's restart.
	tries      = 3
	retryPause = time.Second
)

// Rule makes a ruling, and returns it as the hub recorded it.
func (c *Client) Rule(ctx context.Context, r rules.Ruling) (*rules.Ruling, error) {
	body, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return insist[rules.Ruling](ctx, c, request{method: http.MethodPost, path: "/v1/rulings", body: body, key: rand.Text()})
}

// insist is call for a request that is safe to send twice. It tries again when
// no reply comes or the hubs are between leaders.
func insist[T any](ctx context.Context, c *Client, r request) (*T, error) {
	for try := 1; ; try++ {
		reply, err := call[T](ctx, c, r)
		refusal, refused := errors.AsType[*Error](err)
		if err == nil || refused && refusal.Status != http.StatusServiceUnavailable || try == tries {
			return reply, err
		}
		if !sleep.For(ctx, retryPause) {
			return nil, err
		}
	}
}

// ListedRuling is a ruling, and whether it has been undone or has lapsed since.
type ListedRuling struct {
	rules.Ruling
	Undone bool `json:"undone"`
	Lapsed bool `json:"lapsed"`
}

// Rulings returns every ruling, oldest first.
func (c *Client) Rulings(ctx context.Context) ([]ListedRuling, error) {
	reply, err := call[struct{ Rulings []ListedRuling }](ctx, c, get("/v1/rulings"))
	if err != nil {
		return nil, err
	}
	return reply.Rulings, nil
}

// Document is an editable part of the rules.
type Document string

// The documents, by their paths.
const (
	RulesFile Document = "/v1/rules/file"
	Gazetteer Document = "/v1/rules/places"
	Districts Document = "/v1/rules/districts"
)

// Loaded names the rules that loading a document led to.
type Loaded struct {
	Version   string `json:"version"`
	FromEpoch int64  `json:"from_epoch"`
	// Changed is false if the hub had this document already.
	Changed bool `json:"changed"`
}

// Document returns the newest text of a document.
func (c *Client) Document(ctx context.Context, d Document) ([]byte, error) {
	return c.Get(ctx, string(d))
}

// Load replaces a document, from the running epoch on.
func (c *Client) Load(ctx context.Context, d Document, text []byte, by string, districtK int) (*Loaded, error) {
	query := url.Values{"by": {by}}
	if d == Districts {
		query.Set("k", strconv.Itoa(districtK))
	}
	return call[Loaded](ctx, c.patient(), request{method: http.MethodPut, path: string(d) + "?" + query.Encode(), body: text})
}

// Revoke shuts a cloudlet's key out for good. It returns who first did so, and when.
func (c *Client) Revoke(ctx context.Context, cloudlet, by, note string) (firstBy string, at time.Time, err error) {
	reply, err := decide[struct {
		By string
		At time.Time
	}](ctx, c, cloudlet, "revoke", map[string]any{"by": by, "note": note})
	if err != nil {
		return "", time.Time{}, err
	}
	return reply.By, reply.At, nil
}

// decide records an operator's decision about a cloudlet.
func decide[T any](ctx context.Context, c *Client, cloudlet, action string, decision map[string]any) (*T, error) {
	body, err := json.Marshal(decision)
	if err != nil {
		return nil, err
	}
	return call[T](ctx, c, request{method: http.MethodPost, path: "/v1/cloudlets/" + url.PathEscape(cloudlet) + "/" + action, body: body})
}

// AcceptLoss gives up a cloudlet's lost reports, so that it is counted again.
// It returns how far the cloudlet's log had been known to reach.
func (c *Client) AcceptLoss(ctx context.Context, cloudlet, by, note string) (cut uint64, err error) {
	known, err := call[struct{ Losses []struct{ Cloudlet string } }](ctx, c, request{method: http.MethodGet, path: "/v1/losses"})
	if err != nil {
		return 0, err
	}
	follows := 0 // A hub that is paused may carry the request out long after another has.
	for _, loss := range known.Losses {
		if loss.Cloudlet == cloudlet {
			follows++
		}
	}
	reply, err := decide[struct{ Cut uint64 }](ctx, c, cloudlet, "accept-loss", map[string]any{"by": by, "note": note, "follows": follows})
	if err != nil {
		return 0, err
	}
	return reply.Cut, nil
}
