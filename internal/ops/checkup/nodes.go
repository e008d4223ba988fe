package checkup

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"crest/internal/model/config"
	"crest/internal/ops/cluster"
)

// Node is something to ask.
type Node struct {
	Kind           config.Kind
	ID, URL, Token string
	// SpeaksForFleet means that the cloudlets cannot be asked, so a hub's word on their links stands for theirs.
	SpeaksForFleet bool
}

// FromSettings returns the node that a settings file runs on this machine.
func FromSettings(path string) ([]Node, error) {
	file, err := config.Open(path)
	if err != nil {
		return nil, err
	}
	switch file.Kind {
	case config.CloudletKind:
		c, err := config.LoadCloudlet(path)
		if err != nil {
			return nil, err
		}
		return []Node{{Kind: file.Kind, ID: c.ID, URL: "http://" + dialable(c.HTTP), Token: c.Token}}, nil
	case config.MirrorKind:
		m, err := config.LoadMirror(path)
		if err != nil {
			return nil, err
		}
		return []Node{{Kind: file.Kind, ID: m.ID, URL: "http://" + dialable(m.HTTP), Token: m.Token}}, nil
	}
	h, err := config.LoadHub(path)
	if err != nil {
		return nil, err
	}
	return []Node{{Kind: file.Kind, ID: h.ID, URL: hubURL(h), Token: h.Token}}, nil
}

// hubURL prefers the hub's public address under TLS, since its certificate may name no other.
func hubURL(h *config.Hub) string {
	if h.TLS == nil {
		return "http://" + dialable(h.HTTP)
	}
	if i := slices.IndexFunc(h.Addresses, func(a config.Address) bool { return a.ID == h.ID }); i >= 0 {
		return h.Addresses[i].URL
	}
	return "https://" + dialable(h.HTTP)
}

// dialable turns an address that listens on every interface into one of this machine's.
func dialable(listen string) string {
	if host, port, err := net.SplitHostPort(listen); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort("127.0.0.1", port)
	}
	return listen
}

// FromCluster returns a cluster's nodes that have an address: those with the given IDs, or all.
func FromCluster(dir string, ids []string) (nodes []Node, err error) {
	c, err := cluster.Load(dir)
	if err != nil {
		return nil, err
	}
	add := func(kind config.Kind, group []cluster.Node) {
		for _, n := range group {
			if n.URL != "" && (len(ids) == 0 || slices.Contains(ids, n.ID)) {
				nodes = append(nodes, Node{kind, n.ID, n.URL, c.Trusting(cmp.Or(n.Token, c.Token)), c.Remote && len(ids) == 0})
			}
		}
	}
	add(config.HubKind, c.Hubs)
	add(config.CloudletKind, c.Cloudlets)
	add(config.MirrorKind, c.Mirrors)
	for _, id := range ids {
		if !slices.ContainsFunc(nodes, func(n Node) bool { return n.ID == id }) {
			return nil, fmt.Errorf("%s has no node %q with an address; on a node's own machine, use --config", cluster.File, id)
		}
	}
	return nodes, nil
}
