package step

import (
	"crest/internal/step/catalog"
	"crest/internal/step/guard"
)

// State is what one step hands to the next. A step never changes the State
// that it is given, and a State survives a round trip through JSON.
type State struct {
	// Epoch is the highest epoch that has had a step.
	Epoch   int64            `json:"epoch"`
	Catalog *catalog.Catalog `json:"catalog"`
	// Divided lists the guards that hold only unrelated reports.
	Divided []guard.Key `json:"divided,omitempty"`

	// Threshold and Mass are the last ranked score and the value of all votes in
	// Epoch. Stride, which follows from them, is that of the next sample.
	Threshold uint64 `json:"threshold"`
	Mass      uint64 `json:"mass"`
	Stride    uint64 `json:"stride"`

	// Ranked holds the ranked events' scores in Epoch, and RankedBefore in the
	// epoch that had a step before it.
	Ranked       map[catalog.ID]uint64 `json:"ranked,omitempty"`
	RankedBefore map[catalog.ID]uint64 `json:"ranked_before,omitempty"`

	// LastChange is the Seq of the last announcement.
	LastChange uint64 `json:"last_change"`
	// Vocabulary identifies the lexicon, settings and gazetteer in use.
	Vocabulary string `json:"vocabulary"`
}

// Start returns the state before the first step.
func Start() *State { return &State{Catalog: &catalog.Catalog{}} }
