package swarm

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	oneWay = 300 * time.Millisecond
	loss   = 0.02
)

// gateway is a UDP socket that many cloudlets share, since a process may not have enough files for one each.
type gateway struct {
	*net.UDPConn
	// ports holds each cloudlet's newest, by the 15 bits of its key that every datagram names.
	ports sync.Map
}

func hintOf(key []byte) [2]byte { return [2]byte{key[0] | 0x80, key[1]} }

func (g *gateway) read() {
	for buf := make([]byte, 1500); ; {
		n, from, err := g.ReadFrom(buf)
		if err != nil {
			return
		}
		session := buf[1:]
		if buf[0] >= 0x80 {
			session = buf
		}
		if p, ok := g.ports.Load(hintOf(session)); ok {
			p.(*port).carry(buf[:n], func(data []byte) {
				select {
				case p.(*port).arrived <- packet{data, from}:
				default:
				}
			})
		}
	}
}

func (g *gateway) open(key ed25519.PublicKey, down *atomic.Bool) *port {
	p := &port{PacketConn: g, down: down, arrived: make(chan packet, 64), closed: make(chan struct{})}
	g.ports.Store(hintOf(key), p)
	return p
}

type packet struct {
	data []byte
	from net.Addr
}

// port is one cloudlet's socket, behind a link with delay and loss.
type port struct {
	net.PacketConn
	down    *atomic.Bool
	arrived chan packet
	closed  chan struct{}
}

func (p *port) carry(data []byte, deliver func([]byte)) {
	if !p.down.Load() && rand.Float64() >= loss {
		data = bytes.Clone(data)
		time.AfterFunc(oneWay, func() { deliver(data) })
	}
}

func (p *port) WriteTo(data []byte, to net.Addr) (int, error) {
	p.carry(data, func(data []byte) { _, _ = p.PacketConn.WriteTo(data, to) })
	return len(data), nil
}

func (p *port) ReadFrom(buf []byte) (int, net.Addr, error) {
	select {
	case got := <-p.arrived:
		return copy(buf, got.data), got.from, nil
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *port) Close() error {
	close(p.closed)
	return nil
}
