package config

import (
	"path/filepath"
	"strings"
)

// Hub is the settings file of a hub.
type Hub struct {
	ID string `json:"id"`
	// Cluster is the cluster's ID, which ClusterID gives if this is empty.
	Cluster string `json:"cluster,omitempty"`
	// Drill makes a cluster an exercise, unless it has had real calls. The rules keep that, so taking it out changes nothing.
	Drill bool `json:"drill,omitempty"`
	// OneMachine is in the files of earlier releases, and has no effect.
	OneMachine bool `json:"one_machine,omitempty"`
	// HTTP is the address of the API and the board, and Link the UDP address
	// that cloudlets dial.
	HTTP string `json:"http"`
	Link string `json:"link"`
	// OutKbps is the rate at which the hub's line carries packets to the cloudlets. Without it the hub finds that out.
	OutKbps float64 `json:"out_kbps,omitempty"`
	// TLS is the certificate to serve with. Beyond loopback a hub needs one,
	// unless PlainHTTP says that a proxy in front of it adds TLS.
	TLS       *TLS `json:"tls,omitempty"`
	PlainHTTP bool `json:"plain_http,omitempty"`
	// Basemap is a PMTiles file for the board's map.
	Basemap string `json:"basemap,omitempty"`
	// AddressBook is where `crest addresses` puts that. It need not exist.
	AddressBook string `json:"-"`
	// Dir holds the hub's changing state.
	Dir string `json:"dir"`
	// Disk is the size that Dir is to keep to.
	Disk Gigabytes `json:"disk_gb,omitempty"`
	// Witness is the folder that remembers how far Dir has come. It must not be
	// emptied or restored along with Dir. By default it lies beside the settings file.
	Witness string `json:"witness,omitempty"`
	// Key is the file with the hub's private key.
	Key string `json:"key"`
	// Token is an admin's token, until it is revoked. Other tokens are in the ledger.
	Token string `json:"token"`
	// ReleaseKey is the public half of the key that signs the releases which it runs. Without one it takes none.
	ReleaseKey string `json:"release_key,omitempty"`
	// Rules is the file with the first version of the rules, as JSON. Later
	// versions are in the ledger.
	Rules string `json:"rules"`
	// Peer is the TCP address that takes other hubs' connections, and Hubs lists
	// every hub, this one included. A lone hub has neither.
	Peer string `json:"peer,omitempty"`
	Hubs []Peer `json:"hubs,omitempty"`
	// Roster is set once hubs have been added or removed. A hub goes by the newest that it has heard of.
	Roster *Roster `json:"roster,omitempty"`
	// FormerKeys are hubs' public keys that were replaced. They vouch only for what cloudlets remember.
	FormerKeys []string `json:"former_keys,omitempty"`
	// Addresses says how browsers and new cloudlets reach each hub.
	Addresses []Address `json:"addresses,omitempty"`
	// Form is where a cloudlet that is enrolled later takes reports, unless it is given another address.
	Form string `json:"form,omitempty"`
	// Cloudlets is the fleet that the cluster began with. Later changes are in the ledger.
	Cloudlets []Enrolled `json:"cloudlets"`
}

// TLS names the PEM files of a certificate chain and its private key.
type TLS struct {
	Cert string `json:"cert"`
	Key  string `json:"key"`
}

// Address is a hub as its users know it.
type Address struct {
	ID   string `json:"id"`
	URL  string `json:"url"`
	Link string `json:"link"`
}

// Peer is a hub as the other hubs know it.
type Peer struct {
	ID        string `json:"id"`
	Address   string `json:"address"`
	PublicKey string `json:"public_key"`
}

// Enrolled is a cloudlet as its hubs know it.
type Enrolled struct {
	ID string `json:"id"`
	// Name is what people call it, or "".
	Name      string `json:"name,omitempty"`
	PublicKey string `json:"public_key"`
	Uplink
}

const (
	// MinBytes is the smallest budget that a handshake packet fits in.
	MinBytes = 2000
	// MinDailyBytes is the smallest daily cap.
	MinDailyBytes = 100_000
)

// Uplink is a cloudlet's declared link.
type Uplink struct {
	Kbps float64 `json:"kbps"`
	// BudgetBytes limits the IP bytes of one epoch, each way.
	BudgetBytes int64 `json:"budget_bytes"`
	// DailyBytes limits those of any 24 hours, each way. Zero means no limit.
	DailyBytes int64 `json:"daily_bytes,omitempty"`
	// Terminal is set if the link goes through one that others share. BudgetBytes is then this link's part of its budget.
	Terminal Terminal `json:"uplink,omitzero"`
}

// Terminal is an uplink that so many cloudlets share.
type Terminal struct {
	ID        string  `json:"id"`
	Kbps      float64 `json:"kbps"`
	Cloudlets int     `json:"cloudlets"`
	// BudgetBytes limits what all of them together use in one epoch, each way.
	BudgetBytes int64 `json:"budget_bytes"`
}

// LoadHub reads a hub's settings file.
func LoadHub(path string) (*Hub, error) {
	f, err := Open(path)
	if err != nil {
		return nil, err
	}
	return f.Hub()
}

// Hub returns a hub's settings, with absolute paths.
func (f *File) Hub() (*Hub, error) {
	c := &Hub{Witness: strings.TrimSuffix(filepath.Base(f.Path), ".json") + ".witness"}
	if err := f.Decode(HubKind, c); err != nil {
		return nil, err
	}
	if err := f.require(&c.Dir, &c.Key, &c.Rules, &c.Witness); err != nil {
		return nil, err
	}
	c.AddressBook = f.Resolve("addresses.book")
	if c.Basemap = f.Resolve(c.Basemap); c.TLS != nil {
		c.TLS.Cert, c.TLS.Key = f.Resolve(c.TLS.Cert), f.Resolve(c.TLS.Key)
	}
	return c, c.check(f)
}

func (c *Hub) check(f *File) error {
	if within(c.Dir, c.Witness) {
		return f.Problem("witness", `"witness" lies inside "dir", so it would be lost with it; name a folder elsewhere`)
	}
	if c.OutKbps < 0 {
		return f.Problem("out_kbps", `"out_kbps" cannot be negative; leave it out to have the hub find its line's rate`)
	}
	ids, keys := map[string]bool{}, map[string]bool{}
	for _, hub := range c.Hubs {
		if hub.ID == "" || hub.Address == "" || ids[hub.ID] || keys[hub.PublicKey] {
			return f.Problem("hubs", `each of "hubs" needs an "address", and an "id" and a "public_key" of its own`)
		}
		ids[hub.ID], keys[hub.PublicKey] = true, true
	}
	tooFew := len(c.Hubs) < 3 && c.Roster == nil
	if (len(c.Hubs) > 0 || c.Peer != "") && (tooFew || !ids[c.ID] || c.Peer == "") {
		return f.Problem("hubs", `"hubs" must list three or more, this one among them, and "peer" must be set; a lone hub has neither`)
	}
	return nil
}
