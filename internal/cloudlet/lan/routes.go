package lan

import (
	"net"
	"net/netip"
	"regexp"
	"slices"
)

// machine is what the verdicts rest on.
type machine struct {
	ports []port
	// toward names the port that packets to an address leave by, if any.
	toward func(netip.Addr) string
}

// port is a network interface.
type port struct {
	name     string
	networks []netip.Prefix
	// forPhones means that it is up, has an address, and is no tunnel or container's bridge.
	forPhones bool
}

// isLocal admits a neighbour, or a private address behind a router, on any port but
// the uplink. A machine with no other port has its phones beside its satellite
// terminal, so there the uplink is no exception.
func isLocal(sender netip.Addr, hubs []netip.Addr, m machine) bool {
	uplinks := map[string]bool{}
	for _, hub := range hubs {
		if way := m.toward(hub); way != "" {
			uplinks[way] = true
		}
	}
	way := m.toward(sender)
	neighbour, hasLAN := false, false
	for _, p := range m.ports {
		if slices.ContainsFunc(p.networks, func(n netip.Prefix) bool { return n.Addr() == sender.WithZone("") }) {
			return true // the machine itself
		}
		neighbour = neighbour || p.name == way && within(p.networks, sender)
		hasLAN = hasLAN || p.forPhones && !uplinks[p.name]
	}
	return (neighbour || sender.IsPrivate()) && (!uplinks[way] || !hasLAN)
}

var containerBridge = regexp.MustCompile(`^(docker|virbr|lx[cd]br|podman|cni|flannel|br-[0-9a-f]{12}$)`)

// thisMachine asks the kernel. If that will not say, only private addresses are local.
func thisMachine() (m machine) {
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		p := port{name: i.Name}
		usable := i.Flags&(net.FlagRunning|net.FlagLoopback|net.FlagPointToPoint) == net.FlagRunning && !containerBridge.MatchString(i.Name)
		addresses, _ := i.Addrs()
		for _, a := range addresses {
			if network, err := netip.ParsePrefix(a.String()); err == nil {
				p.networks = append(p.networks, network)
				p.forPhones = p.forPhones || usable && network.Addr().IsGlobalUnicast() && !network.IsSingleIP()
			}
		}
		m.ports = append(m.ports, p)
	}
	m.toward = func(to netip.Addr) string {
		if to.Zone() != "" {
			return to.Zone()
		}
		// Connecting a UDP socket looks up the route, and sends nothing.
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, 9)))
		if err != nil {
			return ""
		}
		defer conn.Close()
		from := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
		for _, p := range m.ports {
			if slices.ContainsFunc(p.networks, func(n netip.Prefix) bool { return n.Addr() == from }) {
				return p.name
			}
		}
		return ""
	}
	return m
}
