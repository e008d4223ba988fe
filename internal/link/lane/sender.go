package lane

import (
	"encoding/binary"
	"slices"
	"time"

	"crest/internal/wire"
)

const (
	// repeatGap spaces the copies of an urgent message. Among hundreds of links
	// some first copy is always lost, so the gap adds to every ranking's delay.
	repeatGap = 100 * time.Millisecond
	// maxRepeated is the most that is repeated unasked. Up to maxCheap bytes
	// get two copies, and more get one.
	maxRepeated = 3 * maxSegment
	maxCheap    = 120
	// dataProbes is how many timeouts in a row resend data. Later probes are
	// bare, so that a partition costs little of the budget.
	dataProbes = 3
	// steadyProbes is how many go without backoff. Among hundreds of lossy
	// links, a few losses in a row are more often bad luck than an outage.
	steadyProbes = 5
	// minCut is the smallest piece worth cutting from a longer backlog.
	minCut = 200
)

// flight is a segment that has been sent and not acknowledged.
type flight struct {
	Segment
	packet   uint64 // the last one to carry it
	sentAt   time.Time
	resendAt time.Time // zero unless a repeat or a loss calls for one
	repeats  int       // still to be scheduled
	urgent   bool
	lost     bool
}

type stamp struct {
	packet uint64
	at     time.Time
}

// sender cuts the queued messages into segments, and sends each until it is acknowledged.
type sender struct {
	Options
	path path

	unsent    []byte
	urgentEnd int // the length of unsent up to the end of its last urgent message
	next      uint64
	flights   []*flight // by rising number
	stamps    []stamp   // of the latest packets that call for an acknowledgement

	ask       bool
	asked     uint64 // the packet whose Ask is unanswered, or zero
	owedSince time.Time
	probeAt   time.Time
	timeouts  int
	idleAt    time.Time // when the link will have carried what was sent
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
	s.ask = s.ask || s.stalled() // the link may have healed since the last probe
	return nil
}

func (s *sender) awaiting() bool { return s.asked != 0 || len(s.flights) > 0 }

// stalled reports whether the peer has been silent for so long that data waits for a sign of life.
func (s *sender) stalled() bool { return s.timeouts > dataProbes }

func (s *sender) inFlight() (bytes int) {
	for _, f := range s.flights {
		bytes += len(f.Data)
	}
	return bytes
}

// mayCut reports whether a new segment may be sent.
func (s *sender) mayCut() bool {
	if len(s.unsent) == 0 || s.stalled() {
		return false
	}
	return len(s.flights) == 0 || (s.next < s.flights[0].Number+span && s.inFlight() < s.path.window)
}

func (s *sender) backlog() int {
	for _, f := range s.flights {
		if f.lost {
			return MaxBare + segmentHeader + len(f.Data)
		}
	}
	if s.mayCut() {
		return MaxBare + segmentHeader + min(len(s.unsent), minCut)
	}
	return 0
}

// fill returns the segments for a packet with room bytes for them: first those
// due again, then a new one.
func (s *sender) fill(now time.Time, packet uint64, room int) (segments []Segment) {
	if now.Before(s.paceAt()) {
		return nil
	}
	carry := func(f *flight) {
		f.packet, f.sentAt, f.resendAt, f.lost = packet, now, time.Time{}, false
		f.scheduleRepeat(now)
		segments = append(segments, f.Segment)
		room -= segmentHeader + len(f.Data)
	}
	for _, f := range s.flights {
		if !due(f.resendAt, now) {
			continue
		}
		if segmentHeader+len(f.Data) <= room {
			carry(f)
		} else if f.lost {
			return segments
		}
	}
	if size := min(room-segmentHeader, len(s.unsent)); s.mayCut() && size >= min(len(s.unsent), minCut) {
		carry(s.cut(now, size))
	}
	return segments
}

