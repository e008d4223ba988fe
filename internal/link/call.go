package link

import (
	"context"
	"crypto/ed25519"
	"net"
	"time"

	"crest/internal/link/budget"
)

const (
	// slowFlight is a satellite's round trip, and a full datagram each way at 20 kbps.
	slowFlight = 1800 * time.Millisecond
	// flightSlack lets a hub work through a whole fleet's handshakes.
	flightSlack = 250 * time.Millisecond
	// The call is sent fewer times than the finish, which is smaller and has a live hub to go to.
	callTries   = 2
	finishTries = 4
	// With roomyBudget bytes an epoch, a cloudlet in a hurry sends each flight twice.
	roomyBudget = 30_000
)

func (d *Dialer) newSessionID() sessionID {
	return newSessionID(d.self.key.Public().(ed25519.PublicKey))
}

// call makes one attempt to connect to a hub. A cloudlet that follows a new
// leader brings its last reading of the clock that all hubs share. It is then in
// a hurry, since a ranking is waiting for it, and does not wait for another.
func (d *Dialer) call(ctx context.Context, hub string, known clockSample) (*Conn, error) {
	addr, err := net.ResolveUDPAddr("udp", hub)
	if err != nil {
		return nil, err
	}
	s := newSession(d.ctx, &d.line, d.newSessionID(), addr)
	d.current.Store(s)
	defer context.AfterFunc(ctx, func() { s.end(context.Cause(ctx)) })()

	r := newCloudletRole(d, known)
	go func() { s.end(d.sendFlights(s, r.greeted, known.roundTrip)) }()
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
	if known.roundTrip > 0 {
		go func() {
			select {
			case <-r.greeted:
				conn.prime()
			case <-conn.Done():
			}
		}()
		return conn, nil
	}
	select {
	case <-conn.ready:
		conn.prime()
		return conn, nil
	case <-conn.Done():
		return nil, conn.Err()
	}
}

// flightTimeout is how long to wait for the reply to a flight.
func (d *Dialer) flightTimeout(flight datagram, roundTrip time.Duration) time.Duration {
	if roundTrip == 0 {
		return slowFlight
	}
	airtime := time.Duration(2 * float64(len(flight.body)) / d.bytesPerSecond() * float64(time.Second))
	return roundTrip + airtime + flightSlack
}

// sendFlights sends the call until QUIC has a finish, and the finish until the
// hub has greeted us. It returns when the session should end. hurry is the link's
// round trip, if a ranking is waiting.
func (d *Dialer) sendFlights(s *session, greeted <-chan struct{}, hurry time.Duration) error {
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
			if hurry > 0 {
				tries++ // the hub has just answered a knock
			}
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
		if hurry > 0 && d.uplink.BudgetBytes >= roomyBudget {
			d.send(budget.Ranking, flight, s.address())
		}
		resend = time.After(d.flightTimeout(flight, hurry))
	}
}
