package netem

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// Wire is the model of one direction. It has no clock and does no I/O, so it
// also runs in virtual time. It is not safe for concurrent use.
type Wire struct {
	shape   Shape
	random  *rand.Rand
	packets []packet // in order of arrival
	// fading is the state of the link at drawnAt, when the last packet left.
	fading  bool
	drawnAt time.Time
}

// NewWire returns an empty direction. The seed decides which packets are lost.
func NewWire(shape Shape, seed uint64, d Direction) *Wire {
	return &Wire{shape: shape, random: rand.New(rand.NewPCG(seed, uint64(d)))}
}

type packet struct {
	data []byte
	lost bool      // it still takes its turn on the wire
	sent time.Time // when its last bit leaves the queue
}

func (p packet) ipBytes() int { return len(p.data) + HeaderBytes }

// Offer queues a copy of data, unless the link is cut or the queue is full.
func (w *Wire) Offer(data []byte, now time.Time) {
	if w.shape.Cut {
		return
	}
	p := packet{data: data, sent: now}
	waiting := p.ipBytes()
	queue := w.queued(now)
	for _, q := range queue {
		waiting += q.ipBytes()
	}
	if len(queue) > 0 {
		if waiting > cmp.Or(w.shape.QueueBytes, DefaultQueueBytes) {
			return
		}
		p.sent = queue[len(queue)-1].sent
	}
	p.sent = p.sent.Add(w.timeToSend(p))
	p.data, p.lost = bytes.Clone(data), w.DrawLoss(p.sent)
	w.packets = append(w.packets, p)
}

// queued returns the packets that have not wholly left by now.
func (w *Wire) queued(now time.Time) []packet {
	first := len(w.packets)
	for first > 0 && w.packets[first-1].sent.After(now) {
		first--
	}
	return w.packets[first:]
}

func (w *Wire) timeToSend(p packet) time.Duration {
	if w.shape.Kbps <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(float64(p.ipBytes()*8) * float64(time.Millisecond) / w.shape.Kbps))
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
	rateChanged := shape.Kbps != w.shape.Kbps
	w.shape = shape
	if shape.Cut {
		w.packets = nil
	}
	if !rateChanged {
		return
	}
	queue := w.queued(now)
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
	for due, ok := w.Next(); ok && !due.After(now); due, ok = w.Next() {
		if p := w.packets[0]; !p.lost {
			deliver(p.data)
		}
		w.packets[0] = packet{}
		w.packets = w.packets[1:]
	}
}
