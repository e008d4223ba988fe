package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/ports"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/config"
)

// defaultMirrorPort takes the cloudlet's connection. The mirror's status is on the next.
const defaultMirrorPort = "8445"

// AddMirror gives a cloudlet of the stopped cluster in dir a mirror, and returns
// it. The host is the mirror's in a cluster across machines, and otherwise empty.
func AddMirror(dir, id, host string) (added Node, err error) {
	err = editMirror(dir, id, func(c *Cluster, cloudlet Node, settings *cloudletFile) error {
		if slices.ContainsFunc(c.Mirrors, hasID(id)) {
			return fmt.Errorf("%s has a mirror already; `crest mirror remove %s` takes it away", id, id)
		}
		if c.Remote != (host != "") {
			return errors.New("give --host, with the mirror's address on the cloudlet's own network, for a cluster across machines and for no other")
		}
		added, settings.Mirror, err = c.writeMirror(cloudlet, settings, host)
		c.Mirrors = append(c.Mirrors, added)
		return err
	})
	return added, err
}

// RemoveMirror makes a cloudlet of the stopped cluster in dir do without its
// mirror. The mirror's folder stays.
func RemoveMirror(dir, id string) (removed Node, err error) {
	err = editMirror(dir, id, func(c *Cluster, _ Node, settings *cloudletFile) error {
		i := slices.IndexFunc(c.Mirrors, hasID(id))
		if i < 0 {
			return fmt.Errorf("%s has no mirror", id)
		}
		removed, settings.Mirror = c.Mirrors[i], nil
		c.Mirrors = slices.Delete(c.Mirrors, i, i+1)
		return nil
	})
	return removed, err
}

func hasID(id string) func(Node) bool { return func(n Node) bool { return n.ID == id } }

// editMirror saves what change does to the cluster and to the cloudlet's settings.
func editMirror(dir, id string, change func(*Cluster, Node, *cloudletFile) error) error {
	c, editing, err := loadToEdit(dir)
	if err != nil {
		return err
	}
	defer editing.release()
	held, err := c.lockRunning()
	if err != nil {
		return err
	}
	defer held.release()
	i := slices.IndexFunc(c.Cloudlets, hasID(id))
	if i < 0 {
		return fmt.Errorf("the cluster has no cloudlet %q; use an ID from %s", id, filepath.Join(dir, File))
	}
	var settings cloudletFile
	if err := readSettings(c.Cloudlets[i].Config, config.CloudletKind, &settings); err != nil {
		return err
	}
	if err := change(c, c.Cloudlets[i], &settings); err != nil {
		return err
	}
	if err := replaceJSON(c.Cloudlets[i].Config, settings); err != nil {
		return err
	}
	return c.save()
}

func (c *Cluster) writeMirror(cloudlet Node, settings *cloudletFile, host string) (Node, *config.MirrorPeer, error) {
	cloudletKey, err := publicKeyOf(cloudlet.Config, settings.Key)
	if err != nil {
		return Node{}, nil, err
	}
	// The key of a mirror that was removed is of no more use.
	if err := os.RemoveAll(filepath.Join(c.Dir, configDir, group(config.MirrorKind), cloudlet.ID+".key")); err != nil {
		return Node{}, nil, err
	}
	d, err := c.newDraft(config.MirrorKind, cloudlet.ID, nil)
	if err != nil {
		return Node{}, nil, err
	}
	d.Token = settings.Token
	s := config.Mirror{ID: d.ID, Cluster: config.ClusterID(settings.Cluster, settings.HubKeys), Token: settings.Token, Dir: d.state, Key: d.key, CloudletKey: cloudletKey, ReleaseKey: settings.ReleaseKey}
	if c.Remote {
		err = placeMirror(d, &s, host)
	} else {
		err = houseMirror(d, &s, cloudlet.Dir)
	}
	if err != nil {
		return Node{}, nil, err
	}
	return d.Node, &config.MirrorPeer{Address: d.Link, PublicKey: d.publicKey}, replaceJSON(d.Config, mirrorFile{s, d.Envelope})
}

func placeMirror(d *draft, s *config.Mirror, host string) error {
	at, err := parseHost(host, defaultMirrorPort)
	s.Listen, s.HTTP = at.listen(0), at.listen(1)
	d.Link, d.URL = at.reach(0), "http://"+at.reach(1)
	return err
}

func houseMirror(d *draft, s *config.Mirror, cloudletDir string) error {
	free, err := ports.Free(2)
	if err != nil {
		return err
	}
	s.HTTP, s.Listen = free[0], free[1]
	d.URL, d.Link = "http://"+s.HTTP, s.Listen
	return startLog(cloudletDir, d.Dir)
}

// publicKeyOf returns the public half of the key that a settings file names or encloses.
func publicKeyOf(settings, key string) (string, error) {
	f, err := config.Open(settings)
	if err != nil {
		return "", err
	}
	if f.Enclosed[key] == nil {
		return link.PublicKey(f.Resolve(key))
	}
	content, err := f.Content(key)
	if err != nil {
		return "", err
	}
	return link.PublicKeyIn(key, content)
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
