package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/sleep"
	machineclock "crest/internal/cloudlet/clock"
	"crest/internal/hub/consensus"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

// strangersCallWithin is several of the polls that each running hub makes of every other.
const strangersCallWithin = 3 * time.Second

// Recovered says what a hub goes on with.
type Recovered struct {
	Roster  config.Roster
	ShutOut []string
	// LastRanking is when its last ranking was published, or zero.
	LastRanking time.Time
	History     ledger.History
}

// Recover makes a stopped hub go on without the others, after the loss of their majority. If it is cut short, run it again.
func Recover(ctx context.Context, cfg *config.Hub, now time.Time) (_ *Recovered, err error) {
	first, err := rules.Load(cfg.Rules)
	if err != nil {
		return nil, err
	}
	h, err := newStopped(cfg)
	if err != nil {
		return nil, err
	}
	if h.Witness, err = witness.Open(cfg.Witness); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, h.Witness.Close()) }()
	switch err := h.Load(nil); {
	case err != nil:
		return nil, err
	case h.IsLone():
		return nil, errors.New("this is a lone hub, which needs no others; start it")
	case h.Roster().Find(cfg.ID).ID == "":
		return nil, membership.ErrRemoved
	case now.Before(fleetclock.FirstPlausible):
		return nil, fmt.Errorf("the wall clock reads %v, and new IDs must follow from the time; set it first", now.UTC())
	}
	machine := machineclock.Local()
	if err := fleetclock.CheckAgainstAnchor(cfg.Witness, machine.Boot, now, machine.Uptime()); err != nil {
		return nil, err
	}
	if err := h.requireOthersSilent(ctx); err != nil {
		return nil, err
	}
	l, err := ledger.Open(cfg.Dir, first)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	if _, absent := os.Stat(filepath.Join(cfg.Dir, consensus.BackupFile)); l.Facts() == 0 && absent != nil {
		return nil, fmt.Errorf("%s holds no ledger; recover another hub, or run `crest restore` here first", cfg.Dir)
	}
	return h.goOnAlone(l, now)
}

func (h stopped) requireOthersSilent(ctx context.Context) error {
	network, err := h.ListenToPeers()
	if err != nil {
		return err
	}
	defer network.Close()
	if running := consensus.Answering(ctx, network); len(running) > 0 {
		return fmt.Errorf("these hubs still answer: %s. If they are a majority with this one, start it, and use `crest hubs remove` for the rest. "+
			"Otherwise stop them all, and recover the one with the latest ranking", strings.Join(running, ", "))
	}
	if err := requireNotShutOut(ctx, network); err != nil {
		return err
	}
	sleep.For(ctx, strangersCallWithin)
	if host := network.Stranger(); host != "" {
		return fmt.Errorf("a hub that this one has not heard of runs at %s, so the hubs have changed; install this hub's current settings, and start it", host)
	}
	return ctx.Err()
}

func requireNotShutOut(ctx context.Context, network *peers.Network) error {
	if running := consensus.Refusing(ctx, network); len(running) > 0 {
		return fmt.Errorf("these hubs still run, and have shut this one out: %s. Leave it off, or give its machine a new hub with `crest hubs add`", strings.Join(running, ", "))
	}
	return nil
}

// goOnAlone changes Raft's configuration last. Before that the hub can win no election, and by then it knows that it has lost something.
func (h stopped) goOnAlone(l *ledger.Ledger, now time.Time) (*Recovered, error) {
	all := h.Roster().In(config.Joining, config.Voting, config.Leaving)
	done := &Recovered{Roster: h.Roster().Only(h.Config.ID, now), ShutOut: slices.DeleteFunc(all, func(id string) bool { return id == h.Config.ID })}
	// The others may have given out any ID that they could have by now.
	reached := h.Witness.Record().Reach.Join(ledger.BoundAt(now, l.FirstRules().Settings))
	err := h.Save(done.Roster)
	if err == nil {
		err = h.Witness.GoOnAlone(reached)
	}
	if err == nil {
		err = consensus.Recover(h.Config.Dir, h.Config.ID, l, h.Witness)
	}
	if latest := l.Latest(); latest != nil {
		done.LastRanking = latest.PublishedAt
	}
	done.History = l.History()
	return done, err
}
