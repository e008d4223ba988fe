package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/link/budget"
	"crest/internal/link/lane"
	"crest/internal/link/share"
	"crest/internal/model/config"
)

// Leadership is the right to speak to the cloudlets, which one hub holds at a time.
type Leadership interface {
	budget.Shared
	// Leads reports whether no other hub can have taken over yet.
	Leads() bool
}

// HubOptions configure a Listener.
type HubOptions struct {
	// Addr is the address to listen on, by UDP and by TCP.
	Addr string
	// Socket, if set, takes the place of Addr, as on a simulated network. The Listener closes it.
	Socket net.PacketConn
	// Port, if set, takes the place of both, and outlasts the Listener.
	Port *Port
	// SharedTCP, if set, has the TCP port of Addr.
	SharedTCP *SharedTCP
	// KeyFile holds the hub's private key, and Dir its record of the budgets. CopyDir, if set, holds a copy of that.
	KeyFile, Dir, CopyDir string
	Epoch                 time.Duration
	Cloudlets             []config.Enrolled
	// OutKbps is the declared rate of the hub's own line, or zero.
	OutKbps float64
	// Now is the clock that cloudlets follow. It must not block.
	Now func() time.Time
	// OnClock, if set, is told of each packet's reading of that clock, which is zero in most. Cloudlets
	// that have kept the time tell it for as long as Now gives zero. It must not block.
	OnClock func(cloudlet string, theirs time.Time)
	// OnDate, if set, has each cloudlet asked for the date, which may be by its own wall clock.
	OnDate func(cloudlet string, theirs time.Time)
	// Leadership is set where several hubs take turns. It then keeps the budgets, in place of Dir.
	Leadership Leadership
	// Introduce, if set, returns what Port.Introduce gives for a challenge at any other hub, or nil.
	Introduce func(ctx context.Context, challenge []byte) []byte
	// Amending, if set, reports whether an operator has changed settings of a cloudlet that it has yet to take. It must not block.
	Amending func(cloudlet string) bool
	// LedBefore says that the cluster has spoken to cloudlets, so that Leadership lacks budgets only if it has lost them.
	LedBefore bool
	// Spare, if set, keeps a copy of them that outlasts a restore.
	Spare *budget.Spare
	// Revoked lists the cloudlets that get no reply, although they are enrolled.
	Revoked []string
	// Aside is set if the Port is one that Port.Aside has returned.
	Aside bool
}

// Listener is the hub's end of all its links.
type Listener struct {
	now        func() time.Time
	onDate     func(string, time.Time)
	onClock    func(string, time.Time)
	epoch      time.Duration
	leadership Leadership
	introduce  func(context.Context, []byte) []byte
	port       *Port
	aside      bool
	owned      []io.Closer // what ends with the Listener
	book       *budget.Book
	exit       *share.Exit
	outKbps    float64
	fleet      fleet
	moved      chan struct{} // signalled when a cloudlet has a new session or address
	clones     chan string
	successor  atomic.Pointer[keyHint]
	copies     copies
	checked    checkedLinks
	errands    chan func()
	amending   func(cloudlet string) bool
	background sync.WaitGroup
	ctx        context.Context
	stop       context.CancelCauseFunc
	close      func() error

	mu         sync.Mutex
	unaccepted []*Conn
	opened     chan struct{} // signalled while there are any
}

