package link

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"time"

	"crest/internal/link/budget"
)

const (
	// flightTimeout is a satellite's round trip, and a full datagram each way at 20 kbps.
	flightTimeout = 1800 * time.Millisecond
	// The call is sent fewer times than the finish, which is smaller and has a live hub to go to.
	callTries   = 2
	finishTries = 4
)

func (d *Dialer) newSessionID() sessionID {
	return newSessionID(d.self.key.Public().(ed25519.PublicKey))
}

// knocks is a search for a hub that can be reached.
type knocks struct {
	ids      []sessionID // one for each hub
	answered chan int
}

func (k *knocks) heard(hub int) {
	select {
	case k.answered <- hub:
	default:
	}
}

// knock tries the hubs in turn, and leaves d.hub at the first to answer.
func (d *Dialer) knock(ctx context.Context) error {
	k := &knocks{answered: make(chan int, 1)}
	for range d.hubs {
		k.ids = append(k.ids, d.newSessionID())
	}
	d.knocks.Store(k)
	defer d.knocks.Store(nil)
	for gap := 500 * time.Millisecond; ; d.hub = (d.hub + 1) % len(d.hubs) {
		if addr, err := net.ResolveUDPAddr("udp", d.hubs[d.hub]); err == nil {
			d.send(budget.Ranking, datagram{kind: kindKnock, session: k.ids[d.hub]}, addr)
		}
		select {
		case d.hub = <-k.answered:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(gap*3/4 + rand.N(gap/2)):
		}
		gap = min(gap*3/2, d.knockGap())
	}
}

// call makes one attempt to connect to a hub.
func (d *Dialer) call(ctx context.Context, hub string) (*Conn, error) {
	addr, err := net.ResolveUDPAddr("udp", hub)
	if err != nil {
		return nil, err
	}
	s := newSession(d.ctx, &d.line, d.newSessionID(), addr)
	d.current.Store(s)
	defer context.AfterFunc(ctx, func() { s.end(context.Cause(ctx)) })()

	r := newCloudletRole(d)
	go func() { s.end(d.sendFlights(s, r.greeted)) }()
	q, err := s.transport().Dial(s.ctx, fixedAddr{}, d.self.tlsConfig(d.hubKeys...), quicConfig())
	if err != nil {
		s.end(err)
		return nil, context.Cause(s.ctx)
	}
	conn, err := newConn(s, q, hub, r)
	if err != nil {
		s.end(err)
		return nil, err
	}
	go r.reportClock(conn)
	select {
	case <-conn.ready:
		conn.prime()
		return conn, nil
	case <-conn.Done():
		return nil, conn.Err()
	}
}

// sendFlights sends the call until QUIC has a finish, and the finish until the
// hub has greeted us. It returns when the session should end.
func (d *Dialer) sendFlights(s *session, greeted <-chan struct{}) error {
	var flight datagram
	var tries int
	var resend <-chan time.Time
	for {
		select {
		case <-s.ctx.Done():
			return nil
		case <-greeted:
			<-s.ctx.Done()
			return nil
		case <-resend:
		case <-s.shake.progress:
			opening, proof := s.shake.kept()
			flight, tries = datagram{kindCall, s.id, opening}.signed(d.self.key), callTries
			if proof != nil {
				// The Initial packet in front is only an acknowledgement and padding.
				flight, tries = datagram{kindQUIC, s.id, afterInitial(proof)}, finishTries
			}
		}
		if tries == 0 {
			return errSilent
		}
		tries--
		if err := d.sendWhenAble(s.ctx, budget.Ranking, flight, s.address()); err != nil {
			return err
		}
		resend = time.After(flightTimeout)
	}
}
