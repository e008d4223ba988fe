package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
	"crest/internal/model/config"
)

// CloudletOptions configure a Dialer.
type CloudletOptions struct {
	// Hubs are the only UDP addresses that the cloudlet sends to.
	Hubs []string
	// Socket, if set, takes the place of a new UDP socket, as on a simulated network. The Dialer closes it.
	Socket net.PacketConn
	// KeyFile holds the cloudlet's private key. The record of the budget lies
	// beside it, or in Dir if nothing can be written there.
	KeyFile, Dir string
	HubKeys      []string
	Epoch        time.Duration
	Uplink       config.Uplink
	// MemoFile, if set, keeps the hubs' memo.
	MemoFile string
	// OnClock is told that the hub's clock read hubTime at the local instant at,
	// give or take half of roundTrip. Calls never overlap.
	OnClock func(hubTime, at time.Time, roundTrip time.Duration)
}

// Dialer is a cloudlet's end of its link. It has one Conn at a time.
type Dialer struct {
	line
	self    *identity
	hubs    []string
	hubKeys []ed25519.PublicKey
	book    *budget.Book
	memo    string
	ctx     context.Context
	stop    context.CancelCauseFunc
	close   func() error

	clockMu sync.Mutex
	onClock func(hubTime, at time.Time, roundTrip time.Duration)

	dialMu  sync.Mutex
	current atomic.Pointer[Conn]
	search  atomic.Pointer[search]

	complaints rate.Sometimes
}

// NewDialer prepares a link, and sends nothing yet.
func NewDialer(o CloudletOptions) (*Dialer, error) {
	d := &Dialer{line: line{uplink: o.Uplink, epoch: o.Epoch}, hubs: o.Hubs, memo: o.MemoFile, onClock: o.OnClock}
	d.complaints.Interval = complaintGap
	err := d.check(o)
	if err != nil {
		return nil, err
	}
	if d.self, err = loadIdentity(o.KeyFile); err != nil {
		return nil, err
	}
	if d.socket, err = openSocket(o.Socket, ":0"); err != nil {
		return nil, err
	}
	if err := d.openBook(o); err != nil {
		return nil, errors.Join(err, d.socket.Close())
	}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.close = sync.OnceValue(d.shutDown)
	go readDatagrams(d.socket, d.route)
	if o.Uplink.DailyBytes > 0 {
		go d.watchDay()
	}
	return d, nil
}

// openBook keeps the budget beside the key, so that emptying or rolling back
// the state folder does not refill it.
func (d *Dialer) openBook(o CloudletOptions) (err error) {
	const name = "this cloudlet"
	limits := map[string]budget.Limits{name: limitsOf(o.Uplink)}
	d.book, err = budget.Open(strings.TrimSuffix(o.KeyFile, ".key")+budgetSuffix, o.Epoch, limits)
	if errors.As(err, new(*fs.PathError)) {
		slog.Warn("cannot keep the link budget beside the key, so losing the state folder would refill it", "error", err)
		d.book, err = budget.Open(filepath.Join(o.Dir, budgetFile), o.Epoch, limits)
	}
	if err == nil {
		d.account = d.book.Account(name)
	}
	return err
}

func (d *Dialer) check(o CloudletOptions) error {
	if len(o.Hubs) == 0 || len(o.HubKeys) == 0 {
		return errors.New("a cloudlet needs at least one hub address and one hub key; see --hubs and hub_keys")
	}
	for _, hub := range o.Hubs {
		if _, _, err := net.SplitHostPort(hub); err != nil {
			return fmt.Errorf("%w; give each hub as host:port", err)
		}
	}
	for _, text := range o.HubKeys {
		key, err := config.ParsePublicKey(text)
		if err != nil {
			return fmt.Errorf("hub_keys: %w", err)
		}
		d.hubKeys = append(d.hubKeys, key)
	}
	return checkLink("this cloudlet", o.Uplink, o.Epoch)
}

