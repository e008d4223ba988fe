// Package check finds everything that is wrong with a node's settings before
// it starts, each fault with its line and its remedy.
package check

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"crest/internal/model/config"
)

// checker gathers the faults of one file.
type checker struct {
	*config.File
	// unpacked is the folder that holds the enclosed files.
	unpacked string
	// starting means that the node is about to run.
	starting bool
	problems []error
}

// File checks a settings file of any kind, and changes nothing.
func File(path string) (config.Kind, error) {
	f, err := config.Open(path)
	if err != nil {
		return "", err
	}
	scratch, err := os.MkdirTemp("", "crest-check-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	return f.Kind, (&checker{File: f, unpacked: scratch}).run(f.Kind)
}

// Start readies a node to run: it unpacks what the settings file encloses, makes
// its secrets private, and checks it as File does.
func Start(path string, kind config.Kind) (*config.File, error) {
	f, err := config.Open(path)
	if err != nil {
		return nil, err
	}
	return f, (&checker{File: f, unpacked: f.Resolve("."), starting: true}).run(kind)
}

func (c *checker) run(kind config.Kind) error {
	if err := c.Unpack(c.unpacked); err != nil {
		return err
	}
	ofKind := map[config.Kind]func() error{config.HubKind: c.hub, config.CloudletKind: c.cloudlet, config.MirrorKind: c.mirror}
	if err := ofKind[kind](); err != nil {
		return err
	}
	if len(c.problems) > 0 {
		return errors.Join(c.problems...)
	}
	return c.load(kind)
}

// load reads the file as the node will, so that nothing passes which the node would refuse.
func (c *checker) load(kind config.Kind) (err error) {
	switch kind {
	case config.HubKind:
		_, err = config.LoadHub(c.Path)
	case config.CloudletKind:
		_, err = config.LoadCloudlet(c.Path)
	case config.MirrorKind:
		_, err = config.LoadMirror(c.Path)
	}
	return err
}

func (c *checker) fault(field, format string, args ...any) {
	c.problems = append(c.problems, c.Problem(field, format, args...))
}

// faultIf reports whether err is nil, and records it if not.
func (c *checker) faultIf(field string, err error) (sound bool) {
	if err != nil {
		c.fault(field, "%w", err)
	}
	return err == nil
}

// locate returns where a file that the settings name can be read now.
func (c *checker) locate(path string) string {
	path = c.Resolve(path)
	if name := filepath.Base(path); c.Enclosed[name] != nil && path == c.Resolve(name) {
		return filepath.Join(c.unpacked, name)
	}
	return path
}

// private sees to it that no other user can read a secret. A file that has come
// on a memory stick is open to all, which must not keep a node from starting.
func (c *checker) private(field, path string) {
	const others = 0o077
	info, err := os.Stat(path)
	if err != nil || info.Mode()&others == 0 {
		return
	}
	if !c.starting {
		c.fault(field, "%s holds a secret, and other users can read it; run `chmod 600 %[1]s`", path)
	} else if err := os.Chmod(path, info.Mode()&^others); err != nil {
		slog.Warn("other users can read a secret; make it private", "error", err)
	}
}

// node checks what every kind of node has.
func (c *checker) node(id, http, dir, token string) {
	if id == "" {
		c.fault("id", `"id" is missing; give the node's name`)
	}
	c.listenAddress("http", http)
	if info, err := os.Stat(c.Resolve(dir)); dir == "" || err == nil && !info.IsDir() || err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.fault("dir", `"dir" must name a folder for the node's state: %w`, cmp.Or(err, errors.New("this is a file")))
	}
	if token != "" || len(c.Enclosed) > 0 {
		c.private("token", c.Path)
	}
}
