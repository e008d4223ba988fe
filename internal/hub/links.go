package hub

import (
	"context"
	"sync"

	"crest/internal/link"
)

// links brings what happens on every cloudlet's link into one queue.
type links struct {
	listener *link.Listener
	events   chan linkEvent
}

// linkEvent is a link opening, a message on it, or its end, in that order.
type linkEvent struct {
	conn          *link.Conn
	opened, ended bool
	message       []byte
}

// queuedEvents holds a whole fleet's pushes while the hub is computing.
const queuedEvents = 4096

func newLinks(listener *link.Listener) *links {
	return &links{listener: listener, events: make(chan linkEvent, queuedEvents)}
}

// accept takes calls until ctx ends, and shows each to connected as well.
func (l *links) accept(ctx context.Context, connected func(*link.Conn)) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	for {
		conn, err := l.listener.Accept(ctx)
		if err != nil {
			if ctx.Err() != nil {
				err = nil
			}
			return err
		}
		connected(conn)
		l.post(ctx, linkEvent{conn: conn, opened: true})
		readers.Go(func() { l.read(ctx, conn) })
	}
}

func (l *links) read(ctx context.Context, conn *link.Conn) {
	for {
		message, err := conn.Receive(ctx)
		l.post(ctx, linkEvent{conn: conn, message: message, ended: err != nil})
		if err != nil {
			return
		}
	}
}

func (l *links) post(ctx context.Context, event linkEvent) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}
