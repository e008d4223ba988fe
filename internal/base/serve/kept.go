package serve

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// portsVariable hands ports on to the program that takes this one's place.
const portsVariable = "CREST_PORTS"

// Ports keeps each port that Listen opens for as long as the process lasts. While a node
// starts again, new connections then wait for it, and none is refused.
type Ports struct {
	mu     sync.Mutex
	byAddr map[string]*os.File
}

type portsKey struct{}

// KeepPorts returns a context in which Listen keeps its ports, and takes those that were handed on.
func KeepPorts(ctx context.Context) (context.Context, *Ports) {
	p, handed := &Ports{byAddr: map[string]*os.File{}}, map[string]int{}
	_ = json.Unmarshal([]byte(os.Getenv(portsVariable)), &handed) // Most starts are handed none.
	_ = os.Unsetenv(portsVariable)
	for addr, fd := range handed {
		unix.CloseOnExec(fd)
		p.byAddr[addr] = os.NewFile(uintptr(fd), addr)
	}
	return context.WithValue(ctx, portsKey{}, p), p
}

func (p *Ports) listen(ctx context.Context, addr string) (net.Listener, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byAddr[addr] == nil {
		first, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		defer first.Close()
		if p.byAddr[addr], err = first.(*net.TCPListener).File(); err != nil {
			return nil, err
		}
	}
	return net.FileListener(p.byAddr[addr])
}

// HandOn lets the ports outlast an exec, and returns the variable that the new program must be given.
func (p *Ports) HandOn() (variable string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	handed := map[string]uintptr{}
	for addr, file := range p.byAddr {
		handed[addr] = file.Fd()
		_, failure := unix.FcntlInt(handed[addr], unix.F_SETFD, 0)
		err = errors.Join(err, failure)
	}
	text, failure := json.Marshal(handed)
	return portsVariable + "=" + string(text), cmp.Or(err, failure)
}
