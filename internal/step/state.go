package step

import "crest/internal/step/catalog"

// State is what one step hands to the next.
type State struct {
	// Epoch is the highest epoch that has had a step.
	Epoch   int64            `json:"epoch"`
	Catalog *catalog.Catalog `json:"catalog"`
}
