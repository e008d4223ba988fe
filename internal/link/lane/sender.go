package lane

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/base/wire"
)

const (
	// quickFor is about two timeouts. An urgent message is coded if the link carries
	// it in that time, since beyond that the code would cost more than the retries.
	quickFor = 1200 * time.Millisecond
	// dataProbes is how many timeouts in a row resend data. Later probes are
	// bare, so that a partition costs little of the budget.
	dataProbes = 3
	// steadyProbes is how many go without backoff. Among hundreds of lossy
	// links, a few losses in a row are more often bad luck than an outage.
	steadyProbes = 5
	// The first bare probe for an urgent message is so many Asks, pingGap apart.
	probePings = 3
	pingGap    = 100 * time.Millisecond
	// minCut is the smallest piece worth cutting from a longer backlog.
	minCut = 200
	// On a crowded line a timeout allows for the queue up to usualSlack, or mostSlack if that queue has lasted and nobody
	// waits, since a probe costs little. It backs off after crowdedProbes. Only probeBytes are resent before their loss is sure.
	usualSlack, mostSlack = time.Second, 3 * time.Second
	crowdedProbes         = 2
	probeBytes            = 100
	// DistantFrom is twice the round trip of a usual satellite link.
	DistantFrom = 1200 * time.Millisecond
	// A silence of more than longestLoss is an outage.
	longestLoss = 10 * time.Second
)

// stamp says when a packet was sent, and when the link will have carried it.
type stamp struct {
	packet   uint64
	at, left time.Time
	mark     Mark
	size     int
	// retry says that it repeated a piece after a timeout. The answer to a bare probe tells whether any was lost.
	retry bool
}

// sender cuts the queued messages into segments, and sends each until it is acknowledged.
type sender struct {
	Options
	path path
	// choose picks the code for an urgent segment.
	choose func(size int) code
	// limit, if set, takes the place of the path's window.
	limit int

	unsent    []byte
	urgentEnd int // the length of unsent up to the end of its last urgent message
	next      uint64
	cutBytes  int64     // of all segments so far
	flights   []*flight // by rising number
	stamps    []stamp   // of the latest packets that call for an acknowledgement

	ask       bool
	pings     int // further Asks, the next at pingAt
	pingAt    time.Time
	asked     uint64 // the packet whose Ask is unanswered, or zero
	owedSince time.Time
	probeAt   time.Time
	timeouts  int
	idleAt    time.Time // when the link will have carried what was sent
	heldUntil time.Time // no piece leaves before
}

func (s *sender) queue(msg []byte, urgent bool) error {
	if len(msg) > MaxMessage {
		return ErrTooLarge
	}
	if len(s.unsent)+len(msg) > MaxQueued {
		return ErrOverflow
	}
	s.unsent = append(binary.AppendUvarint(s.unsent, uint64(len(msg))), msg...)
	if urgent {
		s.urgentEnd = len(s.unsent)
	}
	s.resume() // the link may have healed since the last probe
	return nil
}

func (s *sender) resume() { s.ask = s.ask || s.stalled() }

// quickBytes is the most that is coded, and the first window.
func (o Options) quickBytes() int {
	return min(max(int(o.BytesPerSecond*quickFor.Seconds()), 4500), 11_000)
}

func (s *sender) awaiting() bool { return s.asked != 0 || len(s.flights) > 0 }

// noteDebt starts the wait for an answer, if the peer has all that it needs to give one. Some pieces of a segment draw none.
func (s *sender) noteDebt(now time.Time) {
	if s.asked != 0 || slices.ContainsFunc(s.flights, func(f *flight) bool { return f.needed == 0 }) {
		s.owedSince = Earlier(s.owedSince, now)
	}
}

// stalled reports whether the peer has been silent for so long that data waits for a sign of life.
func (s *sender) stalled() bool { return s.timeouts > dataProbes }

func (s *sender) inFlight() (bytes int) {
	for _, f := range s.flights {
		bytes += len(f.whole.Data)
	}
	return bytes
}

// mayCut reports whether a new segment may be sent.
func (s *sender) mayCut() bool {
	if len(s.unsent) == 0 || s.stalled() {
		return false
	}
	return len(s.flights) == 0 || (s.next < s.flights[0].whole.Segment+span && s.inFlight() < cmp.Or(s.limit, s.path.window))
}