func (d *Dialer) route(g datagram, from net.Addr) {
	d.account.Received(g.ipSize(from))
	conn, search := d.current.Load(), d.search.Load()
	ours := conn != nil && (g.session == conn.s.id || g.kind == kindBrief)
	switch {
	case ours && g.kind == kindOffer:
		// The offer that was taken up is only repeated, by a hub that has yet to get the call.
		taken := conn.role.(*cloudletRole).offer
		if o, ok := d.readOffer(g, taken.hub); ok && !bytes.Equal(o.share, taken.share) {
			conn.s.end(&hubReset{o})
		}
	case ours:
		conn.receive(g, from)
	case search != nil && g.kind == kindOffer && slices.Contains(search.ids, g.session):
		if o, ok := d.readOffer(g, slices.Index(search.ids, g.session)); ok {
			select {
			case search.offers <- o:
			default:
			}
		}
	}
}

// readOffer reports whether an offer can be taken up, and logs why one cannot.
func (d *Dialer) readOffer(g datagram, hub int) (offer, bool) {
	signer := slices.IndexFunc(d.hubKeys, g.signedBy)
	if signer < 0 {
		d.complaints.Do(func() { slog.Warn("a hub answers with a key that is not in hub_keys", "hub", d.hubs[hub]) })
		return offer{}, false
	}
	body := g.body[ed25519.SignatureSize:]
	if theirs := versionIn(body); theirs != version {
		d.complaints.Do(func() { slog.Error(otherVersion, "hub", d.hubs[hub], "its_version", theirs, "our_version", version) })
		return offer{}, false
	}
	return offer{hub, d.hubKeys[signer], bytes.Clone(body[1:])}, true
}

// Dial closes any earlier Conn and tries the hubs until one has accepted the
// cloudlet and OnClock has returned, now or before a change of leader. It
// fails only when ctx ends or the Dialer is closed. The Conn outlives ctx.
func (d *Dialer) Dial(ctx context.Context) (*Conn, error) {
	d.dialMu.Lock()
	defer d.dialMu.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.ctx, func() { cancel(net.ErrClosed) })()

	for last, failures := d.hangUp(), 0; ; failures++ {
		conn, err := d.attempt(ctx, last, failures)
		if err == nil {
			if d.memo != "" {
				conn.keepMemo(d.memo)
			}
			return conn, nil
		}
		if err := cmp.Or(context.Cause(d.ctx), ctx.Err()); err != nil {
			return nil, err
		}
		slog.Info("cannot connect; check that the hub is up and has this cloudlet's key", "error", err)
		last = err
	}
}

// attempt makes one call. last is why the Conn before it ended, which may hold an offer.
func (d *Dialer) attempt(ctx context.Context, last error, failures int) (*Conn, error) {
	if moved, ok := errors.AsType[*leaderMoved](last); ok {
		return d.call(ctx, moved.offer, moved.clock)
	}
	if last != nil {
		pause := min(200*time.Millisecond<<min(failures, 8), d.keepAlive())
		if !sleep.For(ctx, rand.N(pause)) {
			return nil, context.Cause(ctx)
		}
	}
	if reset, ok := errors.AsType[*hubReset](last); ok {
		return d.call(ctx, reset.offer, clockSample{})
	}
	o, err := d.find(ctx)
	if err != nil {
		return nil, err
	}
	return d.call(ctx, o, clockSample{})
}

// hangUp ends the latest Conn, and returns why it ended, or nil if there was none.
func (d *Dialer) hangUp() error {
	conn := d.current.Load()
	if conn == nil {
		return nil
	}
	conn.Close()
	return conn.Err()
}

// Usage returns what the link has carried.
func (d *Dialer) Usage() Usage { return d.usage(d.current.Load()) }

// Close ends the connection and releases the socket.
func (d *Dialer) Close() error { return d.close() }

func (d *Dialer) shutDown() error {
	_ = d.hangUp()
	d.stop(net.ErrClosed)
	d.clockMu.Lock() // a call of OnClock that is under way finishes first
	defer d.clockMu.Unlock()
	return errors.Join(d.book.Close(), d.socket.Close())
}
