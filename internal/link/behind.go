package link

import (
	"time"

	"golang.org/x/sys/unix"
)

// Behind returns how long the oldest thing may have waited that has reached the hub, and that the hub
// has yet to look at: a datagram in a socket, a hello in its queue, or a Conn that is not accepted. It grows while the hub lacks CPU.
func (l *Listener) Behind() (behind time.Duration) {
	behind = l.port.greeters.behind()
	for i := range l.port.unread {
		behind = max(behind, l.port.unread[i].Elapsed())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unaccepted) > 0 {
		behind = max(behind, time.Since(l.unaccepted[0].end.(*hubEnd).began))
	}
	return behind
}

// isEmpty reports whether a read would wait.
func (s hubSocket) isEmpty() bool {
	waiting := 0
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { waiting, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return waiting == 0
}