// Listen starts taking calls from the enrolled cloudlets.
func Listen(o HubOptions) (*Listener, error) {
	l := &Listener{
		now: o.Now, onClock: o.OnClock, onDate: o.OnDate, epoch: o.Epoch, leadership: o.Leadership, introduce: o.Introduce, amending: o.Amending, port: o.Port, aside: o.Aside,
		fleet:  fleet{byHint: map[keyHint]*member{}, byBrief: map[briefID][]*member{}, byID: map[string]*member{}},
		opened: make(chan struct{}, 1), moved: make(chan struct{}, 1), clones: make(chan string), errands: make(chan func(), errandQueue), exit: newExit(o.OutKbps), outKbps: o.OutKbps,
	}
	if o.Leadership != nil {
		l.exit.IsMuted = func() bool { return !o.Leadership.Leads() }
	}
	for _, e := range o.Cloudlets {
		if l.fleet.byID[e.ID] != nil {
			return nil, fmt.Errorf("cloudlet %s is enrolled twice; remove one entry", e.ID)
		}
		m, err := l.newMember(e)
		if err != nil {
			return nil, err
		}
		l.fleet.add(m)
	}
	// The port comes first: it keeps a second copy of the hub away from the book.
	if l.port == nil {
		var err error
		if l.port, err = openPort(o.Addr, o.Socket, o.KeyFile, nil); err != nil {
			return nil, err
		}
		l.owned = append(l.owned, l.port)
	}
	if err := l.openBook(o); err != nil {
		return nil, errors.Join(err, l.release())
	}
	for _, id := range o.Revoked {
		l.Revoke(id)
	}
	l.start(filepath.Join(o.Dir, sessionsFile), o.SharedTCP)
	return l, nil
}

// newExit returns a hub's queue, with the timer that serves it.
func newExit(kbps float64) (exit *share.Exit) {
	var serving sync.Mutex
	timer := time.AfterFunc(time.Hour, func() {
		serving.Lock()
		defer serving.Unlock()
		exit.Serve(time.Now)
	})
	timer.Stop()
	exit = share.NewExit(kbps*bytesPerKbit, func(at time.Time) { timer.Reset(time.Until(at)) })
	return exit
}

func (l *Listener) start(sessionsPath string, shared *SharedTCP) {
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	l.close = sync.OnceValue(l.shutDown)
	l.port.listener.Store(l)
	l.port.ListenTCP(shared)
	l.background.Go(l.runErrands)
	l.background.Go(func() {
		if l.aside { // Its cloudlets have dropped their links by the time that it starts again.
			return
		}
		for _, m := range l.fleet.all() {
			m.mu.Lock()
			m.speakFirst()
			m.mu.Unlock()
		}
		l.announceRestart(sessionsPath)
		l.recordSessions(sessionsPath)
	})
}

func (l *Listener) openBook(o HubOptions) (err error) {
	limits := make(map[string]budget.Limits, len(o.Cloudlets))
	for _, e := range o.Cloudlets {
		limits[e.ID] = l.limitsOf(e.Uplink)
	}
	if o.Leadership == nil {
		var copies []string
		if o.CopyDir != "" {
			copies = append(copies, filepath.Join(o.CopyDir, budgetFile))
		}
		l.book, err = budget.Open(filepath.Join(o.Dir, budgetFile), o.Epoch, limits, copies...)
	} else {
		l.book, err = budget.OpenShared(o.Leadership, o.Epoch, limits, o.LedBefore, o.Spare)
	}
	if err != nil {
		return err
	}
	for _, m := range l.fleet.all() {
		m.account = l.book.Account(m.id)
	}
	return nil
}

func (l *Listener) limitsOf(uplink config.Uplink) budget.Limits {
	if l.aside {
		return limitsOf(uplink).Aside()
	}
	return limitsOf(uplink).Leading()
}

func (l *Listener) release() (err error) {
	for _, c := range l.owned {
		err = errors.Join(err, c.Close())
	}
	return err
}

// Enrol starts taking calls from a cloudlet. If its ID is known with another key
// or uplink, its link is closed and begins afresh, with its budget as spent as it
// was. A revoked key stays revoked.
func (l *Listener) Enrol(e config.Enrolled) error {
	l.fleet.mu.Lock()
	defer l.fleet.mu.Unlock()
	old := l.fleet.byID[e.ID]
	if old != nil && old.enrolled == e {
		return nil
	}
	m, err := l.newMember(e)
	if err != nil {
		return err
	}
	if m.account, err = l.book.Add(e.ID, l.limitsOf(e.Uplink)); err != nil {
		return err
	}
	if old != nil {
		m.revoked.Store(old.revoked.Load() && old.key.Equal(m.key))
		old.shutOut(errReplaced)
		old.flow.Leave()
		l.fleet.remove(old)
		m.answerEarlierNotice(old)
	}
	l.fleet.add(m)
	return nil
}

