package step

import (
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Basis is what a published ranking was counted under. With a report, it tells
// which event of that ranking the report belongs to.
type Basis struct {
	Step    ranking.Step
	Rules   *rules.Rules
	Catalog *catalog.Catalog
	Scheme  *tally.Scheme
	// Readers follows Step.Producers. Producers that read alike share one.
	Readers []*tally.Reader
}
