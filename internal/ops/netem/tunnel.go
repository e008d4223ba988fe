package netem

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Where an IPv4 header without options has its addresses, and where the ports of TCP and UDP follow.
const (
	plainIPv4                                  = 0x45
	sourceAt, destinationAt, destinationPortAt = 12, 16, 22
)

// tunnels numbers this process's devices.
var tunnels atomic.Uint32

// Tunnel is like a Bridge, but carries the kernel's own packets, so the hubs speak real TCP from end to end.
// It needs the right to make network devices, which a namespace of one's own gives.
//
// Each packet comes back with its addresses swapped, which keeps its checksums. So the hub that is called must listen on all addresses.
type Tunnel struct {
	device  *os.File
	address netip.AddrPort
	meter   meter
}

// NewTunnel starts a tunnel from the site behind one line to a port behind another.
func NewTunnel(from, to *Line, distance Distance, port uint16) (*Tunnel, error) {
	n := byte(tunnels.Add(1))
	near, far := netip.AddrFrom4([4]byte{198, 18, n, 1}), netip.AddrFrom4([4]byte{198, 18, n, 2}) // kept for benchmarks by RFC 2544
	device, err := openDevice(near, far)
	if err != nil {
		return nil, fmt.Errorf("carry real TCP between hubs: %w; it needs /dev/net/tun, and a network namespace", err)
	}
	t := &Tunnel{device: device, address: netip.AddrPortFrom(far, port)}
	shape := Shape{Delay: distance.Delay, Loss: distance.Loss}
	go t.relay(paths(from, NewLine(shape, shape, distance.Seed), to, &t.meter))
	return t, nil
}

// openDevice makes a device that has the address near, and takes the packets for far.
func openDevice(near, far netip.Addr) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	defer unix.Close(control)
	request, _ := unix.NewIfreq("crest%d") // the name is short enough
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	err = errors.Join(unix.IoctlIfreq(fd, unix.TUNSETIFF, request),
		request.SetInet4Addr(near.AsSlice()), unix.IoctlIfreq(control, unix.SIOCSIFADDR, request),
		request.SetInet4Addr(far.AsSlice()), unix.IoctlIfreq(control, unix.SIOCSIFDSTADDR, request))
	request.SetUint16(unix.IFF_UP)
	if err = errors.Join(err, unix.IoctlIfreq(control, unix.SIOCSIFFLAGS, request)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), request.Name()), nil
}

// Addr returns the address to dial in place of the other hub's.
func (t *Tunnel) Addr() string { return t.address.String() }

// Offered returns the IP bytes that were sent between two times, both ways.
func (t *Tunnel) Offered(from, to time.Time) int64 { return t.meter.between(from, to) }

// Reset does nothing, since real TCP recovers from a cut by itself.
func (t *Tunnel) Reset() {}

// Close removes the device. Offered still answers.
func (t *Tunnel) Close() error { return t.device.Close() }

func (t *Tunnel) relay(there, back path) {
	for buffer := make([]byte, maxDatagramBytes); ; {
		n, err := t.device.Read(buffer)
		if err != nil {
			return
		}
		if n < destinationPortAt+2 || buffer[0] != plainIPv4 {
			continue
		}
		data, way := bytes.Clone(buffer[:n]), back
		copy(data[sourceAt:], buffer[destinationAt:destinationAt+4])
		copy(data[destinationAt:], buffer[sourceAt:sourceAt+4])
		if binary.BigEndian.Uint16(data[destinationPortAt:]) == t.address.Port() {
			way = there
		}
		way.send(packet{ipBytes: n}, func() { _, _ = t.device.Write(data) }) // a failed write is one more lost packet
	}
}
