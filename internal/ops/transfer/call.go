package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/lan"
	"crest/internal/ops/importer"
)

const (
	// A request may take requestTime, and a second more for each slowestBytesPerSecond.
	requestTime           = 30 * time.Second
	slowestBytesPerSecond = 2000
	retryPause            = 250 * time.Millisecond
	maxAnswerBytes        = 4 << 20
)

// direct goes through no proxy, since a cloudlet is on this machine or its network.
var direct = &http.Client{Transport: lan.Discreet(&http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: requestTime})}

// refusal is a cloudlet's answer other than 200.
type refusal struct {
	status int
	Cause  string `json:"error"`
}

func (r *refusal) Error() string {
	return cmp.Or(r.Cause, "it does not answer as a cloudlet does; check the address, and that it runs this release")
}

func exchange(ctx context.Context, method, url, token string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := direct.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	refused := &refusal{status: response.StatusCode}
	if refused.status != http.StatusNotFound {
		_ = json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(refused) // Without a cause it is no cloudlet.
	}
	return nil, refused
}

// put sends a body, and decodes the answer.
func put(ctx context.Context, to importer.Cloudlet, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTime+time.Duration(len(body)/slowestBytesPerSecond)*time.Second)
	defer cancel()
	response, err := exchange(ctx, http.MethodPut, to.URL+path, to.Token, body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
}

// keepTrying gives up at once if the request itself was refused.
func keepTrying(ctx context.Context, patience time.Duration, try func() error) error {
	for deadline := time.Now().Add(patience); ; {
		err := try()
		refused, answered := errors.AsType[*refusal](err)
		mayPass := err != nil && (!answered || refused.status == http.StatusServiceUnavailable)
		if !mayPass || time.Now().After(deadline) || !sleep.For(ctx, retryPause) {
			return err
		}
	}
}
