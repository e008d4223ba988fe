package rehearsal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// way is a netem.Bridge or a netem.Tunnel.
type way interface {
	Addr() string
	Offered(from, to time.Time) int64
	Reset()
	Close() error
}

// bridge leads from one hub's site to another's. Both are indexes in the cluster's hubs.
type bridge struct {
	way
	from, to int
}

func readSettings(hub cluster.Node) (settings map[string]any, err error) {
	text, err := os.ReadFile(hub.Config)
	return settings, cmp.Or(err, json.Unmarshal(text, &settings))
}

// bridgeSites points each hub's settings at bridges to the others.
func (r *Rig) bridgeSites(hubs []cluster.Node, conditions Conditions) error {
	for from, hub := range hubs {
		settings, err := readSettings(hub)
		if err != nil {
			return err
		}
		others, _ := settings["hubs"].([]any) // A lone hub has none.
		for _, entry := range others {
			other, _ := entry.(map[string]any)
			to := slices.IndexFunc(hubs, func(n cluster.Node) bool { return n.ID == other["id"] })
			if to < 0 || to == from {
				continue
			}
			b, err := r.connectSites(from, to, fmt.Sprint(other["address"]), conditions)
			if err != nil {
				return err
			}
			r.bridges, other["address"] = append(r.bridges, bridge{b, from, to}), b.Addr()
		}
		if peer, _ := settings["peer"].(string); conditions.RealTCP && peer != "" {
			settings["peer"] = peer[strings.LastIndex(peer, ":"):]
		}
		text, _ := json.Marshal(settings) // It came from JSON.
		if err := os.WriteFile(hub.Config, text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rig) connectSites(from, to int, address string, c Conditions) (way, error) {
	distance := netem.Distance{Delay: c.HubRoundTrip / 2, Loss: c.HubLoss, Seed: c.Seed<<8 + uint64(len(r.bridges))}
	if !c.RealTCP {
		return netem.NewBridge(r.Lines.Hubs[from], r.Lines.Hubs[to], distance, address)
	}
	far, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return netem.NewTunnel(r.Lines.Hubs[from], r.Lines.Hubs[to], distance, far.Port())
}

// BetweenHubs returns the IP bytes that the hubs sent each other between two times. It needs Conditions.Sites.
func (r *Rig) BetweenHubs(from, to time.Time) (bytes int64) {
	for _, b := range r.bridges {
		bytes += b.Offered(from, to)
	}
	return bytes
}

func (r *Rig) reconnectSite(hub int) {
	for _, b := range r.bridges {
		if b.from == hub || b.to == hub {
			b.Reset()
		}
	}
	r.Lines.Hubs[hub].SetCut(false)
}

// EmptyDisks leaves a stopped hub only its settings and its key. Its witness and its record of budgets lie beside those.
func EmptyDisks(hub cluster.Node) error {
	stem := strings.TrimSuffix(hub.Config, "json")
	beside, err := filepath.Glob(stem + "*")
	for _, path := range beside {
		if path != hub.Config && path != stem+"key" {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return errors.Join(err, os.RemoveAll(hub.Dir))
}
