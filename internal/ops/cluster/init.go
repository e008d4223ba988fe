package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/durable"
	"crest/internal/model/config"
	"crest/internal/model/rules"
)

// Plan describes a cluster to be written.
type Plan struct {
	Dir string
	// Program is the absolute path of the crest binary.
	Program string
	Hubs    int
	// HubHosts, if set, puts each node on a machine of its own. It holds each
	// hub's HOST or HOST:PORT, and takes the place of Hubs.
	HubHosts []string
	// TLS names the operator's own certificate on the hubs' machines, if there is one.
	TLS *config.TLS
	// Form is where cloudlets on their own machines take reports, if not at DefaultForm.
	Form string
	// Witness is the folder of each hub's witness on its own machine, if not beside its settings.
	Witness string
	// Drill marks all that the cluster publishes as an exercise.
	Drill bool
	// Sources give the fleet and the first rules.
	Sources rules.Sources
}

// Init writes a new cluster's keys, settings and cluster.json, and starts
// nothing. It overwrites no file, and leaves none behind if it fails.
func Init(plan Plan) (*Cluster, error) {
	if len(plan.HubHosts) > 0 {
		plan.Hubs = len(plan.HubHosts)
	}
	if err := plan.check(); err != nil {
		return nil, err
	}
	first, err := plan.Sources.Assemble()
	if err != nil {
		return nil, err
	}
	first.Settings.Drill = plan.Drill
	editable := rules.DefaultFile()
	if plan.Sources.RulesFile != "" {
		if editable, err = os.ReadFile(plan.Sources.RulesFile); err != nil {
			return nil, err
		}
	}
	if plan.Dir, err = filepath.Abs(plan.Dir); err != nil {
		return nil, err
	}
	w := writer{Plan: plan}
	c, err := w.write(first, editable)
	if err != nil {
		return nil, errors.Join(err, w.undo())
	}
	return c, nil
}

func (p Plan) check() error {
	if !slices.Contains([]int{1, 3, 5}, p.Hubs) {
		return fmt.Errorf("%d hubs are not supported; use --hubs 1, 3 to outlast the loss of one hub, or 5 to outlast two, or as many --hub-hosts", p.Hubs)
	}
	if len(p.HubHosts) == 0 && (p.TLS != nil || p.Form != "" || p.Witness != "") {
		return errors.New("--tls-cert, --form and --witness are for a cluster across machines; give --hub-hosts too")
	}
	if _, _, err := config.SplitAddress(cmp.Or(p.Form, DefaultForm)); err != nil {
		return fmt.Errorf("--form: %w", err)
	}
	return nil
}

// writer writes one cluster, and remembers what to remove if it cannot finish.
type writer struct {
	Plan
	releaseKey string
	own        []string // files and trees that hold nothing of anyone else's
	parents    []string // folders made on the way to Dir, deepest first
}

func (w *writer) write(first *rules.Rules, editable []byte) (*Cluster, error) {
	if err := w.claim(); err != nil {
		return nil, err
	}
	if err := w.writeEditableRules(editable); err != nil {
		return nil, err
	}
	firstJSON, err := encode(first)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(filepath.Join(w.Dir, configDir, firstRulesFile), firstJSON, publicMode); err != nil {
		return nil, err
	}
	forCloudlets, err := encode(first.WithoutDistricts())
	if err != nil {
		return nil, err
	}
	c, err := w.writeNodes(config.Pack(firstJSON), config.Pack(forCloudlets), first.Settings.Epoch())
	if err != nil {
		return nil, err
	}
	if !c.Remote {
		if err := c.noteHome(); err != nil {
			return nil, err
		}
	}
	if err := syncTree(filepath.Join(w.Dir, configDir)); err != nil {
		return nil, err
	}
	// This file comes last, so a folder that has it is whole.
	w.own = append(w.own, filepath.Join(w.Dir, File))
	return c, c.save()
}

// syncTree makes the keys durable before any node stores data that depends on
// them. Syncs that overlap share the disk's work.
func syncTree(dir string) error {
	var syncs errgroup.Group
	syncs.SetLimit(32)
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		syncs.Go(func() error { return durable.Sync(path) })
		return err
	})
	return errors.Join(err, syncs.Wait())
}

// claim makes the cluster's folders. Of two inits in one folder, only one can
// make config/.
func (w *writer) claim() error {
	taken := func(path string) error {
		return fmt.Errorf("%s already exists; run that cluster with `crest up --dir %s`, or choose another --dir", path, w.Dir)
	}
	if path := filepath.Join(w.Dir, File); !isAbsent(path) {
		return taken(path)
	}
	for dir := w.Dir; isAbsent(dir); dir = filepath.Dir(dir) {
		w.parents = append(w.parents, dir)
	}
	if err := os.MkdirAll(w.Dir, folderMode); err != nil {
		return err
	}
	for _, name := range []string{configDir, stateDir} {
		path := filepath.Join(w.Dir, name)
		if err := os.Mkdir(path, folderMode); errors.Is(err, fs.ErrExist) {
			return taken(path)
		} else if err != nil {
			return err
		}
		w.own = append(w.own, path)
	}
	return nil
}

func (w *writer) undo() (err error) {
	for _, path := range w.own {
		err = errors.Join(err, os.RemoveAll(path))
	}
	for _, dir := range w.parents {
		_ = os.Remove(dir) // it stays if someone else has put a file in it
	}
	return err
}

func (w *writer) writeEditableRules(content []byte) error {
	path := filepath.Join(w.Dir, editableRulesFile)
	if isAbsent(path) {
		w.own = append(w.own, path)
		return os.WriteFile(path, content, publicMode)
	}
	if existing, err := os.ReadFile(path); err != nil || !bytes.Equal(existing, content) {
		return fmt.Errorf("%s already exists, with other rules; pass it as --rules, or move it away", path)
	}
	return nil
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
