package link

import (
	"log/slog"
	"sync"
	"time"
)

// overdueAfter is how long a hub may owe an answer before the link no longer counts as working.
const overdueAfter = 5 * time.Second

// State is how a cloudlet's link stands.
type State struct {
	// Up means that a connection is open, and Overdue that the hub has stopped answering on it.
	Up, Overdue bool
	OverTCP     bool
	// Via is the address of the neighbour that the link goes through, if any.
	Via string
	// LastHeard is zero until a hub has been reached.
	LastHeard time.Time
	// Trouble is the latest failure, if there was one in the last few minutes.
	Trouble string
}

// State describes the link.
func (d *Dialer) State() State {
	s := State{Trouble: d.troubles.latest()}
	if conn := d.current.Load(); conn != nil {
		v := viewOf(conn)
		s.Up, s.LastHeard = conn.Err() == nil, conn.LastHeard()
		s.Overdue = s.Up && (v.unknown || v.overdue())
		s.OverTCP = s.Up && v.route.overTCP()
		if s.Up && v.route.relayed() {
			s.Via = v.route.remote.String()
		}
	}
	return s
}

// troubles logs each kind of failure at most once in complaintGap, and remembers the latest.
type troubles struct {
	mu       sync.Mutex
	loggedAt map[string]time.Time
	last     string
	lastAt   time.Time
}

func (t *troubles) report(what string, details ...any) {
	t.log(what, details...)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last, t.lastAt = what, time.Now()
}

// log is report without the remembering, for what names no cause and must not hide one.
func (t *troubles) log(what string, details ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.loggedAt[what]) < complaintGap {
		return
	}
	if t.loggedAt == nil {
		t.loggedAt = map[string]time.Time{}
	}
	t.loggedAt[what] = time.Now()
	slog.Warn(what, details...)
}

func (t *troubles) latest() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.lastAt) > 3*complaintGap {
		return ""
	}
	return t.last
}
