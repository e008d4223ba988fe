package test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
)

func TestAMirrorTakesItsTokenUnderTLS(t *testing.T) {
	m := startMirrored(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, strings.Replace(m.mirror.URL, "http:", "https:", 1)+"/v1/status", nil)
	m.must(err)
	request.SetBasicAuth("", m.mirror.Token)
	reply, err := (&http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}).RoundTrip(request)
	m.must(err)
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		t.Errorf("it answers %s", reply.Status)
	}
}
