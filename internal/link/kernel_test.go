package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/model/config"
)

// These tests use real sockets, each in a network namespace of its own.

// isolated runs the test again in a new namespace, and reports whether this is that run.
func isolated(t *testing.T) bool {
	const inside = "CREST_TEST_NAMESPACE"
	if os.Getenv(inside) != "" {
		ip(t, "link set lo up")
		return true
	}
	t.Parallel()
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip("it needs iproute2")
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), inside+"=1")
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	out, err := again.CombinedOutput()
	switch t.Logf("%s", out); {
	case err != nil && !errors.As(err, new(*exec.ExitError)) || strings.Contains(string(out), "--- SKIP"):
		t.Skip("this machine gives no network namespace: ", err)
	case err != nil:
		t.Fail()
	}
	return false
}

func ip(t *testing.T, commands ...string) {
	t.Helper()
	for _, c := range commands {
		if out, err := exec.Command("ip", strings.Fields(c)...).CombinedOutput(); err != nil {
			t.Skipf("ip %s: %v: %s", c, err, out)
		}
	}
}

// realPair starts a hub on every address, and a cloudlet.
func realPair(t *testing.T, epoch time.Duration, uplink config.Uplink, shared *SharedTCP, o CloudletOptions) (*Listener, *Dialer) {
	dir := t.TempDir()
	hubKey := filepath.Join(dir, "hub.key")
	o.KeyFile, o.Dir, o.HubKeys, o.Epoch, o.Uplink = filepath.Join(dir, "p.key"), dir, []string{must(NewKey(hubKey))}, epoch, uplink
	l := must(Listen(HubOptions{
		Addr: fmt.Sprint(":", hubPort), KeyFile: hubKey, Dir: filepath.Join(dir, "hub"), Epoch: epoch, Now: time.Now, SharedTCP: shared,
		Cloudlets: []config.Enrolled{{ID: "p", PublicKey: must(NewKey(o.KeyFile)), Uplink: uplink}},
	}))
	d := must(NewDialer(o))
	t.Cleanup(func() {
		d.Close()
		l.Close()
	})
	return l, d
}

// linkAndFetch returns the ends of a link that has carried a message each way, and a photo.
func linkAndFetch(t *testing.T, l *Listener, d *Dialer) (up, down *Conn) {
	r := &rig{t: t}
	up, err := d.Dial(r.within(30 * time.Second))
	if err != nil {
		t.Fatal(err)
	}
	down = must(l.Accept(t.Context()))
	go servePhotos(up)
	r.pass(up, down, 500, 10*time.Second)
	r.pass(down, up, 500, 10*time.Second)
	r.fetch(down, 3000, 30*time.Second)
	return up, down
}

var roomy = config.Uplink{Kbps: 512, BudgetBytes: 1 << 20}

// strictNAT lets in only what comes from one address.
type strictNAT struct {
	net.PacketConn
	only netip.AddrPort
}

func (n strictNAT) ReadFrom(buf []byte) (size int, from net.Addr, err error) {
	for {
		if size, from, err = n.PacketConn.ReadFrom(buf); err != nil || addrPortOf(from) == n.only {
			return size, from, err
		}
	}
}

func TestAHubRepliesFromTheAddressThatWasDialled(t *testing.T) {
	if !isolated(t) {
		return
	}
	ip(t, "address add fd00::2/128 dev lo")
	for own, hub := range map[string]string{"127.0.0.1:0": "127.0.0.2:7000", "[::1]:0": "[fd00::2]:7000"} {
		t.Run(hub, func(t *testing.T) {
			l, d := realPair(t, daily, roomy, nil, CloudletOptions{Hubs: []string{hub}, OpenSocket: func() (net.PacketConn, error) {
				conn, err := net.ListenPacket("udp", own)
				return strictNAT{conn, netip.MustParseAddrPort(hub)}, err
			}})
			linkAndFetch(t, l, d)
			if _, err := openHubSockets(fmt.Sprint(":", hubPort)); err == nil {
				t.Error("a second hub got the same port")
			}
		})
	}
}

