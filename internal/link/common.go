package link

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"crest/internal/base/wire"
	"crest/internal/link/lane"
)

// A part that many messages have in common, such as a change to the catalog, need not cross a terminal for each
// cloudlet. One, its carrier, gets it whole. The others get its hash, and fetch it from their neighbours (handround.go), or
// else from the hub. So a neighbour cannot forge it. These messages share memoPrefix:
//
//	commonWhole  the message before the part, and the part, each after its length; the rest
//	commonHash   the message before the part, after its length; the part's hash, likewise; its size; the rest
const (
	commonWhole = 'C'
	commonHash  = 'c'
)

const (
	// leastCommon is the smallest part that is worth the time that neighbours take.
	leastCommon = 200
	// A hub counts on a copy for copiesLast. Both ends keep keptCommon parts.
	copiesLast = 10 * time.Second
	keptCommon = 64
	// A cloudlet that has had to ask the hub for mostMisses parts in a row gets them whole for missPause.
	mostMisses = 2
	missPause  = time.Hour
)

type commonKey [sha256.Size]byte

// copies are those that a hub has lately sent across each terminal.
type copies struct {
	// mu comes before any Conn's lock, and guards the carriers too.
	mu    sync.Mutex
	since time.Time
	sent  map[crossing]*carrier
}

type crossing struct {
	terminal string
	part     commonKey
}

// carrier is the link that takes a part across a terminal. It has done so when one of its lanes has delivered so many bytes.
type carrier struct {
	conn    *Conn
	lane    laneID
	through int64
	since   time.Time
	// patience grows with the part, and so with the cost of a needless copy.
	patience time.Duration
}

func (c *copies) carrierOf(x crossing) *carrier {
	if time.Since(c.since) > copiesLast {
		c.since, c.sent = time.Now(), map[crossing]*carrier{}
	}
	if c.sent[x] == nil {
		c.sent[x] = &carrier{}
	}
	return c.sent[x]
}

// progress reports whether the part has crossed, and else whether its carrier has failed.
func (k *carrier) progress() (crossed, failed bool) {
	if k.conn.ifOpen() == nil {
		return false, true
	}
	c := k.conn
	c.locked(func() {
		l := c.lanes[k.lane]
		// One timeout shows little behind a deep queue, unless the link has yet to answer at all.
		silent := l.Retrying() && (!c.lastHeard.After(k.since) || time.Since(c.lastHeard) > copiesLast)
		crossed = l.Delivered() >= k.through
		failed = !crossed && (silent && time.Since(k.since) > k.patience || c.held)
	})
	return crossed, failed
}

// send makes a link the carrier, unless another has not failed.
func (k *carrier) send(c *Conn, id laneID, msg []byte, urgent bool) error {
	err := c.queue(id, msg, urgent)
	if _, failed := k.progress(); failed && err == nil {
		c.locked(func() {
			*k = carrier{c, id, c.lanes[id].Queued(), time.Now(), c.pacer.least + airtime(len(msg)/2, c.bytesPerSecond())}
		})
	}
	return err
}

// withheld is what a hub has left a cloudlet to fetch, under the Conn's lock.
type withheld struct {
	// from is when the hub may begin to. It is zero for a cloudlet that has not said that it has neighbours.
	from time.Time
	// parts are the latest, oldest first.
	parts []*withheldPart
}

type withheldPart struct {
	key     commonKey
	data    []byte
	carrier *carrier
	// sought is set by the first request after the part has crossed, and missed once the hub has sent it again.
	sought, missed bool
}

// HandsRound reports, at a hub, whether SendCommon may leave a part to the cloudlet's neighbours.
func (c *Conn) HandsRound() (hands bool) {
	e := c.end.(*hubEnd)
	c.locked(func() { hands = !e.withheld.from.IsZero() && !time.Now().Before(e.withheld.from) })
	return hands
}

