package sms

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"crest/internal/base/sleep"
)

// Kannel's bearerbox keeps a text on its disk until a box acknowledges it. Kannel's own smsbox does that at once, and then
// retries from memory. So the cloudlet takes the smsbox's place, and acknowledges a text only once it is saved.

// mostUnsaved is more texts than a bearerbox sends ahead of their acknowledgements.
const mostUnsaved = 1000

// bearerbox is the way to one. It is safe for concurrent use.
type bearerbox struct {
	address, number string
	// conn is nil while there is no connection.
	conn atomic.Pointer[net.Conn]
	// outcomes has a channel for each text that awaits the bearerbox's word, by its ID.
	outcomes sync.Map
}

// serveBox takes texts until ctx ends.
func (d *Desk) serveBox(ctx context.Context) {
	complaints := rate.Sometimes{Interval: time.Minute}
	for awake := true; awake; awake = sleep.For(ctx, firstRetry) {
		if err := d.serveBoxOnce(ctx); ctx.Err() == nil {
			complaints.Do(func() { slog.Warn("no texts can come from Kannel's bearerbox", "address", d.box.address, "error", err) })
		}
	}
}

func (d *Desk) serveBoxOnce(ctx context.Context) error {
	conn, err := (&net.Dialer{Timeout: sendPatience}).DialContext(ctx, "tcp", d.box.address)
	if err != nil {
		return err
	}
	both, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	d.box.conn.Store(&conn)
	defer d.box.conn.Store(nil)
	texts := make(chan boxMessage, mostUnsaved)
	both.Go(func() error { return d.box.listen(ctx, conn, texts) })
	both.Go(func() (err error) {
		for err = d.box.write(boxMessage{sort: boxAdmin, numbers: map[string]int32{"#command": identifyCommand}}); err == nil; {
			select {
			case text := <-texts:
				err = d.takeFromBox(ctx, text)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return err
	})
	return both.Wait()
}

func (b *bearerbox) listen(ctx context.Context, conn net.Conn, texts chan<- boxMessage) error {
	for from := bufio.NewReader(conn); ; {
		m, err := readBoxMessage(from)
		switch {
		case err != nil:
			return err
		case m.sort == boxAdmin:
			return errors.New("it is stopping") // It waits for its boxes to leave.
		case m.sort == boxSMS:
			select {
			case texts <- m:
			case <-ctx.Done():
			}
		case m.sort == boxAck:
			if outcome, isAwaited := b.outcomes.LoadAndDelete(m.strings["id"]); isAwaited {
				outcome.(chan int32) <- m.numbers["#nack"]
			}
		}
	}
}

// takeFromBox tries until a text is saved, so that later texts do not overtake it.
func (d *Desk) takeFromBox(ctx context.Context, text boxMessage) error {
	ack := boxMessage{boxAck, map[string]int32{"#nack": ackTaken, "#time": text.numbers["#time"]}, map[string]string{"id": text.strings["id"]}}
	if isDeliveryReport := text.numbers["#sms_type"] != fromPhone; isDeliveryReport {
		return d.box.write(ack)
	}
	m := kannelMessage(text.strings["id"], text.strings["sender"], text.strings["msgdata"], int64(text.numbers["#coding"]), int64(uint32(text.numbers["#time"])))
	for wait := firstRetry; ; wait = min(2*wait, slowestRetry) {
		reply, err := d.take(ctx, m)
		if err != nil {
			slog.Warn("a text message was not saved", "error", err)
		}
		if errors.Is(err, errNotSaved) {
			if !sleep.For(ctx, wait) {
				return ctx.Err()
			}
			continue
		}
		if reply != "" {
			return d.box.write(d.box.textTo(m.from, reply), ack)
		}
		return d.box.write(ack)
	}
}

func (b *bearerbox) textTo(phone, text string) boxMessage {
	var id [16]byte
	_, _ = rand.Read(id[:]) // It never fails.
	data, coding := kannelCoding(text)
	return boxMessage{boxSMS, map[string]int32{"#sms_type": toPhone, "#coding": coding, "#time": int32(time.Now().Unix())}, map[string]string{
		"id": fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), "sender": b.number, "receiver": phone, "msgdata": data,
	}}
}

// write sends its messages in one piece, so that a crash cannot part a reply from its acknowledgement.
func (b *bearerbox) write(messages ...boxMessage) error {
	conn := b.conn.Load()
	if conn == nil {
		return errors.New("there is no connection to Kannel's bearerbox")
	}
	_ = (*conn).SetWriteDeadline(time.Now().Add(sendPatience)) // If that fails, so does the write.
	var data []byte
	for _, m := range messages {
		data = append(data, m.encode()...)
	}
	_, err := (*conn).Write(data)
	if err != nil {
		(*conn).Close() // A part may have gone.
	}
	return err
}

// send returns once the bearerbox has a text on its disk.
func (b *bearerbox) send(ctx context.Context, phone, text string) error {
	m, outcome := b.textTo(phone, text), make(chan int32, 1)
	b.outcomes.Store(m.strings["id"], outcome)
	defer b.outcomes.Delete(m.strings["id"])
	if err := b.write(m); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case said := <-outcome:
		switch said {
		case ackTaken, ackQueued:
			return nil
		case ackRefused:
			return errRefused
		}
		return errors.New("the queue of Kannel's bearerbox is full")
	}
}
