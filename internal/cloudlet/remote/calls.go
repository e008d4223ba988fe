package remote

import (
	"cmp"
	"context"

	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

// PlainCalls has a cloudlet's own stream of calls speak the base protocol.
func PlainCalls(own dispatch.Streamer) dispatch.Streamer {
	return func(ctx context.Context, question []byte, link dispatch.Stream) error {
		var asked lifeline.Question
		if err := lifeline.Unpack(question, &asked); err != nil {
			return err
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		s := &plainStream{Stream: link, notes: make(chan []byte), tellsCallers: asked.TellsCallers}
		go s.translateNotes(ctx)
		return own(ctx, asked.Encode(), s)
	}
}

type plainStream struct {
	dispatch.Stream
	notes  chan []byte
	codec  call.Codec
	frames uint64
	// tellsCallers is as in the hub's question.
	tellsCallers bool
}

func (s *plainStream) Notes() <-chan []byte { return s.notes }

func (s *plainStream) translateNotes(ctx context.Context) {
	for ctx.Err() == nil {
		var news call.News
		select {
		case note := <-s.Stream.Notes():
			var into any = &news.Confirmed
			if s.tellsCallers {
				into = (*lifeline.News)(&news)
			}
			_ = lifeline.Unpack(note, into) // Then it says nothing.
		case <-ctx.Done():
		}
		select {
		case s.notes <- news.Encode():
		case <-ctx.Done():
		}
	}
}

// Send passes on as much of a frame as the hub takes.
func (s *plainStream) Send(frame []byte) (int64, error) {
	f, err := s.codec.Decode(frame)
	if s.frames++; err != nil || f.Batch == nil && !s.tellsCallers {
		return s.Delivered(), err
	}
	plain := lifeline.Calls{Number: s.frames, Batch: *cmp.Or(f.Batch, &call.Batch{}), Confirm: f.Confirm, NoBatch: f.Batch == nil}
	if s.tellsCallers {
		plain.Standing, plain.Names = (*lifeline.Standing)(f.Standing), (*lifeline.Names)(f.Names)
	}
	for _, c := range plain.Batch.Calls {
		plain.Waited = append(plain.Waited, c.Waited)
	}
	return s.Stream.Send(lifeline.Pack(plain))
}
