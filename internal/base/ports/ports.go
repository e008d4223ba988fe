// Package ports finds loopback ports for servers that listen later, or that stop and start again.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
)

const (
	// lowestPort is above the ports that browsers refuse to open.
	lowestPort  = 10240
	highestPort = 65535
)

// Free returns n loopback addresses that are free for TCP and UDP.
//
// They must still be free when the cluster starts, which may be much later. So
// they lie outside the range from which the kernel gives ports to outgoing
// connections, and each call starts where the user's last one stopped.
func Free(n int) ([]string, error) {
	ports := candidatePorts(n)
	cursor := lockCursor()
	defer cursor.unlock()
	first, _ := slices.BinarySearch(ports, cursor.read(ports[rand.IntN(len(ports))]))

	var addresses []string
	for _, port := range slices.Concat(ports[first:], ports[:first]) {
		if address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port)); IsFree(address) {
			addresses = append(addresses, address)
		}
		if len(addresses) == n {
			cursor.write(port + 1)
			return addresses, nil
		}
	}
	return nil, fmt.Errorf("the cluster needs %d free ports on 127.0.0.1, and there are %d; use a smaller fleet", n, len(addresses))
}

// candidatePorts lists, in order, the ports outside the ephemeral range, or all
// ports if that would leave too little room for n.
func candidatePorts(n int) []int {
	low, high := 32768, highestPort // covers the defaults of the systems without this file
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &low, &high)
	}
	var all, outside []int
	for port := lowestPort; port <= highestPort; port++ {
		all = append(all, port)
		if port < low || port > high {
			outside = append(outside, port)
		}
	}
	if len(outside) < max(2*n, 1000) {
		return all
	}
	return outside
}

// IsFree reports whether TCP and UDP can both listen at an address now.
func IsFree(address string) bool {
	tcp, err := net.Listen("tcp4", address)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp4", address)
	if err != nil {
		return false
	}
	return udp.Close() == nil
}

// portCursor is a locked file that holds the next port to give out. It is only
// a hint: where it cannot be kept, file is nil, its methods do nothing, and a
// random start makes collisions rare.
type portCursor struct{ file *os.File }

// cursorDir does not follow TMPDIR, since the ports are the machine's.
var cursorDir = "/tmp"

func lockCursor() portCursor {
	path := filepath.Join(cursorDir, fmt.Sprintf("crest-next-port-%d", os.Getuid()))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err == nil {
		_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	}
	return portCursor{file}
}

func (c portCursor) read(otherwise int) int {
	port := otherwise
	_, _ = fmt.Fscan(c.file, &port)
	return port
}

func (c portCursor) write(port int) {
	_, _ = c.file.WriteAt(fmt.Appendf(nil, "%d\n", port), 0)
}

func (c portCursor) unlock() {
	_ = c.file.Close()
}
