package portal

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
)

func TestWhatIsLedToTheForm(t *testing.T) {
	for _, c := range []struct{ method, url, arrivesAt, proxiedFor, want string }{
		{"GET", "http://connectivitycheck.gstatic.com/generate_204", "192.168.4.1:8080", "", "http://192.168.4.1:8080/"},
		{"GET", "http://probe.example/generate_204_5f0c7a1e", "192.168.4.1:80", "", "http://192.168.4.1:80/"},
		{"GET", "http://probe.example/kindle-wifi/wifistub.html", "192.168.4.1:80", "", "http://192.168.4.1:80/"},
		{"HEAD", "http://captive.apple.com/hotspot-detect.html", "[fe80::1%wlan0]:80", "", "http://[fe80::1]:80/"},
		{"GET", "http://www.msftconnecttest.com/connecttest.txt", "127.0.0.1:8080", "192.168.4.9", "/"},
		{"GET", "http://shelter.example/?lang=es", "192.168.4.1:8080", "", ""},
		{"GET", "http://www.msftconnecttest.com/redirect", "10.203.0.1:8080", "", "http://10.203.0.1/"},
		{"GET", "http://news.example/storm", "10.203.0.1:8080", "", "http://10.203.0.1/"},
		{"GET", "http://10.203.0.1/", "10.203.0.1:8080", "", ""},
		{"GET", "http://10.203.0.1:8080/", "10.203.0.1:8080", "", ""},
		{"GET", "https://shelter.example/", "10.203.0.1:443", "", ""},
		{"POST", "http://news.example/", "10.203.0.1:8080", "", ""}, // A redirection would drop the report.
	} {
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.arrivesAt)))
		r, w, served := httptest.NewRequestWithContext(ctx, c.method, c.url, nil), httptest.NewRecorder(), false
		r.Header.Set("X-Forwarded-For", c.proxiedFor)
		Lead(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served = true })).ServeHTTP(w, r)
		if got := w.Header().Get("Location"); got != c.want || served != (c.want == "") {
			t.Errorf("%+v: led to %q, served in place: %t", c, got, served)
		}
	}
}
