package cloudlet

import (
	"slices"
	"strings"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
)

// These begin an entry of the catalog, or end the number that does.
const (
	ofCatalog               = "c"
	closingEntry, thenEntry = 1, 3
	headerEntry, nameEntry  = 0, 2
)

// withClosings makes a scheme of 62bce8a, whose events name their own closings, one of 068a042.
func withClosings(earlier entries.Set) entries.Set {
	set := slices.Clone(earlier)
	for _, entry := range earlier {
		rest, isOfCatalog := strings.CutPrefix(entry, ofCatalog)
		r, w := wire.NewReader([]byte(rest)), wire.Writer(ofCatalog)
		start, _, _, _, _, _, closedBy := r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
		if id := start >> 2; isOfCatalog && id != 0 && start&3 == headerEntry && closedBy != 0 {
			for _, n := range []uint64{closingEntry, id, closedBy, id, 0} {
				w.Uint(n)
			}
			set = append(set, string(w))
		}
	}
	return set
}

// schemeOf068a042 rewrites a scheme of that release in today's entries. Only the staff's page uses it, until the first link.
func schemeOf068a042(earlier entries.Set) (set entries.Set) {
	for _, entry := range earlier {
		rest, isOfCatalog := strings.CutPrefix(entry, ofCatalog)
		r, w := wire.NewReader([]byte(rest)), wire.Writer(ofCatalog)
		start := r.Uint()
		switch w.Uint(start); {
		case !isOfCatalog:
			w = wire.Writer(entry)
		case start == thenEntry:
			continue
		case start == closingEntry:
			event, ruling, lastID, only := r.Uint(), r.Uint(), r.Uint(), r.Uint()
			w.Uint(event)
			w.Uint(ruling)
			w.Uint(0) // It has no scope.
			w.Fixed64(0)
			w.Uint(lastID)
			w.Bool(only != 0)
			w.Uint(only)
		case start>>2 != 0 && start&3 == nameEntry:
			flags := r.Byte()
			w = append(append(w, flags>>1<<2|flags&1), entry[len(w)+1:]...)
		default:
			w = wire.Writer(entry)
		}
		set = append(set, string(w))
	}
	slices.Sort(set)
	return set
}
