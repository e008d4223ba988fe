package cluster

import (
	"path/filepath"

	"crest/internal/link"
	"crest/internal/model/config"
)

// ReleaseKeyIn returns where a cluster's folder keeps the key that signs its releases. No node's file holds it.
func ReleaseKeyIn(dir string) string { return filepath.Join(dir, configDir, "release.key") }

// releaseKey returns the public half, and makes the key if the folder has none.
func (c *Cluster) releaseKey() (string, error) {
	if path := ReleaseKeyIn(c.Dir); !isAbsent(path) {
		return link.PublicKey(path)
	}
	return link.NewKey(ReleaseKeyIn(c.Dir))
}

// addReleaseKey gives one to a cluster from before there were any. The first hub comes last, so that this can be cut short.
func (c *Cluster) addReleaseKey() error {
	var first hubFile
	if err := readSettings(c.Hubs[0].Config, config.HubKind, &first); err != nil || first.ReleaseKey != "" {
		return err
	}
	key, err := c.releaseKey()
	for i := 0; i < len(c.Cloudlets) && err == nil; i++ {
		err = edit(c.Cloudlets[i], config.CloudletKind, func(s *cloudletFile) error { s.ReleaseKey = key; return nil })
	}
	for i := 0; i < len(c.Mirrors) && err == nil; i++ {
		err = edit(c.Mirrors[i], config.MirrorKind, func(s *mirrorFile) error { s.ReleaseKey = key; return nil })
	}
	for i := len(c.Hubs) - 1; i >= 0 && err == nil; i-- {
		err = edit(c.Hubs[i], config.HubKind, func(s *hubFile) error { s.ReleaseKey = key; return nil })
	}
	return err
}
