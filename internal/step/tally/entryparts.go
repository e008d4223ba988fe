package tally

import (
	"encoding/binary"
	"strings"

	"crest/internal/step/catalog"
)

// EntryParts is an entry of a scheme, taken apart so that its change can be coded in few bytes.
type EntryParts struct {
	Tag byte
	// Number is one more than a divided guard's key, or than the number that begins a catalog's entry. It is zero for any other.
	Number uint64
	Body   string
}

// PartsOf takes any text apart that is not empty.
func PartsOf(entry string) EntryParts {
	p := EntryParts{Tag: entry[0], Body: entry[1:]}
	switch {
	case strings.HasPrefix(entry, dividedEntry) && len(p.Body) == 4:
		p.Number, p.Body = uint64(binary.BigEndian.Uint32([]byte(p.Body)))+1, ""
	case strings.HasPrefix(entry, catalogEntry):
		n, size := binary.Uvarint([]byte(p.Body[:min(len(p.Body), binary.MaxVarintLen32)]))
		if isShortest := size == 1 || size > 1 && p.Body[size-1] != 0; isShortest {
			p.Number, p.Body = n+1, p.Body[size:]
		}
	}
	return p
}

// Entry is the reverse of PartsOf.
func (p EntryParts) Entry() string {
	start := []byte{p.Tag}
	switch {
	case p.Number == 0:
	case string(start) == dividedEntry:
		start = binary.BigEndian.AppendUint32(start, uint32(p.Number-1))
	default:
		start = binary.AppendUvarint(start, p.Number-1)
	}
	return string(start) + p.Body
}

// Layout returns a number that entries with the same fields share, and whether their Body is one byte and then words.
func (p EntryParts) Layout() (layout uint32, words bool) {
	if p.Tag != catalogEntry[0] || p.Number == 0 {
		return uint32(p.Tag), false
	}
	layout, words = catalog.EntryLayout(p.Number - 1)
	return 1<<8 + layout, words
}
