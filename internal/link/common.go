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
// cloudlet. The first few get it whole. The others get its hash, and fetch it from their neighbours (handround.go), or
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
	// wholeCopies cross each terminal, so that one lost packet or dead cloudlet holds up no other.
	wholeCopies = 2
	// A hub counts on those copies for copiesLast. Both ends keep keptCommon parts.
	copiesLast = 10 * time.Second
	keptCommon = 64
	// A cloudlet that has had to ask the hub for mostMisses parts in a row gets them whole for missPause.
	mostMisses = 2
	missPause  = time.Hour
)

type commonKey [sha256.Size]byte

// copies counts those that a hub has lately sent across each terminal.
type copies struct {
	mu    sync.Mutex
	since time.Time
	sent  map[crossing]int
}

type crossing struct {
	terminal string
	part     commonKey
}

// enough reports whether a terminal has had its copies, and else counts one more.
func (c *copies) enough(x crossing) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.since) > copiesLast {
		c.since, c.sent = time.Now(), map[crossing]int{}
	}
	c.sent[x]++
	return c.sent[x] > wholeCopies
}

// withheld is what a hub has left a cloudlet to fetch, under the Conn's lock.
type withheld struct {
	// from is when the hub may begin to. It is zero for a cloudlet that has not said that it has neighbours.
	from time.Time
	// parts are the latest, oldest first.
	parts []withheldPart
}

type withheldPart struct {
	key    commonKey
	data   []byte
	missed bool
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
	if time.Now().Before(from) || !e.member.hub.copies.enough(crossing{c.uplink.Terminal.ID, key}) {
		w.Byte(commonWhole)
		w.Bytes(before)
		w.Bytes(part)
	} else {
		w.Byte(commonHash)
		w.Bytes(before)
		w.Bytes(key[:])
		w.Len(len(part))
		c.locked(func() {
			e.withheld.parts = append(last(e.withheld.parts, keptCommon-1), withheldPart{key: key, data: part})
		})
	}
	return c.queue(rankingLane, append(w, after...), urgent)
}

func last[T any](s []T, n int) []T { return s[max(len(s)-n, 0):] }

// supply sends a part that the cloudlet's neighbours did not have.
func (w *withheld) supply(c *Conn, key []byte) error {
	i := slices.IndexFunc(w.parts, func(p withheldPart) bool { return bytes.Equal(p.key[:], key) && !p.missed })
	if i < 0 {
		return wire.ErrMalformed
	}
	w.parts[i].missed = true
	if run := last(w.parts[:i+1], mostMisses); len(run) == mostMisses && !slices.ContainsFunc(run, func(p withheldPart) bool { return !p.missed }) {
		w.from = time.Now().Add(missPause)
	}
	return c.lane(controlLane).Queue(append([]byte{controlCommon}, w.parts[i].data...), false)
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
