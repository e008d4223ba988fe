package torture

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/ops/netem"
)

var kinds = []kind{
	{name: "kill", part: cloudlet, epochs: 2, inflict: kill(cloudlet)},
	{name: "crash-loop", part: cloudlet, epochs: 3, inflict: repeated(kill(cloudlet))},
	{name: "pause", part: cloudlet, epochs: 3, inflict: pause(cloudlet)},
	{name: "fleet-restart", part: cloudlet, aim: everyOne, epochs: 0.5, inflict: kill(cloudlet)},
	{name: "empty", part: cloudlet, aim: unmirrored, losesDisk: true, epochs: 4, inflict: (*rig).empty},
	{name: "rollback", part: cloudlet, aim: unmirrored, losesDisk: true, epochs: 4, inflict: (*rig).rollBack},
	{name: "copy-back", part: cloudlet, aim: unmirrored, losesDisk: true, epochs: 0.5, inflict: (*rig).copyBack},
	{name: history.CloneFault, part: cloudlet, aim: unmirrored, epochs: 5, inflict: (*rig).clone},
	{name: "mirrored-empty", part: cloudlet, aim: mirrored, losesDisk: true, epochs: 2, inflict: mirroredDisk(false, false)},
	{name: "mirrored-rollback", part: cloudlet, aim: mirrored, losesDisk: true, epochs: 3, inflict: mirroredDisk(false, true)},
	{name: "mirrored-empty-alone", part: cloudlet, aim: mirrored, losesDisk: true, epochs: 4, inflict: (*rig).emptyAlone},
	{name: "mirror-empty", part: cloudlet, aim: mirrored, epochs: 2, inflict: mirroredDisk(true, false)},
	{name: "mirror-rollback", part: cloudlet, aim: mirrored, epochs: 3, inflict: mirroredDisk(true, true)},
	{name: "mirror-kill", part: cloudlet, aim: mirrored, epochs: 3, inflict: (*rig).killMirror},
	{name: "retire", part: cloudlet, epochs: 4, inflict: shutOut(history.Retired, "retire")},
	{name: "revoke", part: cloudlet, epochs: 4, inflict: shutOut(history.Revoked, "revoke")},
	{name: "rekey", part: cloudlet, epochs: 1, inflict: (*rig).rekey},

	{name: "cut", part: uplink, epochs: 8, inflict: shaped(cut)},
	{name: "long-cut", part: uplink, epochs: 14, inflict: (*rig).cutLong},
	{name: "cut-and-load", part: uplink, epochs: 5, inflict: (*rig).cutAndLoad},
	{name: "close-and-cut", part: uplink, epochs: 4, inflict: (*rig).closeAndCut},
	{name: "carry", part: uplink, aim: mirrored, travels: true, epochs: 8, inflict: (*rig).carry},
	{name: "copy-and-correct", part: uplink, aim: mirrored, travels: true, epochs: 2, inflict: (*rig).copyAndCorrect},
	{name: "roam", part: uplink, aim: mirrored, travels: true, epochs: 2, inflict: (*rig).roam},
	{name: "boat-after-closing", part: uplink, aim: mirrored, travels: true, epochs: 2, inflict: rescuing(rescue.afterClosing)},
	{name: "two-boats", part: uplink, aim: mirrored, travels: true, epochs: 2, inflict: rescuing(rescue.acrossCut)},
	{name: "crew", part: uplink, aim: mirrored, travels: true, epochs: 2, inflict: rescuing(rescue.byCrew)},
	{name: "deaf", part: uplink, epochs: 3, inflict: (*rig).deafen},
	{name: "flap", part: uplink, epochs: 4, inflict: repeated(shaped(cut))},
	{name: "slow", part: uplink, epochs: 4, inflict: shaped(func(s *netem.Shape) { s.Kbps = 20 })},
	{name: "loss", part: uplink, epochs: 4, inflict: shaped(func(s *netem.Shape) { s.Loss = 0.3 })},
	{name: "bursts", part: uplink, epochs: 4, inflict: shaped(func(s *netem.Shape) { s.Loss, s.Burst = 0.15, 8 })},
	{name: "blackout", part: uplink, aim: everyOne, epochs: 2, inflict: shaped(cut)},
	// It takes the link's lane, so that the cloudlet may be killed meanwhile.
	{name: "clock", part: uplink, clock: true, epochs: 5, inflict: (*rig).setClock},

	{name: "hub-kill", part: hub, epochs: 3, inflict: kill(hub)},
	{name: "hub-crash-loop", part: hub, epochs: 2, inflict: repeated(kill(hub))},
	{name: "hub-pause", part: hub, epochs: 3, inflict: pause(hub)},
	{name: "leader-kill", part: hub, aim: leaderAtCut, epochs: 3, inflict: kill(hub)},
	{name: "leader-pause", part: hub, aim: leaderAtCut, replicated: true, epochs: 3, inflict: pause(hub)},
	{name: "leader-" + history.Isolate, part: hub, aim: leaderAtCut, replicated: true, epochs: 4, inflict: (*rig).isolate},
	{name: "hub-" + history.Isolate, part: hub, replicated: true, epochs: 4, inflict: (*rig).isolate},
	{name: "hubs-restart", part: hub, aim: everyOne, replicated: true, epochs: 1, inflict: kill(hub)},
	{name: "hub-clock", part: hub, clock: true, epochs: 5, inflict: (*rig).setHubClock},
	{name: "hub-empty", part: hub, replicated: true, losesDisk: true, epochs: 2, inflict: hubDisk(false)},
	{name: "hub-rollback", part: hub, replicated: true, losesDisk: true, epochs: 4, inflict: hubDisk(true)},
	{name: "restore", part: hub, alone: true, epochs: 4, inflict: (*rig).restoreHubs},

	{name: "power-cut", part: cloudlet, simulated: true, epochs: 2, inflict: cutPower(cloudlet)},
	{name: "power-flicker", part: cloudlet, simulated: true, epochs: 2, inflict: repeated(cutPower(cloudlet))},
	{name: "site-power-cut", part: cloudlet, aim: mirrored, simulated: true, epochs: 2, inflict: (*rig).cutSitePower},
	{name: "slow-disk", part: cloudlet, simulated: true, epochs: 3, inflict: slowDisk(cloudlet)},
	{name: "full-disk", part: cloudlet, simulated: true, fillsDisk: true, epochs: 3, inflict: fillDisk(cloudlet)},
	{name: "hub-power-cut", part: hub, simulated: true, epochs: 2, inflict: cutPower(hub)},
	{name: "hub-power-flicker", part: hub, simulated: true, epochs: 2, inflict: repeated(cutPower(hub))},
	{name: "leader-power-cut", part: hub, aim: leaderAtCut, simulated: true, epochs: 2, inflict: cutPower(hub)},
	{name: "hubs-power-cut", part: hub, aim: everyOne, replicated: true, simulated: true, epochs: 1, inflict: cutPower(hub)},
	{name: "hub-slow-disk", part: hub, simulated: true, epochs: 3, inflict: slowDisk(hub)},
	{name: "hub-full-disk", part: hub, simulated: true, fillsDisk: true, epochs: 3, inflict: fillDisk(hub)},
	{name: "leader-starved", part: hub, aim: leaderAtCut, simulated: true, epochs: 8, inflict: (*rig).starve},
	{name: "half-dark", part: uplink, aim: half, simulated: true, epochs: 8, inflict: shaped(cut)},
	{name: "receiver-down", part: uplink, simulated: true, outside: true, epochs: 2, inflict: (*rig).failReceiver},
	{name: "surge", part: uplink, simulated: true, epochs: 0.5, inflict: (*rig).surge},
	{name: "site-lost", part: hub, aim: leaderAtCut, replicated: true, simulated: true, losesDisk: true, epochs: 3, inflict: (*rig).loseSite},
	{name: "successor-lost", part: hub, aim: leaderAtCut, replicated: true, simulated: true, epochs: 2, prelude: (*rig).restartFollower, inflict: kill(hub)},
}

