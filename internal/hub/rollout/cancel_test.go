package rollout

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/ports"
	_ "crest/internal/base/seeded"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// threeHubs exchange words only when they are made to.
func threeHubs(t *testing.T, trust release.Trust) (hubs []*Rollout) {
	ids, dir := []string{"h0", "h1", "h2"}, t.TempDir()
	var all []config.Peer
	for i, address := range must(ports.Free(len(ids))) {
		all = append(all, config.Peer{ID: ids[i], Address: address, PublicKey: must(link.NewKey(filepath.Join(dir, ids[i])))})
	}
	for _, own := range all {
		network := must(peers.Listen(&config.Hub{ID: own.ID, Peer: own.Address, Key: filepath.Join(dir, own.ID), Hubs: all}))
		t.Cleanup(func() { network.Close() })
		hubs = append(hubs, New(Options{Hub: own.ID, Stage: stage.Open(t.TempDir(), trust), Network: network, Voters: func() []string { return ids }}))
	}
	return hubs
}

func TestNoLeaderSwitchesToAReleaseWhoseCancellationWasConfirmed(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "key")
	hubs, serial := threeHubs(t, release.Trust{PublicKey: must(link.NewKey(keyFile))}), int64(0)
	key := must(link.PrivateKey(keyFile))
	// rearrange gives the lead to a hub, and cuts off one or none.
	rearrange := func(t *rapid.T) (leader *Rollout, allInTouch bool) {
		leader, cutOff := hubs[rapid.IntRange(0, 2).Draw(t, "leader")], fmt.Sprint("h", rapid.IntRange(0, 3).Draw(t, "cut off"))
		for _, r := range hubs {
			r.lead.Store(nil)
			r.heard.Clear()
			for _, other := range hubs {
				if other != r && r.Hub != cutOff && other.Hub != cutOff {
					r.heard.Store(other.Hub, other.word())
				}
			}
		}
		leader.lead.Store(&Lead{})
		return leader, cutOff == "h3"
	}
	rapid.Check(t, func(t *rapid.T) {
		serial++
		for _, r := range hubs {
			must(0, r.adopt(Plan{Release: release.Sign(release.Manifest{Serial: serial}, key), Phase: Staging}))
		}
		confirmed, switched := false, false
		for range 3 {
			if leader, allInTouch := rearrange(t); rapid.Bool().Draw(t, "cancels") {
				err := hubs[rapid.IntRange(0, 2).Draw(t, "asked")].Move(t.Context(), Cancelled, "operator", time.Time{})
				if confirmed = confirmed || err == nil; allInTouch && errors.Is(err, ErrUnconfirmed) {
					t.Fatal(err)
				}
			} else {
				must(0, leader.beginSwitch(t.Context(), serial))
				if leader.current().Phase == Switching {
					if switched = true; rapid.Bool().Draw(t, "lives to tell") {
						leader.canvass(t.Context())
					}
				}
			}
			if confirmed && switched {
				t.Fatal("the fleet switches, and the cancellation was confirmed")
			}
		}
	})
}
