package ledger

// WasCountedAtTheSwitch reports whether the last ranking of the operation before counted a cloudlet.
func (l *Ledger) WasCountedAtTheSwitch(cloudlet string) bool {
	began := l.view().operations.last().Fact
	return began != nil && !began.Handovers[cloudlet].CountedUntil.IsZero()
}
