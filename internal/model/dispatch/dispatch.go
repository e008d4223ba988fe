// Package dispatch lets a hub ask a cloudlet questions on a link's dispatch lane.
// Many may be open at once, and each is answered when it is ready.
//
// A question is a number, a Topic and a body. Its answer is that number, a byte
// that is 1 for a refusal, and a body or the reason.
package dispatch

import (
	"context"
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
	Callers
	// Retired tells a cloudlet, as a varint, the first epoch in which its reports do not count.
	Retired
	// Holdings asks which carried reports a cloudlet holds. See package holding.
	Holdings
	// Claims and Verdicts follow a correction to another cloudlet. See package roaming.
	Claims
	Verdicts
)

// urgent is false for calls and corrections, which never stop coming: a resend for the odd lost packet costs far less than spares for all.
func (t Topic) urgent() bool { return !slices.Contains([]Topic{Calls, Callers, Claims, Verdicts}, t) }

// Lane is the part of a link.Conn that carries dispatches.
type Lane interface {
	SendDispatch(msg []byte, urgent bool) error
	ReceiveDispatch(ctx context.Context) ([]byte, error)
	HandleDispatches(f func(msg []byte, err error))
}

// Handler answers a question at a cloudlet, in a goroutine of its own. Its ctx ends with the link.
// The lane keeps its order, so a long answer holds up the life-safety calls behind it.
type Handler func(ctx context.Context, question []byte) (answer []byte, err error)

// Refusal is the error that a cloudlet's Handler returned.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Serve answers a hub's questions until ctx or the link ends.
func Serve(ctx context.Context, lane Lane, handlers map[Topic]Handler) {
	var answering sync.WaitGroup
	defer answering.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		msg, err := lane.ReceiveDispatch(ctx)
		if err != nil {
			return
		}
		r := wire.NewReader(msg)
		number, topic, question := r.Uint(), Topic(r.Byte()), r.Bytes()
		answering.Go(func() {
			answer, err := []byte(nil), errors.New("the cloudlet does not know this question; run the same release on hubs and cloudlets")
			if handler := handlers[topic]; handler != nil && r.End() == nil {
				answer, err = handler(ctx, question)
			}
			var w wire.Writer
			w.Uint(number)
			if w.Bool(err != nil); err != nil {
				answer = []byte(err.Error())
			}
			if w.Bytes(answer); ctx.Err() == nil {
				_ = lane.SendDispatch(w, topic.urgent()) // it fails only on a link that has ended
			}
		})
	}
}

// Asker is a hub's end of one link's dispatch lane. It is safe for concurrent use.
type Asker struct {
	lane  Lane
	ended context.Context

	mu   sync.Mutex
	last uint64
	open map[uint64]func(answer []byte, err error)
}

// NewAsker takes the lane's answers until ctx or the link ends.
func NewAsker(ctx context.Context, lane Lane) *Asker {
	ended, end := context.WithCancelCause(ctx)
	a := &Asker{lane: lane, ended: ended, open: map[uint64]func([]byte, error){}}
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
			return
		}
		r := wire.NewReader(msg)
		if number, refused, body := r.Uint(), r.Bool(), r.Bytes(); refused {
			a.settle(number, nil, Refusal(body))
		} else {
			a.settle(number, body, r.End())
		}
	})
	return a
}

// settle ends a question, if it is still open.
func (a *Asker) settle(number uint64, answer []byte, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if then := a.open[number]; then != nil {
		delete(a.open, number)
		go then(answer, err)
	}
}

// Done is closed once the link has ended.
func (a *Asker) Done() <-chan struct{} { return a.ended.Done() }

// Pose is Ask for a question that may wait long. It calls then once, in a new goroutine, and until then keeps none.
func (a *Asker) Pose(topic Topic, question []byte, then func(answer []byte, err error)) (withdraw func(cause error)) {
	a.mu.Lock()
	a.last++
	number := a.last
	a.open[number] = then
	a.mu.Unlock()

	var w wire.Writer
	w.Uint(number)
	w.Byte(byte(topic))
	w.Bytes(question)
	withdraw = func(cause error) { a.settle(number, nil, cause) }
	if err := context.Cause(a.ended); err != nil {
		withdraw(err)
	} else if err := a.lane.SendDispatch(w, topic.urgent()); err != nil {
		withdraw(err)
	}
	return withdraw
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
