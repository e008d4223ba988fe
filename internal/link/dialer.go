package link

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
	"crest/internal/link/share"
	"crest/internal/model/config"
)

// redialPause bounds the random wait before a cloudlet replaces a link that has ended.
const redialPause = 200 * time.Millisecond

// CloudletOptions configure a Dialer.
type CloudletOptions struct {
	// Hubs are the only addresses that the cloudlet sends to, as host:port, unless it has Neighbours.
	Hubs       []string
	Neighbours *config.Neighbours
	// NeighbourSocket, if set, takes the place of their Listen, as on a simulated network.
	NeighbourSocket net.PacketConn
	// OpenSocket, if set, opens each UDP socket, as on a simulated network. TCP is then not tried.
	OpenSocket func() (net.PacketConn, error)
	// Lookup, if set, takes the place of DNS.
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)
	// KeyFile holds the cloudlet's private key. The record of the budget lies
	// beside it, or in Dir if nothing can be written there.
	KeyFile, Dir string
	HubKeys      []string
	Epoch        time.Duration
	Uplink       config.Uplink
	// MemoFile, if set, keeps the hubs' memo.
	MemoFile  string
	Following Following
	// OnClock is told that the hub's clock read hubTime at the local instant at,
	// give or take half of roundTrip. Calls never overlap.
	OnClock func(hubTime, at time.Time, roundTrip time.Duration)
	// Now, if set, gives the hub's time as the cloudlet has kept it, for a hub that has lost it. It must not block.
	Now func() (_ time.Time, known bool)
	// Aside makes it a link aside. Beside is then the Dialer whose budget it spends, or nil for a budget of its own, in Dir.
	Aside  bool
	Beside *Dialer
}

// Dialer is a cloudlet's end of its link. It has one Conn at a time.
type Dialer struct {
	line
	self    *identity
	hubKeys []ed25519.PublicKey
	// udp sends by ports, which is nil in a Dialer that uses those of the one beside it.
	udp   socket
	ports *ports
	names *names
	// neighbours is nil for a cloudlet that has none. hosts has a target for each.
	neighbours *neighbours
	// handRound is nil unless it also shares a terminal.
	handRound *handRound
	hosts     []*target
	tryTCP    bool
	book      *budget.Book
	memo      string
	troubles  troubles
	wake      chan struct{} // for the search
	linked    chan struct{} // for Dial
	ctx       context.Context
	stop      context.CancelCauseFunc
	close     func() error

	follower *follower
	// beside is as in the options, and aside is the last Dialer that had this one so.
	beside   *Dialer
	aside    atomic.Pointer[Dialer]
	downlink downlink

	// received counts what the hubs have sent, under a daily cap, in case they lose their record of it. Else it is nil.
	received *budget.Account

	now     func() (time.Time, bool)
	clockMu sync.Mutex
	onClock func(hubTime, at time.Time, roundTrip time.Duration)

	dialMu     sync.Mutex
	current    atomic.Pointer[Conn] // the latest, which may have ended
	dialingTCP atomic.Bool
	copies     atomic.Uint64 // counts the calls of CopyToSuccessor
	given      *Conn         // the last that Dial returned

	mu      sync.Mutex
	dialing bool
	targets []*target
	search  search
	// Until directTo the cloudlet visits as often as it may.
	directTo time.Time
	home     wayHome
	// successor is as the last leader has named it.
	successor keyHint
	// wasOverTCP says how the last link began.
	wasOverTCP bool
	// noticed is the session of the notices of a spent day, until a hub raises the cap.
	noticed *sessionID
}