func (s *sender) backlog() int {
	for _, f := range s.flights {
		if f.needed > 0 {
			return MaxBare + pieceHeader + len(f.pieces[0].Data)
		}
	}
	if s.mayCut() {
		return MaxBare + pieceHeader + min(len(s.unsent), minCut)
	}
	return 0
}

func (s *sender) ready(now time.Time) (needed, spare bool) {
	if now.Before(s.paceAt()) {
		return false, false
	}
	needed = s.mayCut()
	for _, f := range s.flights {
		if due(f.dueAt, now) {
			needed, spare = needed || f.needed > 0, spare || f.needed == 0
		}
	}
	return needed, spare
}

func (s *sender) dropSpares() {
	for _, f := range s.flights {
		if f.needed == 0 {
			f.pieces, f.dueAt = nil, time.Time{}
		}
	}
}

// fill returns the piece for a packet of at most room bytes, or nil: one that
// the peer needs, or else one of a new segment, or else a spare.
func (s *sender) fill(now time.Time, packet uint64, room int) *Piece {
	if room == 0 || now.Before(s.paceAt()) {
		return nil
	}
	room = min(room, MaxPacket) - MaxBare - pieceHeader
	var spare *flight
	for _, f := range s.flights {
		if !due(f.dueAt, now) {
			continue
		}
		switch fits := len(f.pieces[0].Data) <= room; {
		case f.needed > 0 && fits:
			return f.next(now, packet)
		case f.needed > 0:
			return nil
		case !fits:
			f.pieces, f.dueAt = nil, time.Time{}
		case spare == nil || f.dueAt.Before(spare.dueAt):
			spare = f
		}
	}
	if size := min(room, len(s.unsent), s.path.segmentSize()); s.mayCut() && size >= min(len(s.unsent), minCut) {
		return s.cut(now, size).next(now, packet)
	}
	if spare != nil {
		return spare.next(now, packet)
	}
	return nil
}

// cut starts a segment. An urgent message is delivered only after all that is
// under way, so that is hurried too.
func (s *sender) cut(now time.Time, size int) *flight {
	crowd, most := s.Line.Crowd(now), s.quickBytes()-s.inFlight()
	if crowd.Swamped { // spare pieces lengthen the queue for all
		most = 0
	} else if crowd.Queue > 0 {
		most = maxCoded
	}
	f := &flight{awaited: s.urgentEnd > 0, urgent: s.urgentEnd > 0 && s.urgentEnd <= most}
	for _, earlier := range s.flights {
		earlier.awaited = earlier.awaited || f.awaited
	}
	if f.urgent && size == MaxSegment && !crowd.Waited {
		size = min(len(s.unsent), maxCoded)
	}
	if f.whole = (Piece{Segment: s.next, Data: s.unsent[:size:size]}); f.urgent {
		for _, earlier := range s.flights {
			earlier.back(now, crowd.Queue > 0)
		}
		if crowd.Waited {
			f.encode(now, wholeFirst, spareSpan)
		} else {
			spread := s.spread(crowd)
			f.encode(now, s.choose(size), max(spareSpan, spread/2))
			if isAwaitedByFleet := crowd.Fleet > 0 && spread == 0; !isAwaitedByFleet {
				f.pause = max(min(crowd.Queue, sparePause), upTo(spread))
			}
		}
	} else {
		f.send(now, 1, size)
	}
	f.offset, s.cutBytes = s.cutBytes, s.cutBytes+int64(size)
	s.next++
	s.flights = append(s.flights, f)
	if s.unsent = s.unsent[size:]; len(s.unsent) == 0 {
		s.unsent = nil
		// The peer may hold back its answer to the last piece, so a loss of that would show only after PeerHold. A backlog cannot wait so long.
		s.ask = s.ask || s.PeerHold > 0 && !f.urgent && s.inFlight() > MaxSegment
	}
	s.urgentEnd = max(s.urgentEnd-size, 0)
	return f
}

