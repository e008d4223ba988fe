package lane

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/base/wire"
)

const oneWay = 300 * time.Millisecond

var start = time.Unix(1000, 0)

func newLane() *Lane {
	return New(Options{BytesPerSecond: 64_000, Overhead: 58, MaxProbeGap: 2 * time.Second})
}

type transit struct {
	at     time.Time
	to     int
	number uint64
	data   []byte
}

// pair is two lanes and the link between them. It moves only when a lane asks
// to be woken or a packet arrives, so a missing timer shows as a stall.
type pair struct {
	fail    func(format string, args ...any)
	now     time.Time
	ends    [2]*Lane
	got     [2][][]byte
	sent    [2]int
	transit []transit
	// fate returns the delay of each copy of a packet that arrives.
	fate func(from int, p *Packet) []time.Duration
}

func newPair(fail func(string, ...any)) *pair {
	return &pair{fail: fail, now: start, ends: [2]*Lane{newLane(), newLane()}, fate: clean}
}

func clean(int, *Packet) []time.Duration { return []time.Duration{oneWay} }

func (w *pair) run(d time.Duration) {
	for end := w.now.Add(d); ; {
		next := w.emit()
		for _, t := range w.transit {
			next = Earlier(next, t.at)
		}
		if next.IsZero() || next.After(end) {
			w.now = end
			return
		}
		w.now = next
		w.transit = slices.DeleteFunc(w.transit, w.deliver)
	}
}

func (w *pair) emit() (wake time.Time) {
	for from, l := range w.ends {
		for p, _ := l.Emit(w.now, MaxPacket); p != nil; p, _ = l.Emit(w.now, MaxPacket) {
			data := p.Encode()
			if len(data) > MaxPacket || (p.Piece == nil && len(data) > MaxBare) {
				w.fail("a packet of %d bytes", len(data))
			}
			w.sent[from] += len(data)
			for _, delay := range w.fate(from, p) {
				w.transit = append(w.transit, transit{w.now.Add(delay), 1 - from, p.Number, data})
			}
		}
		wake = Earlier(wake, l.Wake(w.now))
	}
	return wake
}

func (w *pair) deliver(t transit) bool {
	if t.at.After(w.now) {
		return false
	}
	p, errDecode := Decode(t.number, bytes.Clone(t.data))
	a, err := w.ends[t.to].Absorb(w.now, p)
	if err := errors.Join(errDecode, err); err != nil {
		w.fail("an honest packet was refused: %v", err)
	}
	w.got[t.to] = append(w.got[t.to], a.Messages...)
	return true
}

func (w *pair) send(from int, msg []byte, urgent bool) {
	if err := w.ends[from].Queue(msg, urgent); err != nil {
		w.fail("%v", err)
	}
}

func TestMessagesArriveInOrderExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newPair(t.Fatalf)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var loss float64
		largest := rapid.SampledFrom([]int{MaxPacket, MaxPacket - 200, MaxPacket - 424}).Draw(t, "largest")
		w.fate = func(_ int, p *Packet) (delays []time.Duration) {
			if len(p.Encode()) > largest {
				return nil
			}
			for range 1 + random.IntN(10)/9 {
				if random.Float64() >= loss {
					delays = append(delays, oneWay+time.Duration(random.IntN(200))*time.Millisecond)
				}
			}
			return delays
		}
		var want [2][][]byte
		for range rapid.IntRange(1, 30).Draw(t, "messages") {
			loss = rapid.SampledFrom([]float64{0, 0.05, 0.4, 1}).Draw(t, "loss")
			from := rapid.IntRange(0, 1).Draw(t, "from")
			msg := make([]byte, random.IntN(rapid.SampledFrom([]int{2, 200, 3000, 150_000}).Draw(t, "size")))
			_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(msg)
			w.send(from, msg, rapid.Bool().Draw(t, "urgent"))
			want[1-from] = append(want[1-from], msg)
			w.run(time.Duration(rapid.IntRange(0, 20_000).Draw(t, "ms")) * time.Millisecond)
		}
		loss = 0
		w.run(time.Hour)
		for i, l := range w.ends {
			if !slices.EqualFunc(w.got[i], want[i], bytes.Equal) {
				t.Fatalf("end %d got %d messages, not the %d that were sent", i, len(w.got[i]), len(want[i]))
			}
			if !l.Wake(w.now).IsZero() || !l.Unanswered().IsZero() {
				t.Fatalf("end %d has not come to rest", i)
			}
		}
	})
}

