package check

import (
	"crypto/tls"
	"fmt"
	"os"

	"crest/internal/model/config"
)

func (c *checker) hub() error {
	h, err := c.Hub()
	if err != nil {
		return err
	}
	c.node(h.ID, h.HTTP, h.Dir, h.Token)
	c.listenAddress("link", h.Link)
	if h.Token == "" {
		c.fault("token", `"token" is missing; give the one that the other hubs have, or a long random one`)
	}
	c.serving(h)
	own := c.privateKey(h.Key)
	c.peers(h, own)
	c.fleet(h.Cloudlets, c.epoch(h.Rules))
	if _, err := os.Stat(h.Basemap); h.Basemap != "" && err != nil {
		c.fault("basemap", `%w; copy the .pmtiles file there, or remove "basemap"`, err)
	}
	c.belongs("witness", h.Witness, config.ClusterID(h.Cluster, h.Keys(own))) // the ledger names its cluster itself
	return nil
}

// serving keeps tokens from crossing a network in the clear.
func (c *checker) serving(h *config.Hub) {
	switch {
	case h.TLS != nil && h.PlainHTTP:
		c.fault("plain_http", `"tls" and "plain_http" contradict each other; remove one`)
	case h.TLS != nil:
		c.certificate("tls", h.TLS)
	case h.PlainHTTP || config.IsLoopback(h.HTTP):
	default:
		c.fault("http", `%q would serve tokens and reports unencrypted beyond this machine; make the cluster with `+
			"`crest init --hub-hosts`"+`, set "tls" to a certificate of your own, or set "plain_http": true behind a proxy that adds TLS`, h.HTTP)
	}
}

func (c *checker) certificate(field string, files *config.TLS) {
	if _, err := tls.LoadX509KeyPair(c.locate(files.Cert), c.locate(files.Key)); err != nil {
		c.fault(field, `%w; "cert" and "key" must name a certificate chain and its private key, in PEM`, err)
	}
}

func (c *checker) peers(h *config.Hub, ownKey string) {
	if h.Peer != "" {
		if c.listenAddress("peer", h.Peer); h.Peer == h.HTTP {
			c.fault("peer", `"peer" and "http" are both %q; give each a port of its own`, h.Peer)
		}
	}
	for i, peer := range h.Hubs {
		field := fmt.Sprintf("hubs.%d.", i)
		c.dialAddress(field+"address", peer.Address)
		if c.publicKey(field+"public_key", peer.PublicKey); peer.ID == h.ID && ownKey != "" && peer.PublicKey != ownKey {
			c.fault(field+"public_key", `this is not the public half of "key", which is %s; use hub %s's own key`, ownKey, h.ID)
		}
	}
	for i, a := range h.Addresses {
		field := fmt.Sprintf("addresses.%d.", i)
		c.dialAddress(field+"link", a.Link)
		if err := config.CheckHubURL(a.URL); err != nil {
			c.fault(field+"url", "%w", err)
		}
	}
}

func (c *checker) cloudlet() error {
	var s config.Cloudlet
	if err := c.Decode(config.CloudletKind, &s); err != nil {
		return err
	}
	c.node(s.ID, s.HTTP, s.Dir, s.Token)
	c.privateKey(s.Key)
	c.uplink("", config.Enrolled{ID: s.ID, Uplink: s.Uplink}, c.epoch(s.Rules))
	if len(s.HubKeys) == 0 {
		c.fault("hub_keys", `"hub_keys" is empty, so no hub would be trusted; enrol the cloudlet again`)
	}
	for i, key := range s.HubKeys {
		c.publicKey(fmt.Sprint("hub_keys.", i), key)
	}
	for i, address := range c.Dial {
		c.dialAddress(fmt.Sprint("dial.", i), address)
	}
	if s.HTTPS != nil {
		c.listenAddress("https.listen", s.HTTPS.Listen)
		c.certificate("https", &s.HTTPS.TLS)
	}
	if s.Mirror != nil {
		c.dialAddress("mirror.address", s.Mirror.Address)
		c.publicKey("mirror.public_key", s.Mirror.PublicKey)
	}
	c.belongs("dir", s.Dir, config.ClusterID(s.Cluster, s.HubKeys))
	return nil
}

func (c *checker) mirror() error {
	var s config.Mirror
	if err := c.Decode(config.MirrorKind, &s); err != nil {
		return err
	}
	c.node(s.ID, s.HTTP, s.Dir, s.Token)
	c.listenAddress("listen", s.Listen)
	c.privateKey(s.Key)
	c.publicKey("cloudlet_key", s.CloudletKey)
	c.belongs("dir", s.Dir, s.Cluster)
	return nil
}
