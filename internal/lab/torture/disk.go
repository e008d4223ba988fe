package torture

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/ports"
	"crest/internal/base/sleep"
	"crest/internal/lab/history"
	"crest/internal/model/config"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
)

// whileDown kills a node, and starts it again once change has run.
func whileDown(ctx context.Context, p *cluster.Process, change func() error) error {
	p.Kill()
	defer p.Revive()
	// Its port closes when it has ended. One that had only just started gets a moment more.
	for sleep.For(ctx, poll) {
		conn, err := net.DialTimeout("tcp", strings.TrimPrefix(p.URL, "http://"), requestTimeout)
		if err != nil {
			sleep.For(ctx, poll)
			return change()
		}
		conn.Close()
	}
	return ctx.Err()
}

// watchDisk times small writes to the cluster's disk until ctx ends.
func (g *rig) watchDisk(ctx context.Context) {
	file, err := os.OpenFile(filepath.Join(g.dir, "disk-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return // No node can write there either.
	}
	defer file.Close()
	for sleep.For(ctx, g.sweepEvery()/2) {
		began := time.Now()
		_, _ = file.WriteString(".") // Only the time matters.
		took := time.Since(began)
		g.mu.Lock()
		g.record.DiskStall = max(g.record.DiskStall, took)
		g.mu.Unlock()
	}
}

// replaceFolder moves the folder from to dir. Without from, it leaves dir empty.
func replaceFolder(dir, from string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if from == "" {
		return os.Mkdir(dir, 0o700)
	}
	return os.Rename(from, dir)
}

// copyFolder copies a node's folder to a new one beside it.
func copyFolder(dir string) (string, error) {
	copied, err := os.MkdirTemp(filepath.Dir(dir), filepath.Base(dir)+"-copy-")
	if err != nil {
		return "", err
	}
	return copied, os.CopyFS(copied, os.DirFS(dir))
}

// loseFolder restarts a node on an empty folder, or on a copy of it that is
// age old. The folder is lost once ready has returned.
func loseFolder(ctx context.Context, p *cluster.Process, rollBack bool, age time.Duration, ready func()) error {
	var old string
	if rollBack {
		err := whileDown(ctx, p, func() (err error) {
			old, err = copyFolder(p.Dir)
			return err
		})
		if err != nil {
			return err
		}
		sleep.For(ctx, age)
	}
	ready()
	return whileDown(ctx, p, func() error { return replaceFolder(p.Dir, old) })
}

// backup is a copy of a cloudlet's folder, and the log that would grow from it.
type backup struct {
	dir string
	history.Fork
}

func (s *station) newBackup(dir string, shared uint64) backup {
	s.logs++
	return backup{dir, history.Fork{Cloudlet: s.ID, Log: s.logs, Parent: s.desk.log, Shared: shared}}
}

func (s *station) takeBackup(ctx context.Context) (backup, error) {
	return s.takeBackupWith(ctx, func() error { return nil })
}

// takeBackupWith calls more while the cloudlet is down.
func (s *station) takeBackupWith(ctx context.Context, more func() error) (i backup, err error) {
	s.desk.gate.Lock()
	defer s.desk.gate.Unlock()
	err = whileDown(ctx, s.process, func() error {
		dir, err := copyFolder(s.process.Dir)
		i = s.newBackup(dir, s.desk.head)
		return errors.Join(err, more())
	})
	return i, err
}

func (g *rig) empty(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	return g.restore(ctx, s, s.newBackup("", 0))
}

func (g *rig) rollBack(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	i, err := s.takeBackup(ctx)
	if err != nil {
		return err
	}
	sleep.For(ctx, b.length)
	return g.restore(ctx, s, i)
}

// restore starts a cloudlet from a backup, and sees it back into the rankings.
func (g *rig) restore(ctx context.Context, s *station, i backup) error {
	err := g.putBack(ctx, s, i, func() error {
		if i.dir == "" {
			return nil
		}
		settings, err := config.LoadCloudlet(s.process.Config)
		if err != nil {
			return err
		}
		return os.RemoveAll(settings.Witness) // A copy is of the whole machine, so only the hubs can notice.
	})
	if err != nil {
		return err
	}
	return g.readmit(ctx, s.ID, time.Now().Add(g.epoch()))
}

// putBack starts a cloudlet from a backup. While it is down, first deals with its witness.
func (g *rig) putBack(ctx context.Context, s *station, i backup, first func() error) error {
	s.desk.gate.Lock()
	defer s.desk.gate.Unlock()
	return whileDown(ctx, s.process, func() error {
		if err := first(); err != nil {
			return err
		}
		i.At = time.Now()
		note(g.run, &g.record.Forks, i.Fork)
		s.desk.log, s.desk.head = i.Log, i.Shared
		return replaceFolder(s.process.Dir, i.dir)
	})
}

// readmit plays an operator. It returns once a cloudlet is counted again, or
// accepts its loss if a ranking from after doubtUntil says that it lost data.
func (g *rig) readmit(ctx context.Context, id string, doubtUntil time.Time) error {
	for began := time.Now(); sleep.For(ctx, poll); {
		switch latest := g.newest(); {
		case latest == nil:
		case latest.Counts(id) && latest.EndsAt.After(began):
			return nil
		case latest.Reason(id) == history.DataLost && latest.EndsAt.After(doubtUntil):
			g.say.Printf("accepting the loss at %s", id)
			note(g.run, &g.record.Accepts, history.Accept{Cloudlet: id, At: time.Now()})
			g.post(ctx, "/v1/cloudlets/"+id+"/accept-loss", "", map[string]string{"by": author}, &struct{}{})
			return nil
		}
	}
	return ctx.Err()
}

// clone runs an old copy of a cloudlet beside it, with the same key and reports of its own.
func (g *rig) clone(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	i, err := s.takeBackup(ctx)
	if err != nil {
		return err
	}
	sleep.For(ctx, b.length/2)
	if err := g.runClone(ctx, s, i, b); err != nil {
		return err
	}
	if err := g.readmit(ctx, s.ID, time.Now().Add(g.epoch()+history.Reconnect)); err != nil || !g.isUnlinked(ctx, s.ID) {
		return err
	}
	// The hubs may have heard the clone last. An acceptance then covers only the clone's log, and the original needs another.
	for g.isUnlinked(ctx, s.ID) && sleep.For(ctx, g.paced(poll)) {
	}
	return g.readmit(ctx, s.ID, time.Now().Add(g.epoch()))
}

// isUnlinked is false unless some hub says so.
func (g *rig) isUnlinked(ctx context.Context, id string) bool {
	return slices.ContainsFunc(g.readers, func(r *reader) bool {
		var links struct{ Unlinked []string }
		return r.get(ctx, "/v1/silences", &links) == nil && slices.Contains(links.Unlinked, id)
	})
}

func (g *rig) runClone(ctx context.Context, s *station, i backup, b blow) error {
	c, err := cloneCluster(s, i)
	if err != nil {
		return err
	}
	node := &c.Cloudlets[0]
	command, links, err := rehearsal.Interpose(node.Command, s.shape, b.dice.Uint64())
	defer links.Close()
	if err != nil {
		return err
	}
	node.Command, i.At, i.Clone = command, time.Now(), true
	note(g.run, &g.record.Forks, i.Fork)
	supervisor, err := g.supervise(c)
	if err != nil {
		return err
	}
	defer supervisor.Stop()

	d := &desk{cloudlet: s.ID, url: node.URL, log: i.Log}
	s.desk.clone.Store(d)
	sleep.For(ctx, b.length/2+history.NoticeClone)
	s.desk.clone.Store(nil)
	d.close(ctx)
	return nil
}

// cloneCluster writes a cluster whose only node is the cloudlet, on the backup and another port.
func cloneCluster(s *station, i backup) (*cluster.Cluster, error) {
	settings, err := readSettings(s.process.Config)
	if err != nil {
		return nil, err
	}
	free, err := ports.Free(1)
	if err != nil {
		return nil, err
	}
	address := free[0]
	node := cluster.Node{ID: s.ID, URL: "http://" + address, Config: fmt.Sprintf("%s.clone-%d", s.process.Config, i.Log), Command: slices.Clone(s.direct)}
	node.Command[slices.Index(node.Command, s.process.Config)] = node.Config
	settings["http"], settings["dir"] = address, i.dir
	if neighbours, has := settings["neighbours"].(map[string]any); has {
		neighbours["listen"] = address // Its original holds that port too.
	}
	delete(settings, "post") // Or that one.
	c := &cluster.Cluster{Dir: i.dir + "-cluster", Cloudlets: []cluster.Node{node}}
	return c, errors.Join(writeJSON(node.Config, settings), os.Mkdir(c.Dir, 0o700))
}
