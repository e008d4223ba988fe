package replica

import (
	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/step/tally"
)

// Digest sums up what a window gives at its epoch's end. A copy that has the same, however it came, has the same digest. It is zero just if there is nothing.
func Digest(window *tally.Window) uint32 {
	var w wire.Writer
	var sum uint64
	for v := range window.Newest(tally.Final) {
		w = w[:0]
		for _, n := range [...]uint64{v.Seq, v.Reporter, v.Corrects, v.Forward, uint64(v.CameMs), v.Precedes, v.Aged, uint64(v.Roaming), v.TextedAt} {
			w.Uint(n)
		}
		w.Bool(v.Renewed)
		v.Describe(&w)
		sum += xxhash.Sum64(w)
	}
	for _, v := range those(window.PhotoVersions, versionSeq, SpanOf(window.Cuts, tally.Final).Has) {
		w = w[:0]
		w.Uint(v.Seq)
		w.Uint(v.Of)
		sum += xxhash.Sum64(w)
	}
	if sum == 0 {
		return 0
	}
	return max(uint32(sum), 1)
}
