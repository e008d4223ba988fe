package config

// Mirror is the settings file of a cloudlet's mirror.
type Mirror struct {
	// ID is the cloudlet's.
	ID string `json:"id"`
	// Cluster is the cluster's ID.
	Cluster string `json:"cluster,omitempty"`
	// Listen is the TCP address that the cloudlet dials.
	Listen string `json:"listen"`
	// HTTP is the address of the mirror's health checks and status.
	HTTP string `json:"http"`
	// Token opens the status and the metrics, as a cloudlet's does.
	Token string `json:"token,omitempty"`
	// Dir holds the copy.
	Dir string `json:"dir"`
	// Disk is the most that Dir may take.
	Disk Gigabytes `json:"disk_gb,omitempty"`
	// Key is the file with the mirror's private key.
	Key string `json:"key"`
	// CloudletKey is the public key of the only peer that the mirror serves.
	CloudletKey string `json:"cloudlet_key"`
	// ReleaseKey is as in Cloudlet.
	ReleaseKey string `json:"release_key,omitempty"`
}

// MirrorPeer tells a cloudlet where its mirror is.
type MirrorPeer struct {
	Address   string `json:"address"`
	PublicKey string `json:"public_key"`
}

// LoadMirror reads a mirror's settings file.
func LoadMirror(path string) (*Mirror, error) {
	var m Mirror
	return &m, load(path, &m, &m.Dir, &m.Key)
}
