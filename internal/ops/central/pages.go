package central

import (
	"encoding/binary"

	"crest/internal/base/wire"
)

// pages holds many short runs of bytes, which the garbage collector then need not look at.
type pages []page

type page struct {
	bytes wire.Writer
	// runs counts those that have not been released.
	runs int
}

type position struct{ page, offset uint32 }

const pageBytes = 1 << 20

func (p *pages) add(run []byte) position {
	last, size := len(*p)-1, len(run)+binary.MaxVarintLen32
	if last < 0 || len((*p)[last].bytes)+size > cap((*p)[last].bytes) {
		*p, last = append(*p, page{bytes: make([]byte, 0, max(size, pageBytes))}), last+1
	}
	into := &(*p)[last]
	at := position{uint32(last), uint32(len(into.bytes))}
	into.bytes.Bytes(run)
	into.runs++
	return at
}

func (p pages) at(at position) []byte { return wire.NewReader(p[at.page].bytes[at.offset:]).Bytes() }

// release says that a run will not be asked for again.
func (p pages) release(at position) {
	if p[at.page].runs--; p[at.page].runs == 0 {
		p[at.page].bytes = nil
	}
}
