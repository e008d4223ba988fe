package placement

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/hub/access"
	"crest/internal/hub/consensus"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
)

func TestAHubThatHeardCloudletsAndLinkedNoneClaimsNoneForAnHour(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	dir := t.TempDir()
	keyOf := func(id string) string { return filepath.Join(dir, id+".key") }

	mute, other := &config.Hub{ID: "h0", Key: keyOf("h0"), Peer: "127.0.0.1:0"}, &config.Hub{ID: "h1", Key: keyOf("h1"), Peer: must(ports.Free(1))[0]}
	for _, h := range []*config.Hub{mute, other} {
		mute.Hubs = append(mute.Hubs, config.Peer{ID: h.ID, Address: h.Peer, PublicKey: must(link.NewKey(h.Key))})
	}
	other.Hubs = mute.Hubs
	follower := must(peers.Listen(other))
	defer follower.Close()
	askEarshot.Serve(follower, func(earshotQuery) (earshot, error) { return earshot{}, nil })
	network := must(peers.Listen(mute))
	defer network.Close()

	cloudlet := config.Enrolled{ID: "p", PublicKey: must(link.NewKey(keyOf("p"))), Uplink: config.Uplink{Kbps: 512, BudgetBytes: 1 << 20}}
	fleet, l := []config.Enrolled{cloudlet}, lt.Open(t, t.TempDir())
	must(l.Enrol(ledger.Enrolment{Enrolled: cloudlet, Act: access.Act{By: "ops", At: lt.During(10)}}))
	// The port hears the cloudlet, but has no listener to answer it.
	port := must(link.OpenPort("127.0.0.1:0", mute.Key, func() []config.Enrolled { return fleet }))
	defer port.Close()
	unheard := must(link.Listen(link.HubOptions{Addr: "127.0.0.1:0", KeyFile: mute.Key, Dir: t.TempDir(), Epoch: time.Minute, Now: time.Now, Cloudlets: fleet}))
	defer unheard.Close()
	dialer := must(link.NewDialer(link.CloudletOptions{
		Hubs: []string{port.Addr().String()}, HubKeys: []string{mute.Hubs[0].PublicKey}, Epoch: time.Minute, Uplink: cloudlet.Uplink, Dir: t.TempDir(), KeyFile: keyOf("p"),
	}))
	defer dialer.Close()
	go func() { _, _ = dialer.Dial(ctx) }() // It searches until the test ends.

	r := &Placement{ledger: l, port: port, network: network} // Its turn ends at the first check.
	claims := func() bool { return len(r.earshot(earshotQuery{Whole: true}).Searching) > 0 }
	for !claims() {
		if time.Sleep(50 * time.Millisecond); ctx.Err() != nil {
			t.Fatal("the search was not heard")
		}
	}
	settings, looks := l.FirstRules().Settings, 0
	err := r.Watch(ctx, edge.NewLinks(unheard, nil), func() bool { return false }, func() time.Time {
		if looks++; looks == 1 {
			return settings.End(10).Add(-time.Second)
		}
		return settings.End(10).Add(settings.Epoch() / 3)
	})
	if looks != 2 {
		t.Errorf("its turn ended at look %d, and only the first was just before a cut", looks)
	}
	if handover, ok := errors.AsType[*consensus.Handover](err); !ok || handover.To != other.ID {
		t.Fatalf("its turn ended with %v", err)
	}
	if claims() {
		t.Fatal("it claims the cloudlet that it could not answer")
	}
	for ago, want := range map[time.Duration]bool{59 * time.Minute: false, 61 * time.Minute: true} {
		r.provedMute.Store(new(time.Now().Add(-ago)))
		if claims() != want {
			t.Errorf("%v after its turn, its claim is not %v", ago, want)
		}
	}
}
