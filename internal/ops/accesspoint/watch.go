package accesspoint

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/portal"
)

const checkEvery = 2 * time.Second

// watch notices what other programs or a loose plug take away, of which dnsmasq and hostapd say nothing.
type watch struct {
	Settings
	rules string
	// listed is how nftables shows the rules, and index is the interface's, which is another once it has been plugged in again.
	listed string
	index  int
}

func (w *watch) begin(ctx context.Context) error {
	phones, err := net.InterfaceByName(w.Interface)
	if err != nil {
		return err
	}
	w.index = phones.Index
	if err = w.loadRules(ctx); err == nil {
		w.listed, err = listRules(ctx) // Only now: after a later load, a firewall may be at work on them.
	}
	return err
}

func (w *watch) loadRules(ctx context.Context) error {
	_, err := call(ctx, w.rules, "nft", "-f", "-")
	return err
}

func listRules(ctx context.Context) (string, error) {
	return call(ctx, "", "nft", "list", "table", "inet", "crest")
}

// run mends the rules, which drops no phone. A lost interface is an error, since the programs must then start again.
func (w *watch) run(ctx context.Context) error {
	for sleep.For(ctx, checkEvery) {
		if !w.hasInterface() {
			return fmt.Errorf("%s has been unplugged, or has lost the address %v, so phones cannot reach the form", w.Interface, portal.Network)
		}
		if now, _ := listRules(ctx); now == w.listed || ctx.Err() != nil { // Without the table it fails.
			continue
		}
		slog.Warn("the access point's rules were changed, as by a firewall's reload; loading them again")
		if err := w.loadRules(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

func (w *watch) hasInterface() bool {
	phones, err := net.InterfaceByName(w.Interface)
	if err != nil || phones.Index != w.index {
		return false
	}
	addresses, _ := phones.Addrs() // It then has none.
	return slices.ContainsFunc(addresses, func(a net.Addr) bool { return a.String() == portal.Network.String() })
}
