package cluster

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"crest/internal/base/authority"
	"crest/internal/base/durable"
	"crest/internal/link"
	"crest/internal/model/config"
)

// Reissue replaces the settings' token and, if the cluster has an authority of its
// own, that and every hub's certificate. No client checks a list of revoked
// certificates, so only a new authority shuts one out. The hubs in stolen get new
// keys too, which changes the cloudlets' files. If it fails halfway, run it again.
func Reissue(dir string, stolen []string) (*Cluster, error) {
	c, editing, err := loadToEdit(dir)
	if err != nil {
		return nil, err
	}
	defer editing.release()
	for _, id := range stolen {
		if !slices.ContainsFunc(c.Hubs, hasID(id)) {
			return nil, fmt.Errorf("the cluster has no hub %q; use an ID from %s", id, filepath.Join(dir, File))
		}
	}
	return c, c.whileStopped(func() error {
		if err := c.upgrade(); err != nil { // the ID must not change with the keys
			return err
		}
		if err := c.replaceKeys(stolen); err != nil {
			return err
		}
		return c.replaceCertificates()
	})
}

// HasAuthority reports whether the cluster signs its hubs' certificates itself.
func (c *Cluster) HasAuthority() bool { return !isAbsent(c.Authority()) }

func (c *Cluster) replaceCertificates() (err error) {
	var own *authority.Authority
	if c.Token = authority.NewToken(""); c.HasAuthority() {
		if own, err = c.newAuthority(); err != nil {
			return err
		}
	}
	for _, hub := range c.Hubs {
		err := edit(hub, config.HubKind, func(s *hubFile) error {
			s.Token = c.Token
			if own == nil || s.TLS == nil || s.Enclosed[s.TLS.Cert] == nil {
				return nil
			}
			address, err := url.Parse(hub.URL)
			if err == nil {
				s.TLS, err = certify(own, hub.ID, address.Hostname(), &s.Envelope)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return c.save()
}

func (c *Cluster) replaceKeys(stolen []string) error {
	if len(stolen) == 0 {
		return nil
	}
	var keys, former []string
	private := map[string][]byte{}
	for _, hub := range c.Hubs {
		var s hubFile
		if err := readSettings(hub.Config, config.HubKind, &s); err != nil {
			return err
		}
		key, err := publicKeyOf(hub.Config, s.Key)
		if err == nil && slices.Contains(stolen, hub.ID) {
			former = append(former, key)
			private[hub.ID], key, err = link.GenerateKey()
		}
		if keys = append(keys, key); err != nil {
			return err
		}
	}
	for _, hub := range c.Hubs {
		err := edit(hub, config.HubKind, func(s *hubFile) error {
			s.FormerKeys = append(s.FormerKeys, former...)
			for i, peer := range s.Hubs {
				if at := slices.IndexFunc(c.Hubs, hasID(peer.ID)); at >= 0 {
					s.Hubs[i].PublicKey = keys[at]
				}
			}
			return storeKey(hub, s, private[hub.ID])
		})
		if err != nil {
			return err
		}
	}
	for _, cloudlet := range c.Cloudlets {
		if err := edit(cloudlet, config.CloudletKind, func(s *cloudletFile) error { s.HubKeys = keys; return nil }); err != nil {
			return err
		}
	}
	return nil
}

// storeKey puts a hub's new key, if it has one, where the old one was.
func storeKey(hub Node, s *hubFile, key []byte) error {
	switch {
	case key == nil:
		return nil
	case s.Enclosed[s.Key] != nil:
		s.Enclose(s.Key, config.Pack(key))
		return nil
	}
	return durable.WriteFile((&config.File{Path: hub.Config}).Resolve(s.Key), key)
}
