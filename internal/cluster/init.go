package cluster

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/config"
	"crest/internal/fleet"
	"crest/internal/link"
	"crest/internal/rules"
)

// Plan describes a cluster to be written.
type Plan struct {
	Dir string
	// Program is the absolute path of the crest binary.
	Program string
	Hubs    int
	// Sources give the fleet and the first rules.
	Sources rules.Sources
}

// Init writes a new cluster's keys, settings and cluster.json, and starts
// nothing. It overwrites no file, and leaves none behind if it fails.
func Init(plan Plan) (*Cluster, error) {
	if !slices.Contains([]int{1, 3, 5}, plan.Hubs) {
		return nil, fmt.Errorf("--hubs %d is not supported; use --hubs 1, 3 to outlast the loss of one hub, or 5 to outlast two", plan.Hubs)
	}
	first, err := plan.Sources.Assemble()
	if err != nil {
		return nil, err
	}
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

// writer writes one cluster, and remembers what to remove if it cannot finish.
type writer struct {
	Plan
	own     []string // files and trees that hold nothing of anyone else's
	parents []string // folders made on the way to Dir, deepest first
}

func (w *writer) write(first *rules.Rules, editable []byte) (*Cluster, error) {
	if err := w.claim(); err != nil {
		return nil, err
	}
	if err := w.writeEditableRules(editable); err != nil {
		return nil, err
	}
	if err := writeJSON(filepath.Join(w.Dir, configDir, firstRulesFile), first, publicMode); err != nil {
		return nil, err
	}
	c, err := w.writeNodes(first.Settings.Epoch())
	if err != nil {
		return nil, err
	}
	// This file comes last, so a folder that has it is whole.
	path := filepath.Join(w.Dir, File)
	w.own = append(w.own, path)
	return c, writeJSON(path, c, secretMode)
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
	path := filepath.Join(w.Dir, RulesFile)
	if isAbsent(path) {
		w.own = append(w.own, path)
		return os.WriteFile(path, content, publicMode)
	}
	if existing, err := os.ReadFile(path); err != nil || !bytes.Equal(existing, content) {
		return fmt.Errorf("%s already exists, with other rules; pass it as --rules, or move it away", path)
	}
	return nil
}

func (w *writer) writeNodes(epoch time.Duration) (*Cluster, error) {
	producers := w.Sources.Fleet.Producers
	addresses, err := freeAddresses(3*w.Hubs + len(producers))
	if err != nil {
		return nil, err
	}
	hubHTTP, hubLinks, hubPeers, cloudletHTTP := addresses[:w.Hubs], addresses[w.Hubs:2*w.Hubs], addresses[2*w.Hubs:3*w.Hubs], addresses[3*w.Hubs:]

	c := &Cluster{Token: rand.Text(), Dir: w.Dir}
	var hubs []newNode
	var hubKeys []string
	var peers []config.Peer
	for i, address := range hubHTTP {
		hub, err := w.addNode("hub", hubsDir, fmt.Sprintf("h%d", i), address)
		if err != nil {
			return nil, err
		}
		if hub.Link = hubLinks[i]; w.Hubs > 1 {
			hub.peer = hubPeers[i]
			peers = append(peers, config.Peer{ID: hub.ID, Address: hub.peer, PublicKey: hub.publicKey})
		}
		hubs, hubKeys, c.Hubs = append(hubs, hub), append(hubKeys, hub.publicKey), append(c.Hubs, hub.Node)
	}

	var enrolled []config.Enrolled
	for i, p := range producers {
		cloudlet, err := w.addNode("cloudlet", cloudletsDir, p.ID, cloudletHTTP[i])
		if err != nil {
			return nil, err
		}
		uplink := uplinkOf(p, epoch)
		if err := cloudlet.writeCloudletSettings(hubKeys, uplink); err != nil {
			return nil, err
		}
		cloudlet.Command = slices.Concat(cloudlet.Command, []string{HubsFlag, strings.Join(hubLinks, ",")})
		c.Cloudlets = append(c.Cloudlets, cloudlet.Node)
		enrolled = append(enrolled, config.Enrolled{ID: p.ID, PublicKey: cloudlet.publicKey, Uplink: uplink})
	}

	for _, hub := range hubs {
		if err := hub.writeHubSettings(c.Token, enrolled, peers); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func uplinkOf(p fleet.Producer, epoch time.Duration) config.Uplink {
	return config.Uplink{Kbps: p.Kbps, BudgetBytes: p.Budget(epoch), DailyBytes: p.DailyBytes}
}

// newNode is a node that has its folders and key, but no settings yet.
type newNode struct {
	Node
	address, peer, publicKey string
	// These are relative to the settings file, so that config/ can be copied
	// to another machine.
	key, state, rules string
}

func (w *writer) addNode(subcommand, group, id, address string) (newNode, error) {
	settings := filepath.Join(w.Dir, configDir, group)
	n := newNode{
		Node: Node{
			ID:     id,
			URL:    "http://" + address,
			Dir:    filepath.Join(w.Dir, stateDir, group, id),
			Config: filepath.Join(settings, id+".json"),
		},
		address: address,
		key:     id + ".key",
		state:   filepath.Join("..", "..", stateDir, group, id),
		rules:   filepath.Join("..", firstRulesFile),
	}
	n.Command = []string{w.Program, subcommand, "--config", n.Config}
	err := errors.Join(os.MkdirAll(settings, folderMode), os.MkdirAll(n.Dir, folderMode))
	if err == nil {
		n.publicKey, err = link.NewKey(filepath.Join(settings, n.key))
	}
	return n, err
}

func (n newNode) writeHubSettings(token string, cloudlets []config.Enrolled, hubs []config.Peer) error {
	return writeJSON(n.Config, config.Hub{
		ID: n.ID, HTTP: n.address, Link: n.Link, Dir: n.state, Key: n.key, Rules: n.rules,
		Token: token, Cloudlets: cloudlets, Peer: n.peer, Hubs: hubs,
	}, secretMode)
}

func (n newNode) writeCloudletSettings(hubKeys []string, uplink config.Uplink) error {
	return writeJSON(n.Config, config.Cloudlet{
		ID: n.ID, HTTP: n.address, Dir: n.state, Key: n.key, Rules: n.rules,
		HubKeys: hubKeys, Uplink: uplink,
	}, publicMode)
}

func writeJSON(path string, value any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), mode)
}

func isAbsent(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}
