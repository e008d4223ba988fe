package netem

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Wire is the model of one direction. It has no clock and does no I/O, so it
// also runs in virtual time. It is not safe for concurrent use.
type Wire struct {
	shape   Shape
	random  *rand.Rand
	packets []packet // in order of arrival
	// These count IP bytes.
	taken, overflowed int64
	// fading is the state of the link at drawnAt, when the last packet left.
	fading  bool
	drawnAt time.Time
}

// NewWire returns an empty direction. The seed decides which packets are lost.
func NewWire(shape Shape, seed uint64, d Direction) *Wire {
	return &Wire{shape: shape, random: rand.New(rand.NewPCG(seed, uint64(d)))}
}

type packet struct {
	data    []byte
	ipBytes int
	next    hop
	ahead   int64     // the IP bytes of all packets that were queued before it
	lost    bool      // it still takes its turn on the wire
	sent    time.Time // when its last bit leaves the queue
	// reliable means that a full queue takes it all the same.
	reliable bool
}

// Offer queues a copy of data, unless the link is cut or the queue is full.
func (w *Wire) Offer(data []byte, now time.Time) {
	w.queue(packet{data: bytes.Clone(data), ipBytes: len(data) + HeaderBytes}, now)
}

// Carry says when a packet that is offered now reaches the far end, if it does.
// It stands for Offer and Drain on a wire that is never reshaped.
func (w *Wire) Carry(ipBytes int, now time.Time) (at time.Time, arrives bool) {
	w.drain(now, func(packet, time.Time) {})
	if !w.queue(packet{ipBytes: ipBytes}, now) {
		return time.Time{}, false
	}
	p := w.packets[len(w.packets)-1]
	return p.sent.Add(w.shape.Delay), !p.lost
}

// Overflowed returns the IP bytes that have found the queue full.
func (w *Wire) Overflowed() int64 { return w.overflowed }

func (w *Wire) queue(p packet, now time.Time) (taken bool) {
	if w.shape.Cut {
		return false
	}
	start := w.shape.firstFree(now)
	if queue := w.queued(now); len(queue) > 0 {
		if waiting := int(w.taken - queue[0].ahead); waiting+p.ipBytes > w.room() && !p.reliable {
			w.overflowed += int64(p.ipBytes)
			return false
		}
		start = queue[len(queue)-1].sent
	}
	p.sent = start.Add(w.timeToSend(p))
	p.ahead, p.lost = w.taken, w.DrawLoss(p.sent)
	w.packets, w.taken = append(w.packets, p), w.taken+int64(p.ipBytes)
	return true
}

func (w *Wire) room() int { return cmp.Or(w.shape.QueueBytes, DefaultQueueBytes) }

// untilHalfEmpty returns how long it takes, if no packet is added, until half of the queue is free.
func (w *Wire) untilHalfEmpty(now time.Time) (wait time.Duration) {
	for _, p := range w.queued(now) {
		if int(w.taken-p.ahead) <= w.room()/2 {
			break
		}
		wait = p.sent.Sub(now)
	}
	return wait
}

// queued returns the packets that have not wholly left by now.
func (w *Wire) queued(now time.Time) []packet {
	return w.packets[sort.Search(len(w.packets), func(i int) bool { return w.packets[i].sent.After(now) }):]
}

func (w *Wire) timeToSend(p packet) time.Duration {
	if w.shape.Kbps <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(float64(p.ipBytes*8) * float64(time.Millisecond) / w.shape.Kbps))
}

// DrawLoss decides the fate of a packet that leaves at the given time. With
// fades, the link is a Markov chain in continuous time that is down for Loss of
// all time, so what befell the last packet matters less the longer ago it left.
func (w *Wire) DrawLoss(at time.Time) bool {
	chance := w.shape.Loss
	if fade := w.shape.fade(); fade > 0 && chance < 1 {
		memory := math.Exp(-at.Sub(w.drawnAt).Abs().Seconds() / fade.Seconds() / (1 - chance))
		if chance *= 1 - memory; w.fading {
			chance += memory
		}
	}
	w.fading, w.drawnAt = w.random.Float64() < chance, at
	return w.fading
}

// Reshape changes the shape. Packets that are still queued leave at the new rate.
func (w *Wire) Reshape(shape Shape, now time.Time) {
	paceChanged := shape.Kbps != w.shape.Kbps || !shape.HeldUntil.Equal(w.shape.HeldUntil)
	w.shape = shape
	if shape.Cut {
		w.packets = nil
	}
	if !paceChanged {
		return
	}
	queue := w.queued(now)
	now = shape.firstFree(now)
	for i := range queue {
		now = now.Add(w.timeToSend(queue[i]))
		queue[i].sent = now
	}
}

// Next returns when the first packet reaches the far end, if there is one.
func (w *Wire) Next() (time.Time, bool) {
	if len(w.packets) == 0 {
		return time.Time{}, false
	}
	return w.packets[0].sent.Add(w.shape.Delay), true
}

// Drain delivers the packets that have reached the far end by now.
func (w *Wire) Drain(now time.Time, deliver func([]byte)) {
	w.drain(now, func(p packet, _ time.Time) { deliver(p.data) })
}

func (w *Wire) drain(now time.Time, deliver func(packet, time.Time)) {
	for due, ok := w.Next(); ok && !due.After(now); due, ok = w.Next() {
		if p := w.packets[0]; !p.lost {
			deliver(p, due)
		}
		w.packets[0] = packet{}
		w.packets = w.packets[1:]
	}
}
