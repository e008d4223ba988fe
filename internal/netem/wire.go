package netem

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"time"
)

// wire is the model of one direction. It has no clock and does no I/O.
type wire struct {
	shape   Shape
	random  *rand.Rand
	inBurst bool
	packets []packet // in order of arrival
}

type packet struct {
	data []byte
	lost bool      // it still takes its turn on the wire
	sent time.Time // when its last bit leaves the queue
}

func (p packet) ipBytes() int { return len(p.data) + HeaderBytes }

// offer queues a copy of data, unless the link is cut or the queue is full.
func (w *wire) offer(data []byte, now time.Time) {
	if w.shape.Cut {
		return
	}
	p := packet{data: data, lost: w.drawLoss(), sent: now}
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
	p.data = bytes.Clone(data)
	w.packets = append(w.packets, p)
}

// queued returns the packets that have not wholly left by now.
func (w *wire) queued(now time.Time) []packet {
	first := len(w.packets)
	for first > 0 && w.packets[first-1].sent.After(now) {
		first--
	}
	return w.packets[first:]
}

func (w *wire) timeToSend(p packet) time.Duration {
	if w.shape.Kbps <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(float64(p.ipBytes()*8) * float64(time.Millisecond) / w.shape.Kbps))
}

// drawLoss decides a packet's fate. Bursts follow Gilbert's two-state model:
// a burst ends with chance 1/Burst at each packet, and starts at the rate that
// makes the long-run share of lost packets equal Loss.
func (w *wire) drawLoss() bool {
	chance, loss, burst := w.shape.Loss, w.shape.Loss, w.shape.Burst
	if burst > 1 && loss > 0 && loss < 1 {
		chance = loss / (1 - loss) / burst
		if w.inBurst {
			chance = 1 - 1/burst
		}
	}
	w.inBurst = w.random.Float64() < chance
	return w.inBurst
}

func (w *wire) reshape(shape Shape, now time.Time) {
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

// next returns when the first packet reaches the far end, if there is one.
func (w *wire) next() (time.Time, bool) {
	if len(w.packets) == 0 {
		return time.Time{}, false
	}
	return w.packets[0].sent.Add(w.shape.Delay), true
}

// drain delivers the packets that have reached the far end by now.
func (w *wire) drain(now time.Time, deliver func([]byte)) {
	for due, ok := w.next(); ok && !due.After(now); due, ok = w.next() {
		if p := w.packets[0]; !p.lost {
			deliver(p.data)
		}
		w.packets[0] = packet{}
		w.packets = w.packets[1:]
	}
}
