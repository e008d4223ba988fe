package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/model/config"
)

// tcpOnly puts a path between the namespace and itself, as seen from 10.0.0.2. It carries TCP alone.
func tcpOnly(t *testing.T, p *path) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err == nil {
		request := must(unix.NewIfreq("far"))
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err != nil {
		t.Skip("cannot make a device: ", err)
	}
	device := os.NewFile(uintptr(fd), "far")
	t.Cleanup(func() { device.Close() })
	ip(t, "address add 10.0.0.1/24 dev far", "link set far up")
	go func() {
		for buf := make([]byte, 1<<16); ; {
			size, err := device.Read(buf)
			if err != nil {
				return
			}
			if buf[0]>>4 != 4 {
				continue
			}
			// Swapping the addresses leaves the checksums right.
			packet, way := slices.Concat(buf[:12], buf[16:20], buf[12:16], buf[20:size]), &p.up
			if binary.BigEndian.Uint16(packet[20:]) == hubPort {
				way = &p.down
			}
			way.carry(size-28, func() {
				if packet[9] == unix.IPPROTO_TCP {
					_, _ = device.Write(packet)
				}
			})
		}
	}()
}

// The worst for a budget is to lose all that was sent just as it ran out, and then to heal.
func TestTheKernelsResendsStayWithinTheBudget(t *testing.T) {
	if !isolated(t) {
		return
	}
	const epoch, limit = 4 * time.Second, 12_000
	clean := shape{kbps: 2000, delay: 30 * time.Millisecond}
	wire := newPath(1, clean)
	tcpOnly(t, wire)
	l, d := realPair(t, epoch, config.Uplink{Kbps: 2000, BudgetBytes: limit}, nil, CloudletOptions{Hubs: []string{fmt.Sprint("10.0.0.2:", hubPort)}})
	up, down := linkAndFetch(t, l, d)
	defer func() {
		sent, got := wire.up.busiest(epoch), wire.down.busiest(epoch)
		if t.Logf("the busiest epochs had %d bytes up and %d down", sent, got); max(sent, got) > limit || min(sent, got) < limit/2 {
			t.Error("the budget was exceeded, or not put to the test")
		}
	}()
	for _, sender := range []struct {
		conn *Conn
		way  *direction
	}{{up, &wire.up}, {down, &wire.down}} {
		time.Sleep(epoch + time.Second)
		cut := clean
		cut.cut = true
		sender.way.set(cut)
		must(0, sender.conn.Send(junk(1, 8000)))
		time.Sleep(100 * time.Millisecond)
		lossy := clean
		lossy.loss = 0.1
		sender.way.set(lossy)
		(&rig{t: t}).expect(map[*Conn]*Conn{up: down, down: up}[sender.conn], junk(1, 8000), 40*time.Second)
	}
}

func TestACloudletOnTCPSoonReturnsToARestartedHubLateInItsDay(t *testing.T) {
	if !isolated(t) {
		return
	}
	blockUDP(t)
	uplink, keys := config.Uplink{Kbps: 512, BudgetBytes: 1 << 20, DailyBytes: 1 << 20}, t.TempDir()
	hubKey, key := filepath.Join(keys, "hub.key"), filepath.Join(keys, "p.key")
	public := must(NewKey(key))
	d := must(NewDialer(CloudletOptions{
		Hubs: []string{"127.0.0.1:7000"}, HubKeys: []string{must(NewKey(hubKey))}, Epoch: daily, Uplink: uplink, Dir: t.TempDir(), KeyFile: key,
	}))
	defer d.Close()
	options := HubOptions{
		Addr: ":7000", KeyFile: hubKey, Dir: t.TempDir(), Epoch: daily, Now: time.Now,
		Cloudlets: []config.Enrolled{{ID: "p", PublicKey: public, Uplink: uplink}},
	}
	first := must(Listen(options))
	linkAndFetch(t, first, d)
	d.account.Charge(int(uplink.DailyBytes * 29 / 32))
	must(0, first.Close())
	time.AfterFunc(3*time.Second, func() {
		second := must(Listen(options))
		t.Cleanup(func() { second.Close() })
	})
	if _, err := d.Dial((&rig{t: t}).within(20 * time.Second)); err != nil {
		t.Fatal(err)
	}
}

