package netem

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

// Gate stands at a hub's address, and takes the packets of links on other machines across the hub's Line.
// Like a NAT, it gives each sender a socket of its own toward the hub.
type Gate struct {
	line     *Line
	front    *net.UDPConn
	hub      *net.UDPAddr
	relaying sync.WaitGroup
}

// gateBufferBytes holds a burst from a thousand links, as far as the kernel allows.
const gateBufferBytes = 8 << 20

// NewGate listens at one address, for a hub that listens at another.
func NewGate(listen, hub string, line *Line) (*Gate, error) {
	front, errFront := net.ResolveUDPAddr("udp4", listen)
	back, errBack := net.ResolveUDPAddr("udp4", hub)
	g, err := &Gate{line: line, hub: back}, errors.Join(errFront, errBack)
	if err == nil {
		g.front, err = net.ListenUDP("udp4", front)
	}
	if err != nil {
		return nil, fmt.Errorf("emulate a hub's line: %w", err)
	}
	_ = g.front.SetReadBuffer(gateBufferBytes) // a smaller one only loses more
	g.relaying.Go(g.relayUp)
	return g, nil
}

// Addr returns the address that it listens at.
func (g *Gate) Addr() string { return g.front.LocalAddr().String() }

// Close stops the gate, and loses what is on its way.
func (g *Gate) Close() error {
	defer g.relaying.Wait()
	return g.front.Close()
}

func (g *Gate) relayUp() {
	backs := map[netip.AddrPort]*net.UDPConn{}
	eachDatagram(g.front, func(data []byte, from netip.AddrPort) {
		back := backs[from]
		if back == nil {
			var err error
			if back, err = net.DialUDP("udp4", nil, g.hub); err != nil {
				return // one more lost packet, like a failed write
			}
			backs[from] = back
			down := g.line.before(Down, func(data []byte, _ time.Time) { _, _ = g.front.WriteToUDPAddrPort(data, from) })
			g.relaying.Go(func() { eachDatagram(back, func(data []byte, _ netip.AddrPort) { down(data, time.Now()) }) })
		}
		g.line.before(Up, func(data []byte, _ time.Time) { _, _ = back.Write(data) })(data, time.Now())
	})
	for _, back := range backs {
		_ = back.Close() // it was open
	}
}

// eachDatagram returns when the socket is closed.
func eachDatagram(socket *net.UDPConn, take func(data []byte, from netip.AddrPort)) {
	for buffer := make([]byte, 2*fullPacketBytes); ; {
		n, from, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			take(bytes.Clone(buffer[:n]), from)
		}
	}
}
