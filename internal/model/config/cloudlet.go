package config

import (
	"cmp"
	"net/netip"
	"path/filepath"
	"strings"

	"crest/internal/model/report"
)

// Cloudlet is the settings file of a cloudlet.
type Cloudlet struct {
	ID string `json:"id"`
	// Cluster is the cluster's ID, which ClusterID gives if this is empty.
	Cluster string `json:"cluster,omitempty"`
	// Site is where the cloudlet stands, as it was enrolled. Without one it goes by the hubs' word.
	Site *report.Site `json:"site,omitempty"`
	// MovedFrom is the site before the last enrolment, if that was another. It serves for a log that knows of none.
	MovedFrom *report.Site `json:"moved_from,omitempty"`
	// HTTP is the address that takes reports.
	HTTP string `json:"http"`
	// HTTPS, unless nil, takes them over TLS as well.
	HTTPS *HTTPS `json:"https,omitempty"`
	// Local lists the networks that phones are on. Without it they are told from
	// the uplink by the machine's routes.
	Local []netip.Prefix `json:"local,omitempty"`
	// Token opens the status and the metrics. Without one they stay closed.
	Token string `json:"token,omitempty"`
	// Gateways are the networks, such as "10.0.0.5/32", that send on behalf of
	// many people, and so may bring any number of new reporters.
	Gateways []netip.Prefix `json:"gateways,omitempty"`
	// Dir holds the cloudlet's changing state.
	Dir string `json:"dir"`
	// Disk is the most that Dir may take.
	Disk Gigabytes `json:"disk_gb,omitempty"`
	// Witness is the file that remembers how far Dir has come. It must not be lost or
	// put back along with Dir. By default it lies beside the settings.
	Witness string `json:"witness,omitempty"`
	// Key is the file with the cloudlet's private key.
	Key string `json:"key"`
	// HubKeys are the public keys of the hubs that the cloudlet trusts.
	HubKeys []string `json:"hub_keys"`
	// ReleaseKey is the public half of the key that signs the releases which it runs. Without one it takes none.
	ReleaseKey string `json:"release_key,omitempty"`
	// Rules is the file with the first version of the rules, as JSON. Later
	// versions come over the link.
	Rules string `json:"rules"`
	// Mirror is nil for a cloudlet that has none.
	Mirror *MirrorPeer `json:"mirror,omitempty"`
	// Neighbours is nil for a cloudlet that has none.
	Neighbours *Neighbours `json:"neighbours,omitempty"`
	// Post is nil unless its mesh has one.
	Post *Post `json:"post,omitempty"`
	// SMS is nil for a cloudlet that takes no text messages.
	SMS *SMS `json:"sms,omitempty"`
	Uplink
}

// HTTPS is an address to listen on, and the certificate to serve there.
type HTTPS struct {
	Listen string `json:"listen"`
	TLS
}

// LoadCloudlet reads a cloudlet's settings file.
func LoadCloudlet(path string) (*Cloudlet, error) {
	var c Cloudlet
	err := load(path, &c, &c.Dir, &c.Key, &c.Rules)
	file := &File{Path: path}
	c.Witness = file.Resolve(cmp.Or(c.Witness, strings.TrimSuffix(filepath.Base(path), ".json")+".witness"))
	if err == nil && within(c.Dir, c.Witness) {
		err = file.Problem("witness", `"witness" lies inside "dir", so it would be lost with it; name a file elsewhere`)
	}
	if problem := c.Neighbours.Check(); err == nil && problem != nil {
		err = file.Problem("neighbours", `"neighbours": %v`, problem)
	}
	if problem := c.Post.Check(); err == nil && problem != nil {
		err = file.Problem("post", `"post": %v`, problem)
	}
	if problem := c.SMS.Check(); err == nil && problem != nil {
		err = file.Problem("sms", `"sms": %v`, problem)
	}
	if c.HTTPS != nil {
		c.HTTPS.Cert, c.HTTPS.Key = file.Resolve(c.HTTPS.Cert), file.Resolve(c.HTTPS.Key)
	}
	return &c, err
}

func within(dir, path string) bool {
	inside, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(inside)
}
