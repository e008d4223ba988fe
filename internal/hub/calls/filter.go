package calls

import (
	"maps"
	"math/bits"
	"time"

	"crest/internal/model/call"
)

const (
	filterBits = 25
	// A name has spareBits more than it takes to tell the followed callers apart. One more costs a bit for each writer, and one less doubles the needless news.
	spareBits = 8
	// One turn loads at most mostLoaded of the callers from before the filter was made.
	mostLoaded = 100_000
)

// callerFilter rules out most writers without a look at the index. It has a bit for everyone who has ever called, in 4 MB.
type callerFilter struct {
	words []uint64
	// It lacks the callers after the mark loaded, up to the mark began.
	loaded, began uint64
	// listed counts the callers of each of the last hours, by its Unix number.
	listed map[int64]int
}

func newCallerFilter(began uint64) *callerFilter {
	return &callerFilter{words: make([]uint64, 1<<filterBits/64), began: began, listed: map[int64]int{}}
}

func (f *callerFilter) isLoaded() bool { return f.loaded >= f.began }

func (f *callerFilter) loadMore(x index) {
	if f.isLoaded() {
		return
	}
	left := mostLoaded
	for mark, c := range x.callersAfter(callersTable, f.loaded) {
		if left--; left < 0 || mark > f.began {
			return
		}
		f.add(c.Sender, timeOfMark(mark))
		f.loaded = mark
	}
}

func (f *callerFilter) add(sender uint64, listed time.Time) {
	n := call.WriterOf(sender, filterBits)
	f.words[n/64] |= 1 << (n % 64)
	f.listed[hourOf(listed)]++
}

func hourOf(t time.Time) int64 { return t.Unix() / int64(time.Hour/time.Second) }

// mayHave is false only if nobody whom a name of some width stands for has called.
func (f *callerFilter) mayHave(writer call.Writer, width int) bool {
	first := call.WriterOf(writer.FirstSender(width), filterBits)
	for n := first; n < first+1<<max(filterBits-width, 0); n++ {
		if f.words[n/64]>>(n%64)&1 == 1 {
			return true
		}
	}
	return !f.isLoaded()
}

// bits is how long names should be. The callers of the last hours are followed, and so are those of the rows that are not closed.
func (f *callerFilter) bits(now time.Time, notClosed int) int {
	if !f.isLoaded() {
		return call.MostBits
	}
	maps.DeleteFunc(f.listed, func(hour int64, _ int) bool { return hour < hourOf(now.Add(-call.FollowFor)) })
	recent := 0
	for _, n := range f.listed {
		recent += n
	}
	return min(max(bits.Len(uint(max(recent, notClosed)/2))+spareBits, call.LeastBits), call.MostBits)
}
