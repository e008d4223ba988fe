package recovery

import (
	"errors"
	"log/slog"
	"time"

	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
)

// afterSettingAside adds a step to a consensus.ErrParted.
type afterSettingAside struct {
	error
	do func() error
}

func (a *afterSettingAside) Unwrap() error { return a.error }

// Restarting runs a hub again each time that it has had to give way to the others' history, or a new operation has begun.
func Restarting(dir string, run func() error) error {
	for {
		switch err := run(); {
		case errors.Is(err, consensus.ErrParted):
			aside, failure := giveWay(dir, time.Now())
			if failure != nil {
				return errors.Join(err, failure)
			}
			if next, ok := errors.AsType[*afterSettingAside](err); ok {
				if err := next.do(); err != nil {
					return err
				}
			}
			slog.Error("this hub's folder is set aside; it catches up, and then brings back the decisions that the others lack", "why", err, "to", aside)
		case errors.Is(err, consensus.ErrNotRestored):
			slog.Warn(consensus.ErrNotRestored.Error())
			if err := dropBackup(dir); err != nil {
				return err
			}
		case errors.Is(err, consensus.ErrContradicted):
			slog.Warn("this hub has dropped a log that the leader's snapshot contradicts, and starts again")
		case errors.Is(err, ledger.ErrNextOperation):
		case errors.Is(err, consensus.ErrForgetting):
			slog.Info(consensus.ErrForgetting.Error())
		case errors.Is(err, membership.ErrNoLongerAlone):
			slog.Info(membership.ErrNoLongerAlone.Error())
		default:
			return err
		}
	}
}

// SavingWinnersRoster has Restarting save the roster of the hubs that this one gave way to, once its folder is set aside.
func SavingWinnersRoster(err error, k *membership.Keeper) error {
	if lost, ok := errors.AsType[*consensus.Outweighed](err); ok {
		return &afterSettingAside{err, func() error { return k.Save(lost.Roster) }}
	}
	return err
}
