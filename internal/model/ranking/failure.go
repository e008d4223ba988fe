package ranking

import "time"

// Failure is a fault in the hubs' own computation, which they have gone on without.
type Failure struct {
	Epoch int64     `json:"epoch"`
	At    time.Time `json:"at"`
	// Effect says what it costs.
	Effect string `json:"effect"`
}
