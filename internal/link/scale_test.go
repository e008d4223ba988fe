package link

import (
	"crypto/ed25519"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"crest/internal/link/lane"
	"crest/internal/model/config"
)

// puppet is a cloudlet with no logic of its own, so that the hub does nearly all the work.
type puppet struct {
	socket *net.UDPConn
	hello  *hello
	push   [][]byte
}

func inParallel(puppets []*puppet, f func(*puppet)) {
	var all sync.WaitGroup
	for worker := range 8 {
		all.Go(func() {
			for i := worker; i < len(puppets); i += 8 {
				f(puppets[i])
			}
		})
	}
	all.Wait()
}

// prepare finishes the handshake, and seals a push of 300 bytes in its coded pieces.
func (p *puppet) prepare(hubKey ed25519.PublicKey) {
	buf := make([]byte, maxDatagram)
	must(p.socket.Read(buf))
	k, _, err := p.hello.finish(buf[headerSize:][:welcomeSize], []ed25519.PublicKey{hubKey})
	l := lane.New(lane.Options{BytesPerSecond: 1e6})
	must(0, err)
	l.Poke()
	first, _ := l.Emit(time.Now(), 0)
	must(p.socket.Write(datagram{kindSealed, p.hello.id, k.seal(rankingLane, first)}.bytes()))
	must(0, l.Queue(make([]byte, 300), true))
	for ms := range time.Duration(100) {
		if packet, _ := l.Emit(time.Now().Add(ms*time.Millisecond), lane.MaxPacket); packet != nil {
			p.push = append(p.push, datagram{kindBrief, p.hello.id, k.seal(rankingLane, packet)}.bytes())
		}
	}
}

// timed reports how long f takes, and the CPU time of the whole process meanwhile.
func timed(b *testing.B, name string, f func()) {
	cpu := func() time.Duration {
		var u syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	start, used := time.Now(), cpu()
	f()
	b.ReportMetric(float64(time.Since(start).Milliseconds()), name+"-ms")
	b.ReportMetric(float64((cpu() - used).Milliseconds()), name+"-cpu-ms")
}

func liveBytes() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc + m.StackInuse)
}

// dropped returns how many datagrams the kernel had no room for at a port.
func dropped(port uint16) (total int) {
	for line := range strings.Lines(string(must(os.ReadFile("/proc/net/udp")))) {
		if fields := strings.Fields(line); strings.HasSuffix(fields[1], fmt.Sprintf(":%04X", port)) {
			total += must(strconv.Atoi(fields[len(fields)-1]))
		}
	}
	return total
}

// BenchmarkTenThousandLinks has a hub take 10,000 visits, begin to lead, and take a push from each
// cloudlet, over real sockets. Its readers are held until every push is in the kernel, as if all came at once.
func BenchmarkTenThousandLinks(b *testing.B) {
	const size = 10_000
	dir, fleet := b.TempDir(), make([]config.Enrolled, size)
	hubKey := must(config.ParsePublicKey(must(NewKey(filepath.Join(dir, "hub")))))
	port := must(OpenPort("127.0.0.1:0", filepath.Join(dir, "hub"), func() []config.Enrolled { return fleet }))
	defer port.Close()
	puppets := make([]*puppet, size)
	for i := range puppets {
		id := fmt.Sprint("p", i)
		fleet[i] = config.Enrolled{ID: id, PublicKey: must(NewKey(filepath.Join(dir, id))), Uplink: config.Uplink{Kbps: 64, BudgetBytes: 1 << 20}}
		self := must(loadIdentity(filepath.Join(dir, id)))
		puppets[i] = &puppet{socket: must(net.DialUDP("udp", nil, port.addr.(*net.UDPAddr))), hello: newHello(self, newSessionID(self.public()))}
		defer puppets[i].socket.Close()
	}
	before := liveBytes()
	timed(b, "visits", func() {
		inParallel(puppets, func(p *puppet) { must(p.socket.Write(p.hello.datagram(kindVisit).bytes())) })
		for _, p := range puppets {
			for v, held := port.visitor(p.hello.id.hint()), false; !held; time.Sleep(time.Microsecond) {
				v.mu.Lock()
				held = len(v.handshakes) > 0
				v.mu.Unlock()
			}
		}
	})
	var l *Listener
	var pushes sync.WaitGroup
	timed(b, "takeover", func() {
		l = must(Listen(HubOptions{Port: port, Dir: dir, Epoch: daily, Cloudlets: fleet, Now: time.Now, Leadership: new(council).seat(0)}))
		for range size {
			conn := must(l.Accept(b.Context()))
			pushes.Go(func() {
				if _, err := conn.Receive(b.Context()); err != nil && !b.Failed() {
					b.Error(err)
				}
			})
		}
		for _, e := range fleet {
			for l.Usage(e.ID).SentEpoch == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	})
	defer l.Close()
	inParallel(puppets, func(p *puppet) { p.prepare(hubKey) })
	time.Sleep(200 * time.Millisecond)
	b.ReportMetric((liveBytes()-before)/1e6, "MB")
	l.fleet.mu.Lock()
	inParallel(puppets, func(p *puppet) {
		for _, packet := range p.push {
			must(p.socket.Write(packet))
		}
	})
	if lost := dropped(addrPortOf(port.addr).Port()); lost > 0 {
		l.fleet.mu.Unlock()
		b.Fatalf("the kernel dropped %d datagrams", lost)
	}
	timed(b, "pushes", func() {
		l.fleet.mu.Unlock()
		pushes.Wait()
	})
	b.ReportMetric(float64(size*len(puppets[0].push)), "datagrams")
	b.ReportMetric(float64(len(port.sockets)), "sockets")
	b.ReportMetric(0, "ns/op")
}
