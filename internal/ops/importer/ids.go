package importer

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"

	"crest/internal/model/report"
)

// digest sums up what a row says, however its file spells it.
type digest [12]byte

func (d digest) String() string { return hex.EncodeToString(d[:]) }

func (it *item) digest() digest {
	sum := sha256.Sum256(append(it.json(), it.Producer+"\n"+strings.Join(it.Photos, "\n")...))
	return digest(sum[:len(digest{})])
}

// digest is what names a row. It differs from every digest by the first release, which overlooked
// some columns, so that a row saved now is never taken for one that the first release saved.
func (s *source) digest(it *item) digest {
	d := it.digest()
	if !s.Layout.Own {
		d[len(d)-1] ^= 1
	}
	return d
}

// rename gives the report an id that only a row with the same id and content
// gets, for when its own id belongs to a different report.
func (it *item) rename() {
	suffix := "~" + it.digest().String()
	it.ID = strings.ToValidUTF8(it.ID[:min(len(it.ID), report.MaxIDBytes-len(suffix))], "") + suffix
}

// filterBits mistakes under 1 in 10,000 of two million different rows for repeats.
const filterBits = 1 << 27

// namer gives a row without an id one made of its content and of how many
// identical rows came before it. That survives adding, removing and sorting rows.
//
// To count in little memory, a first reading puts every row through a Bloom
// filter. Only the rows that may have been there already are then counted.
type namer struct {
	filter []uint64
	counts map[digest]int
}

func newNamer() *namer {
	return &namer{counts: map[digest]int{}}
}

// expect notes a row on the first reading.
func (n *namer) expect(d digest) {
	if n.filter == nil {
		n.filter = make([]uint64, filterBits/64)
	}
	seen := true
	for i := 0; i < len(d); i += 4 {
		bit := binary.LittleEndian.Uint32(d[i:]) % filterBits
		word, mask := &n.filter[bit/64], uint64(1)<<(bit%64)
		seen = seen && *word&mask != 0
		*word |= mask
	}
	if seen {
		n.counts[d] = 0
	}
}

// name returns a row's id on the second reading.
func (n *namer) name(d digest) string {
	before, repeated := n.counts[d]
	if repeated {
		n.counts[d]++
	}
	if before == 0 {
		return "row-" + d.String()
	}
	return "row-" + d.String() + "-" + strconv.Itoa(before+1)
}

// restart prepares for a reading that names the rows.
func (n *namer) restart() {
	for d := range n.counts {
		n.counts[d] = 0
	}
}