// Usage returns what a cloudlet's link has carried, or zero if it is not enrolled.
func (l *Listener) Usage(id string) Usage {
	if m := l.fleet.named(id); m != nil {
		return m.usage(m.conn())
	}
	return Usage{}
}

// Pace returns what a cloudlet's link has measured of its delays, or zero if it is not enrolled.
func (l *Listener) Pace(id string) share.Pace {
	m, now := l.fleet.named(id), time.Now()
	if m == nil {
		return share.Pace{}
	}
	pace := m.flow.Pace(now)
	if conn := m.conn(); conn != nil && pace.RoundTrip >= lane.DistantFrom {
		pace.Stalled = conn.hasStalled(now)
	}
	return pace
}

func (l *Listener) receive(d datagram, from route) {
	if l.ctx.Err() != nil {
		return
	}
	if d.kind != kindBrief {
		if m := l.fleet.owner(d.session); m != nil {
			m.receive(d, from)
		}
		return
	}
	for _, m := range l.fleet.alike(d.session) {
		if m.receiveBrief(d, from) {
			return
		}
	}
}

// Silenced reports whether the budgets let the hub answer no cloudlet. None can link meanwhile, however well it is heard.
func (l *Listener) Silenced() bool { return l.book.Silenced() }

// MakeRoom counts bytes that other traffic sends over the hub's line.
func (l *Listener) MakeRoom(bytes int) { l.exit.Count(time.Now(), bytes) }

// WaitsForLine reports whether any packet but a photo's waits for the hub's line.
func (l *Listener) WaitsForLine() bool { return l.exit.IsAwaited(time.Now()) }

// Addr returns the address that the Listener is bound to.
func (l *Listener) Addr() net.Addr { return l.port.addr }

func (l *Listener) handOver(conn *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unaccepted = append(l.unaccepted, conn)
	signal(l.opened)
}

// nextConn returns nil if none waits.
func (l *Listener) nextConn() (conn *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unaccepted) > 0 {
		conn, l.unaccepted[0], l.unaccepted = l.unaccepted[0], nil, l.unaccepted[1:]
		signal(l.opened)
	}
	return conn
}

// Accept returns the next connection. By then any older Conn of that cloudlet has ended.
// A hub that has just begun to lead gets one at once for each cloudlet that has
// visited it, and may send on it before the Conn is Proven.
func (l *Listener) Accept(ctx context.Context) (*Conn, error) {
	for {
		select {
		case <-l.opened:
			if conn := l.nextConn().ifOpen(); conn != nil {
				return conn, nil
			}
		case <-l.ctx.Done():
			return nil, net.ErrClosed
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// OverBudget reports whether a budget is holding back ranking messages
// in either direction of a cloudlet's link.
func (l *Listener) OverBudget(id string) bool {
	m := l.fleet.named(id)
	if m == nil {
		return false
	}
	if m.daySpent() {
		return true
	}
	if conn := m.conn(); conn != nil {
		return conn.overBudget()
	}
	_, capped := m.account.Wait(budget.Ranking, maxDatagram)
	return capped
}

// Revoke closes a cloudlet's link, and ignores it from then on.
func (l *Listener) Revoke(id string) {
	if m := l.fleet.named(id); m != nil {
		m.shutOut(net.ErrClosed)
	}
}

// Close ends every connection and releases the socket.
func (l *Listener) Close() error { return l.close() }

func (l *Listener) shutDown() error {
	for _, m := range l.fleet.all() {
		m.shutOut(net.ErrClosed)
	}
	l.stop(net.ErrClosed)
	l.port.listener.CompareAndSwap(l, nil)
	l.background.Wait()
	return errors.Join(l.book.Close(), l.release())
}
