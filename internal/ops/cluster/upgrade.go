package cluster

import (
	"cmp"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// Upgrade brings the folder of a stopped cluster that an earlier release wrote up
// to this one, or makes a copy of a folder fit to run. It touches no node's dir. It may be run again at any time.
func Upgrade(dir string) error {
	c, editing, err := loadToEdit(dir)
	if err != nil {
		return err
	}
	defer editing.release()
	return c.whileStopped(c.upgrade)
}

func (c *Cluster) whileStopped(change func() error) error {
	held, err := c.lockRunning()
	if err != nil {
		return err
	}
	defer held.release()
	if err := c.requireAlone(); err != nil {
		return err
	}
	return change()
}

// upgrade leaves no node to an earlier release's program, which may still be where it was.
func (c *Cluster) upgrade() error {
	if err := c.renewEditableRules(); err != nil {
		return err
	}
	if err := c.adoptIfCopied(); err != nil {
		return err
	}
	if err := c.addReleaseKey(); err != nil {
		return err
	}
	if c.Format >= format && c.Computation >= step.Version {
		return c.saveIfMoved()
	}
	if c.Format < format {
		if err := c.upgradeSettings(); err != nil {
			return err
		}
	}
	if err := c.replacePrograms(func(string) bool { return true }); err != nil {
		return err
	}
	c.Format, c.Computation = format, step.Version
	return c.save()
}

// upgradeSettings writes the cluster's ID into every file, and gives each cloudlet a status token of its own.
func (c *Cluster) upgradeSettings() error {
	for _, hub := range c.Hubs {
		err := edit(hub, config.HubKind, func(s *hubFile) error {
			own, err := publicKeyOf(hub.Config, s.Key)
			s.Format, s.Cluster = config.Format, config.ClusterID(s.Cluster, s.Keys(own))
			if c.ID = s.Cluster; c.Remote {
				s.Form = cmp.Or(s.Form, c.firstForm())
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for i := range c.Cloudlets {
		if err := c.upgradeCloudlet(&c.Cloudlets[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) upgradeCloudlet(n *Node) error {
	var id string
	err := edit(*n, config.CloudletKind, func(s *cloudletFile) error {
		if s.Token == "" || s.Token == c.Token {
			s.Token = statusToken()
		}
		id, n.Token = config.ClusterID(s.Cluster, s.HubKeys), s.Token
		s.Format, s.Cluster = config.Format, id
		return nil
	})
	i := slices.IndexFunc(c.Mirrors, hasID(n.ID))
	if err != nil || i < 0 {
		return err
	}
	c.Mirrors[i].Token = n.Token
	return edit(c.Mirrors[i], config.MirrorKind, func(s *mirrorFile) error {
		s.Format, s.Cluster, s.Token = config.Format, id, n.Token
		return nil
	})
}

// renewEditableRules replaces a rules.yaml that says just what an earlier release's did.
func (c *Cluster) renewEditableRules() error {
	path := filepath.Join(c.Dir, editableRulesFile)
	text, _ := os.ReadFile(path)
	settings, lexicon, _ := rules.ParseFile(text) // one that is absent or broken stays so
	if lexicon, ok := lexicon.Renewed(); ok && reflect.DeepEqual(&rules.Rules{Settings: settings, Lexicon: lexicon}, rules.Default()) {
		return os.WriteFile(path, rules.DefaultFile(), publicMode)
	}
	return nil
}

// edit saves what change does to a node's settings file.
func edit[File any](n Node, kind config.Kind, change func(*File) error) error {
	var file File
	if err := readSettings(n.Config, kind, &file); err != nil {
		return err
	}
	if err := change(&file); err != nil {
		return err
	}
	return replaceJSON(n.Config, file)
}
