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

// adoptIfCopied keeps the cloudlets of a stopped folder that was copied whole from doubting their witnesses.
// One whose original can be seen to have gone on keeps the doubt, and so is named as having lost reports.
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
		for _, n := range c.Cloudlets {
			if err := c.adoptWitness(n, origin); err != nil {
				return err
			}
		}
	}
	return c.noteHome()
}

func (c *Cluster) adoptWitness(n Node, origin string) error {
	settings, err := config.LoadCloudlet(n.Config)
	if err != nil {
		return err
	}
	here, err := filepath.Abs(c.Dir)
	if err != nil {
		return err
	}
	name, inside := strings.CutPrefix(settings.Witness, here+"/")
	if !inside || isAbsent(settings.Witness) {
		return nil
	}
	return store.AdoptWitness(settings.Witness, filepath.Join(origin, name))
}
