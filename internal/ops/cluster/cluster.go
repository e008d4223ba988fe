// Package cluster lays out a cluster, for one machine or for many, and runs
// the nodes of the first sort as child processes.
//
// A cluster's folder holds:
//
//	cluster.json                  every node's address and command, and the API token
//	rules.yaml                    an editable copy of the rules file
//	config/rules.json             the first version of the rules
//	config/home                   what tells the folder from a copy of it
//	config/{hubs,cloudlets}/ID.*  a node's settings and private key
//	config/hubs/ID.witness/       how far a hub's state has come, once it has run
//	state/{hubs,cloudlets}/ID/    a node's changing state
//	logs/{hubs,cloudlets}/ID.log  a node's output, when a Supervisor runs it
//
// Across machines, a node's settings file encloses its key and rules, its state
// lies beside the copy on its own machine, and config/ca.pem vouches for the hubs.
package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"net/url"
	"os"
	"path/filepath"

	"crest/internal/base/jsonfile"
	"crest/internal/model/config"
)

// Names within a cluster's folder.
const (
	File              = "cluster.json"
	editableRulesFile = "rules.yaml"

	configDir      = "config"
	stateDir       = "state"
	logsDir        = "logs"
	firstRulesFile = "rules.json"
	authorityFile  = "ca.pem"
)

// format is the version of cluster.json. A file that names none has format 1.
const format = 3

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
	Format int `json:"format,omitempty"`
	// Computation is the step.Version of the release whose program the commands run. Releases before version 4 left it out.
	Computation int `json:"computation,omitempty"`
	// ID is random. It marks the nodes' folders, backups and CAP messages as this cluster's.
	ID string `json:"id,omitempty"`
	// Remote means that the nodes run on machines of their own. They then have
	// no Dir or Command, and cloudlets have no URL.
	Remote bool `json:"remote,omitempty"`
	// Token is the bearer token of the hubs' API.
	Token     string `json:"token"`
	Hubs      []Node `json:"hubs"`
	Cloudlets []Node `json:"cloudlets"`
	// Mirrors have the IDs of their cloudlets.
	Mirrors []Node `json:"mirrors,omitempty"`

	// Dir is the folder that holds the file.
	Dir string `json:"-"`
	// program is the crest binary that new nodes run.
	program string
	// movedFrom is the folder that the file was written in, if that is not Dir.
	movedFrom string
}

// Node is a hub, a cloudlet or a mirror.
type Node struct {
	ID  string `json:"id"`
	URL string `json:"url,omitempty"`
	// Token opens the status of a cloudlet or a mirror. It opens nothing else.
	Token string `json:"token,omitempty"`
	// Link is the UDP address of a hub, or the TCP address of a mirror.
	Link string `json:"link,omitempty"`
	// Dir holds only the node's changing state.
	Dir string `json:"dir,omitempty"`
	// Config is the node's settings file.
	Config string `json:"config"`
	// Command starts the node in the foreground.
	Command []string `json:"command,omitempty"`
}

// Load reads the cluster.json in dir.
func Load(dir string) (*Cluster, error) {
	path := filepath.Join(dir, File)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; `crest init --dir %s --fleet fleet.json` writes a cluster", err, dir)
	}
	c := &Cluster{Dir: dir}
	if err := jsonfile.Decode(path, data, c); err != nil {
		return nil, err
	}
	if err := c.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, c.relocate()
}

func (c *Cluster) validate() error {
	if c.Format > format {
		return fmt.Errorf("it has format %d, and this crest reads up to %d; upgrade crest", c.Format, format)
	}
	if len(c.Hubs) == 0 {
		return errors.New(`no "hubs"; a cluster needs at least one`)
	}
	for _, n := range c.nodes() {
		if !filepath.IsLocal(n.ID) || !c.Remote && (n.URL == "" || len(n.Command) == 0) {
			return fmt.Errorf(`node %q needs an "id" that can name a file, a "url" and a "command"`, n.ID)
		}
	}
	return nil
}

// nodes yields every node, to read or change.
func (c *Cluster) nodes() iter.Seq2[config.Kind, *Node] {
	return func(yield func(config.Kind, *Node) bool) {
		kinds := []config.Kind{config.HubKind, config.CloudletKind, config.MirrorKind}
		for k, nodes := range [][]Node{c.Hubs, c.Cloudlets, c.Mirrors} {
			for i := range nodes {
				if !yield(kinds[k], &nodes[i]) {
					return
				}
			}
		}
	}
}

// loadToEdit is Load for a cluster that is to be saved again. Other commands wait until the lock is released.
func loadToEdit(dir string) (*Cluster, lock, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, lock{}, err
	}
	held, lockErr := lockSettings(dir)
	c, err := Load(dir)
	if err := cmp.Or(err, lockErr); err != nil {
		held.release()
		return nil, lock{}, err
	}
	if !c.Remote {
		c.program = c.Hubs[0].Command[0]
	}
	return c, held, nil
}

func (c *Cluster) save() error { return replaceJSON(filepath.Join(c.Dir, File), c) }

// RequireLocal refuses a cluster whose nodes run elsewhere.
func (c *Cluster) RequireLocal() error {
	if c.Remote {
		return fmt.Errorf("the nodes of %s run on machines of their own; use each one's settings file there, with --config", c.Dir)
	}
	return nil
}

// boardURL returns the address of the live board. The token is in the
// fragment, which a browser does not send.
func (c *Cluster) boardURL() string {
	return c.Hubs[0].URL + "/#token=" + url.QueryEscape(c.Token)
}

// Addresses tells a person where to read rankings, and where to send a report.
func (c *Cluster) Addresses() string {
	lines := "Board: " + c.boardURL()
	if len(c.Cloudlets) > 0 {
		lines += fmt.Sprintf("\nReport form of %s: %s", c.Cloudlets[0].ID, c.Cloudlets[0].URL)
	}
	return lines
}

// HubURLs returns the address of each hub's API.
func (c *Cluster) HubURLs() (urls []string) {
	for _, hub := range c.Hubs {
		urls = append(urls, hub.URL)
	}
	return urls
}

func (c *Cluster) hubLinks() (links []string) {
	for _, hub := range c.Hubs {
		links = append(links, hub.Link)
	}
	return links
}

// FirstRules returns the file with the first version of the rules.
func (c *Cluster) FirstRules() string { return filepath.Join(c.Dir, configDir, firstRulesFile) }

// Authority returns the file with the certificate of the cluster's own authority.
func (c *Cluster) Authority() string { return filepath.Join(c.Dir, configDir, authorityFile) }

// LogDir returns the folder to which a Supervisor writes the nodes' output.
func (c *Cluster) LogDir() string {
	return filepath.Join(c.Dir, logsDir)
}
