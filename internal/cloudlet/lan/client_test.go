package lan

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestATokenLeavesTheMachineOnlyUnderTLS(t *testing.T) {
	plain, impostor := httptest.NewServer(http.NotFoundHandler()), httptest.NewTLSServer(http.NotFoundHandler())
	defer plain.Close()
	defer impostor.Close()
	knowing := func(token string) *httptest.Server {
		s := httptest.NewUnstartedServer(http.NotFoundHandler())
		s.TLS = ServerTLS(nil, token)
		s.StartTLS()
		t.Cleanup(s.Close)
		return s
	}
	sealed := knowing("secret")
	for _, c := range []struct {
		url, token, dials string
		server            *httptest.Server
		answered          bool
	}{
		{"http://cloudlet.test:8217", "secret", "cloudlet.test:8217", sealed, true},
		{"http://cloudlet.test", "secret", "cloudlet.test:80", sealed, true},
		{"http://cloudlet.test:8217", "secret", "cloudlet.test:8217", plain, false},
		{"http://cloudlet.test:8217", "secret", "cloudlet.test:8217", impostor, false},
		{"http://cloudlet.test:8217", "secret", "cloudlet.test:8217", knowing("another"), false},
		{"https://cloudlet.test", "secret", "cloudlet.test:443", sealed, false},
		{"http://cloudlet.test:8217", "", "cloudlet.test:8217", plain, true},
		{"http://127.0.0.1:8217", "secret", "127.0.0.1:8217", plain, true},
	} {
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != c.dials {
				t.Errorf("%s dials %s", c.url, address)
			}
			return new(net.Dialer).DialContext(ctx, network, c.server.Listener.Addr().String())
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, c.url, nil)
		if c.token != "" {
			request.SetBasicAuth("", c.token)
		}
		reply, err := Discreet(&http.Transport{DialContext: dial, DisableKeepAlives: true}).RoundTrip(request)
		if err == nil {
			reply.Body.Close()
		}
		if answered := err == nil && reply.StatusCode == http.StatusNotFound; answered != c.answered {
			t.Errorf("%s with the token %q, at %s: answered is %v, with %v", c.url, c.token, c.server.URL, answered, err)
		}
	}
}
