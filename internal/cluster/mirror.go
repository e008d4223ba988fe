package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/config"
	"crest/internal/link"
)

const mirrorsDir = "mirrors"

// AddMirror gives a cloudlet of the stopped cluster in dir a mirror on this
// machine, and returns it.
func AddMirror(dir, id string) (added Node, err error) {
	err = editMirror(dir, id, func(c *Cluster, cloudlet Node) (*config.MirrorPeer, error) {
		if slices.ContainsFunc(c.Mirrors, hasID(id)) {
			return nil, fmt.Errorf("%s has a mirror already; `crest mirror remove %s` takes it away", id, id)
		}
		mirror, peer, err := writeMirror(c.Dir, cloudlet)
		added, c.Mirrors = mirror, append(c.Mirrors, mirror)
		return peer, err
	})
	return added, err
}

// RemoveMirror makes a cloudlet of the stopped cluster in dir do without its
// mirror. The mirror's folder stays.
func RemoveMirror(dir, id string) (removed Node, err error) {
	err = editMirror(dir, id, func(c *Cluster, _ Node) (*config.MirrorPeer, error) {
		i := slices.IndexFunc(c.Mirrors, hasID(id))
		if i < 0 {
			return nil, fmt.Errorf("%s has no mirror", id)
		}
		removed = c.Mirrors[i]
		c.Mirrors = slices.Delete(c.Mirrors, i, i+1)
		return nil, nil
	})
	return removed, err
}

func hasID(id string) func(Node) bool { return func(n Node) bool { return n.ID == id } }

// editMirror saves what edit does to the cluster, and the mirror that it gives the cloudlet.
func editMirror(dir, id string, edit func(*Cluster, Node) (*config.MirrorPeer, error)) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	c, err := Load(dir)
	if err != nil {
		return err
	}
	lock, err := lockCluster(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	i := slices.IndexFunc(c.Cloudlets, hasID(id))
	if i < 0 {
		return fmt.Errorf("the cluster has no cloudlet %q; use an ID from %s", id, filepath.Join(dir, File))
	}

	// Loading the settings would make their paths absolute.
	var settings config.Cloudlet
	data, err := os.ReadFile(c.Cloudlets[i].Config)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &settings); err != nil {
		return fmt.Errorf("%s: %w", c.Cloudlets[i].Config, err)
	}
	if settings.Mirror, err = edit(c, c.Cloudlets[i]); err != nil {
		return err
	}
	if err := writeJSON(c.Cloudlets[i].Config, settings, publicMode); err != nil {
		return err
	}
	return writeJSON(filepath.Join(dir, File), c, secretMode)
}

func writeMirror(dir string, cloudlet Node) (Node, *config.MirrorPeer, error) {
	settings, err := config.LoadCloudlet(cloudlet.Config)
	if err != nil {
		return Node{}, nil, err
	}
	cloudletKey, err := link.PublicKey(settings.Key)
	if err != nil {
		return Node{}, nil, err
	}
	addresses, err := freeAddresses(2)
	if err != nil {
		return Node{}, nil, err
	}
	// The key of a mirror that was removed is of no more use.
	if err := os.RemoveAll(filepath.Join(dir, configDir, mirrorsDir, cloudlet.ID+".key")); err != nil {
		return Node{}, nil, err
	}
	w := writer{Plan: Plan{Dir: dir, Program: cloudlet.Command[0]}}
	n, err := w.addNode("mirror", mirrorsDir, cloudlet.ID, addresses[0])
	if err != nil {
		return Node{}, nil, err
	}
	n.Link = addresses[1]
	if err := startLog(cloudlet.Dir, n.Dir); err != nil {
		return Node{}, nil, err
	}
	return n.Node, &config.MirrorPeer{Address: n.Link, PublicKey: n.publicKey}, writeJSON(n.Config, config.Mirror{
		ID: n.ID, Listen: n.Link, HTTP: n.address, Dir: n.state, Key: n.key, CloudletKey: cloudletKey,
	}, publicMode)
}

// startLog gives a new cloudlet with a new mirror its log. Its first start then
// needs no mirror, and an empty folder always means a lost disk.
func startLog(cloudletDir, mirrorDir string) error {
	for _, dir := range []string{cloudletDir, mirrorDir} {
		if files, _ := os.ReadDir(dir); len(files) > 0 {
			return nil
		}
	}
	log, err := store.Open(cloudletDir)
	if err != nil {
		return err
	}
	return log.Close()
}
