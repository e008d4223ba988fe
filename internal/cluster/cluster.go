// Package cluster lays out a cluster on one machine, and runs its nodes as
// child processes.
//
// A cluster's folder holds:
//
//	cluster.json                  every node's address and command, and the API token
//	rules.yaml                    an editable copy of the rules file
//	config/rules.json             the first version of the rules
//	config/{hubs,cloudlets}/ID.*  a node's settings and private key
//	config/hubs/ID.witness/       how far a hub's state has come, once it has run
//	state/{hubs,cloudlets}/ID/    a node's changing state
//	logs/{hubs,cloudlets}/ID.log  a node's output, when a Supervisor runs it
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
)

// Names within a cluster's folder.
const (
	File      = "cluster.json"
	RulesFile = "rules.yaml"

	configDir      = "config"
	stateDir       = "state"
	logsDir        = "logs"
	hubsDir        = "hubs"
	cloudletsDir   = "cloudlets"
	firstRulesFile = "rules.json"
)

const (
	secretMode = 0o600
	publicMode = 0o644
	folderMode = 0o700
)

// HubsFlag is the word in a cloudlet's command that comes before the UDP
// addresses that it dials.
const HubsFlag = "--hubs"

// Cluster is the content of cluster.json.
type Cluster struct {
	// Token is the bearer token of the hubs' API.
	Token     string `json:"token"`
	Hubs      []Node `json:"hubs"`
	Cloudlets []Node `json:"cloudlets"`
	// Mirrors have the IDs of their cloudlets.
	Mirrors []Node `json:"mirrors,omitempty"`

	// Dir is the folder that holds the file.
	Dir string `json:"-"`
}

// Node is a hub, a cloudlet or a mirror.
type Node struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	// Link is the UDP address of a hub, or the TCP address of a mirror.
	Link string `json:"link,omitempty"`
	// Dir holds only the node's changing state.
	Dir string `json:"dir"`
	// Config is the node's settings file.
	Config string `json:"config"`
	// Command starts the node in the foreground.
	Command []string `json:"command"`
}

// Load reads the cluster.json in dir.
func Load(dir string) (*Cluster, error) {
	path := filepath.Join(dir, File)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; `crest init --dir %s --fleet fleet.json` writes a cluster", err, dir)
	}
	c, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c.Dir = dir
	return c, nil
}

func parse(data []byte) (*Cluster, error) {
	var c Cluster
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, err
	}
	if len(c.Hubs) == 0 {
		return nil, errors.New(`no "hubs"; a cluster needs at least one`)
	}
	for _, n := range slices.Concat(c.Hubs, c.Cloudlets, c.Mirrors) {
		if !filepath.IsLocal(n.ID) || n.URL == "" || len(n.Command) == 0 {
			return nil, fmt.Errorf(`node %q needs an "id" that can name a file, a "url" and a "command"`, n.ID)
		}
	}
	return &c, nil
}

// LoadCopy is Load for a folder that may have been copied or moved: the Dir of
// each hub and cloudlet lies under dir, whatever cluster.json says.
func LoadCopy(dir string) (*Cluster, error) {
	c, err := Load(dir)
	if err != nil {
		return nil, err
	}
	for group, nodes := range map[string][]Node{hubsDir: c.Hubs, cloudletsDir: c.Cloudlets} {
		for i, n := range nodes {
			nodes[i].Dir = filepath.Join(dir, stateDir, group, n.ID)
		}
	}
	return c, nil
}

// BoardURL returns the address of the live board. The token is in the
// fragment, which a browser does not send.
func (c *Cluster) BoardURL() string {
	return c.Hubs[0].URL + "/#token=" + url.QueryEscape(c.Token)
}

// HubURLs returns the address of each hub's API.
func (c *Cluster) HubURLs() (urls []string) {
	for _, hub := range c.Hubs {
		urls = append(urls, hub.URL)
	}
	return urls
}

// LogDir returns the folder to which a Supervisor writes the nodes' output.
func (c *Cluster) LogDir() string {
	return filepath.Join(c.Dir, logsDir)
}
