package lan

import (
	"net/netip"
	"testing"
)

func TestTheUplinkStaysShutWhileARouteOrTheWiFiIsDown(t *testing.T) {
	hubs, stranger, phone := []netip.Addr{netip.MustParseAddr("203.0.113.1")}, netip.MustParseAddr("10.1.0.8"), netip.MustParseAddr("192.168.4.20")
	whole := func() machine { return pretend("mesh 10.1.0.7/16", "wifi 192.168.4.1/24") }
	noRoute, noWiFi, tunnel := whole(), whole(), whole()
	noRoute.toward = func(to netip.Addr) string {
		return map[netip.Addr]string{stranger: "mesh", phone: "wifi"}[to]
	}
	noWiFi.ports[1].forPhones = false
	tunnel.ports = append(tunnel.ports, port{name: "wg0", tunnel: true})
	tunnel.toward = func(to netip.Addr) string {
		if to == hubs[0] {
			return "wg0"
		}
		return whole().toward(to)
	}
	check := func(when string, hubs []netip.Addr, m machine) {
		t.Helper()
		if isLocal(stranger, hubs, m) || !isLocal(phone, hubs, m) {
			t.Errorf("%s, the guard does not tell the stranger from the phone", when)
		}
	}
	dir := t.TempDir()
	known := recall(dir)
	check("at first", hubs, known.complete(hubs, whole()))
	check("without a route", hubs, known.complete(hubs, noRoute))
	check("without the Wi-Fi", hubs, known.complete(hubs, noWiFi))
	check("after a restart without a route", hubs, recall(dir).complete(hubs, noRoute))
	check("before a hub's name has an address", nil, whole())
	check("through a tunnel", hubs, tunnel)
}
