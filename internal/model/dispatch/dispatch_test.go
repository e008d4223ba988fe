package dispatch

import (
	"context"
	"errors"
	"testing"

	"crest/internal/base/wire"
)

type pipe struct{ out, in chan []byte }

func (p pipe) SendDispatch(msg []byte, _ bool) error { p.out <- msg; return nil }

func (p pipe) PendingDispatches() int { return 0 }

func (p pipe) ReceiveDispatch(ctx context.Context) ([]byte, error) {
	select {
	case msg := <-p.in:
		return msg, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p pipe) HandleDispatches(f func([]byte, error)) {
	go func() {
		for msg := range p.in {
			f(msg, nil)
		}
	}()
}

func TestAQuestionThatWaitsHoldsUpNoOther(t *testing.T) {
	link, end := context.WithCancel(t.Context())
	down, up := make(chan []byte, 8), make(chan []byte, 8)
	go Serve(link, pipe{up, down}, nil, map[Topic]Handler{
		Claims:  func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, nil },
		Reports: func(_ context.Context, question []byte) ([]byte, error) { return append(question, '!'), nil },
	})
	asker, waited := NewAsker(link, pipe{down, up}), make(chan error)
	go func() {
		_, err := asker.Ask(t.Context(), Claims, nil)
		waited <- err
	}()
	if answer, err := asker.Ask(t.Context(), Reports, []byte("more")); string(answer) != "more!" || err != nil {
		t.Errorf("got %q, %v", answer, err)
	}
	if _, err := asker.Ask(t.Context(), 99, nil); !errors.As(err, new(Refusal)) {
		t.Errorf("an unknown topic gave %v", err)
	}
	if end(); <-waited == nil {
		t.Error("a question outlived its link")
	}
}

func TestAStreamKeepsItsOrderUntilItFails(t *testing.T) {
	down, up := make(chan []byte, 8), make(chan []byte, 8)
	echo := func(_ context.Context, question []byte, s Stream) error {
		for note := question; len(note) < 100; note = <-s.Notes() {
			_, _ = s.Send(note)
		}
		return errors.New("too long")
	}
	go Serve(t.Context(), pipe{up, down}, echo, nil)
	asker, ended := NewAsker(t.Context(), pipe{down, up}), make(chan error)
	for range 2 {
		answers := 0
		asker.Subscribe(nil, func(s Subscription, answer []byte) error {
			if answers++; len(answer) != answers-1 {
				return errors.New("out of order")
			}
			s.Note(append(answer, '!'))
			return nil
		}, func(err error) { ended <- err })
		if err := <-ended; !errors.Is(err, Refusal("too long")) || answers != 100 {
			t.Errorf("it ended after %d answers, with %v", answers, err)
		}
	}
}

// stalled has delivered all but its last message.
type stalled struct {
	pipe
	last wire.Writer
}

func (s *stalled) SendDispatch(msg []byte, _ bool) error { s.last = nil; s.last.Bytes(msg); return nil }

func (s *stalled) PendingDispatches() int { return len(s.last) }

func TestAnAnswerStaysDeliveredWhileTheNextIsNot(t *testing.T) {
	s := &stream{outlet: &outlet{lane: &stalled{}}}
	first, _ := s.Send(make([]byte, 10))
	if second, _ := s.Send(make([]byte, 300)); s.Delivered() != first || second <= first {
		t.Errorf("the answers end at %d and %d, and %d is delivered", first, second, s.Delivered())
	}
}
