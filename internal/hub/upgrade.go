package hub

import (
	"context"
	"errors"
	"fmt"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/monitor"
	"crest/internal/hub/peers"
	"crest/internal/hub/rollout"
	"crest/internal/model/config"
	"crest/internal/model/lifeline"
	"crest/internal/upgrade/release"
)

const progressAtLeader peers.Method[struct{}, rollout.Progress] = "/upgrade-progress"

func (h *hub) newRollout() *rollout.Rollout {
	epoch, began := h.ledger.FirstRules().Settings.Epoch(), h.ledger.Latest()
	return rollout.New(rollout.Options{
		Hub: h.cfg.ID, Stage: h.releases, Network: h.members.Network, Epoch: epoch, Voters: func() []string { return h.members.Roster().In(config.Voting) },
		Works: func() bool {
			hasRanked := h.ledger.Latest() != began || epoch > release.TrialPeriod(epoch)
			return hasRanked && h.recovery.Withheld() == nil && len(h.monitor.OwnTroubles()) == 0 && (h.members.Node == nil || h.recovery.IsLevel())
		},
	})
}

func (h *hub) leadRollout(l *edge.Links) *rollout.Lead {
	return h.rollout.NewLead(rollout.Fleet{
		Usage: l.Listener.Usage,
		Release: func(cloudlet string) (int64, bool) {
			word := l.Memos.Steward.Word(cloudlet)
			return word.Release, !word.At.IsZero()
		},
		Version: func(cloudlet string) string { return l.Memos.Steward.Word(cloudlet).Version },
		MaySwitch: func() bool {
			now, settings, latest := h.clock.Now(), h.ledger.FirstRules().Settings, h.ledger.Latest()
			sinceCut := now.Sub(settings.End(settings.EpochOf(now) - 1))
			// The release may be the cure for rankings that do not come.
			awaitsRanking := latest != nil && latest.Epoch == settings.EpochOf(now)-2 && sinceCut < monitor.RankingPatience
			leavesTime := settings.Epoch()-sinceCut >= min(settings.Epoch()/2, 3*time.Minute)
			return lifeline.BetweenCuts(now, settings.Epoch()) && leavesTime && !awaitsRanking
		},
	})
}

func (h *hub) upgrades() api.Upgrades {
	here := func() rollout.Progress {
		return h.rollout.Progress(h.ledger.FleetIn(h.ledger.FirstRules().Settings.EpochOf(h.clock.Now())))
	}
	atLeader := edge.AtLeader(&h.router, progressAtLeader, time.Second, func(context.Context, *edge.Links, struct{}) (rollout.Progress, error) { return here(), nil })
	return api.Upgrades{Store: h.rollout.Store, Begin: h.rollout.Begin, Move: h.moveUpgrade, Progress: func(ctx context.Context) rollout.Progress {
		own := here()
		if leaders, err := atLeader(ctx, struct{}{}); err == nil && leaders.Serial == own.Serial {
			return leaders
		}
		return own
	}}
}

// moveUpgrade goes on though the caller has gone, since each call to another hub has its own timeout.
func (h *hub) moveUpgrade(to rollout.Phase, by string, at time.Time) error {
	err := h.rollout.Move(context.Background(), to, by, at)
	if errors.Is(err, rollout.ErrUnconfirmed) {
		return fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
	}
	return err
}
