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
	"crest/internal/cloudlet/store"
)

// Kannel's bearerbox keeps a text on its disk until a box acknowledges it. Kannel's own smsbox does that at once, and then
// retries from memory. So the cloudlet takes the smsbox's place, and acknowledges a text only once it is saved.
//
// A bearerbox sends only 100 texts ahead of their acknowledgements. So one that cannot be saved is handed back, and comes again after all others.

const (
	// mostUnsaved is more than those 100.
	mostUnsaved = 1000
	// Texts are handed back after firstRetry, or after handBackPause if mostRefused wait. That keeps the way open, and neither side spins.
	mostRefused   = 50
	handBackPause = 50 * time.Millisecond
)

// boxText is a text from the bearerbox, with the time at which it came.
type boxText struct {
	boxMessage
	came time.Time
}

func (t boxText) ack(outcome int32) boxMessage {
	return boxMessage{boxAck, map[string]int32{"#nack": outcome, "#time": t.numbers["#time"]}, map[string]string{"id": t.strings["id"]}}
}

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
	texts := make(chan boxText, mostUnsaved)
	both.Go(func() error { return d.box.listen(ctx, conn, texts) })
	both.Go(func() error { return d.takeAllFromBox(ctx, texts) })
	return both.Wait()
}

func (d *Desk) takeAllFromBox(ctx context.Context, texts <-chan boxText) (err error) {
	var refused []boxMessage
	var due <-chan time.Time
	complaints := rate.Sometimes{First: 10, Interval: time.Minute}
	for err = d.box.write(boxMessage{sort: boxAdmin, numbers: map[string]int32{"#command": identifyCommand}}); err == nil; {
		select {
		case text := <-texts:
			reply, failure := d.takeFromBox(ctx, text)
			if failure != nil {
				complaints.Do(func() { slog.Warn("a text message was not saved", "error", failure) })
			}
			if !errors.Is(failure, errNotSaved) {
				err = d.box.write(append(reply, text.ack(ackTaken))...)
			} else if refused = append(refused, text.ack(ackNotNow)); len(refused) == 1 {
				due = time.After(firstRetry)
			} else if len(refused) == mostRefused {
				due = time.After(handBackPause)
			}
		case <-due:
			err, refused = d.box.write(refused...), nil
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (b *bearerbox) listen(ctx context.Context, conn net.Conn, texts chan<- boxText) error {
	for from := bufio.NewReader(conn); ; {
		m, err := readBoxMessage(from)
		switch {
		case err != nil:
			return err
		case m.sort == boxAdmin:
			return errors.New("it is stopping") // It waits for its boxes to leave.
		case m.sort == boxSMS:
			select {
			case texts <- boxText{m, time.Now()}:
			case <-ctx.Done():
			}
		case m.sort == boxAck:
			if outcome, isAwaited := b.outcomes.LoadAndDelete(m.strings["id"]); isAwaited {
				outcome.(chan int32) <- m.numbers["#nack"]
			}
		}
	}
}

// takeFromBox returns any reply. While the log takes no report at all, it keeps trying, so that later texts do not overtake this one.
func (d *Desk) takeFromBox(ctx context.Context, text boxText) ([]boxMessage, error) {
	if isDeliveryReport := text.numbers["#sms_type"] != fromPhone; isDeliveryReport {
		return nil, nil
	}
	m := kannelMessage(text.strings["id"], text.strings["sender"], text.strings["msgdata"], int64(text.numbers["#coding"]), int64(uint32(text.numbers["#time"])))
	for {
		reply, err := d.take(ctx, m, text.came)
		if takesNone := errors.Is(err, store.ErrPaused) || errors.Is(err, store.ErrStalled); takesNone && sleep.For(ctx, firstRetry) {
			continue
		}
		if reply == "" {
			return nil, err
		}
		return []boxMessage{d.box.textTo(m.from, reply)}, nil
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
