package link

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/base/lagtest"
	"crest/internal/model/config"
)

func TestACloudletOnTCPLinksThroughAFollowerWithinItsBudget(t *testing.T) {
	if !isolated(t) {
		return
	}
	const epoch, limit = 4 * time.Second, 12_000
	clean := shape{kbps: 2000, delay: 30 * time.Millisecond}
	wire, uplink, keys := newPath(1, clean), config.Uplink{Kbps: 2000, BudgetBytes: limit}, t.TempDir()
	tcpOnly(t, wire)
	hubKey, key := filepath.Join(keys, "hub.key"), filepath.Join(keys, "p.key")
	hubKeys, fleet := []string{must(NewKey(hubKey))}, []config.Enrolled{{ID: "p", PublicKey: must(NewKey(key)), Uplink: uplink}}
	open := func(port int) *Port {
		p := must(OpenPort(fmt.Sprint(":", port), hubKey, func() []config.Enrolled { return fleet }))
		t.Cleanup(func() { p.Close() })
		return p
	}
	follower, leader := open(hubPort), open(hubPort+1)
	follower.ListenTCP(nil)
	l := must(Listen(HubOptions{Port: leader, Dir: t.TempDir(), Epoch: epoch, Now: time.Now, Cloudlets: fleet}))
	defer l.Close()
	near, far := net.Pipe()
	go follower.ForwardTo(t.Context(), near)
	go leader.TakeForwarded(far)
	d := must(NewDialer(CloudletOptions{Hubs: []string{fmt.Sprint("10.0.0.2:", hubPort)}, HubKeys: hubKeys, Epoch: epoch, Uplink: uplink, Dir: t.TempDir(), KeyFile: key}))
	defer d.Close()

	r := &rig{t: t}
	up, wrong := d.Dial(r.within(30 * time.Second))
	if wrong == nil {
		must(0, up.Send([]byte{1}))
		down := must(l.Accept(r.within(10 * time.Second)))
		for range 400 { // Each short message costs more over TCP than the leader can see.
			must(0, errors.Join(down.Send(junk(1, 20)), up.Send(junk(2, 20))))
			time.Sleep(epoch / 200)
		}
		if got := wire.down.busiest(epoch); got > limit {
			wrong = fmt.Errorf("%d bytes came down in an epoch, on a budget of %d", got, limit)
		}
	}
	if wrong != nil {
		t.Error(wrong)
	}
}

// farFollower has a cloudlet that reaches only a follower, by TCP, and a leader 600 ms beyond that. cut ends the stream between the hubs.
func farFollower(t *testing.T, wire *path, epoch time.Duration, uplink config.Uplink) (l *Listener, d *Dialer, cut func()) {
	tcpOnly(t, wire)
	keys := t.TempDir()
	hubKey, key := filepath.Join(keys, "hub.key"), filepath.Join(keys, "p.key")
	hubKeys, fleet := []string{must(NewKey(hubKey))}, []config.Enrolled{{ID: "p", PublicKey: must(NewKey(key)), Uplink: uplink}}
	open := func(port int) *Port {
		p := must(OpenPort(fmt.Sprint(":", port), hubKey, func() []config.Enrolled { return fleet }))
		t.Cleanup(func() { p.Close() })
		return p
	}
	follower, leader := open(hubPort), open(hubPort+1)
	follower.ListenTCP(nil)
	l = must(Listen(HubOptions{Port: leader, Dir: t.TempDir(), Epoch: epoch, Now: time.Now, Cloudlets: fleet}))
	t.Cleanup(func() { l.Close() })
	near, far := lagtest.Pipe(300 * time.Millisecond)
	go follower.ForwardTo(t.Context(), near)
	go leader.TakeForwarded(far)
	d = must(NewDialer(CloudletOptions{Hubs: []string{fmt.Sprint("10.0.0.2:", hubPort)}, HubKeys: hubKeys, Epoch: epoch, Uplink: uplink, Dir: t.TempDir(), KeyFile: key}))
	t.Cleanup(func() { d.Close() })
	return l, d, func() { near.Close() }
}

func TestAFarFollowerCarriesALossyLinkByTCPWithinItsBudget(t *testing.T) {
	if !isolated(t) {
		return
	}
	const epoch, limit = 5 * time.Second, 12_000
	wire := newPath(2, shape{kbps: 256, delay: 100 * time.Millisecond, loss: 0.02})
	l, d, cut := farFollower(t, wire, epoch, config.Uplink{Kbps: 256, BudgetBytes: limit})
	r := &rig{t: t}
	up := must(d.Dial(r.within(2 * time.Minute)))
	must(0, up.Send(junk(1, 15_000)))
	down := must(l.Accept(r.within(time.Minute)))
	must(0, down.Send(junk(2, 15_000)))
	if !bytes.Equal(must(up.Receive(r.within(2*time.Minute))), junk(2, 15_000)) || !bytes.Equal(must(down.Receive(r.within(2*time.Minute))), junk(1, 15_000)) {
		t.Error("a long message did not arrive whole")
	}
	if got := wire.down.busiest(epoch); !down.Forwarded() || got > limit || got < limit/3 {
		t.Errorf("%d bytes came down in an epoch, on a budget of %d; forwarded: %t", got, limit, down.Forwarded())
	}

	// Without the leader's credit, the follower must not go on using the link.
	connection := up.currentRoute().socket.(*tcpSocket)
	cut()
	select {
	case <-connection.ctx.Done():
	case <-r.within(time.Minute).Done():
		t.Error("the follower keeps the connection")
	}
}
