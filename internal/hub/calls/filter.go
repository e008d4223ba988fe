package calls

import (
	"math/bits"
	"time"

	"crest/internal/model/call"
)

const (
	filterBits = 25
	// generation is longer than a cloudlet looks back after a restart, and the calls that those reports may follow.
	generation = 7 * time.Hour
	// A name has spareBits more than it takes to tell the callers apart. One more costs a bit for each writer, and one less doubles the needless news.
	spareBits = 8
)

// callerFilter rules out most writers without a look at the index. It has two generations of callers, in 4 MB each.
type callerFilter struct {
	// It has every caller who was listed from since on. The newer generation began at turned.
	since, turned time.Time
	newer, older  callerSet
}

type callerSet struct {
	bits  []uint64
	count int
}

func newCallerSet() callerSet { return callerSet{bits: make([]uint64, 1<<filterBits/64)} }

func newCallerFilter(now time.Time) *callerFilter {
	return &callerFilter{since: now.Add(-generation), turned: now, newer: newCallerSet(), older: newCallerSet()}
}

func (f *callerFilter) add(sender uint64) {
	n := call.WriterOf(sender, filterBits)
	f.newer.bits[n/64] |= 1 << (n % 64)
	f.newer.count++
}

func (f *callerFilter) age(now time.Time) {
	if now.Sub(f.turned) >= generation {
		f.since, f.turned, f.older, f.newer = f.turned, now, f.newer, newCallerSet()
	}
}

// mayHave is false only if nobody whom a name of some width stands for has called from a time on.
func (f *callerFilter) mayHave(writer call.Writer, width int, oldest time.Time) bool {
	if oldest.Add(-call.RetellAfter - time.Minute).Before(f.since) {
		return true
	}
	first := call.WriterOf(writer.FirstSender(width), filterBits)
	for n := first; n < first+1<<max(filterBits-width, 0); n++ {
		if (f.newer.bits[n/64]|f.older.bits[n/64])>>(n%64)&1 == 1 {
			return true
		}
	}
	return false
}

// bits is how long names should be. About half of the callers that it has are too old to be told of.
func (f *callerFilter) bits() int {
	return min(max(bits.Len(uint(f.newer.count+f.older.count)/2)+spareBits, call.LeastBits), call.MostBits)
}
