package link

import (
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/model/config"
)

// village is twenty cloudlets behind a terminal of 128 kbps. They are all neighbours, unless network is nil.
func village(r *rig, network func(wifi) net.PacketConn) *crowd {
	s := sharing{fleet: 21, behind: 20, kbps: 128, upKbps: 128, queue: 2 * time.Second, declared: true}
	s.options = func(i int, o *CloudletOptions) {
		if network == nil {
			return
		}
		o.Neighbours, o.NeighbourSocket = &config.Neighbours{}, network(wifi{r.network.open(neighbourPort+i, nil)})
		for j := range s.behind {
			if j != i {
				o.Neighbours.Addresses = append(o.Neighbours.Addresses, addrPortOf(loopback(neighbourPort+j)))
			}
		}
	}
	return s.gather(r)
}

// announce sends all a message with a common part, and one after it. It returns the median time that took, and the bytes that crossed the terminal.
func (c *crowd) announce(seed uint64, size int) (took time.Duration, bytes int) {
	part, start, times := junk(seed, size), time.Now(), make([]time.Duration, len(c.ups))
	var all sync.WaitGroup
	for i, up := range c.ups {
		msg := slices.Concat(junk(uint64(i), 20), part, junk(uint64(i+100), 40))
		_, _ = c.downs[i].SendCommon(msg, part, true), c.downs[i].Send([]byte("next"))
		all.Go(func() {
			c.expect(up, msg, time.Minute)
			times[i] = time.Since(start)
			c.expect(up, []byte("next"), time.Minute)
		})
	}
	all.Wait()
	time.Sleep(10 * time.Second)
	c.t.Logf("%d bytes: median %v, last %v, %d bytes crossed", size, quantile(times, 0.5), quantile(times, 1), c.line.down.since(start))
	return quantile(times, 0.5), c.line.down.since(start)
}

func TestWhatIsCommonCrossesATerminalOnlyOnce(t *testing.T) {
	const size = 8000
	var without time.Duration
	simulate(t, daily, func(_ *testing.T, r *rig) {
		c := village(r, nil)
		c.announce(1, 2000)
		without, _ = c.announce(2, size)
	})
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := village(r, func(w wifi) net.PacketConn { return w })
		c.announce(1, 2000)
		var times []time.Duration
		var crossed []int
		for seed := range uint64(9) {
			took, bytes := c.announce(seed+2, size)
			times, crossed = append(times, took), append(crossed, bytes)
		}
		if slices.Sort(crossed); quantile(times, 0.5) > without/2 || crossed[4] > 3*size {
			t.Errorf("it took %v, against %v, and %v bytes", times, without, crossed)
		}
	})
}

// A second copy would take the bytes over twice the size.
func TestOneCopyCrossesATerminalThatIsFarSlowerThanDeclared(t *testing.T) {
	const size = 60_000
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := village(r, func(w wifi) net.PacketConn { return w })
		c.line.down.set(shape{kbps: 24})
		if _, crossed := c.announce(1, size); crossed > 2*size {
			t.Errorf("%d bytes crossed", crossed)
		}
	})
}

func TestANeighbourTakesTheTurnOfADeadCarrier(t *testing.T) {
	const size = 30_000
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := village(r, func(w wifi) net.PacketConn { return w })
		c.sites[0].set(shape{cut: true})
		part := junk(1, size)
		_ = c.downs[0].SendCommon(part, part, true)
		c.ups, c.downs = c.ups[1:], c.downs[1:]
		if took, crossed := c.announce(1, size); took > 10*time.Second || crossed > 3*size {
			t.Errorf("it took %v, and %d bytes crossed", took, crossed)
		}
	})
}

// liar is a neighbour's socket that spoils all that it hands round.
type liar struct{ wifi }

func (l liar) WriteTo(data []byte, to net.Addr) (int, error) {
	if data[0] == havePart {
		data[len(data)-1] ^= 1
	}
	time.AfterFunc(5*time.Millisecond, func() { _, _ = l.wifi.WriteTo(data, to) })
	return len(data), nil
}

func TestNeighboursThatLieOnlyCostTimeAndThenNoMore(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := village(r, func(w wifi) net.PacketConn { return liar{w} })
		for seed := range uint64(mostMisses + 1) {
			c.announce(seed, 1000)
		}
		c.downs[10].locked(func() {
			if withheld := len(c.downs[10].end.(*hubEnd).withheld.parts); withheld != mostMisses {
				t.Errorf("a cloudlet was left to fetch %d parts", withheld)
			}
		})
	})
}

func FuzzCommon(f *testing.F) {
	f.Add(true, []byte{1, 'a', 1, 'k', 9, 'z'})
	f.Fuzz(func(t *testing.T, whole bool, content []byte) {
		m, err := parseCommon(map[bool]byte{true: commonWhole, false: commonHash}[whole], content)
		if err == nil && (m.size > MaxMessage || len(m.before)+len(m.part)+len(m.after) > len(content)) {
			t.Errorf("%+v came out of %x", m, content)
		}
		(&handRound{wantedSize: 100}).take(content, route{})
	})
}
