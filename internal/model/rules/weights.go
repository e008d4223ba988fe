package rules

import "slices"

// The names of the sets of weights. Custom is any other, from a rules file.
const (
	EqualWeights  = "equal"
	LivesFirst    = "lives-first"
	CustomWeights = "custom"
)

// Weights gives some kinds' weights by their names. Any other kind weighs 1.
type Weights map[string]uint64

// WeightSets are those that one action turns on. Guards bound a score by the highest weight, so that stays low.
var WeightSets = map[string]Weights{
	EqualWeights: {},
	LivesFirst: {
		"rescue": 5, "medical": 5, "collapse": 5, "boat": 5,
		"missing": 3, "fire": 3, "explosion": 3, "gas": 3, "chemical": 3, "levee": 3, "landslide": 3, "tornado": 3, "tsunami": 3, "crash": 3, "evacuation": 3, "security": 3,
		"flood": 2, "water": 2, "disease": 2,
	},
}

// Weighted returns l with other weights.
func (l Lexicon) Weighted(w Weights) Lexicon {
	l.Kinds = slices.Clone(l.Kinds)
	for i, kind := range l.Kinds {
		l.Kinds[i].Weight = max(w[kind.Name], 1)
	}
	return l
}

// WeightSet names l's weights.
func (l Lexicon) WeightSet() string {
	for _, name := range []string{EqualWeights, LivesFirst} {
		if !slices.ContainsFunc(l.Kinds, func(k Kind) bool { return k.Weight != max(WeightSets[name][k.Name], 1) }) {
			return name
		}
	}
	return CustomWeights
}
