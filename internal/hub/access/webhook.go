package access

// Webhook is where the hubs push what a token may see. Nobody holds such a token's own secret.
type Webhook struct {
	URL string `json:"url"`
	// Secret signs the pushes, and opens nothing at a hub.
	Secret []byte `json:"secret"`
}
