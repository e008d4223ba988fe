package catalog

// EntryLayout takes the number that begins one of a View's entries. It returns a number that
// entries with the same fields share, and whether the entry is a name's.
func EntryLayout(start uint64) (layout uint32, isName bool) {
	if ofNoEvent := start>>2 == 0; ofNoEvent {
		return uint32(4 + start), false
	}
	return uint32(start & 3), start&3 == nameEntry
}