// spread returns the time over which a fleet that answers at one moment scatters its packets. If all chose the same pause, they would
// reach the hub's line in bursts that its queue cannot hold. The whole fleet waits for a distant link, so that waits for no fleet.
func (s *sender) spread(crowd Crowd) time.Duration {
	if s.path.least < DistantFrom {
		return min(crowd.Fleet, mostSpread)
	}
	return 0
}

// upTo returns a random time that is shorter than most, or zero.
func upTo(most time.Duration) time.Duration {
	if most <= 0 {
		return 0
	}
	return rand.N(most)
}

// paceAt lets one coded segment wait in the link's queue, and no more.
func (s *sender) paceAt() time.Time {
	if at := s.idleAt.Add(-s.airtime(maxCoded)); at.After(s.heldUntil) {
		return at
	}
	return s.heldUntil
}

func (s *sender) airtime(size int) time.Duration {
	return time.Duration(float64(size+s.Overhead) / s.BytesPerSecond * float64(time.Second))
}

// sent notes a packet that calls for an acknowledgement.
func (s *sender) sent(now time.Time, p *Packet) {
	size := pieceHeader
	if p.Piece != nil {
		size += len(p.Piece.Data)
	}
	if s.idleAt.Before(now) {
		s.idleAt = now
	}
	s.idleAt = s.idleAt.Add(s.airtime(size))
	if p.Ask {
		s.ask, s.asked = false, p.Number
	}
	s.stamps = append(s.stamps[max(len(s.stamps)-2*span, 0):], stamp{p.Number, now, s.idleAt, s.Line.Mark(), size + s.Overhead, s.timeouts > 0 && p.Piece != nil})
	s.noteDebt(now)
	s.armProbe(s.idleAt)
}

// retries returns how many times to send a segment that seems lost.
func (s *sender) retries(now time.Time, f *flight) int {
	switch {
	case s.timeouts > 1 || !f.urgent && (s.limit == 0 || s.crowded(now)):
		return 1
	case !f.urgent || s.crowded(now):
		return 2 // a second loss would hold up a whole photo, or the ranking, again
	}
	return min(max(max(s.RetryBytes, retryBytes)/(s.inFlight()+pieceCost), 2), maxRetries)
}

func (s *sender) crowded(now time.Time) bool { return s.Line.Crowd(now).Queue > 0 }

// hurried reports whether an urgent message waits for what is under way.
func (s *sender) hurried() bool { return len(s.flights) > 0 && s.flights[0].urgent }

// peerHold is how long the peer may keep back what it owes. It answers a repeat at once.
func (s *sender) peerHold() time.Duration {
	if s.asked != 0 || s.hurried() {
		return 0
	}
	return s.PeerHold
}

func (s *sender) armProbe(from time.Time) {
	if s.timeouts == 0 {
		from = from.Add(s.peerHold())
	}
	timeout, steady, longest := s.path.timeout(s.RoundTrip), steadyProbes, cmp.Or(s.QuietProbeGap, s.MaxProbeGap)
	crowd := s.Line.Crowd(from)
	if queue := crowd.Queue; queue > 0 {
		usual := s.path.least + min(queue, usualSlack) + ackDelay
		timeout, steady = min(max(timeout, usual), s.path.least+mostSlack), crowdedProbes
		if awaited := len(s.flights) > 0 && s.flights[len(s.flights)-1].awaited; awaited && s.timeouts == 0 {
			timeout = usual
		}
		longest += 2 * queue
	}
	if s.timeouts == 0 {
		from = from.Add(crowd.AckWait())
	}
	backedOff := timeout << min(max(s.timeouts-steady, 0), 10)
	s.probeAt = from.Add(max(timeout, min(backedOff, longest, s.MaxProbeGap)))
}

