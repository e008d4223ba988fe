package lan

import (
	"cmp"
	"crypto/tls"
	"net"
	"net/http"
)

// Discreet returns a transport for calling cloudlets. What would take a token to another machine in the clear goes under TLS,
// to the same port. A cloudlet's own certificate proves nothing, so that stops listeners and no impostor. An https address is verified as ever.
func Discreet(plain *http.Transport) http.RoundTripper {
	sealed := plain.Clone()
	sealed.TLSClientConfig = &tls.Config{InsecureSkipVerify: true}
	return discreet{plain, sealed}
}

type discreet struct{ plain, sealed *http.Transport }

func (d discreet) RoundTrip(r *http.Request) (*http.Response, error) {
	host := r.URL.Hostname()
	staysHere := host == "localhost" || net.ParseIP(host).IsLoopback()
	if r.URL.Scheme != "http" || r.Header.Get("Authorization") == "" || staysHere {
		return d.plain.RoundTrip(r)
	}
	r = r.Clone(r.Context())
	r.URL.Scheme, r.URL.Host = "https", net.JoinHostPort(host, cmp.Or(r.URL.Port(), "80"))
	return d.sealed.RoundTrip(r)
}

func (d discreet) CloseIdleConnections() {
	d.plain.CloseIdleConnections()
	d.sealed.CloseIdleConnections()
}
