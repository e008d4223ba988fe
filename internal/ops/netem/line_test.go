package netem

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestLinksShareATerminalsQueueAndKeepTheirPackets(t *testing.T) {
	held := Shape{QueueBytes: 2000, HeldUntil: time.Now().Add(time.Hour)}
	hub, terminal, hubLine := listen(t), NewLine(held, Shape{}, 1), NewLine(Shape{}, Shape{}, 2)
	start, names := time.Now().Add(-time.Second), []string{"a", "b", "c"}
	text := func(name string) string { return strings.Repeat(name, 1000-HeaderBytes) }
	answered := map[string]func(){}
	for _, name := range names {
		link, err := New(hub.LocalAddr().String(), Shape{}, 1, terminal, hubLine)
		if err != nil {
			t.Fatal(err)
		}
		defer link.Close()
		cloudlet := listen(t)
		send(t, cloudlet, netip.MustParseAddrPort(link.Addr()), text(name))
		for link.Offered(Up, start, start.Add(time.Hour)) == 0 {
			time.Sleep(time.Millisecond)
		}
		answered[name] = func() { expect(t, cloudlet, "to "+name) }
	}
	if lost := terminal.Overflowed(Up); lost != 1000 {
		t.Fatalf("%d bytes overflowed, want the third packet's", lost)
	}
	terminal.Set(Shape{})
	for _, name := range names[:2] {
		send(t, hub, expect(t, hub, text(name)[:100]), "to "+name)
		answered[name]()
	}
}

func TestAStallHoldsWhatIsQueuedAndNotWhatHasLeft(t *testing.T) {
	const ms = time.Millisecond
	shape := Shape{Kbps: 80, Delay: 300 * ms}
	w := newWire(shape, 1)
	w.Offer(numbered(0, 1000), origin)
	w.Offer(numbered(1, 1000), origin)
	shape.HeldUntil = origin.Add(time.Minute)
	w.Reshape(shape, origin.Add(150*ms))
	w.Offer(numbered(2, 1000), origin.Add(time.Second))
	want := []delivery{{0, 1000, 400 * ms}, {1, 1000, time.Minute + 400*ms}, {2, 1000, time.Minute + 500*ms}}
	if got := runOut(w); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCarryForetellsWhatOfferDelivers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shape := Shape{
			Kbps: rapid.Float64Range(10, 1000).Draw(t, "kbps"), Delay: time.Duration(rapid.IntRange(0, 1e9).Draw(t, "delay")),
			Loss: rapid.Float64Range(0, 0.5).Draw(t, "loss"), QueueBytes: rapid.IntRange(1500, 9000).Draw(t, "queue"),
		}
		offered, carried, now := newWire(shape, 1), newWire(shape, 1), origin
		var foretold []delivery
		for n, size := range rapid.SliceOf(rapid.IntRange(40, 1500)).Draw(t, "sizes") {
			now = now.Add(time.Duration(rapid.IntRange(0, 1e8).Draw(t, "gap")))
			offered.Offer(numbered(n, size), now)
			if at, arrives := carried.Carry(size, now); arrives {
				foretold = append(foretold, delivery{n, size, at.Sub(origin)})
			}
		}
		if got := runOut(offered); !slices.Equal(got, foretold) || offered.Overflowed() != carried.Overflowed() {
			t.Fatalf("delivered %v, foretold %v", got, foretold)
		}
	})
}
