package alarm

import (
	"context"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// The scan reads the log in order, and after a long cut that takes minutes on a small machine. So while it is behind,
// a lookout reads from the other end, and puts each grave call in line at once. It looks at nothing else that the sender has written.

const (
	// The lookout leaves a new report to the scan for lookoutDelay, and then reads lookoutChunk at a time, or as many as have lookoutBytes of text.
	lookoutDelay = 500 * time.Millisecond
	lookoutChunk = 200
	lookoutBytes = 32 << 10
	// mostSpotted is more calls than a slow link carries in a minute.
	mostSpotted = 5000
)

// spotted are the grave calls that Watch has met in a stretch of the log while there was no link. It is safe for concurrent use.
type spotted struct {
	mu   sync.Mutex
	read stretch
	seqs [call.Ordinary][]uint64
}

// note takes the report that follows the seq after.
func (p *spotted) note(after, seq uint64, g call.Gravity) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if after != p.read.through {
		p.read.after, p.seqs = after, [call.Ordinary][]uint64{}
	}
	if p.read.through = seq; g != call.Ordinary && len(p.seqs[g]) < mostSpotted {
		p.seqs[g] = append(p.seqs[g], seq)
	}
}

// all returns the stretch that was read, and its grave calls, the gravest first.
func (p *spotted) all() (stretch, []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.read, slices.Concat(p.seqs[:]...)
}

// lookOut runs until ctx ends. What it cannot read is left to the scan.
func (a *Alarm) lookOut(ctx context.Context, s *session) {
	known, seqs := a.spotted.all()
	if known == (stretch{}) { // After a restart, the link may be up before Watch has begun.
		a.loadBacklog()
		known, seqs = a.spotted.all()
	}
	if !sleep.For(ctx, lookoutDelay) {
		return
	}
	for _, seq := range seqs {
		if saved, err := a.reports.Get(seq); err == nil && ctx.Err() == nil {
			a.sendAhead(s, saved)
		}
	}
	// unread has the newest stretch last.
	unread, seen := []stretch{{0, known.after}}, known.through
	for ctx.Err() == nil {
		position, moved := a.reports.Position()
		if position.Head > seen {
			if len(unread) == 0 {
				sleep.For(ctx, lookoutDelay)
			}
			unread, seen = append(unread, stretch{seen, position.Head}), position.Head
		}
		if len(unread) == 0 {
			select {
			case <-moved:
			case <-ctx.Done():
			}
		} else if !a.lookBack(s, &unread[len(unread)-1]) {
			unread = unread[:len(unread)-1]
		}
	}
}

// lookBack reads the end of a stretch and takes that off it. It returns false once the rest is empty, or the scan has it.
func (a *Alarm) lookBack(s *session, unread *stretch) bool {
	s.mu.Lock()
	first := max(unread.after, s.scanned)
	s.mu.Unlock()
	if unread.through <= first {
		return false
	}
	after := unread.through - min(unread.through-first, lookoutChunk)
	var chunk []store.Saved
	size := 0
	_ = store.ScanPastDamage(a.reports, after, unread.through, func(saved store.Saved) error {
		chunk, size = append(chunk, saved), size+len(saved.Report.Text)
		return nil
	}, func(uint64) {})
	for ; size > lookoutBytes && len(chunk) > 1; chunk = chunk[1:] {
		after, size = chunk[0].Seq, size-len(chunk[0].Report.Text)
	}
	for _, saved := range chunk {
		a.sendAhead(s, saved)
	}
	unread.through = after
	return after > first
}

// sendAhead puts a report in line if it is a grave call that the scan has yet to reach.
// A correction is one if it is graver than any call that it corrects, as the yes to the question on danger is.
func (a *Alarm) sendAhead(s *session, saved store.Saved) {
	if !isMessage(&saved) || saved.Report.Replaced || s.isFromBeforeCalls(&saved) || a.needsNoSending(saved.Seq) {
		return
	}
	r := a.reader()
	got := r.read(a.stamped(saved))
	if got.muted || got.gravity() == call.Ordinary {
		return
	}
	replaced, err := a.replacedBy(r, got)
	if err != nil || replaced.samePlea || replaced.call != nil && replaced.call.gravity() <= got.gravity() {
		return
	}
	w := &word{says: call.Danger, corrects: replaced.key}
	c := r.callWith(got, w)
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Crowd || c.Seq <= max(s.scanned, s.reached) || s.queued.has(c.Seq) || s.hubsHave(c.Seq) || s.ahead[c.Seq] != nil {
		return
	}
	if floods := c.Sender() != "" && s.queue.count(topic{reporter: c.Reporter, ahead: true}, c.Received) >= usualRun; floods {
		return
	}
	it := &item{word: *w, seq: c.Seq, turn: int(c.Gravity()), author: call.SenderKey(c.Reporter), due: time.Now()}
	s.ahead[c.Seq], s.queue.turns[it.turn] = it, append(s.queue.turns[it.turn], it)
	s.expect(atOnce, it.due)
	signal(s.found)
}

// takeOver is for a report that the scan has reached. It reports whether the lookout has sent that, and else leaves it to the scan alone.
func (s *session) takeOver(seq uint64) (sent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reached = max(s.reached, seq)
	it := s.ahead[seq]
	if it == nil {
		return false
	}
	if delete(s.ahead, seq); it.gone {
		s.queued.add(seq)
		s.queue.takeAlong(s.queue.last[it.author], it.turn, time.Now())
	} else {
		s.queue.remove(it)
	}
	return it.gone
}

// gravity is that of the report as a call.
func (got *reading) gravity() call.Gravity {
	if !got.Danger {
		return call.Ordinary
	}
	return (&call.Call{Plight: got.Plight, Ticked: got.Report.Danger}).Gravity()
}
