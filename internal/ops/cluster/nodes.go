package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"crest/internal/base/authority"
	"crest/internal/base/ports"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/step"
)

const (
	// defaultHubPort takes HTTPS over TCP and cloudlets over UDP. Hubs reach each other on the next.
	defaultHubPort = "8443"
	// DefaultForm is where a cloudlet on a machine of its own takes reports.
	DefaultForm = ":8080"
)

// hubDraft is a hub whose settings lack only the other nodes.
type hubDraft struct {
	*draft
	settings config.Hub
	// peer is where the other hubs reach it.
	peer string
}

// writeNodes writes every node's settings. The rules are the first version, as JSON.
func (w *writer) writeNodes(rules, cloudletRules config.Packed, epoch time.Duration) (*Cluster, error) {
	c := &Cluster{Format: format, Computation: step.Version, Token: authority.NewToken(""), Remote: len(w.HubHosts) > 0, Dir: w.Dir, program: w.Program}
	hubs, err := w.draftHubs(c, rules)
	if err != nil {
		return nil, err
	}
	if w.releaseKey, err = c.releaseKey(); err != nil {
		return nil, err
	}
	var shared config.Hub
	var hubKeys []string
	for _, hub := range hubs {
		if len(hubs) > 1 {
			shared.Hubs = append(shared.Hubs, config.Peer{ID: hub.ID, Address: hub.peer, PublicKey: hub.publicKey})
		}
		shared.Addresses = append(shared.Addresses, config.Address{ID: hub.ID, URL: hub.URL, Link: hub.Link})
		hubKeys, c.Hubs = append(hubKeys, hub.publicKey), append(c.Hubs, hub.Node)
	}
	c.ID = config.ClusterID("", hubKeys)
	if shared.Cloudlets, err = w.writeCloudlets(c, cloudletRules, epoch, hubKeys); err != nil {
		return nil, err
	}
	for _, hub := range hubs {
		s := hub.settings
		s.ID, s.Dir, s.Key, s.Rules, s.Token = hub.ID, hub.state, hub.key, hub.rules, c.Token
		s.ReleaseKey = w.releaseKey
		s.Cluster, s.Drill, s.Form, s.OutKbps = c.ID, w.Drill, w.Form, w.Sources.Fleet.HubKbps()
		if s.Cloudlets, s.Hubs, s.Addresses = shared.Cloudlets, shared.Hubs, shared.Addresses; len(hubs) == 1 {
			s.Peer = ""
		}
		if err := writeJSON(hub.Config, hubFile{s, hub.Envelope}); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (w *writer) draftHubs(c *Cluster, rules config.Packed) (hubs []*hubDraft, _ error) {
	for i := range w.Hubs {
		d, err := c.newDraft(config.HubKind, fmt.Sprintf("h%d", i), rules)
		if err != nil {
			return nil, err
		}
		hubs = append(hubs, &hubDraft{draft: d})
	}
	if c.Remote {
		return hubs, w.placeOnHosts(c, hubs)
	}
	free, err := ports.Free(3 * len(hubs))
	if err != nil {
		return nil, err
	}
	for i, hub := range hubs {
		hub.settings = config.Hub{HTTP: free[3*i], Link: free[3*i+1], Peer: free[3*i+2]}
		hub.URL, hub.Link, hub.peer = "http://"+hub.settings.HTTP, hub.settings.Link, hub.settings.Peer
		if err := os.WriteFile(filepath.Join(hub.Dir, config.FirstStartFile), nil, secretMode); err != nil {
			return nil, err
		}
	}
	return hubs, nil
}

// placeOnHosts gives each hub its addresses and its certificate.
func (w *writer) placeOnHosts(c *Cluster, hubs []*hubDraft) (err error) {
	var own *authority.Authority
	if w.TLS == nil {
		if own, err = c.newAuthority(); err != nil {
			return err
		}
	}
	taken := map[string]bool{}
	for i, hub := range hubs {
		at, err := parseHost(w.HubHosts[i], defaultHubPort)
		if err != nil {
			return fmt.Errorf("--hub-hosts: %w", err)
		}
		if taken[at.reach(0)] || taken[at.reach(1)] {
			return fmt.Errorf("--hub-hosts: %s is taken by another hub; give each a machine, or two ports, of its own", w.HubHosts[i])
		}
		taken[at.reach(0)], taken[at.reach(1)] = true, true
		hub.URL, hub.Link, hub.peer = "https://"+at.reach(0), at.reach(0), at.reach(1)
		hub.settings = config.Hub{HTTP: at.listen(0), Link: at.listen(0), Peer: at.listen(1), Witness: filepath.Join(w.Witness, hub.ID+".witness"), TLS: w.TLS}
		if own != nil {
			if hub.settings.TLS, err = certify(own, hub.ID, at.name, &hub.Envelope); err != nil {
				return err
			}
		}
	}
	return nil
}

// newAuthority also gives the cluster a token that names it.
func (c *Cluster) newAuthority() (*authority.Authority, error) {
	own, err := authority.New()
	if err != nil {
		return nil, err
	}
	c.Token = authority.NewToken(own.Pin())
	return own, os.WriteFile(c.Authority(), own.PEM(), publicMode)
}

// certify encloses a new certificate for a hub.
func certify(own *authority.Authority, id, host string, e *config.Envelope) (*config.TLS, error) {
	chain, key, err := own.Issue(host)
	return &config.TLS{Cert: e.Enclose(id+".tls.crt", config.Pack(chain)), Key: e.Enclose(id+".tls.key", config.Pack(key))}, err
}

// host is a machine, with the first of two ports that a node uses there.
type host struct {
	name string
	port int
}

// parseHost reads HOST or HOST:PORT.
func parseHost(text, defaultPort string) (host, error) {
	if !strings.Contains(text, ":") || net.ParseIP(text) != nil {
		text = net.JoinHostPort(text, defaultPort)
	}
	if err := config.CheckDial(text); err != nil {
		return host{}, err
	}
	name, port, err := config.SplitAddress(text)
	if port == math.MaxUint16 {
		err = fmt.Errorf("%s needs the next port too; choose a lower one", text)
	}
	return host{strings.TrimSuffix(name, "."), port}, err
}

func (h host) reach(offset int) string { return net.JoinHostPort(h.name, strconv.Itoa(h.port+offset)) }

// listen is on every address, since the one that others reach may belong to a NAT.
func (h host) listen(offset int) string {
	if !config.IsLoopback(h.reach(offset)) {
		h.name = ""
	}
	return h.reach(offset)
}

func (w *writer) writeCloudlets(c *Cluster, rules config.Packed, epoch time.Duration, hubKeys []string) (enrolled []config.Enrolled, err error) {
	producers := w.Sources.Fleet.Producers
	var free []string
	var files []cloudletFile
	if !c.Remote {
		if free, err = ports.Free(len(producers)); err != nil {
			return nil, err
		}
	}
	for i, p := range producers {
		uplink := w.Sources.Fleet.Uplink(p, epoch)
		if err := p.CheckUplink(uplink, epoch); err != nil {
			return nil, err
		}
		d, err := c.newDraft(config.CloudletKind, p.ID, rules)
		if err != nil {
			return nil, err
		}
		s := config.Cloudlet{HTTP: cmp.Or(w.Form, DefaultForm), Token: statusToken(), HubKeys: hubKeys, ReleaseKey: w.releaseKey, Uplink: uplink, Neighbours: w.Sources.Fleet.NeighboursOf(p.ID)}
		if !c.Remote {
			s.HTTP = free[i]
		}
		if p.Lat != 0 || p.Lon != 0 {
			s.Site = new(report.Site(geo.FromDegrees(p.Lat, p.Lon)))
		}
		files = append(files, c.finishCloudlet(d, s, c.hubLinks()))
		c.Cloudlets = append(c.Cloudlets, d.Node)
		enrolled = append(enrolled, config.Enrolled{ID: p.ID, Name: p.Name, PublicKey: d.publicKey, Uplink: s.Uplink})
	}
	for i, file := range files {
		file.Post = w.Sources.Fleet.PostOf(producers[i], enrolled)
		if err := writeJSON(c.Cloudlets[i].Config, file); err != nil {
			return nil, err
		}
	}
	return enrolled, nil
}

// statusToken returns the token for a cloudlet's status. It travels in the clear, so it must open nothing else.
func statusToken() string { return rand.Text() }

// finishCloudlet completes a draft's entry in cluster.json, and returns its file.
func (c *Cluster) finishCloudlet(d *draft, s config.Cloudlet, dial []string) cloudletFile {
	s.ID, s.Dir, s.Key, s.Rules = d.ID, cmp.Or(s.Dir, d.state), d.key, d.rules
	s.Cluster, d.Dial, d.Token = c.ID, dial, s.Token
	if !c.Remote {
		d.URL, d.Command = "http://"+s.HTTP, append(d.Command, HubsFlag, strings.Join(dial, ","))
	}
	return cloudletFile{s, d.Envelope}
}
