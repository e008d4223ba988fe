package recovery

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/hub/witness"
)

// PrepareLedger runs before leading. It repairs a rollback, claims the cluster's ID and enrols the configured cloudlets.
func (s *Service) PrepareLedger(ctx context.Context) error {
	if err := s.reincarnateIfBehind(ctx); err != nil {
		return err
	}
	if err := s.Ledger.Claim(s.Members.Cluster); err != nil {
		return err
	}
	if integrity := s.Ledger.Integrity(); integrity == ledger.Whole || integrity == ledger.Unconfirmed && s.firstStart && s.Ledger.Reach().Guessed == 0 {
		if err := s.Ledger.Confirm(s.Clock.Now()); err != nil {
			return err
		}
	}
	if renewed, err := s.Ledger.RenewLexicon(s.Clock.Now()); err != nil {
		return err
	} else if renewed {
		slog.Info("the lexicon was an earlier release's built-in one, so this release's takes its place")
	}
	if s.Config.Drill {
		if err := s.Ledger.MarkDrill(s.Clock.Now()); err != nil {
			return err
		}
	}
	return s.Ledger.Adopt(s.Config.Cloudlets)
}

// reincarnateIfBehind deals with a ledger that no other hub can bring up to its witness.
func (s *Service) reincarnateIfBehind(ctx context.Context) error {
	record := s.Witness.Record()
	reached := record.Reach
	if record.Heard.Facts > max(reached.Facts, s.Ledger.Facts()) { // No witness knows what those facts gave out.
		reached = reached.Join(ledger.BoundAt(s.Clock.Latest(), s.Ledger.FirstRules().Settings)).Join(ledger.Reach{Facts: record.Heard.Facts})
	}
	if s.Ledger.Reach().Covers(reached) {
		return nil
	}
	slog.Warn("the ledger is empty or older than it was, so a new incarnation begins; make any lost rulings, rules and tokens again",
		"after_epoch", reached.Epoch, "after_event", reached.LastID)
	return s.Ledger.Resume(reached, s.NewestTrace(ctx, s.Ledger.Reach().Facts), s.Clock.Latest())
}

// doubtIfCopied keeps a lone hub that may be back from an image from serving before the cloudlets have been heard.
func (s *Service) doubtIfCopied() error {
	if !s.Witness.Copied() && !s.unwitnessed {
		return nil
	}
	if err := s.Ledger.Doubt(s.Clock.Latest()); err != nil {
		return err
	}
	return s.Witness.Adopt(witness.Record{})
}

// loadBackup gives a lone hub the backup that Restore left for it, if any.
func (s *Service) loadBackup() error {
	path := filepath.Join(s.Config.Dir, consensus.BackupFile)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	if err := s.Ledger.Load(file); err != nil {
		return err
	}
	return os.Remove(path)
}
