package dispatch

import (
	"context"
	"errors"
	"testing"
)

type pipe struct{ out, in chan []byte }

func (p pipe) SendDispatch(msg []byte, _ bool) error { p.out <- msg; return nil }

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
	go Serve(link, pipe{up, down}, map[Topic]Handler{
		Calls:   func(ctx context.Context, _ []byte) ([]byte, error) { <-ctx.Done(); return nil, nil },
		Reports: func(_ context.Context, question []byte) ([]byte, error) { return append(question, '!'), nil },
	})
	asker, waited := NewAsker(link, pipe{down, up}), make(chan error)
	go func() {
		_, err := asker.Ask(t.Context(), Calls, nil)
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
