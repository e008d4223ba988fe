package netem

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

var origin = time.Unix(1_800_000_000, 0)

func newWire(shape Shape, seed uint64) *Wire { return NewWire(shape, seed, Up) }

// numbered returns a datagram of the given size at IP level.
func numbered(n, ipBytes int) []byte {
	data := make([]byte, ipBytes-HeaderBytes)
	binary.BigEndian.PutUint32(data, uint32(n))
	return data
}

type delivery struct {
	n, ipBytes int
	after      time.Duration
}

func runOut(w *Wire) (got []delivery) {
	for due, ok := w.Next(); ok; due, ok = w.Next() {
		w.Drain(due, func(data []byte) {
			got = append(got, delivery{int(binary.BigEndian.Uint32(data)), len(data) + HeaderBytes, due.Sub(origin)})
		})
	}
	return got
}

func TestQueueRateAndDelay(t *testing.T) {
	w := newWire(Shape{Kbps: 80, Delay: 300 * time.Millisecond, QueueBytes: 3000}, 1)
	for n := range 5 {
		w.Offer(numbered(n, 1000), origin)
	}
	w.Offer(numbered(5, 1000), origin.Add(100*time.Millisecond))
	const ms = time.Millisecond
	want := []delivery{{0, 1000, 400 * ms}, {1, 1000, 500 * ms}, {2, 1000, 600 * ms}, {5, 1000, 700 * ms}}
	if got := runOut(w); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestQueuedPacketsLeaveAtTheNewRate(t *testing.T) {
	w := newWire(Shape{Kbps: 20}, 1)
	for n := range 3 {
		w.Offer(numbered(n, 1000), origin)
	}
	w.Reshape(Shape{Kbps: 800}, origin.Add(400*time.Millisecond))
	const ms = time.Millisecond
	want := []delivery{{0, 1000, 400 * ms}, {1, 1000, 410 * ms}, {2, 1000, 420 * ms}}
	if got := runOut(w); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCutLosesPacketsOnTheirWay(t *testing.T) {
	shape := Shape{Delay: time.Second}
	w := newWire(shape, 1)
	w.Offer(numbered(0, 100), origin)
	w.Reshape(Shape{Cut: true}, origin)
	w.Offer(numbered(1, 100), origin)
	w.Reshape(shape, origin)
	w.Offer(numbered(2, 100), origin)
	if got := runOut(w); len(got) != 1 || got[0].n != 2 {
		t.Errorf("got %v, want only packet 2", got)
	}
}

func TestLossHasItsRateAndFadesTheirLength(t *testing.T) {
	const packets, loss, ms = 4_000_000, 0.05, time.Millisecond
	for _, c := range []struct {
		shape     Shape
		gap, want time.Duration // between packets, and the mean length of a run of losses
	}{
		{Shape{}, 10 * ms, 10 * ms},
		{Shape{Fade: 300 * ms}, 10 * ms, 300 * ms},
		{Shape{Burst: 3, Kbps: 100}, 10 * ms, 300 * ms},
		{Shape{Fade: 300 * ms}, time.Minute, time.Minute}, // on a quiet link a fade takes one packet
	} {
		c.shape.Loss = loss
		w, twin := newWire(c.shape, 7), newWire(c.shape, 7)
		var lost, runs float64
		for previous, n := false, 0; n < packets; n++ {
			at := origin.Add(time.Duration(n) * c.gap)
			now := w.DrawLoss(at)
			if now != twin.DrawLoss(at) {
				t.Fatal("the same seed lost different packets")
			}
			if now {
				lost++
			}
			if now && !previous {
				runs++
			}
			previous = now
		}
		run := time.Duration(lost / runs * float64(c.gap))
		if math.Abs(lost/packets/loss-1) > 0.05 || (run-c.want).Abs() > c.want/15 {
			t.Errorf("%+v: lost %.4f in runs of %v", c.shape, lost/packets, run)
		}
	}
}

func TestWireKeepsOrderAndNeverBeatsItsRate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shape := Shape{Kbps: rapid.Float64Range(20, 512).Draw(t, "kbps"), Delay: 300 * time.Millisecond, Loss: 0.1}
		w := newWire(shape, rapid.Uint64().Draw(t, "seed"))
		var offered []time.Duration
		var now time.Duration
		for n := range rapid.IntRange(1, 200).Draw(t, "packets") {
			now += time.Duration(rapid.IntRange(0, 50).Draw(t, "gap")) * time.Millisecond
			offered = append(offered, now)
			w.Offer(numbered(n, rapid.IntRange(32, 1500).Draw(t, "bytes")), origin.Add(now))
		}
		perByte := time.Duration(8 / shape.Kbps * float64(time.Millisecond))
		last := delivery{n: -1}
		for _, d := range runOut(w) {
			waited := d.after - offered[d.n] - shape.Delay
			sending := time.Duration(d.ipBytes) * perByte
			if d.n <= last.n || d.after-last.after < sending || waited < sending || waited > DefaultQueueBytes*(perByte+1) {
				t.Fatalf("%+v after %+v, having waited %s", d, last, waited)
			}
			last = d
		}
	})
}
