package rounds

// Cuts implements step.Source.
func (a *attempt) Cuts() []uint64 {
	cuts := make([]uint64, len(a.known))
	for i, k := range a.known {
		cuts[i] = k.cuts.Cut
	}
	return cuts
}
