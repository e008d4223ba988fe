package link

import "context"

// messageCost is what a waiting message weighs beyond its bytes.
const messageCost = 64

// inbox holds the messages that a lane has delivered, under the Conn's lock.
type inbox struct {
	messages [][]byte
	// handler, if set, takes them. handling is true while a goroutine calls it, and after its last call.
	handler  func(msg []byte, err error)
	handling bool
}

// Receive returns the next message of the ranking lane. Those that arrived
// before the Conn ended are still returned, and then the cause.
func (c *Conn) Receive(ctx context.Context) ([]byte, error) {
	for {
		msg, err := c.take(ctx, rankingLane)
		if err == nil {
			msg, err = c.handRound.restore(ctx, c, msg)
		}
		if err != nil || c.divert == nil || !c.divert(msg) {
			return msg, err
		}
	}
}

// ReceiveDispatch is Receive for dispatches.
func (c *Conn) ReceiveDispatch(ctx context.Context) ([]byte, error) { return c.take(ctx, dispatchLane) }

// Handle takes the place of Receive at a hub. It has f called with all that Receive would return, one call
// at a time. A goroutine runs only while messages wait, so an idle link costs no stack.
func (c *Conn) Handle(f func(msg []byte, err error)) { c.handle(rankingLane, f) }

// HandleDispatches is Handle for dispatches.
func (c *Conn) HandleDispatches(f func(msg []byte, err error)) { c.handle(dispatchLane, f) }

func (c *Conn) handle(id laneID, f func([]byte, error)) {
	c.locked(func() {
		c.inboxes[id].handler = f
		c.startHandler(id)
	})
}

// put needs the lock.
func (c *Conn) put(id laneID, msg []byte) {
	c.inboxes[id].messages = append(c.inboxes[id].messages, msg)
	c.unread += len(msg) + messageCost
	c.startHandler(id)
}

// pop needs the lock, and a message.
func (c *Conn) pop(id laneID) []byte {
	in := &c.inboxes[id]
	msg := in.messages[0]
	in.messages[0], in.messages = nil, in.messages[1:]
	c.unread -= len(msg) + messageCost
	return msg
}

// startHandler needs the lock.
func (c *Conn) startHandler(id laneID) {
	if in := &c.inboxes[id]; in.handler != nil && !in.handling && (len(in.messages) > 0 || c.Err() != nil) {
		in.handling = true
		go c.runHandler(id)
	}
}

func (c *Conn) runHandler(id laneID) {
	in := &c.inboxes[id]
	c.mu.Lock()
	for len(in.messages) > 0 {
		msg := c.pop(id)
		c.mu.Unlock()
		in.handler(msg, nil)
		c.mu.Lock()
	}
	err := c.Err()
	in.handling = err != nil
	if c.mu.Unlock(); err != nil {
		in.handler(nil, err)
	}
}

func (c *Conn) take(ctx context.Context, id laneID) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(ctx, func() bool { return len(c.inboxes[id].messages) > 0 }); err != nil {
		return nil, err
	}
	return c.pop(id), nil
}

// await needs the lock. It waits until ready, and fails if the Conn or ctx ends first.
func (c *Conn) await(ctx context.Context, ready func() bool) error {
	if ready() {
		return nil
	}
	defer context.AfterFunc(ctx, func() { c.locked(c.changed.Broadcast) })()
	for !ready() {
		if err := c.Err(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		c.changed.Wait()
	}
	return nil
}
