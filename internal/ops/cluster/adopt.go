package cluster

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// homeFile holds what tells the cluster's folder from a copy of it, and on a second line its path.
const homeFile = "home"

// noteHome takes the folder for the original from now on.
func (c *Cluster) noteHome() error {
	dir, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, configDir, homeFile), []byte(durable.Birth(dir)+"\n"+dir))
}

// adoptIfCopied keeps the nodes of a stopped folder that was copied whole from doubting their witnesses.
// One whose original can be seen to have gone on keeps the doubt, so such a cloudlet is named as having lost reports.
func (c *Cluster) adoptIfCopied() error {
	if c.Remote {
		return nil
	}
	home, err := os.ReadFile(filepath.Join(c.Dir, configDir, homeFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	birth, path, noted := strings.Cut(string(home), "\n")
	origin := cmp.Or(path, c.movedFrom)
	if noted && birth == durable.Birth(c.Dir) && sameFolder(origin, c.Dir) {
		return nil
	}
	if copied := origin != "" && birth != durable.Birth(c.Dir); copied {
		if err := c.adoptWitnesses(origin); err != nil {
			return err
		}
	}
	return c.noteHome()
}

// adoptWitnesses leaves a lone hub its doubt, which costs it only a wait for one cloudlet. Several
// that doubt would each owe the longest log among them, and then no majority might be fit to vote.
func (c *Cluster) adoptWitnesses(origin string) error {
	for _, n := range c.Cloudlets {
		settings, err := config.LoadCloudlet(n.Config)
		if err == nil {
			err = c.adopt(settings.Witness, origin, store.AdoptWitness)
		}
		if err != nil {
			return err
		}
	}
	if len(c.Hubs) == 1 {
		return nil
	}
	for _, n := range c.Hubs {
		settings, err := config.LoadHub(n.Config)
		if err == nil {
			err = c.adopt(settings.Witness, origin, witness.AdoptCopy)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// adopt passes over a witness that lies outside the folder, or has not been made.
func (c *Cluster) adopt(path, origin string, replace func(copied, original string) error) error {
	here, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	name, inside := strings.CutPrefix(path, here+"/")
	if !inside || isAbsent(path) {
		return nil
	}
	return replace(path, filepath.Join(origin, name))
}
