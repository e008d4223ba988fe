package rehearsal

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// bridge leads from one hub's site to another's. Both are indexes in the cluster's hubs.
type bridge struct {
	*netem.Bridge
	from, to int
}

func readSettings(hub cluster.Node) (settings map[string]any, err error) {
	text, err := os.ReadFile(hub.Config)
	return settings, cmp.Or(err, json.Unmarshal(text, &settings))
}

// bridgeSites points each hub's settings at bridges to the others.
func (r *Rig) bridgeSites(hubs []cluster.Node, roundTrip time.Duration) error {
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
			b, err := netem.NewBridge(r.Lines.Hubs[from], r.Lines.Hubs[to], roundTrip/2, fmt.Sprint(other["address"]))
			if err != nil {
				return err
			}
			r.bridges, other["address"] = append(r.bridges, bridge{b, from, to}), b.Addr()
		}
		text, _ := json.Marshal(settings) // It came from JSON.
		if err := os.WriteFile(hub.Config, text, 0o600); err != nil {
			return err
		}
	}
	return nil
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
