package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/base/ports"
	"crest/internal/model/config"
)

// relocate points the paths of a cluster that was moved or copied at its own
// folder. They would otherwise lead to the original's nodes.
func (c *Cluster) relocate() error {
	if c.Remote {
		for kind, n := range c.nodes() {
			n.Config = c.settingsPath(kind, n.ID)
		}
		return nil
	}
	hub := c.Hubs[0]
	own := c.settingsPath(config.HubKind, hub.ID)
	old, ok := strings.CutSuffix(hub.Config, (&Cluster{Dir: "/"}).settingsPath(config.HubKind, hub.ID))
	if !ok || isAbsent(own) || sameFolder(old, c.Dir) {
		return nil
	}
	here, err := filepath.Abs(c.Dir)
	move := func(path *string) {
		if rest, inside := strings.CutPrefix(*path, old+"/"); inside {
			*path = filepath.Join(here, rest)
		}
	}
	for _, n := range c.nodes() {
		move(&n.Dir)
		move(&n.Config)
		for i := range n.Command {
			move(&n.Command[i])
		}
	}
	c.movedFrom = old
	return err
}

// saveIfMoved writes the paths that relocate has mended, so that each node's command in cluster.json runs this folder.
func (c *Cluster) saveIfMoved() error {
	if c.movedFrom == "" {
		return nil
	}
	return c.save()
}

func sameFolder(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// requireAlone keeps a copy from starting beside its original. It has the same
// keys, so the hubs would take its cloudlets for clones and stop counting both.
func (c *Cluster) requireAlone() error {
	if c.movedFrom == "" {
		return nil
	}
	for _, n := range c.nodes() {
		if address := strings.TrimPrefix(n.URL, "http://"); !ports.IsFree(address) {
			return fmt.Errorf("%s came from %s, and the address of %s, %s, is in use; stop the original first", c.Dir, c.movedFrom, n.ID, address)
		}
	}
	return nil
}

// replaceLostPrograms has this binary run the nodes whose own has been moved or deleted.
func (c *Cluster) replaceLostPrograms() error { return c.replacePrograms(isAbsent) }

func (c *Cluster) replacePrograms(unfit func(program string) bool) (err error) {
	for kind, n := range c.nodes() {
		if len(n.Command) > 1 && n.Command[1] == string(kind) && filepath.IsAbs(n.Command[0]) && unfit(n.Command[0]) && err == nil {
			n.Command[0], err = os.Executable()
		}
	}
	return err
}
