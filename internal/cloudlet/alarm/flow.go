package alarm

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/model/call"
	"crest/internal/model/config"
)

const (
	// A slow hub holds about leastWindow bytes of a link's calls that it has yet to commit, or a batch if that is more.
	leastWindow = 8 << 10
	// Beyond that, frames may queue for linkQueue on the link, and for hubQueue at the hub.
	linkQueue, hubQueue = 500 * time.Millisecond, time.Second
	// A backlog takes at most backlogShare of the link's rate. In a second it takes at most one part in paceShare of the budget, or rankings of short epochs would run out.
	backlogShare, paceShare = 0.85, 24
)

// throughput follows the frames that have passed the link, or the hub, to tell how many bytes that can hold without a queue.
type throughput struct {
	// quickest is the least time that one has taken.
	quickest time.Duration
	passed   []passage
}

type passage struct {
	at    time.Time
	bytes int
}

func (t *throughput) note(sent *sentFrame, now time.Time) {
	const slowest = 3 * time.Second
	t.quickest = min(cmp.Or(t.quickest, slowest), max(now.Sub(sent.at), 1))
	t.passed = append(slices.DeleteFunc(t.passed, func(p passage) bool { return now.Sub(p.at) > slowest+hubQueue }), passage{now, sent.bytes})
}

// holds returns the bytes that may be under way, if they may queue for so long.
func (t *throughput) holds(queue time.Duration, now time.Time) (bytes int) {
	for _, p := range t.passed {
		if now.Sub(p.at) <= t.quickest+queue {
			bytes += p.bytes
		}
	}
	return bytes
}

// flow keeps a link and a hub from holding many calls. Those would be out of the fair order.
type flow struct {
	batchBytes int
	delivered  func() int64
	pace       *rate.Limiter
	link, hub  throughput
	// unconfirmed are the frames with a batch that the hub has not said to be committed. frames counts all that were sent.
	unconfirmed []sentFrame
	frames      uint64
	// sinceAsking counts the bytes of those after the last that asked for that.
	sinceAsking int
	// namesEnd is where the last frame with names ends. No more follow until it is delivered.
	namesEnd int64
}

func newFlow(batchBytes int, uplink config.Uplink, delivered func() int64) flow {
	perSecond := min(uplink.Kbps*1000/8*backlogShare, float64(uplink.BudgetBytes/paceShare))
	return flow{batchBytes: batchBytes, delivered: delivered, pace: rate.NewLimiter(rate.Limit(perSecond), batchBytes)}
}

type sentFrame struct {
	number       uint64
	bytes, calls int
	end          int64
	at           time.Time
	asks         bool
	seqs         []uint64
	isDelivered  bool
}

func (f *flow) noteSent(frame *call.Frame, seqs []uint64, bytes int, end int64, now time.Time) {
	if frame.Names != nil {
		f.namesEnd = end
	}
	if f.frames++; frame.Batch == nil {
		return
	}
	f.pace.ReserveN(now, min(bytes, f.batchBytes))
	f.unconfirmed = append(f.unconfirmed, sentFrame{f.frames, bytes, len(frame.Batch.Calls), end, now, frame.Confirm, seqs, false})
	if f.sinceAsking += bytes; frame.Confirm {
		f.sinceAsking = 0
	}
}

// confirm returns the reports of the frames that were not confirmed before.
func (f *flow) confirm(frames uint64, now time.Time) (seqs []uint64) {
	f.onLink(now)
	for ; len(f.unconfirmed) > 0 && f.unconfirmed[0].number <= frames; f.unconfirmed = f.unconfirmed[1:] {
		seqs = append(seqs, f.unconfirmed[0].seqs...)
		f.hub.note(&f.unconfirmed[0], now)
	}
	return seqs
}

// isFull reports whether a frame of some gravity must wait for the link, or for a confirmation that has been asked for.
// Each gravity may go a batch beyond the limits of the next lesser.
func (f *flow) isFull(g call.Gravity, now time.Time) bool {
	all, asked, credit := 0, false, int(call.Ordinary-g)*f.batchBytes
	for _, sent := range f.unconfirmed {
		all, asked = all+sent.bytes, asked || sent.asks
	}
	linkIsFull := f.onLink(now) >= max(f.batchBytes/2, f.link.holds(linkQueue, now))+credit
	hubIsFull := asked && all >= max(f.batchBytes, leastWindow, f.hub.holds(hubQueue, now))+credit
	return f.pace.TokensAt(now) <= -float64(credit) || linkIsFull || hubIsFull
}

// onLink counts the bytes of the batches that the link has yet to deliver, and takes note of the others.
func (f *flow) onLink(now time.Time) (bytes int) {
	delivered := f.delivered()
	for i := range f.unconfirmed {
		if sent := &f.unconfirmed[i]; sent.end > delivered {
			bytes += sent.bytes
		} else if !sent.isDelivered {
			sent.isDelivered = true
			f.link.note(sent, now)
		}
	}
	return bytes
}

// onTheirWay counts the calls that the link has yet to deliver, and gives the time since which it has had the first.
func (f *flow) onTheirWay() (calls int, since time.Time) {
	delivered := f.delivered()
	for _, sent := range slices.Backward(f.unconfirmed) {
		if sent.end > delivered && sent.calls > 0 {
			calls, since = calls+sent.calls, sent.at
		}
	}
	return calls, since
}

func (f *flow) awaitsCommit() bool { return len(f.unconfirmed) > 0 }
