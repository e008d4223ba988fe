// Package rules holds every input of Step that is not a report: settings, the
// lexicon, the gazetteer, the cloudlets' sites and commanders' rulings.
package rules

import "crest/internal/geo"

// Rules is one version of the rules. It is never changed once in use, and its
// JSON form is what the ledger stores.
type Rules struct {
	Settings Settings `json:"settings"`
	Lexicon  Lexicon  `json:"lexicon"`
	Places   []Place  `json:"places,omitempty"`
	// Sites is where each cloudlet stands, by its ID. A cloudlet may have none.
	Sites map[string]geo.Point `json:"sites,omitempty"`
	// Rulings holds every ruling that has taken effect, in order, undos included.
	Rulings []Ruling `json:"rulings,omitempty"`
}

// Lexicon says which words mean which kind of event.
type Lexicon struct {
	// Kinds lists at most 63 kinds. feature.Kind n is Kinds[n-1].
	Kinds []Kind `json:"kinds" yaml:"kinds"`
}

// Kind is a sort of event.
type Kind struct {
	// Name is the kind as rankings give it, such as "bridge".
	Name string `json:"name" yaml:"name"`
	// Label is the kind as a title says it, such as "Bridge down".
	Label string `json:"label" yaml:"label"`
	// Weight multiplies the scores of events of this kind. It is at least 1.
	Weight uint64 `json:"weight" yaml:"weight"`
	// Related names the kinds that people also report at a scene of this kind.
	Related []string `json:"related,omitempty" yaml:"related"`
}

// Place is an entry of the gazetteer.
type Place struct {
	Name    string    `json:"name"`
	Aliases []string  `json:"aliases,omitempty"`
	At      geo.Point `json:"at"`
}
