package membership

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
func (s *Service) numberOfVerdict(signed []byte) int64 {
	roster := s.Roster()
	if verdict, ok := s.openRoster(verdictContext, signed, recovered(roster).PublicKey); ok && !verdict.Recovered().Before(roster.Recovered()) {
		return verdict.Number
	}
	return 0
}

func (s *Service) keptVerdict() []byte {
	signed, _ := os.ReadFile(filepath.Join(s.Config.Dir, verdictFile)) // Most hubs have none.
	return signed
}

func (s *Service) recoveryIsFinal() bool {
	since, latest := s.Roster().Recovered(), s.Ledger.Latest()
	if since.IsZero() {
		return false
	}
	holdsFleet := latest != nil && latest.EndsAt.After(since) && len(latest.Producers) > len(latest.Missing)
	return holdsFleet || s.numberOfVerdict(s.keptVerdict()) > 0
}

// keepVerdict returns once ctx ends.
func (s *Service) keepVerdict(ctx context.Context, isLevel func() bool) {
	verdictOf.Serve(s.Network, func(struct{}) (peers.Raw, error) { return s.keptVerdict(), nil })
	for sleep.Tick(ctx, reminderGap) {
		roster := s.Roster()
		if roster.Recovered().IsZero() || s.IsDismissed() {
			continue
		}
		signer, kept := recovered(roster).ID, s.keptVerdict()
		number := s.numberOfVerdict(kept)
		if canSignAnew := roster.Find(signer).ID != ""; number == 0 || canSignAnew && number < roster.Number {
			s.renewVerdict(ctx, signer, number)
		}
		if number > 0 && signer != s.Config.ID && !s.Node.Hears(signer) && isLevel() {
			bringVerdict(ctx, roster, kept)
		}
	}
}

func (s *Service) renewVerdict(ctx context.Context, signer string, number int64) {
	keep := func(signed []byte, err error) bool {
		return err == nil && s.numberOfVerdict(signed) > number && durable.WriteFile(filepath.Join(s.Config.Dir, verdictFile), signed) == nil
	}
	if signer == s.Config.ID && s.recoveryIsFinal() && keep(s.signRosterAs(verdictContext)) {
		return
	}
	for _, id := range s.Network.Others() {
		if s.Node.Hears(id) && keep(verdictOf.Call(ctx, s.Network, id, struct{}{})) {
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
func (s *Service) heedVerdict(signed []byte) {
	for _, m := range s.Roster().Hubs {
		verdict, ok := s.openRoster(verdictContext, signed, m.PublicKey)
		// Anybody could keep a verdict, and bring it again after a restore.
		if ok && s.Node != nil && verdict.FindFormer(s.Config.ID).ShutOut.UnixMilli() > s.Ledger.Reach().Guessed {
			if err := s.Node.GiveWay(context.Background(), verdict); err != nil {
				slog.Error("cannot give way to the recovered hubs", "error", err)
			}
		}
	}
}