func (s *sender) cut(now time.Time, size int) *flight {
	f := &flight{Segment: Segment{s.next, s.unsent[:size:size]}}
	s.next++
	s.flights = append(s.flights, f)
	if s.unsent = s.unsent[size:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	if s.urgentEnd > 0 && s.urgentEnd <= size {
		s.hurry(now)
	}
	s.urgentEnd = max(s.urgentEnd-size, 0)
	return f
}

// hurry schedules copies of everything under way, since an urgent message is
// delivered only after all of it.
func (s *sender) hurry(now time.Time) {
	bytes := s.inFlight()
	if bytes > maxRepeated {
		return
	}
	for i, f := range s.flights {
		f.urgent, f.repeats = true, 1
		if bytes <= maxCheap {
			f.repeats = 2
		}
		if i < len(s.flights)-1 { // the last is scheduled as it is sent
			f.scheduleRepeat(now)
		}
	}
}

func (f *flight) scheduleRepeat(now time.Time) {
	if f.repeats > 0 {
		f.repeats--
		f.resendAt = Earlier(f.resendAt, now.Add(repeatGap))
	}
}

// paceAt lets one full packet wait in the link's queue, and no more.
func (s *sender) paceAt() time.Time { return s.idleAt.Add(-s.airtime(MaxPacket)) }

func (s *sender) airtime(size int) time.Duration {
	return time.Duration(float64(size+s.Overhead) / s.BytesPerSecond * float64(time.Second))
}

// sent notes a packet that calls for an acknowledgement.
func (s *sender) sent(now time.Time, p *Packet) {
	size := MaxBare
	for _, segment := range p.Segments {
		size += len(segment.Data)
	}
	if s.idleAt.Before(now) {
		s.idleAt = now
	}
	s.idleAt = s.idleAt.Add(s.airtime(size))
	if p.Ask {
		s.ask, s.asked = false, p.Number
	}
	s.stamps = append(s.stamps[max(len(s.stamps)-2*span, 0):], stamp{p.Number, now})
	s.owedSince = Earlier(s.owedSince, now)
	s.armProbe(s.idleAt)
}

func (s *sender) armProbe(from time.Time) {
	timeout := s.path.timeout()
	backedOff := timeout << min(max(s.timeouts-steadyProbes, 0), 10)
	s.probeAt = from.Add(max(timeout, min(backedOff, s.MaxProbeGap)))
}

func (s *sender) runTimers(now time.Time) {
	if !due(s.probeAt, now) {
		return
	}
	s.timeouts++
	s.armProbe(now)
	if s.stalled() || len(s.flights) == 0 {
		s.ask = true
		return
	}
	for i, f := range s.flights {
		if i == 0 || f.urgent {
			f.resendAt, f.lost = now, true
		}
		if f.urgent && s.timeouts == 1 {
			f.repeats = 1
		}
	}
}

// acknowledge applies an Ack, and returns the round trip that it shows, if any.
func (s *sender) acknowledge(now time.Time, a *Ack, lastPacket uint64) (roundTrip time.Duration, err error) {
	if a.Next > s.next || a.Echo > lastPacket {
		return 0, wire.ErrMalformed
	}
	before := s.inFlight()
	s.flights = slices.DeleteFunc(s.flights, func(f *flight) bool {
		return f.Number < a.Next || (f.Number > a.Next && a.Later>>(f.Number-a.Next-1)&1 == 1)
	})
	if i := slices.IndexFunc(s.stamps, func(t stamp) bool { return t.packet == a.Echo }); i >= 0 {
		roundTrip = max(now.Sub(s.stamps[i].at)-a.Hold, time.Microsecond)
		s.stamps = s.stamps[i+1:]
		s.path.measure(roundTrip, min(before-s.inFlight(), len(s.unsent)))
		s.markOvertaken(a.Echo, roundTrip)
	}
	if a.Echo >= s.asked {
		s.asked = 0
	}
	s.timeouts, s.owedSince, s.probeAt = 0, time.Time{}, time.Time{}
	if s.awaiting() {
		s.owedSince = now
		s.armProbe(now)
	}
	return roundTrip, nil
}

// markOvertaken takes segments for lost when a later packet has arrived, and
// resends them after a little more time in case they were only reordered.
func (s *sender) markOvertaken(echo uint64, roundTrip time.Duration) {
	for _, f := range s.flights {
		if f.packet < echo && !f.lost {
			f.lost = true
			f.resendAt = Earlier(f.resendAt, f.sentAt.Add(roundTrip*9/8))
			s.path.shrink()
		}
	}
}

func (s *sender) wake(now time.Time) time.Time {
	at := s.probeAt
	consider := func(t time.Time) {
		if t.After(now) {
			at = Earlier(at, t)
		}
	}
	for _, f := range s.flights {
		consider(f.resendAt)
	}
	if len(s.unsent) > 0 || len(s.flights) > 0 {
		consider(s.paceAt())
	}
	return at
}