func TestAnUrgentMessageDoesNotWaitForATimeout(t *testing.T) {
	for name, lost := range map[string]uint64{"the message before it": 1, "itself": 2} {
		t.Run(name+" is lost", func(t *testing.T) {
			w := newPair(t.Fatalf)
			w.fate = func(from int, p *Packet) []time.Duration {
				if from == 0 && p.Number == lost {
					return nil
				}
				return clean(from, p)
			}
			w.send(0, make([]byte, 700), false)
			w.run(50 * time.Millisecond)
			w.send(0, make([]byte, 700), true)
			w.run(oneWay + spareSpan + 50*time.Millisecond)
			if len(w.got[1]) != 2 {
				t.Errorf("%d of 2 messages have arrived", len(w.got[1]))
			}
		})
	}
}

func TestOnlySmallUrgentMessagesAreCoded(t *testing.T) {
	for _, c := range []struct {
		size, least, most int
		urgent            bool
	}{{900, 900, 950, false}, {900, 1200, 1600, true}, {30, 90, 120, true}, {100, 300, 400, true}, {50_000, 50_000, 58_000, true}} {
		w := newPair(t.Fatalf)
		w.send(0, make([]byte, c.size), c.urgent)
		w.run(time.Minute)
		if w.sent[0] < c.least || w.sent[0] > c.most {
			t.Errorf("%+v: sent %d bytes", c, w.sent[0])
		}
	}
}

func TestAPushOutlastsAnyThreeLostPacketsAndAShortOneAnyTwo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newPair(t.Fatalf)
		size := rapid.IntRange(0, 1100).Draw(t, "size")
		losses := 2 + min(size/300, 1)
		lost := rapid.SliceOfNDistinct(rapid.Uint64Range(1, 9), losses, losses, rapid.ID).Draw(t, "lost")
		w.fate = func(from int, p *Packet) []time.Duration {
			if from == 0 && slices.Contains(lost, p.Number) {
				return nil
			}
			return clean(from, p)
		}
		msg := rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "message")
		w.send(0, msg, true)
		w.run(oneWay + spareSpan)
		if len(w.got[1]) != 1 || !bytes.Equal(w.got[1][0], msg) {
			t.Fatalf("got %v", w.got[1])
		}
	})
}

func TestPiecesThatDoNotFitTogetherMakeNoSegment(t *testing.T) {
	for second, want := range map[*Piece]error{
		{Need: 2, Data: []byte{1, 2}}:            nil, // sent again
		{Need: 6, Index: 11, Data: []byte{1, 2}}: nil, // cut another way
		{Need: 2, Index: 3, Data: []byte{1}}:     wire.ErrMalformed,
	} {
		l := newLane()
		_, errFirst := l.Absorb(start, &Packet{Number: 1, Piece: &Piece{Need: 2, Data: []byte{1, 2}}})
		if a, err := l.Absorb(start, &Packet{Number: 2, Piece: second}); errFirst != nil || !errors.Is(err, want) || len(a.Messages) > 0 {
			t.Errorf("%+v: got %v and %v", second, errFirst, err)
		}
	}
}

func TestAPartitionCostsLittleAndEndsAtOnce(t *testing.T) {
	w := newPair(t.Fatalf)
	w.fate = func(int, *Packet) []time.Duration { return nil }
	w.send(0, make([]byte, 900), true)
	w.run(10 * time.Minute)
	if w.sent[0] > 6000 {
		t.Errorf("sent %d bytes into a partition", w.sent[0])
	}
	w.fate = clean
	w.run(2*time.Second + 4*oneWay)
	if len(w.got[1]) != 1 {
		t.Error("the message did not follow the next probe")
	}
}

