package photo

import (
	"slices"
	"sync"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/step/tally"
)

// A wide region's scheme takes a hundred kilobytes, and a cloudlet's window matches few of its events. So a cloudlet that must
// count again is first asked what the window touches, and is then sent only that part.

const (
	// A scheme of up to smallScheme bytes is not worth that exchange.
	smallScheme = 8 << 10
	// MostTouchBytes bounds an answer's Touches.
	MostTouchBytes = 32 << 10
)

// Schemes gives the Scheme of each Basis of one ranking. It is safe for concurrent use.
type Schemes struct {
	Digest entries.Digest
	scheme *tally.Scheme
	whole  func() []byte
}

// SchemesOf returns those of a ranking's scheme.
func SchemesOf(s *tally.Scheme) Schemes {
	return Schemes{s.Digest, s, sync.OnceValue(func() []byte { return entries.Diff(nil, s.Entries) })}
}

// First returns that of a cloudlet's first Basis. If it is empty, a second must follow.
func (s Schemes) First() []byte {
	if len(s.whole()) > smallScheme {
		return nil
	}
	return s.whole()
}

// Second is given the Touches that answered the first.
func (s Schemes) Second(touches []byte) []byte {
	set, err := entries.Patch(nil, touches)
	if err != nil {
		return s.whole()
	}
	return entries.Diff(nil, slices.DeleteFunc(s.scheme.Part(set, nil).Entries, tally.ServesOnlySamples))
}

func writeUncounted(w *wire.Writer, uncounted bool, touches []byte) {
	if w.Bool(uncounted); uncounted {
		w.Bytes(touches)
	}
}

func readUncounted(r *wire.Reader) (uncounted bool, touches []byte) {
	if uncounted = r.Bool(); uncounted {
		if touches = r.Bytes(); len(touches) == 0 {
			touches = nil
		}
	}
	return uncounted, touches
}
