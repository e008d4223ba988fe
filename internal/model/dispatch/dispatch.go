// Package dispatch lets a hub ask a cloudlet questions on a link's dispatch lane.
// Many may be open at once, and each is answered when it is ready.
//
// A question is a number, a Topic and a body. Its answer is twice that number, with 1 added
// for a refusal, and then a body or the reason. The question for Calls has many answers: see [Stream].
package dispatch

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"crest/internal/base/wire"
)

// Topic says which Handler a question is for.
type Topic byte

// The topics.
const (
	Calls Topic = iota + 1
	ReportTimes
	Reports
	// Note adds to the question for Calls that has its number.
	Note
	// Retired tells a cloudlet, as a varint, the first epoch in which its reports do not count.
	Retired
	// Holdings asks which carried reports a cloudlet holds. See package holding.
	Holdings
	// Claims and Verdicts follow a correction to another cloudlet. See package roaming.
	Claims
	Verdicts
	// Homeward asks what a cloudlet has decided by itself. See package homeward.
	Homeward
	// Carry has a cloudlet save reports that have come to a hub by hand. See package carrier.
	Carry
	// Replies brings a cloudlet a call.Post. An empty question asks what it holds.
	Replies
	// RawReports asks for a stretch of a log, for an audit. See package excerpt.
	RawReports
	// Endings asks or tells which reports have been replaced. See package roaming.
	Endings
	// Canvass asks whether an event has a new reporter. See photo.Canvass.
	Canvass
	// Hidden tells which photos are. See package hidden.
	Hidden
	// Operations brings an operation.Order.
	Operations
)

// urgent is false for calls and corrections, which never stop coming: a resend for the odd lost packet costs far less than spares for all.
func (t Topic) urgent() bool {
	return !slices.Contains([]Topic{Calls, Claims, Verdicts, Homeward, Carry, Replies, RawReports, Endings, Canvass, Hidden}, t)
}

// Lane is the part of a link.Conn that carries dispatches.
type Lane interface {
	SendDispatch(msg []byte, urgent bool) error
	ReceiveDispatch(ctx context.Context) ([]byte, error)
	HandleDispatches(f func(msg []byte, err error))
	// PendingDispatches counts what is not yet acknowledged, with the varint that gives each message its length.
	PendingDispatches() (bytes int)
}

// Handler answers a question at a cloudlet, in a goroutine of its own. Its ctx ends with the link.
// The lane keeps its order, so a long answer holds up the life-safety calls behind it.
type Handler func(ctx context.Context, question []byte) (answer []byte, err error)

// Refusal is the error that a cloudlet's Handler returned.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Serve answers a hub's questions until ctx or the link ends.
func Serve(ctx context.Context, lane Lane, calls Streamer, handlers map[Topic]Handler) {
	var answering sync.WaitGroup
	var streaming *stream
	out := &outlet{lane: lane}
	ctx, cancel := context.WithCancel(ctx)
	defer func() { cancel(); streaming.close(); answering.Wait() }()
	for {
		msg, err := lane.ReceiveDispatch(ctx)
		if err != nil {
			return
		}
		r := wire.NewReader(msg)
		number, topic, question := r.Uint(), Topic(r.Byte()), r.Bytes()
		switch topic {
		case Calls:
			streaming.close()
			streaming = out.openStream(ctx, number, question, calls)
		case Note:
			streaming.note(number, question)
		default:
			answering.Go(func() {
				answer, err := []byte(nil), errors.New("the cloudlet does not know this question; run the same release on hubs and cloudlets")
				if handler := handlers[topic]; handler != nil && r.End() == nil {
					answer, err = handler(ctx, question)
				}
				if ctx.Err() == nil {
					_, _ = out.answer(number, topic, answer, err) // it fails only on a link that has ended
				}
			})
		}
	}
}

// asked is an open question. each is nil unless it has many answers.
type asked struct {
	each func(s Subscription, answer []byte) error
	then func(answer []byte, err error)
}

// Asker is a hub's end of one link's dispatch lane. It is safe for concurrent use.
type Asker struct {
	// Plain, which is set before any question, means that the cloudlet knows only the base protocol.
	Plain bool

	lane  Lane
	ended context.Context

	mu   sync.Mutex
	last uint64
	open map[uint64]asked
}

// NewAsker takes the lane's answers until ctx or the link ends.
func NewAsker(ctx context.Context, lane Lane) *Asker {
	ended, end := context.WithCancelCause(ctx)
	a := &Asker{lane: lane, ended: ended, open: map[uint64]asked{}}
	context.AfterFunc(ended, func() {
		a.mu.Lock()
		numbers := slices.Collect(maps.Keys(a.open))
		a.mu.Unlock()
		for _, number := range numbers {
			a.settle(number, nil, context.Cause(ended))
		}
	})
	lane.HandleDispatches(func(msg []byte, err error) {
		if err != nil {
			end(err)
		} else {
			a.take(msg)
		}
	})
	return a
}

func (a *Asker) take(msg []byte) {
	head, size := binary.Uvarint(msg)
	number, refused, body := head>>1, head&1 == 1, msg[max(size, 0):]
	a.mu.Lock()
	each := a.open[number].each
	a.mu.Unlock()
	switch {
	case refused:
		a.settle(number, nil, Refusal(body))
	case each == nil:
		a.settle(number, body, nil)
	default:
		if err := each(Subscription{a, number}, body); err != nil {
			a.settle(number, nil, err)
		}
	}
}

// settle ends a question, if it is still open.
func (a *Asker) settle(number uint64, answer []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if then := a.open[number].then; then != nil {
		delete(a.open, number)
		go then(answer, err)
	}
}

// Done is closed once the link has ended.
func (a *Asker) Done() <-chan struct{} { return a.ended.Done() }

// Pose is Ask for a question that may wait long. It calls then once, in a new goroutine, and until then keeps none.
func (a *Asker) Pose(topic Topic, question []byte, then func(answer []byte, err error)) (withdraw func(cause error)) {
	number := a.pose(topic, question, asked{then: then})
	return func(cause error) { a.settle(number, nil, cause) }
}

func (a *Asker) pose(topic Topic, question []byte, q asked) (number uint64) {
	a.mu.Lock()
	a.last++
	number = a.last
	a.open[number] = q
	a.mu.Unlock()
	a.send(number, topic, question, topic.urgent())
	return number
}

// send ends the question if the link has ended.
func (a *Asker) send(number uint64, topic Topic, body []byte, isUrgent bool) {
	var w wire.Writer
	w.Uint(number)
	w.Byte(byte(topic))
	w.Bytes(body)
	err := context.Cause(a.ended)
	if err == nil {
		err = a.lane.SendDispatch(w, isUrgent)
	}
	if err != nil {
		a.settle(number, nil, err)
	}
}

// Ask returns the cloudlet's answer, a Refusal, or why ctx or the link ended first.
func (a *Asker) Ask(ctx context.Context, topic Topic, question []byte) (answer []byte, err error) {
	done := make(chan struct{})
	withdraw := a.Pose(topic, question, func(got []byte, failure error) {
		answer, err = got, failure
		close(done)
	})
	defer context.AfterFunc(ctx, func() { withdraw(ctx.Err()) })()
	<-done
	return answer, err
}