// NewDialer prepares a link, and sends nothing to a hub yet.
func NewDialer(o CloudletOptions) (_ *Dialer, err error) {
	d := &Dialer{
		line: line{flow: share.AtCloudlet(o.Uplink.Terminal.Cloudlets), uplink: o.Uplink, epoch: o.Epoch}, memo: o.MemoFile, onClock: o.OnClock, now: o.Now,
		beside: o.Beside, tryTCP: o.OpenSocket == nil && o.Uplink.BudgetBytes >= leastTCPBudget,
		wake: make(chan struct{}, 1), linked: make(chan struct{}, 1),
	}
	d.follower = newFollower(&o)
	if err := d.check(o); err != nil {
		return nil, err
	}
	if d.names, err = newNames(o, &d.troubles); err != nil {
		return nil, err
	}
	if d.self, err = loadIdentity(o.KeyFile); err != nil {
		return nil, err
	}
	if d.self.aside = o.Aside; o.Aside {
		o.KeyFile, d.added = filepath.Join(o.Dir, "aside"), asideOverhead
	}
	d.downlink = downlink{openSpell(filepath.Join(o.Dir, "link-claimed"), d.claimedFor()), openSpell(filepath.Join(o.Dir, "linked-aside"), d.lentFor())}
	if d.beside != nil {
		d.account, d.received, d.downlink.claimed = d.beside.account, d.beside.received, d.beside.downlink.claimed
	} else if err := d.openBook(o); err != nil {
		return nil, err
	}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.close = sync.OnceValue(d.shutDown)
	if err := errors.Join(d.openPorts(o.OpenSocket), d.openNeighbours(o)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.setTargets()
	go d.names.run(d.ctx, d.setTargets)
	go d.runSearch()
	if o.Uplink.DailyBytes > 0 && !o.Aside {
		go d.watchDay()
	}
	return d, nil
}

// openBook keeps the budget beside the key and in the state folder, so that losing either does not refill it.
func (d *Dialer) openBook(o CloudletOptions) (err error) {
	const name, hubsName = "this cloudlet", "its hubs"
	limits := map[string]budget.Limits{name: limitsOf(o.Uplink)}
	if o.Uplink.DailyBytes > 0 {
		limits[hubsName] = limitsOf(o.Uplink)
	}
	record, inDir := strings.TrimSuffix(o.KeyFile, ".key")+budgetSuffix, filepath.Join(o.Dir, budgetFile)
	if lostDir := exists(record) && !exists(inDir); lostDir {
		d.downlink.claimed.keepFor(d.claimedFor())
	}
	d.book, err = budget.Open(record, o.Epoch, limits, inDir)
	if errors.As(err, new(*fs.PathError)) {
		slog.Warn("cannot keep the link budget beside the key, so losing the state folder would refill it", "error", err)
		d.book, err = budget.Open(inDir, o.Epoch, limits)
	}
	if err == nil {
		d.account, d.received = d.book.Account(name), d.book.Account(hubsName)
	}
	return err
}

func (d *Dialer) check(o CloudletOptions) (err error) {
	if len(o.Hubs) == 0 || len(o.HubKeys) == 0 {
		return errors.New("a cloudlet needs at least one hub address and one hub key; see --hubs and hub_keys")
	}
	if d.hubKeys, err = parseKeys(o.HubKeys); err != nil {
		return fmt.Errorf("hub_keys: %w", err)
	}
	return checkLink("this cloudlet", o.Uplink, o.Epoch)
}

// conn returns the open Conn, or nil.
func (d *Dialer) conn() *Conn { return d.current.Load().ifOpen() }

func (d *Dialer) receive(g datagram, from route) {
	if aside := d.aside.Load(); aside != nil && g.kind == kindAside {
		aside.receiveAside(g, from)
		return
	}
	d.account.Received(g.ipSize(from))
	conn := d.conn()
	switch ours := conn != nil && (g.session == conn.id || g.kind == kindBrief); {
	case g.kind == kindUnknown && ours:
		conn.locked(func() { conn.end.(*cloudletEnd).lost(conn) })
	case g.kind == kindInvite && ours:
		d.takeInvitation(conn, g, from)
	case g.kind == kindAlive && ours && conn.currentRoute().relayed() && d.isHub(from):
		d.heardAtHome(conn, from)
	case g.kind == kindCap:
		d.takeCap(g)
	case ours && conn.receive(g, from):
	case g.kind == kindBrief || g.kind == kindWelcome || g.kind == kindUnknown || g.kind == kindIntroduction:
		d.takeReply(g, from)
	}
}

// takeInvitation moves the link to the address that an invitation came from, if that is new and a hub's.
func (d *Dialer) takeInvitation(conn *Conn, g datagram, from route) {
	if heard := conn.LastHeard(); conn.receive(g, from) && conn.LastHeard().After(heard) && d.isHub(from) {
		conn.moveTo(from)
	}
}

// takeReply takes a hub's reply to a hello, or its first word in a standby session. Only a leader speaks.
func (d *Dialer) takeReply(g datagram, from route) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.targetOf(g.session)
	switch {
	case d.ctx.Err() != nil || d.takeCall(g, from):
	case t == nil && g.kind == kindUnknown:
		d.loseStandby(g.session, kindHello)
	case t == nil || t.route().relayed() != from.relayed():
	case g.kind == kindUnknown:
		if theirs := versionIn(g.body); theirs != version {
			d.troubles.report(otherVersion, "hub", t.name, "its_version", theirs, "our_version", version)
		}
	case !d.dialing && d.conn() == nil:
	case g.kind == kindIntroduction:
		d.takeIntroduction(t, g, from)
	case len(g.body) >= welcomeSize:
		d.takeWelcome(t, g, from, d.hubKeys)
	}
}

func (d *Dialer) takeWelcome(t *target, g datagram, from route, trusted []ed25519.PublicKey) {
	to := route{socket: from.socket, remote: t.addr}
	k, hubKey, err := t.hello.finish(g.body[:welcomeSize], trusted)
	if errors.Is(err, errStrangeHub) {
		d.troubles.report(err.Error(), "hub", t.name)
		d.challengeStranger(t, g, to)
	}
	// Only a hub that speaks first puts a packet behind its welcome.
	if _, _, spokeFirst := k.open(g.body[welcomeSize:]); err == nil && d.shouldMove(hubKey, spokeFirst) {
		d.link(t, g.session, k, hubKey, g, to)
	}
}

