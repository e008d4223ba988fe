package rounds

import "crest/internal/step/tally"

// Cuts implements step.Source.
func (a *attempt) Cuts() []uint64 {
	cuts := make([]uint64, len(a.known))
	for i, k := range a.known {
		cuts[i] = k.cuts.Cut
	}
	return cuts
}

// Sizes implements step.Source.
func (a *attempt) Sizes() []uint64 {
	sizes := make([]uint64, len(a.known))
	for i, k := range a.known {
		sizes[i] = tally.EarlySize(k.cuts)
	}
	return sizes
}
