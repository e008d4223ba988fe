package access

import (
	"net"
	"net/url"
	"time"
)

// Webhook is where the hubs push what a token may see. Nobody holds such a token's own secret.
type Webhook struct {
	URL string `json:"url"`
	// Secret signs the pushes, and opens nothing at a hub.
	Secret []byte `json:"secret"`
}

// Exposes reports whether what a role sees would take personal details off the hub's machine without TLS.
func (w Webhook) Exposes(role Role) bool {
	to, err := url.Parse(w.URL)
	return !role.Redacted() && (err != nil || to.Scheme != "https" && to.Hostname() != "localhost" && !net.ParseIP(to.Hostname()).IsLoopback())
}

// WebhookStatus is a webhook as an admin sees it.
type WebhookStatus struct {
	Holder
	// URL lacks any password.
	URL string `json:"url"`
	// Secret is given only when it is made.
	Secret  string `json:"secret,omitempty"`
	Created *Act   `json:"created"`

	Waiting      int       `json:"waiting"`
	WaitingSince time.Time `json:"waiting_since,omitzero"`
	Delivered    int       `json:"delivered"`
	Expired      int       `json:"expired"`
	Failure      string    `json:"failure,omitempty"`
}
