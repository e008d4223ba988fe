package checkup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"crest/internal/base/authority"
)

// Fetch returns the status of the node at a URL.
func Fetch[Status any](ctx context.Context, url, token string) (Status, error) {
	return fetchBy[Status](ctx, url, token, func(t *http.Transport) http.RoundTripper { return t })
}

func fetchBy[Status any](ctx context.Context, url, token string, way func(*http.Transport) http.RoundTripper) (status Status, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	req.Header.Set("Authorization", authority.Bearer(token))
	client := http.Client{Transport: way(&http.Transport{TLSClientConfig: authority.Trust(req.URL.Hostname(), token), DisableKeepAlives: true})}
	reply, err := client.Do(req)
	if err != nil {
		return status, fmt.Errorf("no answer at %s (%w); check that it is running", url, errors.Unwrap(err))
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(&status) == nil {
		return status, nil
	}
	var refusal struct{ Error string }
	_ = json.NewDecoder(reply.Body).Decode(&refusal) // Another program need not answer in JSON.
	return status, fmt.Errorf("%s answers %s: %s", url, reply.Status, cmp.Or(refusal.Error, "check that no other program has that address"))
}
