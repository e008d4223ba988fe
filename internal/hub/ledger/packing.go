package ledger

import (
	"bytes"
	"sync"
)

// A region's heads take a core 50 ms to compress, and no reader sees a ranking until they are stored. So the
// leader compresses them while the step travels, and a follower while it reads them.

// packing has, for each text whose compression has begun, a function that waits for the result.
type packing [parts]func() []byte

// begin starts on a part of a step, if that will be stored as a new head.
func (all *packing) begin(c *stepCommand, p part, text []byte, was head) {
	if c.Heads.has(p) && !bytes.Equal(text, was.text) {
		all[p] = sync.OnceValue(func() []byte { return compressor.EncodeAll(text, nil) })
		go all[p]()
	}
}

// packAhead is for a step that this hub is about to propose.
func (l *Ledger) packAhead(c *stepCommand) {
	heads := l.view().heads
	for p, text := range c.content.texts {
		c.content.packed.begin(c, part(p), text, heads[p])
	}
}
