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
	// lastUplinks stand in while no hub has a route.
	lastUplinks []string
}

// port is a network interface.
type port struct {
	name     string
	networks []netip.Prefix
	// forPhones means that it is up, has an address, and is no tunnel or container's bridge.
	forPhones bool
	tunnel    bool
}

// faraway is an address that only a default route leads to. Nothing is sent to it.
var faraway = []netip.Addr{netip.MustParseAddr("192.0.2.255"), netip.MustParseAddr("2001:db8::ffff")}

// waysTo names the ports that lead to some addresses, sorted. A tunnel is taken to run along the default route.
func (m machine) waysTo(addresses []netip.Addr) (ways []string) {
	for _, a := range addresses {
		ways = append(ways, m.toward(a))
	}
	if slices.ContainsFunc(m.ports, func(p port) bool { return p.tunnel && slices.Contains(ways, p.name) }) {
		for _, a := range faraway {
			ways = append(ways, m.toward(a))
		}
	}
	slices.Sort(ways)
	return slices.DeleteFunc(slices.Compact(ways), func(way string) bool { return way == "" })
}

func (m machine) uplinks(hubs []netip.Addr) []string {
	if ways := m.waysTo(hubs); len(ways) > 0 {
		return ways
	}
	if len(m.lastUplinks) > 0 {
		return m.lastUplinks
	}
	return m.waysTo(faraway)
}

// isLocal admits a neighbour, or a private address behind a router, on any port but
// the uplink. A machine with no other port has its phones beside its satellite
// terminal, so there the uplink is no exception.
func isLocal(sender netip.Addr, hubs []netip.Addr, m machine) bool {
	uplinks, way := m.uplinks(hubs), m.toward(sender)
	neighbour, hasLAN := false, false
	for _, p := range m.ports {
		if slices.ContainsFunc(p.networks, func(n netip.Prefix) bool { return n.Addr() == sender.WithZone("") }) {
			return true // the machine itself
		}
		neighbour = neighbour || p.name == way && within(p.networks, sender)
		hasLAN = hasLAN || p.forPhones && !slices.Contains(uplinks, p.name)
	}
	return (neighbour || sender.IsPrivate()) && (!slices.Contains(uplinks, way) || !hasLAN)
}

var containerBridge = regexp.MustCompile(`^(docker|virbr|lx[cd]br|podman|cni|flannel|br-[0-9a-f]{12}$)`)

// thisMachine asks the kernel. If that will not say, only private addresses are local.
func thisMachine() (m machine) {
	interfaces, _ := net.Interfaces()
	for _, i := range interfaces {
		p := port{name: i.Name, tunnel: i.Flags&net.FlagPointToPoint != 0}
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