func TestANameLinksWhenOnlyIPv6Works(t *testing.T) {
	if !isolated(t) {
		return
	}
	logged := captureLog(t)
	l, d := realPair(t, daily, roomy, nil, CloudletOptions{Hubs: []string{"hub.invalid:7000"}, Lookup: func(context.Context, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.IPv6Loopback()}, nil // the namespace has no route to the first
	}})
	linkAndFetch(t, l, d)
	logged("network is unreachable")
}

// tap records the IPv4 packets to and from the hub's port, as the kernel sends them.
func tap(t *testing.T) *path {
	p, all := newPath(0, shape{kbps: 1, cut: true}), int(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP)))
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, all)
	if err != nil {
		t.Skip("cannot watch packets: ", err)
	}
	file := os.NewFile(uintptr(fd), "tap")
	t.Cleanup(func() { file.Close() })
	go func() {
		for packet := make([]byte, 1<<16); ; {
			size, err := file.Read(packet)
			if err != nil {
				return
			}
			way := &p.up
			if binary.BigEndian.Uint16(packet[20:]) == hubPort {
				way = &p.down
			}
			way.carry(size-28, nil)
		}
	}()
	return p
}

const noUDP = " pref 1 ipproto udp blackhole"

func blockUDP(t *testing.T) {
	ip(t, "rule add pref 9 lookup local", "rule delete pref 0", "rule add"+noUDP)
}

func TestALinkByTCPSharesItsPortWithTheAPI(t *testing.T) {
	if !isolated(t) {
		return
	}
	blockUDP(t)
	shared := ShareTCP(must(net.Listen("tcp", ":7000")))
	defer shared.Close()
	go func() {
		_ = http.Serve(shared, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "the board") }))
	}()
	defer must(net.Dial("tcp", "127.0.0.1:7000")).Close() // a caller who says nothing holds up nobody
	l, d := realPair(t, daily, roomy, shared, CloudletOptions{Hubs: []string{"127.0.0.1:7000"}})
	linkAndFetch(t, l, d)
	reply, err := http.Get("http://127.0.0.1:7000")
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if got := must(io.ReadAll(reply.Body)); string(got) != "the board" || !d.State().OverTCP {
		t.Errorf("got %q, beside a link that is %+v", got, d.State())
	}
}

func TestALinkFallsBackToTCPWithinItsBudgetAndReturnsToUDP(t *testing.T) {
	if !isolated(t) {
		return
	}
	const epoch, noAcks = 3 * time.Second, " pref 2 ipproto tcp sport 7000 blackhole"
	ip(t, "link set lo mtu 1000 gso_max_segs 1")
	blockUDP(t)
	logged, wire := captureLog(t), tap(t)
	l, d := realPair(t, epoch, config.Uplink{Kbps: 512, BudgetBytes: 12_000}, nil, CloudletOptions{Hubs: []string{"127.0.0.1:7000"}})
	up, down := linkAndFetch(t, l, d)
	if !d.State().OverTCP {
		t.Errorf("the link is %+v", d.State())
	}
	// Both ends press on the budget, and for a while the cloudlet's kernel must resend.
	must(0, errors.Join(up.Send(junk(1, 20_000)), down.Send(junk(2, 20_000))))
	time.Sleep(epoch + 400*time.Millisecond)
	ip(t, "rule add"+noAcks)
	time.Sleep(epoch)
	ip(t, "rule delete"+noAcks, "rule delete"+noUDP)
	_, errUp := up.Receive((&rig{t: t}).within(30 * time.Second))
	if errors.Is(errUp, errMoved) { // the resends had used up the margin, and a new connection took over
		up, down = linkAndFetch(t, l, d)
	} else if must(0, errUp); !bytes.Equal(must(down.Receive(t.Context())), junk(1, 20_000)) {
		t.Error("the long message did not arrive whole")
	}
	for deadline := time.Now().Add(20 * time.Second); d.State().OverTCP; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the link stays on TCP")
		}
	}
	(&rig{t: t}).pass(down, up, 100, 10*time.Second)
	sent, got := wire.up.busiest(epoch), wire.down.busiest(epoch)
	if t.Logf("the busiest epochs had %d bytes up and %d down", sent, got); max(sent, got) > 12_000 || min(sent, got) < 6000 {
		t.Error("the budget was exceeded, or not put to the test")
	}
	logged("runs over TCP", "cannot send to an address")
}