func (s *sender) runTimers(now time.Time) {
	if due(s.pingAt, now) {
		s.ask, s.pingAt = true, time.Time{}
		if s.pings--; s.pings > 0 {
			s.pingAt = now.Add(pingGap)
		}
	}
	if !due(s.probeAt, now) {
		return
	}
	if s.asked == 0 && !s.ask && slices.ContainsFunc(s.flights, func(f *flight) bool { return f.needed > 0 }) {
		s.probeAt, s.owedSince = time.Time{}, time.Time{} // the peer owes nothing for what waits to be sent
		return
	}
	if s.timeouts++; s.timeouts == 1 && len(s.stamps) > 0 {
		s.Line.TimedOut(now, s.stamps[0].mark)
	}
	s.armProbe(now)
	// Behind a queue, what seems lost is mostly still on its way. A probe follows it, so the answer to that tells.
	mayBeQueued := s.crowded(now) && s.inFlight() > probeBytes
	if s.stalled() || len(s.flights) == 0 || mayBeQueued {
		s.ask = true
		if s.timeouts == dataProbes+1 && s.hurried() && !s.crowded(now) {
			s.pings, s.pingAt = probePings, now
		}
		return
	}
	for i, f := range s.flights {
		if i == 0 || f.urgent {
			f.send(now, s.retries(now, f), s.path.segmentSize())
		}
	}
}

// acknowledge applies an Ack, and returns what it shows.
func (s *sender) acknowledge(now time.Time, a *Ack, lastPacket uint64) (shown Feedback, err error) {
	if a.Next > s.next || a.Echo > lastPacket {
		return shown, wire.ErrMalformed
	}
	before := s.inFlight()
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		n := f.whole.Segment
		arrived := n < a.Next || (n > a.Next && a.Later>>(n-a.Next-1)&1 == 1)
		if arrived && !f.urgent {
			s.path.widest = max(s.path.widest, len(f.whole.Data))
		}
		return arrived
	})
	shown.Acked = before - s.inFlight()
	if i := slices.IndexFunc(s.stamps, func(t stamp) bool { return t.packet == a.Echo }); i >= 0 {
		roundTrip := max(now.Sub(s.stamps[i].at)-a.Hold, time.Microsecond)
		// Timers run from when a packet has left, so its own time on the wire does not count.
		afterLeaving := max(now.Sub(s.stamps[i].left)-a.Hold, roundTrip/2)
		echoed, oldest := s.stamps[i], s.stamps[0]
		s.stamps = s.stamps[i+1:]
		s.path.measure(afterLeaving, min(shown.Acked, len(s.unsent)))
		shown.RoundTrip, shown.Lost = roundTrip, s.markOvertaken(now, a.Echo, roundTrip)
		s.Line.Arrived(now, Sample{
			Mark: echoed.mark, SentAt: echoed.at, Size: echoed.size, RoundTrip: roundTrip, Airtime: echoed.left.Sub(echoed.at), OneWay: a.At - tickOf(echoed.at),
			AfterLoss: (echoed.retry || shown.Lost > 0) && now.Sub(s.owedSince) < longestLoss, Oldest: oldest.mark,
		})
	}
	if a.Echo >= s.asked {
		s.asked = 0
	}
	s.timeouts, s.owedSince, s.probeAt = 0, time.Time{}, time.Time{}
	if s.awaiting() {
		s.noteDebt(now)
		s.armProbe(now)
		if s.hurried() || s.limit > 0 {
			s.armProbe(s.idleAt)
		}
	} else {
		s.stamps = nil // a hub has thousands of idle lanes
	}
	return shown, nil
}

// markOvertaken takes segments for lost when a later packet has arrived, and
// resends them after a little more time in case they were only reordered. It returns their bytes.
func (s *sender) markOvertaken(now time.Time, echo uint64, roundTrip time.Duration) (lost int) {
	for _, f := range s.flights {
		// A spare copy may never get its turn while there are new segments.
		if onlyCopiesLeft := !f.urgent && f.needed == 0; f.packet < echo && (len(f.pieces) == 0 || onlyCopiesLeft) {
			f.missed++
			lost += len(f.whole.Data)
			s.path.missed(len(f.whole.Data), f.missed, s.crowded(now))
			s.path.shrink()
			f.send(f.sentAt.Add(roundTrip*9/8), s.retries(now, f), s.path.segmentSize())
		}
	}
	return lost
}

func (s *sender) wake(now time.Time) time.Time {
	at := Earlier(s.probeAt, s.pingAt)
	consider := func(t time.Time) {
		if t.After(now) {
			at = Earlier(at, t)
		}
	}
	for _, f := range s.flights {
		consider(f.dueAt)
	}
	if len(s.unsent) > 0 || len(s.flights) > 0 {
		consider(s.paceAt())
	}
	return at
}