// SendCommon is Send, or SendUrgent, at a hub, for a message of which a part is about to go to other cloudlets too. The part may be empty, and must not change.
func (c *Conn) SendCommon(msg, part []byte, urgent bool) error {
	e := c.end.(*hubEnd)
	var from time.Time
	c.locked(func() { from = e.withheld.from })
	if from.IsZero() || len(part) < leastCommon {
		return c.queue(rankingLane, msg, urgent)
	}
	before, after, found := bytes.Cut(msg, part)
	if !found {
		return c.queue(rankingLane, msg, urgent)
	}
	w, key := wire.Writer(memoPrefix), commonKey(sha256.Sum256(part))
	copies := &e.member.hub.copies
	copies.mu.Lock()
	defer copies.mu.Unlock()
	carrier := copies.carrierOf(crossing{c.uplink.Terminal.ID, key})
	if _, failed := carrier.progress(); failed || time.Now().Before(from) {
		w.Byte(commonWhole)
		w.Bytes(before)
		w.Bytes(part)
		return carrier.send(c, rankingLane, append(w, after...), urgent)
	}
	w.Byte(commonHash)
	w.Bytes(before)
	w.Bytes(key[:])
	w.Len(len(part))
	c.locked(func() {
		e.withheld.parts = append(last(e.withheld.parts, keptCommon-1), &withheldPart{key: key, data: part, carrier: carrier})
	})
	return c.queue(rankingLane, append(w, after...), urgent)
}

func last[T any](s []T, n int) []T { return s[max(len(s)-n, 0):] }

// takeRequest takes a cloudlet's word that its neighbours lack a part. It repeats that until it has the part.
func (e *hubEnd) takeRequest(c *Conn, key []byte) error {
	// A part may have been withheld twice.
	named := slices.DeleteFunc(slices.Clone(e.withheld.parts), func(p *withheldPart) bool { return !bytes.Equal(p.key[:], key) })
	if len(named) == 0 {
		return wire.ErrMalformed
	}
	go e.supply(c, named[len(named)-1])
	return nil
}

// supply sends the part if its carrier has failed, or the neighbours have had time to hand it round.
func (e *hubEnd) supply(c *Conn, p *withheldPart) {
	e.member.hub.copies.mu.Lock()
	defer e.member.hub.copies.mu.Unlock()
	crossed, failed := p.carrier.progress()
	if due := failed || p.sought; p.missed || !due {
		p.sought = crossed
		return
	}
	p.missed = true
	c.locked(func() {
		w := &e.withheld
		run := last(w.parts[:slices.Index(w.parts, p)+1], mostMisses)
		if len(run) == mostMisses && !slices.ContainsFunc(run, func(p *withheldPart) bool { return !p.missed || !p.sought }) {
			w.from = time.Now().Add(missPause)
		}
	})
	_ = p.carrier.send(c, controlLane, append([]byte{controlCommon}, p.data...), true) // fails only if the Conn has ended
}

// restore returns the message that one from the hub stands for, which is mostly itself.
func (r *handRound) restore(ctx context.Context, c *Conn, msg []byte) ([]byte, error) {
	kind, content := ParseMemo(msg)
	if r == nil || kind != commonWhole && kind != commonHash {
		return msg, nil
	}
	m, err := parseCommon(kind, content)
	if err == nil && kind == commonHash {
		m.part, err = r.fetch(ctx, c, m.key, m.size)
	}
	if err != nil {
		c.closeFor(err) // the message has been taken, and no later one may pass it
		return nil, err
	}
	r.keep(m.part)
	return slices.Concat(m.before, m.part, m.after), nil
}

type commonMessage struct {
	before, part, after []byte
	key                 commonKey
	size                int
}

func parseCommon(kind byte, content []byte) (m commonMessage, _ error) {
	in := wire.NewReader(content)
	if m.before, m.part = in.Bytes(), in.Bytes(); kind == commonHash {
		copy(m.key[:], m.part)
		m.size = int(in.UintUpTo(lane.MaxMessage))
	}
	m.after = in.Rest()
	return m, in.End()
}
