package dispatch

import (
	"context"
	"encoding/binary"
	"sync"
)

// Streamer serves the topic Calls at a cloudlet, until ctx ends or it fails. The hub is told why, and asks again.
type Streamer func(ctx context.Context, question []byte, s Stream) error

// Stream is a cloudlet's end of a question that has many answers. Answers and notes keep their order.
type Stream interface {
	// Send returns how far the lane has been filled with this answer, and Delivered how far the hub has surely got it.
	Send(answer []byte) (end int64, _ error)
	Delivered() int64
	// Notes has what the hub adds to its question.
	Notes() <-chan []byte
}

// outlet is a cloudlet's lane, with a count of what has been put on it.
type outlet struct {
	mu     sync.Mutex
	lane   Lane
	queued int64
}

func (o *outlet) answer(number uint64, topic Topic, body []byte, refusal error) (end int64, _ error) {
	if number <<= 1; refusal != nil {
		number, body = number|1, []byte(refusal.Error())
	}
	msg := append(binary.AppendUvarint(nil, number), body...)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued += int64(len(binary.AppendUvarint(nil, uint64(len(msg)))) + len(msg))
	return o.queued, o.lane.SendDispatch(msg, topic.urgent())
}

func (o *outlet) Delivered() int64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.queued - int64(o.lane.PendingDispatches())
}

type stream struct {
	*outlet
	number uint64
	notes  chan []byte
	stop   context.CancelFunc
	ended  chan struct{}
}

func (s *stream) Send(answer []byte) (int64, error) { return s.answer(s.number, Calls, answer, nil) }

func (s *stream) Notes() <-chan []byte { return s.notes }

func (o *outlet) openStream(ctx context.Context, number uint64, question []byte, serve Streamer) *stream {
	const waitingNotes = 64
	s := &stream{outlet: o, number: number, notes: make(chan []byte, waitingNotes), ended: make(chan struct{})}
	ctx, s.stop = context.WithCancel(ctx)
	go func() {
		defer close(s.ended)
		if err := serve(ctx, question, s); err != nil && ctx.Err() == nil {
			_, _ = o.answer(number, Calls, nil, err) // it fails only on a link that has ended
		}
	}()
	return s
}

// note drops one that is for an earlier stream. s may be nil.
func (s *stream) note(number uint64, note []byte) {
	if s != nil && s.number == number {
		select {
		case s.notes <- note:
		case <-s.ended:
		}
	}
}

// close returns once the Streamer has. s may be nil.
func (s *stream) close() {
	if s != nil {
		s.stop()
		<-s.ended
	}
}

// Subscription is a hub's end of a Stream.
type Subscription struct {
	asker  *Asker
	number uint64
}

// Subscribe asks for the topic Calls. It gives each answer to each, which must not block, and why they end to ended, in a new goroutine.
func (a *Asker) Subscribe(question []byte, each func(s Subscription, answer []byte) error, ended func(error)) {
	a.pose(Calls, question, asked{each: each, then: func(_ []byte, err error) { ended(err) }})
}

// Note adds to the question. It never blocks.
func (s Subscription) Note(note []byte) { s.asker.send(s.number, Note, note, false) }

// NoteUrgently is Note for one that the stream may be waiting for. It takes a few packets more, so that a lost one costs no timeout.
func (s Subscription) NoteUrgently(note []byte) { s.asker.send(s.number, Note, note, true) }
