package config

// Hub is the settings file of a hub.
type Hub struct {
	ID string `json:"id"`
	// HTTP is the address of the API and the board, and Link the UDP address
	// that cloudlets dial.
	HTTP string `json:"http"`
	Link string `json:"link"`
	// Dir holds the hub's changing state.
	Dir string `json:"dir"`
	// Key is the file with the hub's private key.
	Key string `json:"key"`
	// Token is the bearer token of the API.
	Token string `json:"token"`
	// Rules is the file with the first version of the rules, as JSON. Later
	// versions are in the ledger.
	Rules     string     `json:"rules"`
	Cloudlets []Enrolled `json:"cloudlets"`
}

// Enrolled is a cloudlet as its hubs know it.
type Enrolled struct {
	ID        string `json:"id"`
	PublicKey string `json:"public_key"`
	Uplink
}

// Uplink is a cloudlet's declared link.
type Uplink struct {
	Kbps float64 `json:"kbps"`
	// BudgetBytes limits the IP bytes of one epoch, each way.
	BudgetBytes int64 `json:"budget_bytes"`
}

// LoadHub reads a hub's settings file.
func LoadHub(path string) (*Hub, error) {
	var c Hub
	return &c, load(path, &c, &c.Dir, &c.Key, &c.Rules)
}
