package torture

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/model/config"
)

// copyBack rolls a cloudlet back, and writes its old witness over the present one.
func (g *rig) copyBack(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	settings, err := config.LoadCloudlet(s.process.Config)
	if err != nil {
		return err
	}
	// An earlier loss that has just been accepted covers whatever log calls next.
	before := g.newest()
	wasCounted := before != nil && before.Counts(s.ID)
	var witness []byte
	i, err := s.takeBackupWith(ctx, func() (err error) {
		witness, err = os.ReadFile(settings.Witness)
		return err
	})
	if err != nil {
		return err
	}
	sleep.For(ctx, b.length)
	lostSome := false
	err = g.putBack(ctx, s, i, func() error {
		lostSome = s.desk.head > i.Shared
		return os.WriteFile(settings.Witness, witness, 0o600)
	})
	if err == nil && lostSome && wasCounted {
		err = g.awaitDoubt(ctx, s.ID)
	}
	return errors.Join(err, g.readmit(ctx, s.ID, time.Now().Add(g.epoch())))
}

// awaitDoubt fails if a cloudlet is counted again before a ranking has said that it lost data.
func (g *rig) awaitDoubt(ctx context.Context, id string) error {
	for began := time.Now(); sleep.For(ctx, poll); {
		switch latest := g.newest(); {
		case latest == nil:
		case latest.Reason(id) == history.DataLost:
			return nil
		case latest.Counts(id) && latest.EndsAt.After(began):
			return fmt.Errorf("%s is counted, although its files were copied back over confirmed reports", id)
		}
	}
	return ctx.Err()
}