func TestPacketsThatNoHonestPeerSendsAreRefused(t *testing.T) {
	var tooLong wire.Writer
	tooLong.Len(MaxMessage + 1)
	for name, p := range map[string]Packet{
		"an unsent segment acknowledged": {Ack: &Ack{Next: 1}},
		"an unsent packet echoed":        {Ack: &Ack{Echo: 1}},
		"a segment far ahead":            {Piece: &Piece{Segment: span, Data: []byte{1}}},
		"an empty segment":               {Piece: &Piece{}},
		"a message above the limit":      {Piece: &Piece{Data: tooLong}},
	} {
		p.Number = 1
		if _, err := newLane().Absorb(start, &p); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAReplayedPacketDrawsNoAnswer(t *testing.T) {
	l := newLane()
	for _, c := range []struct {
		number uint64
		answer bool
	}{{5, true}, {5, false}, {3, true}, {3, false}, {500, true}, {4, false}} {
		_, err := l.Absorb(start, &Packet{Number: c.number, Ask: true})
		if p, _ := l.Emit(start, MaxPacket); err != nil || (p != nil) != c.answer {
			t.Errorf("%+v: sent %v, error %v", c, p, err)
		}
	}
}

func FuzzPacket(f *testing.F) {
	f.Add(uint64(1), (&Packet{Ask: true, Held: true, Clock: start}).Encode())
	f.Add(uint64(2), (&Packet{Ack: &Ack{1, time.Second, 65535, 1, 5}, Piece: &Piece{Data: []byte{1, 7}}}).Encode())
	f.Add(uint64(3), (&Packet{Piece: &Piece{Need: 1, Index: 2, Data: []byte{1, 7}}}).Encode())
	f.Fuzz(func(t *testing.T, number uint64, data []byte) {
		p, err := Decode(number, data)
		if err != nil {
			return
		}
		again, err := Decode(number, p.Encode())
		if diff := cmp.Diff(p, again); err != nil || diff != "" {
			t.Fatalf("the packet changed on a round trip: %v\n%s", err, diff)
		}
		w := newPair(t.Fatalf)
		w.fate = func(int, *Packet) []time.Duration { return nil }
		w.send(0, make([]byte, 5000), true)
		w.run(time.Second)
		if _, err := w.ends[0].Absorb(w.now, p); err == nil {
			w.run(10 * time.Second)
		}
	})
}

// A paced lane has a new segment for each turn, and those go before a spare copy. The turns are too quick for a timeout.
func TestASegmentThatIsLostTwiceIsNotStarvedByNewOnes(t *testing.T) {
	from, to, now, copies := newLane(), newLane(), start, 0
	from.Limit(MaxQueued)
	if err := errors.Join(from.Queue([]byte("first"), false), from.Queue(make([]byte, 200_000), false)); err != nil {
		t.Fatal(err)
	}
	for range 10 {
		p, _ := from.Emit(now, MaxPacket)
		if p.Piece != nil && p.Piece.Segment == 0 {
			if copies++; copies <= 2 {
				continue
			}
		}
		if a, err := to.Absorb(now, p); err != nil {
			t.Fatal(err)
		} else if len(a.Messages) > 0 {
			return
		}
		now = now.Add(40 * time.Millisecond)
		ack, _ := to.Emit(now, MaxPacket)
		if _, err := from.Absorb(now, ack); err != nil {
			t.Fatal(err)
		}
	}
	t.Errorf("the first message has not come in ten turns, of which it had %d", copies)
}

// The rest of the pieces wait for a budget. A cloudlet would take the silence for a lost hub, and pay for another link.
func TestThePeerOwesNothingForSomePiecesOfASegment(t *testing.T) {
	for _, followsAnother := range []bool{false, true} {
		l, peer, now := newLane(), newLane(), time.Unix(1, 0)
		if followsAnother {
			_ = l.Queue([]byte("plain"), false)
			p, _ := l.Emit(now, MaxPacket)
			_, _ = peer.Absorb(now, p)
		}
		_ = l.Queue(make([]byte, 900), true)
		if p, _ := l.Emit(now, MaxPacket); p.Piece.Need < 2 {
			t.Fatalf("one piece is enough: %+v", p.Piece)
		}
		if now = now.Add(2 * ackDelay); followsAnother {
			ack, _ := peer.Emit(now, 0)
			_, _ = l.Absorb(now, ack)
		}
		if since := l.Unanswered(); !since.IsZero() {
			t.Errorf("after another segment: %t; an answer is owed since %v", followsAnother, since)
		}
		for l.Backlog() > 0 {
			l.Emit(now, MaxPacket)
		}
		if since := l.Unanswered(); !since.Equal(now) {
			t.Errorf("after another segment: %t; once all pieces have gone, an answer is owed since %v", followsAnother, since)
		}
	}
}
