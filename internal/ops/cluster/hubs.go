package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"crest/internal/base/authority"
	"crest/internal/base/ports"
	"crest/internal/model/config"
)

// NewHub says where a further hub is to run.
type NewHub struct {
	// Host is for a cluster across machines, and TLS for one whose certificates are not its own.
	Host string
	TLS  *config.TLS
}

// AddHub writes the settings of a further hub into the cluster in dir, whose hubs have the roster now.
// admit asks them to take it, and is told where a lone hub is to listen for it.
func AddHub(dir string, now config.Roster, wanted NewHub, admit func(_ config.Member, ownPeer string) (*config.Roster, error)) (*Cluster, error) {
	c, editing, err := loadToEdit(dir)
	if err != nil {
		return nil, err
	}
	defer editing.release()
	if c.Remote != (wanted.Host != "") {
		return nil, errors.New("give --host, with the new hub's address, for a cluster across machines and for no other")
	}
	now = c.newestRoster(now)
	file, d, err := c.draftFurtherHub(fmt.Sprint("h", len(now.Hubs)+len(now.Former)))
	if err != nil {
		return nil, err
	}
	var ownPeer string
	var own *authority.Authority
	if c.Remote {
		ownPeer, own, err = c.placeFurtherHub(d, wanted)
	} else {
		ownPeer, err = houseFurtherHub(d)
	}
	if err != nil {
		return nil, err
	}
	roster, err := admit(config.Member{ID: d.ID, PublicKey: d.publicKey, Peer: d.peer, URL: d.URL, Link: d.Link}, ownPeer)
	if err != nil {
		return nil, err
	}
	file.Hub, file.Envelope, c.Hubs = d.settings, d.Envelope, append(c.Hubs, d.Node)
	if err := errors.Join(replaceJSON(d.Config, file), c.alsoTrust(own), c.follow(*roster)); err != nil {
		return nil, fmt.Errorf("%w; run `crest hubs remove %s`, and add another", err, d.ID)
	}
	return c, nil
}

// draftFurtherHub begins with the settings of the first hub.
func (c *Cluster) draftFurtherHub(id string) (file hubFile, _ *hubDraft, _ error) {
	first, err := config.Open(c.Hubs[0].Config)
	if err == nil {
		err = first.Decode(config.HubKind, &file)
	}
	if err != nil {
		return file, nil, err
	}
	// An attempt that the hubs refused has left a key.
	if err := os.RemoveAll(filepath.Join(filepath.Dir(c.settingsPath(config.HubKind, id)), id+".key")); err != nil {
		return file, nil, err
	}
	d, err := c.newDraft(config.HubKind, id, first.Enclosed[file.Rules])
	if err != nil {
		return file, nil, err
	}
	s := file.Hub
	if s.ID, s.Cluster, s.Dir, s.Key, s.Rules = id, c.ID, d.state, d.key, d.rules; s.Witness != "" {
		s.Witness = filepath.Join(filepath.Dir(s.Witness), id+".witness")
	}
	return file, &hubDraft{draft: d, settings: s}, nil
}

func houseFurtherHub(d *hubDraft) (ownPeer string, _ error) {
	free, err := ports.Free(4)
	if err != nil {
		return "", err
	}
	d.settings.HTTP, d.settings.Link, d.settings.Peer = free[0], free[1], free[2]
	d.URL, d.Link, d.peer = "http://"+free[0], free[1], free[2]
	return free[3], nil
}

// placeFurtherHub gives it an authority of its own if it needs one, since the key of the cluster's is gone.
func (c *Cluster) placeFurtherHub(d *hubDraft, wanted NewHub) (ownPeer string, own *authority.Authority, _ error) {
	at, err := parseHost(wanted.Host, defaultHubPort)
	first, failure := parseHost(c.Hubs[0].Link, defaultHubPort)
	if err := errors.Join(err, failure); err != nil {
		return "", nil, fmt.Errorf("--host: %w", err)
	}
	d.URL, d.Link, d.peer = "https://"+at.reach(0), at.reach(0), at.reach(1)
	d.settings.HTTP, d.settings.Link, d.settings.Peer = at.listen(0), at.listen(0), at.listen(1)
	if wanted.TLS != nil {
		d.settings.TLS = wanted.TLS
	} else if c.HasAuthority() && d.settings.TLS != nil {
		if own, err = authority.New(); err == nil {
			d.settings.TLS, err = certify(own, d.ID, at.name, &d.Envelope)
		}
	}
	return first.reach(1), own, err
}

func (c *Cluster) alsoTrust(own *authority.Authority) error {
	if own == nil {
		return nil
	}
	earlier, err := os.ReadFile(c.Authority())
	if err != nil {
		return err
	}
	return os.WriteFile(c.Authority(), append(earlier, own.PEM()...), publicMode)
}

// Trusting returns a token for calling any of the cluster's hubs, whichever authority it has.
func (c *Cluster) Trusting(token string) string {
	authorities, _ := os.ReadFile(c.Authority()) // Without them, the token names the first.
	return authority.AlsoTrusting(token, authorities)
}

// FollowRoster brings the cluster in dir up to a change of its hubs.
func FollowRoster(dir string, roster config.Roster) error {
	c, editing, err := loadToEdit(dir)
	if err != nil {
		return err
	}
	defer editing.release()
	return c.follow(c.newestRoster(roster))
}

// newestRoster returns the folder's, if another command has written a later one meanwhile.
func (c *Cluster) newestRoster(heard config.Roster) config.Roster {
	var file hubFile
	if readSettings(c.Hubs[0].Config, config.HubKind, &file) == nil && file.Roster != nil && file.Roster.Number > heard.Number {
		return *file.Roster
	}
	return heard
}

// follow rewrites every node's settings, so that any of them can be installed on an empty machine.
func (c *Cluster) follow(roster config.Roster) error {
	stay := roster.In(config.Joining, config.Voting)
	if c.Hubs = slices.DeleteFunc(c.Hubs, func(n Node) bool { return !slices.Contains(stay, n.ID) }); len(c.Hubs) == 0 {
		return fmt.Errorf("%s has none of the hubs that are left; use the folder with which they were added", c.Dir)
	}
	var keys, links []string
	for _, id := range stay {
		keys, links = append(keys, roster.Find(id).PublicKey), append(links, roster.Find(id).Link)
	}
	for _, hub := range c.Hubs {
		if err := edit(hub, config.HubKind, func(s *hubFile) error { s.Cluster = c.ID; s.Enter(roster); return nil }); err != nil {
			return err
		}
	}
	for _, cloudlet := range c.Cloudlets {
		err := edit(cloudlet, config.CloudletKind, func(s *cloudletFile) error {
			if at := slices.Index(cloudlet.Command, HubsFlag); at >= 0 && cloudlet.Command[at+1] == strings.Join(s.Dial, ",") {
				cloudlet.Command[at+1] = strings.Join(links, ",")
			}
			s.Cluster, s.HubKeys, s.Dial = c.ID, keys, links
			return nil
		})
		if err != nil {
			return err
		}
	}
	return c.save()
}
