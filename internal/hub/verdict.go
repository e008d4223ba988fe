package hub

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// A recovery is final once a ranking has counted most of the fleet, since those cloudlets trust the shut-out hubs no more.
// The recovered hub then signs its roster as a verdict. The shut-out hubs know no later hub's key, so each later hub
// keeps the verdict, and brings it to their APIs while the recovered hub is down or removed.

const (
	verdictOf peers.Method[struct{}, peers.Raw] = "/verdict"

	verdictFile    = "verdict"
	verdictContext = "crest verdict "
)

// recovered returns the hub with which the hubs' log began.
func recovered(roster config.Roster) (founder config.Member) {
	for _, m := range slices.Concat(roster.Hubs, roster.Former) {
		if slices.Equal(roster.Founders, []string{m.ID}) {
			founder = m
		}
	}
	return founder
}

// numberOfVerdict returns that of its roster, or 0 if it is no verdict on the last recovery.
func (h *hub) numberOfVerdict(signed []byte) int64 {
	roster := h.roster()
	if verdict, ok := h.openRoster(verdictContext, signed, recovered(roster).PublicKey); ok && !verdict.Recovered().Before(roster.Recovered()) {
		return verdict.Number
	}
	return 0
}

func (h *hub) keptVerdict() []byte {
	signed, _ := os.ReadFile(filepath.Join(h.cfg.Dir, verdictFile)) // Most hubs have none.
	return signed
}

func (h *hub) recoveryIsFinal() bool {
	since, latest := h.roster().Recovered(), h.ledger.Latest()
	if since.IsZero() {
		return false
	}
	holdsFleet := latest != nil && latest.EndsAt.After(since) && len(latest.Producers) > len(latest.Missing)
	return holdsFleet || h.numberOfVerdict(h.keptVerdict()) > 0
}

// keepVerdict returns once ctx ends.
func (h *hub) keepVerdict(ctx context.Context) {
	verdictOf.Serve(h.network, func(struct{}) (peers.Raw, error) { return h.keptVerdict(), nil })
	for sleep.Tick(ctx, reminderGap) {
		roster := h.roster()
		if roster.Recovered().IsZero() || h.isDismissed() {
			continue
		}
		signer, kept := recovered(roster).ID, h.keptVerdict()
		number := h.numberOfVerdict(kept)
		if canSignAnew := roster.Find(signer).ID != ""; number == 0 || canSignAnew && number < roster.Number {
			h.renewVerdict(ctx, signer, number)
		}
		if number > 0 && signer != h.cfg.ID && !h.node.Hears(signer) && h.isLevel() {
			bringVerdict(ctx, roster, kept)
		}
	}
}

func (h *hub) renewVerdict(ctx context.Context, signer string, number int64) {
	keep := func(signed []byte, err error) bool {
		return err == nil && h.numberOfVerdict(signed) > number && durable.WriteFile(filepath.Join(h.cfg.Dir, verdictFile), signed) == nil
	}
	if signer == h.cfg.ID && h.recoveryIsFinal() && keep(h.signRosterAs(verdictContext)) {
		return
	}
	for _, id := range h.network.Others() {
		if h.node.Hears(id) && keep(verdictOf.Call(ctx, h.network, id, struct{}{})) {
			return
		}
	}
}

func bringVerdict(ctx context.Context, roster config.Roster, signed []byte) {
	var sending sync.WaitGroup
	for _, m := range roster.Former {
		if !m.ShutOut.IsZero() {
			sending.Go(func() { sendReminder(ctx, m.URL, signed) })
		}
	}
	sending.Wait()
}

// heedVerdict takes one only from a hub that this one counts as a member, which could dismiss it anyway.
func (h *hub) heedVerdict(signed []byte) {
	for _, m := range h.roster().Hubs {
		verdict, ok := h.openRoster(verdictContext, signed, m.PublicKey)
		// Anybody could keep a verdict, and bring it again after a restore.
		if ok && h.node != nil && verdict.FindFormer(h.cfg.ID).ShutOut.UnixMilli() > h.ledger.Reach().Guessed {
			if err := h.node.GiveWay(context.Background(), verdict); err != nil {
				slog.Error("cannot give way to the recovered hubs", "error", err)
			}
		}
	}
}