// shouldMove keeps a working link from being replaced through another address of its own hub.
func (d *Dialer) shouldMove(hubKey ed25519.PublicKey, hubSpokeFirst bool) bool {
	conn := d.conn()
	if conn == nil || hubSpokeFirst {
		return true
	}
	v := viewOf(conn)
	return v.doubted || !v.hubKey.Equal(hubKey)
}

// link replaces the Conn. A cloudlet that follows a new leader brings its last
// reading of the clock that all hubs share, so that it can speak at once.
func (d *Dialer) link(t *target, id sessionID, k *keys, hubKey ed25519.PublicKey, welcome datagram, to route) {
	var earlier, lent bool
	if d.beside != nil {
		if earlier, lent = d.beside.lend(); !lent {
			return
		}
	}
	var known clockSample
	if old := d.current.Load(); old != nil {
		if v := viewOf(old); !v.hubKey.Equal(hubKey) && time.Since(old.LastHeard()) < d.patience() {
			known = v.clock
		}
	}
	if old := d.current.Load(); old != nil && old.currentRoute().remote != to.remote {
		d.flow.Detoured()
	}
	e := newCloudletEnd(d, hubKey, known)
	conn := newConn(&d.line, id, t.name, e, k, to, known.roundTrip)
	t.hello = nil
	for _, other := range d.targets {
		if other.standby != nil && other.standby.hubKey.Equal(hubKey) {
			if now := time.Now(); now.Sub(other.standby.copiedAt) < provePatience && d.flow.Crowd(now).Fleet > 0 {
				conn.plainTo = now.Add(plainFor)
			}
			other.standby = nil
		}
	}
	d.tellReceived(conn)
	if d.self.aside {
		d.tellWindow(conn, earlier)
	}
	if conn.handRound = d.handRound; d.handRound != nil {
		_ = conn.lane(controlLane).Queue([]byte{controlNeighbours}, false) // the lane has room
	}
	if old := d.current.Swap(conn); old != nil {
		old.drop(errMoved)
	}
	if !conn.receive(welcome, to) {
		conn.locked(conn.pump)
	}
	go e.reportClock(conn)
	d.search, d.wasOverTCP = search{visitAt: time.Now().Add(firstVisit)}, to.overTCP()
	if d.home = (wayHome{nextAt: time.Now().Add(visitGap)}); !to.relayed() {
		d.names.linked(t.name, t.addr)
	}
	signal(d.linked)
	signal(d.wake)
}

func (d *Dialer) tellClock(c *Conn, s clockSample) {
	d.clockMu.Lock()
	defer d.clockMu.Unlock()
	if d.onClock != nil && c.Err() == nil {
		d.onClock(s.hubTime, s.at, s.roundTrip)
	}
}

// Dial closes the Conn that it last returned, and tries the hubs until one has accepted
// the cloudlet and OnClock has returned, now or before a change of leader. It
// fails only when ctx ends or the Dialer is closed. The Conn outlives ctx.
func (d *Dialer) Dial(ctx context.Context) (*Conn, error) {
	d.dialMu.Lock()
	defer d.dialMu.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.ctx, func() { cancel(net.ErrClosed) })()

	if d.given != nil {
		if d.given.Close(); d.conn() == nil {
			sleep.For(ctx, rand.N(redialPause))
		}
	}
	d.setDialing(true)
	defer d.setDialing(false)
	for ctx.Err() == nil && d.ctx.Err() == nil {
		var ready, ended <-chan struct{}
		conn := d.conn()
		if conn != nil {
			ready, ended = conn.end.(*cloudletEnd).ready, conn.Done()
		}
		select {
		case <-ready:
			if d.given = conn; d.memo != "" {
				d.keepMemo(conn)
			}
			return conn, nil
		case <-ended:
			signal(d.wake)
		case <-d.linked:
		case <-ctx.Done():
		}
	}
	if conn := d.conn(); conn != nil {
		conn.Close()
	}
	if d.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	return nil, ctx.Err()
}

func (d *Dialer) setDialing(on bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dialing = on
	signal(d.wake)
}

// Usage returns what the link has carried.
func (d *Dialer) Usage() Usage { return d.usage(d.conn()) }

// Close ends the connection and releases the sockets.
func (d *Dialer) Close() error { return d.close() }

func (d *Dialer) shutDown() error {
	d.mu.Lock()
	if conn := d.conn(); conn != nil {
		conn.Close()
	}
	d.stop(net.ErrClosed)
	d.mu.Unlock()
	d.clockMu.Lock() // a call of OnClock that is under way finishes first
	defer d.clockMu.Unlock()
	if d.beside != nil {
		d.beside.recall()
		return nil
	}
	d.downlink.claimed.close()
	d.downlink.lent.close()
	return errors.Join(d.book.Close(), d.ports.close(), d.neighbours.close())
}