func TestACloudletOnTCPWithTheLeastBudgetFollowsAFailover(t *testing.T) {
	if !isolated(t) {
		return
	}
	blockUDP(t)
	uplink, keys := config.Uplink{Kbps: 512, BudgetBytes: leastTCPBudget}, t.TempDir()
	hubKey, key := filepath.Join(keys, "hub.key"), filepath.Join(keys, "p.key")
	fleet := []config.Enrolled{{ID: "p", PublicKey: must(NewKey(key)), Uplink: uplink}}
	d := must(NewDialer(CloudletOptions{
		Hubs: []string{"127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002"}, HubKeys: []string{must(NewKey(hubKey))},
		Epoch: daily, Uplink: uplink, Dir: t.TempDir(), KeyFile: key,
	}))
	defer d.Close()
	lead := func(addr string) *Listener {
		return must(Listen(HubOptions{Addr: addr, KeyFile: hubKey, Dir: t.TempDir(), Epoch: daily, Now: time.Now, Cloudlets: fleet}))
	}
	// A relay in front of a hub takes calls, whether or not the hub is there.
	relay := func(addr string) net.Listener { return must(net.Listen("tcp", addr)) }
	first, follower, next := lead(":7000"), relay(":7001"), relay(":7002")
	defer follower.Close()
	must(d.Dial((&rig{t: t}).within(30 * time.Second)))
	d.account.Charge(int(7500 - min(d.account.Usage().SentEpoch, 7500)))
	must(0, errors.Join(first.Close(), next.Close()))
	defer relay(":7000").Close()
	defer lead(":7002").Close()
	_, err := d.Dial((&rig{t: t}).within(15 * time.Second))
	if err != nil {
		t.Error(err)
	}
}

func TestACloudletOnTCPSoonLeavesALeaderThatOnlyItsKernelAnswersFor(t *testing.T) {
	if !isolated(t) {
		return
	}
	blockUDP(t)
	uplink, keys := config.Uplink{Kbps: 512, BudgetBytes: 1_000_000}, t.TempDir()
	hubKey, key := filepath.Join(keys, "hub.key"), filepath.Join(keys, "p.key")
	fleet := []config.Enrolled{{ID: "p", PublicKey: must(NewKey(key)), Uplink: uplink}}
	d := must(NewDialer(CloudletOptions{
		Hubs: []string{"127.0.0.1:7000", "127.0.0.1:7001"}, HubKeys: []string{must(NewKey(hubKey))}, Epoch: daily, Uplink: uplink, Dir: t.TempDir(), KeyFile: key,
	}))
	defer d.Close()
	hubs := &council{}
	lead := func(hub int) *Listener {
		return must(Listen(HubOptions{Addr: fmt.Sprint(":", 7000+hub), KeyFile: hubKey, Dir: t.TempDir(), Epoch: daily, Now: time.Now, Cloudlets: fleet, Leadership: hubs.seat(hub)}))
	}
	defer lead(0).Close()
	conn := must(d.Dial((&rig{t: t}).within(time.Minute)))
	defer lead(1).Close()
	must(0, conn.SendUrgent([]byte{1}))
	var planned time.Duration
	for planned == 0 && conn.Err() == nil {
		time.Sleep(10 * time.Millisecond)
		d.mu.Lock()
		planned = d.search.tcpAt.Sub(d.search.since)
		d.mu.Unlock()
	}
	if <-conn.Done(); planned > tcpAfter/2 || !errors.Is(conn.Err(), errMoved) {
		t.Errorf("it meant to call the other hubs after %v, and its link ended with: %v", planned, conn.Err())
	}
}
