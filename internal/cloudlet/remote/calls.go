package remote

import (
	"context"

	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
)

// PlainCalls has a cloudlet's own stream of calls speak the base protocol.
func PlainCalls(own dispatch.Streamer) dispatch.Streamer {
	return func(ctx context.Context, question []byte, link dispatch.Stream) error {
		var cursor call.Cursor
		if err := lifeline.Unpack(question, &cursor); err != nil {
			return err
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		s := &plainStream{Stream: link, notes: make(chan []byte)}
		go s.translateNotes(ctx)
		return own(ctx, cursor.Encode(), s)
	}
}

type plainStream struct {
	dispatch.Stream
	notes  chan []byte
	codec  call.Codec
	frames uint64
}

func (s *plainStream) Notes() <-chan []byte { return s.notes }

func (s *plainStream) translateNotes(ctx context.Context) {
	for ctx.Err() == nil {
		var news call.News
		select {
		case note := <-s.Stream.Notes():
			_ = lifeline.Unpack(note, &news.Confirmed) // Then it confirms nothing.
		case <-ctx.Done():
		}
		select {
		case s.notes <- news.Encode():
		case <-ctx.Done():
		}
	}
}

// Send passes on only a frame's batch.
func (s *plainStream) Send(frame []byte) (int64, error) {
	f, err := s.codec.Decode(frame)
	if s.frames++; err != nil || f.Batch == nil {
		return s.Delivered(), err
	}
	plain := lifeline.Calls{Number: s.frames, Batch: *f.Batch, Confirm: f.Confirm}
	for _, c := range f.Batch.Calls {
		plain.Waited = append(plain.Waited, c.Waited)
	}
	return s.Stream.Send(lifeline.Pack(plain))
}
