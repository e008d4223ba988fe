package calls

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

// Meet takes the calls of a cloudlet's new link, until that or ctx ends. It never blocks.
func (c *Collector) Meet(ctx context.Context, cloudlet string, link *dispatch.Asker) {
	done := make(chan struct{})
	c.mu.Lock()
	last := c.busy[cloudlet]
	c.busy[cloudlet] = done
	c.mu.Unlock()
	go func() {
		if (last == nil || await(ctx, last)) && await(ctx, c.ready) {
			c.subscribe(ctx, cloudlet, link, done)
		} else {
			close(done)
		}
	}()
}

// subscribe asks with a cloudlet's cursor, and again after an error. No goroutine waits on a link meanwhile.
func (c *Collector) subscribe(ctx context.Context, cloudlet string, link *dispatch.Asker, done chan struct{}) {
	t := &taker{Collector: c, cloudlet: cloudlet}
	ended := func(err error) {
		if t.end(ctx); mayAskAgain(ctx, cloudlet, link, err) {
			go c.subscribe(ctx, cloudlet, link, done)
		} else {
			close(done)
		}
	}
	var cursor call.Cursor
	err := c.register.CatchUp(ctx, Patience)
	if err == nil {
		err = c.register.view(func(x index) error { cursor = *x.cursor(cloudlet); return nil })
	}
	if err != nil {
		ended(err)
		return
	}
	t.before = call.Batch{Through: cursor.Marks[0], Top: cursor.Top}
	if link.Plain {
		cursor.Earlier = 0 // It looks back once it runs this release. Until then it would send the calls of an operation that it cannot leave.
		link.Subscribe(lifeline.Pack(lifeline.Question{Cursor: cursor, TellsCallers: true}), t.takePlain, ended)
	} else {
		link.Subscribe(cursor.Encode(), t.take, ended)
	}
}

func mayAskAgain(ctx context.Context, cloudlet string, link *dispatch.Asker, err error) bool {
	select {
	case <-link.Done():
		return false
	default:
	}
	if errors.As(err, new(dispatch.Refusal)) || errors.Is(err, wire.ErrMalformed) {
		slog.Warn("cannot take a cloudlet's calls", "cloudlet", cloudlet, "error", err)
		return sleep.For(ctx, refusalPause)
	}
	return sleep.For(ctx, retryPause) // the link may be ending
}

// taker takes one stream.
type taker struct {
	*Collector
	cloudlet string

	taking sync.Mutex
	ended  bool
	codec  call.Codec
	frames uint64
	teller *teller
	// committed, unless nil, is closed once the last batch is.
	committed chan struct{}
	// before leaves the cursor as the batches so far do. grave has the last senders of grave calls.
	before call.Batch
	grave  []graveCaller
}

// A frame of backlogBytes is part of a backlog, whose rest waits for its confirmation.
const backlogBytes = 1000

func (t *taker) take(stream dispatch.Subscription, data []byte) error {
	t.taking.Lock()
	defer t.taking.Unlock()
	f, err := t.codec.Decode(data)
	if t.frames++; err != nil || t.ended {
		return err
	}
	if isFirst := t.frames == 1; isFirst != (f.Standing != nil) {
		return wire.ErrMalformed
	}
	t.follow(f.Standing, f.Names, func(news *call.News) { stream.Note(news.Encode()) })
	if f.Batch == nil {
		return nil
	}
	f.Batch.Stamp(t.now())
	if t.Locate != nil {
		t.Locate(t.cloudlet, f.Batch.Calls)
	}
	t.markRealCopies(t.cloudlet, f.Batch.Calls)
	number, note := t.frames, stream.Note
	if len(data) >= backlogBytes {
		note = stream.NoteUrgently
	}
	t.offer(f.Batch, func() {
		if f.Confirm {
			note((&call.News{Confirmed: number}).Encode())
		}
	})
	return nil
}

// offer has a batch committed, and then calls confirm.
func (t *taker) offer(b *call.Batch, confirm func()) {
	committed := make(chan struct{})
	o := offered{call.Delivery{Producer: t.cloudlet, Batch: *b}, time.Now(), func() { close(committed); confirm() }, t.before, t.gravitiesOf(b.Calls)}
	t.committed, t.before = committed, call.Batch{Through: b.Through, Top: b.Top}
	t.note(func() { t.batches = append(t.batches, o) })
}

// follow has the cloudlet told of the callers among its writers, from its first standing on.
func (t *taker) follow(standing *call.Standing, names *call.Names, send func(*call.News)) {
	begins := standing != nil && t.teller == nil
	if begins {
		t.teller = newTeller(t.cloudlet, *standing, send)
		t.teller.gap, t.teller.bytes = call.Pace(t.Uplink(t.cloudlet))
	}
	if begins || names != nil && t.teller != nil {
		t.follower.post(t.teller, names)
	}
}

// end returns once all that has come is committed, so that the next cursor has it.
func (t *taker) end(ctx context.Context) {
	t.taking.Lock()
	t.ended = true
	t.taking.Unlock()
	if t.teller != nil {
		t.teller.ended.Store(true)
	}
	if t.committed != nil {
		await(ctx, t.committed)
	}
}
