package torture

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/lab/history"
)

// cutLong cuts a link for longer than the window.
func (g *rig) cutLong(ctx context.Context, b blow) error {
	b.length = max(b.length, time.Duration(g.record.Settings.Window+3)*g.epoch())
	return shaped(cut)(g, ctx, b)
}

// cutAndLoad loads a new gazetteer while a cloudlet is away. It gives each scene's
// name a place or takes that away, at random, and changes no report's scene.
func (g *rig) cutAndLoad(ctx context.Context, b blow) error {
	places := []byte("name,aliases,lat,lon\n")
	var named []int
	for i, scene := range g.record.Scenes[:gridSide*gridSide] {
		if b.dice.IntN(2) == 0 {
			named = append(named, i)
			places = fmt.Appendf(places, "%s Hall,%[1]s,%f,%f\n", scene.Name, scene.Lat, scene.Lon)
		}
	}
	s := g.stations[b.node]
	shape := s.shape
	cut(&shape)
	s.links.Set(shape)
	defer s.links.Set(s.shape)
	sleep.For(ctx, g.epoch())
	note(g.run, &g.record.Gazetteers, history.Gazetteer{Sent: time.Now(), Scenes: named})
	g.request(ctx, http.MethodPut, "/v1/rules/places?by="+author, "", places, &struct{}{})
	sleep.For(ctx, max(b.length, g.epoch()))
	return nil
}

// closeAndCut closes an event that only this cloudlet hears, and cuts the cloudlet
// off for an epoch. Nobody reports the event until the cloudlet is back.
func (g *rig) closeAndCut(ctx context.Context, b blow) error {
	g.decisions.RLock()
	defer g.decisions.RUnlock()
	ids, scenes := g.pick(1, func(scene int) bool { return isLocal(scene) && g.home(scene) == b.node })
	if len(ids) == 0 {
		return shaped(cut)(g, ctx, b)
	}
	hush := func(quiet bool) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.quiet[scenes[0]] = quiet
	}
	hush(true)
	defer hush(false)
	g.rule(ctx, history.Ruling{Action: closings[b.dice.IntN(len(closings))], Events: ids})
	sleep.For(ctx, g.epoch())
	b.length = g.epoch() * 5 / 4
	err := shaped(cut)(g, ctx, b)
	sleep.For(ctx, 2*g.epoch())
	return err
}

// restoreHubs takes a backup, merges two events, and then takes every hub back to the backup.
func (g *rig) restoreHubs(ctx context.Context, b blow) error {
	crest := func(command string) error {
		out, err := exec.Command(g.crest, command, filepath.Join(g.dir, "backup"), "--dir", g.dir).CombinedOutput()
		if err != nil {
			return fmt.Errorf("crest %s: %w: %s", command, err, out)
		}
		return nil
	}
	g.awaitHubs(ctx)
	restore := history.Restore{Backup: time.Now()}
	if err := crest("backup"); err != nil {
		return err
	}
	g.rule(ctx, g.merge())
	sleep.For(ctx, max(b.length, 2*g.epoch()))
	g.readWhatWillBeLost(ctx)
	for _, p := range g.supervisor.Hubs {
		p.Kill()
	}
	// Restored hubs have full budgets again, so the operator leaves them stopped for an epoch.
	time.Sleep(g.epoch() + time.Second)
	err := crest("restore")
	g.mu.Lock()
	restore.At = time.Now()
	g.record.Restores = append(g.record.Restores, restore)
	for _, reader := range g.readers {
		clear(reader.said)
		clear(reader.read)
		reader.latest = nil
	}
	g.mu.Unlock()
	for _, p := range g.supervisor.Hubs {
		p.Revive()
	}
	// No ruling is made from a ranking that the hubs no longer have, or have only just restored.
	for sleep.For(ctx, poll) {
		if latest := g.newest(); latest != nil && latest.EndsAt.After(restore.At) {
			break
		}
	}
	return err
}

// readWhatWillBeLost shows the judge the last revisions before a restore, since restored hubs announce again what those announced.
func (g *rig) readWhatWillBeLost(ctx context.Context) {
	ctx, stop := context.WithTimeout(ctx, time.Second)
	defer stop()
	var reading sync.WaitGroup
	for _, r := range g.readers {
		reading.Go(func() { _, _ = r.sweep(ctx, false) }) // A hub may be down.
	}
	reading.Wait()
}
