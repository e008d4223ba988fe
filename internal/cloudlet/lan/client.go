package lan

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
)

// Discreet returns a transport for calling cloudlets. What would take a token to another machine in the clear goes under TLS,
// to the same port. The node must first prove that it knows the token. An https address is verified as ever.
func Discreet(plain *http.Transport) http.RoundTripper { return &discreet{plain: plain} }

type discreet struct {
	plain *http.Transport
	// sealed has a transport for each token, so that no connection carries another than it has proved.
	sealed sync.Map
}

func (d *discreet) RoundTrip(r *http.Request) (*http.Response, error) {
	host := r.URL.Hostname()
	staysHere := host == "localhost" || net.ParseIP(host).IsLoopback()
	if r.URL.Scheme != "http" || r.Header.Get("Authorization") == "" || staysHere {
		return d.plain.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.URL.Scheme, r.URL.Host = "https", net.JoinHostPort(host, cmp.Or(r.URL.Port(), "80"))
	reply, err := d.sealedFor(tokenOf(r)).RoundTrip(r)
	if errors.Is(err, errImpostor) { // Callers retry a failure, but not a refusal.
		refusal, _ := json.Marshal(map[string]string{"error": errImpostor.Error()}) // It always encodes.
		return &http.Response{StatusCode: http.StatusUnauthorized, Status: "401 Unauthorized", Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(refusal)), Request: r}, nil
	}
	return reply, err
}

func tokenOf(r *http.Request) string {
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (d *discreet) sealedFor(token string) *http.Transport {
	sealed, known := d.sealed.Load(token)
	if !known {
		made := d.plain.Clone()
		made.TLSClientConfig = demandingProof(token)
		sealed, _ = d.sealed.LoadOrStore(token, made)
	}
	return sealed.(*http.Transport)
}

func (d *discreet) CloseIdleConnections() {
	d.plain.CloseIdleConnections()
	for _, sealed := range d.sealed.Range {
		sealed.(*http.Transport).CloseIdleConnections()
	}
}