type inflicter = func(*rig, context.Context, blow) error

func kill(p part) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		g.process(p, b.node).Kill()
		sleep.For(ctx, b.length)
		g.process(p, b.node).Revive()
		return nil
	}
}

func pause(p part) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		g.process(p, b.node).Pause()
		sleep.For(ctx, b.length)
		g.process(p, b.node).Resume()
		return nil
	}
}

// straggle is the last fault of a run whose deadlines count. A cloudlet sleeps from a cut until its ranking, so that a revision is owed whatever the seed.
func (g *rig) straggle(ctx context.Context) {
	oversleep := func(g *rig, ctx context.Context, b blow) error {
		p, began := g.process(cloudlet, b.node), time.Now()
		p.Pause()
		defer p.Resume()
		for time.Since(began) < b.length && sleep.For(ctx, poll) {
			if latest := g.newest(); latest != nil && latest.EndsAt.After(began) {
				break
			}
		}
		return nil
	}
	if g.Slack == 0 {
		k, b := kind{name: "straggle", part: cloudlet, inflict: oversleep}, blow{length: g.epoch() + history.Failover}
		g.strike(ctx, 0, k, b, g.startOf(time.Since(g.record.Began)+poll, true))
	}
}

func cut(s *netem.Shape) { s.Cut = true }

func shaped(change func(*netem.Shape)) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		s := g.stations[b.node]
		shape := s.shape
		change(&shape)
		s.links.Set(shape)
		sleep.For(ctx, b.length)
		s.links.Set(s.shape)
		return nil
	}
}

// deafen cuts one direction of a link.
func (g *rig) deafen(ctx context.Context, b blow) error {
	s, direction := g.stations[b.node], netem.Direction(b.dice.IntN(2))
	for _, link := range s.links {
		link.SetDirection(direction, netem.Shape{Cut: true})
	}
	sleep.For(ctx, b.length)
	s.links.Set(s.shape)
	return nil
}

// repeated inflicts a fault for up to a second, again and again, with gaps about
// as long as a handshake. In long epochs it rests after every few times.
func repeated(inflict inflicter) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		upTo := func(d time.Duration) time.Duration { return time.Duration(b.dice.Int64N(int64(d))) }
		for n, end := 1, time.Now().Add(b.length); ; n++ {
			if err := inflict(g, ctx, blow{b.node, upTo(time.Second), b.dice}); err != nil {
				return err
			}
			gap := upTo(3 * time.Second)
			if n%4 == 0 {
				gap = g.paced(gap)
			}
			if time.Until(end) < gap || !sleep.For(ctx, gap) {
				return nil
			}
		}
	}
}
