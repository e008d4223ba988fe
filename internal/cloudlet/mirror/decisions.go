package mirror

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/dial"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/outbox"
	"crest/internal/model/homeward"
)

// outboxProtocol has a connection of its own, so that decisions and reports never wait for each other.
// The cloudlet sends an outbox.Change, and gets a list of items, both as JSON. The mirror hangs up if it fails.
const outboxProtocol = "crest-outbox/1"

// owedPause is the longest between calls while a mirror that is up lacks a decision, which waits a second for it.
const owedPause = 200 * time.Millisecond

// KeepOutbox has the mirror hold what the hubs have yet to get, until ctx ends.
func (k *Keeper) KeepOutbox(ctx context.Context, box *outbox.Box) {
	k.outbox.Store(box)
	box.ExpectCopy(k.isLinked)
	isOwed := func() bool { return k.isLinked() && !box.AreAllMirrored() }
	seldom := rate.Sometimes{Interval: time.Minute}
	for pause := shortestPause; ctx.Err() == nil; pause = min(2*pause, longestPause) {
		if err := k.copyOutbox(ctx, box); isOwed() && ctx.Err() == nil { // A mirror that is out of reach is a trouble already.
			seldom.Do(func() { slog.Warn("the mirror does not get the staff's decisions", "error", err) })
		}
		for began := time.Now(); sleep.For(ctx, min(pause, owedPause)) && time.Since(began) < pause && !isOwed(); {
		}
	}
}

func (k *Keeper) isLinked() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.linked
}

// hasAllDecisions is true before KeepOutbox.
func (k *Keeper) hasAllDecisions() bool {
	box := k.outbox.Load()
	return box == nil || box.AreAllMirrored()
}

func (k *Keeper) copyOutbox(ctx context.Context, box *outbox.Box) error {
	config := k.tls.Clone()
	config.NextProtos = []string{outboxProtocol}
	conn, err := dial.TLS(ctx, k.address, config, dialPatience)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	answers := json.NewDecoder(conn)
	return box.CopyTo(ctx, func(c outbox.Change) (items []homeward.Item, _ error) {
		_ = conn.SetDeadline(time.Now().Add(stall)) // If the connection is closed, the write says so.
		err := say(conn, c)
		if err == nil {
			err = answers.Decode(&items)
		}
		return items, err
	})
}

// keepOutbox is the mirror's side. It opens the outbox only now, so that no fault of that keeps the mirror from starting.
func (s *Server) keepOutbox(conn net.Conn) {
	box, err := s.openOutbox()
	for changes, answers := json.NewDecoder(conn), json.NewEncoder(conn); err == nil; {
		var c outbox.Change
		var items []homeward.Item
		_ = conn.SetDeadline(time.Now().Add(stall)) // If the connection is closed, the read says so.
		if changes.Decode(&c) != nil {
			return
		}
		if items, err = box.Follow(c); err == nil && answers.Encode(items) != nil {
			return
		}
	}
	slog.Error("cannot keep a copy of the staff's decisions; check the disk", "error", err)
}

func (s *Server) openOutbox() (_ *outbox.Box, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.outbox == nil {
		s.outbox, err = outbox.Open(s.log.Dir())
	}
	return s.outbox, err
}
