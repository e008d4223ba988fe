package lan

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
)

// pretend is a machine whose first port has the default route. A port is "name network...".
func pretend(ports ...string) (m machine) {
	for _, text := range ports {
		words := strings.Fields(text)
		p := port{name: words[0], forPhones: !containerBridge.MatchString(words[0])}
		for _, network := range words[1:] {
			p.networks = append(p.networks, netip.MustParsePrefix(network))
		}
		m.ports = append(m.ports, p)
	}
	m.toward = func(to netip.Addr) string {
		for _, p := range m.ports {
			if within(p.networks, to) || p.name == "wifi" && netip.MustParsePrefix("10.20.0.0/16").Contains(to) {
				return p.name
			}
		}
		return m.ports[0].name
	}
	return m
}

func TestWhoIsLocal(t *testing.T) {
	hubs := []netip.Addr{netip.MustParseAddr("203.0.113.1")}
	for name, c := range map[string]struct {
		machine
		hubs           []netip.Addr
		local, foreign string
	}{
		"a mesh and a Wi-Fi": {pretend("mesh 10.1.0.7/16", "wifi 192.168.4.1/24 2001:db8:4::1/64"), hubs,
			"192.168.4.20 2001:db8:4::99 10.20.3.4 10.1.0.7", "10.1.0.8 10.2.0.1 100.64.0.9 198.51.100.7 2001:db8:5::1"},
		"one port, beside the terminal": {pretend("eth0 192.168.1.2/24 2001:db8:4::1/64", "docker0 172.17.0.1/16"), hubs,
			"192.168.1.20 2001:db8:4::99 10.2.0.1", "100.64.0.9 198.51.100.7"},
		"no hub found yet": {pretend("eth0 192.168.1.2/24"), nil, "192.168.1.20 10.2.0.1", "198.51.100.7 2001:db8:5::1"},
	} {
		for want, senders := range map[bool]string{true: c.local, false: c.foreign} {
			for sender := range strings.FieldsSeq(senders) {
				if isLocal(netip.MustParseAddr(sender), c.hubs, c.machine) != want {
					t.Errorf("%s: %s should be local: %t", name, sender, want)
				}
			}
		}
	}
}

func TestListedNetworksReplaceTheGuess(t *testing.T) {
	guard := New([]netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, []netip.Prefix{netip.MustParsePrefix("198.51.100.5/32")}, t.TempDir())
	handler := guard.Only(http.NotFoundHandler(), func(r *http.Request) bool { return r.URL.RawQuery == "operator" })
	for _, c := range []struct {
		from, target string
		status       int
	}{
		{"192.0.2.9", "/", 404}, {"[::ffff:192.0.2.9]", "/", 404}, {"198.51.100.5", "/", 404}, {"127.0.0.1", "/", 404},
		{"10.0.0.1", "/?operator", 404}, {"10.0.0.1", "/", 403}, {"10.0.0.1", "/v1/reports", 403},
	} {
		r, w := httptest.NewRequest(http.MethodPost, c.target, nil), httptest.NewRecorder()
		r.RemoteAddr = c.from + ":1"
		r.Header.Set("X-Forwarded-For", "192.0.2.9")
		if handler.ServeHTTP(w, r); w.Code != c.status || c.status == 403 && !strings.Contains(w.Body.String(), "own network") {
			t.Errorf("%+v got %d: %s", c, w.Code, w.Body)
		}
	}
	if got := guard.Refused(); got.Requests != 2 || got.Address != "10.0.0.1" {
		t.Errorf("the record is %+v", got)
	}
}
