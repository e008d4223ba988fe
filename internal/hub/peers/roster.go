package peers

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"

	"crest/internal/link"
	"crest/internal/model/config"
)

// ErrNoMember means that a hub is not in the roster, or no longer.
var ErrNoMember = errors.New("it is not one of the cluster's hubs")

// members is what a Network makes of one roster.
type members struct {
	roster config.Roster
	others []string
	routes map[string]route
	accept *tls.Config
	// replaced is closed when there is a newer one.
	replaced chan struct{}
}

type route struct {
	address string
	tls     *tls.Config
	key     ed25519.PublicKey
}

func membersOf(cfg *config.Hub, roster config.Roster) (_ *members, err error) {
	m := &members{roster: roster, routes: map[string]route{}, replaced: make(chan struct{})}
	var keys []string
	for _, hub := range slices.Concat(roster.Former, roster.Hubs) {
		if hub.ID == cfg.ID {
			continue
		}
		pinned, err := link.PinnedTLS(cfg.Key, hub.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("hub %s: %w", hub.ID, err)
		}
		key, _ := config.ParsePublicKey(hub.PublicKey) // PinnedTLS has checked it.
		m.routes[hub.ID], keys = route{hub.Peer, pinned, key}, append(keys, hub.PublicKey)
		if roster.Find(hub.ID).ID != "" {
			m.others = append(m.others, hub.ID)
		}
	}
	if m.accept, err = link.PinnedTLS(cfg.Key, keys...); err != nil {
		return nil, err
	}
	m.accept.NextProtos = []string{raftProtocol, callProtocol}
	return m, nil
}

// Others returns the IDs of the other hubs, whether they vote or not.
func (n *Network) Others() []string { return n.members.Load().others }

// Roster returns the newest that this hub knows.
func (n *Network) Roster() config.Roster { return n.members.Load().roster }

// Adopt takes a roster that is newer than the Network's, once save has kept it.
func (n *Network) Adopt(roster config.Roster, save func(config.Roster) error) error {
	n.adopting.Lock()
	defer n.adopting.Unlock()
	if roster.Number <= n.Roster().Number {
		return nil
	}
	next, err := membersOf(n.settings, n.settings.Overlay(roster))
	if err == nil {
		err = save(next.roster)
	}
	if err == nil {
		close(n.members.Swap(next).replaced)
	}
	return err
}

// ForEach runs work for each other hub, with a context that ends when that hub is removed. It returns once ctx has ended.
func (n *Network) ForEach(ctx context.Context, work func(ctx context.Context, hub string)) {
	var working sync.WaitGroup
	defer working.Wait()
	for stops := map[string]context.CancelFunc{}; ctx.Err() == nil; {
		now := n.members.Load()
		for hub, stop := range stops {
			if !slices.Contains(now.others, hub) {
				stop()
			}
		}
		for _, hub := range now.others {
			if stops[hub] == nil {
				own, stop := context.WithCancel(ctx)
				stops[hub] = stop
				working.Go(func() { work(own, hub) })
			}
		}
		select {
		case <-now.replaced:
		case <-ctx.Done():
		}
	}
}
