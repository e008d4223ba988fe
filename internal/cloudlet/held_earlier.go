package cloudlet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds"
	"crest/internal/step/feature"
)

// These begin an entry of the catalog, or end the number that does.
const (
	ofCatalog               = "c"
	closingEntry, thenEntry = 1, 3
	headerEntry, nameEntry  = 0, 2
)

// A frame of e62e221 has places, whose entries come before those of sites and mutes, and no closings.
const (
	firstFormat              = "crest-held/2"
	placeEntry, frameClosing = 5, 7
)

// setsForStaff also reads the file of 62bce8a or e62e221, whose sets no hub knows.
func (f heldFiles) setsForStaff() rounds.Sets {
	sets := f.sets()
	if newestFrame(sets) != nil {
		return sets
	}
	_, held := f.loadAs(setsFile, earlierVocabulary)
	path := filepath.Join(f.dir, setsFile)
	data, _ := os.ReadFile(path)
	file, err := os.Stat(path)
	if r := wire.NewReader(data); err == nil && r.Text() == firstFormat {
		frame, _ := entries.Patch(nil, r.Bytes()) // A torn one has no entries.
		held = make([]entries.Set, len(sets.Frames))
		for held[0] = frameOfE62e221(frame, file.ModTime()); r.More(); {
			scheme, _ := entries.Patch(nil, r.Bytes())
			held = append(held, schemeOfE62e221(scheme))
		}
	}
	var earlier rounds.Sets
	copy(earlier.Schemes[:], held[copy(earlier.Frames[:], held):])
	for i, scheme := range earlier.Schemes {
		earlier.Schemes[i] = schemeOf068a042(withClosings(scheme))
	}
	return rounds.Sets{Frames: earlier.Frames, Committed: newestScheme(earlier)}
}

// frameOfE62e221 adds one closing, which stands for all, with the time at which they were last known to stand.
func frameOfE62e221(earlier entries.Set, at time.Time) (set entries.Set) {
	for _, entry := range earlier {
		if sort := wire.NewReader([]byte(entry)).Byte(); sort == 0 {
			set = append(set, entry)
		} else if sort > placeEntry {
			set = append(set, string([]byte{sort - 1})+entry[1:])
		}
	}
	closing := wire.Writer{frameClosing, 1}
	closing.Int(at.UnixMilli())
	return append(set, string(closing))
}

// schemeOfE62e221 makes a scheme whose closed events weigh nothing one of 62bce8a.
func schemeOfE62e221(earlier entries.Set) (set entries.Set) {
	for _, entry := range earlier {
		rest, isOfCatalog := strings.CutPrefix(entry, ofCatalog)
		r, w := wire.NewReader([]byte(rest)), wire.Writer(ofCatalog)
		start := r.Uint()
		switch w.Uint(start); {
		case !isOfCatalog || start>>2 == 0:
			continue
		case start&3 == headerEntry:
			scoreAndKind, weight, km, kinds := r.Uint(), r.Uint(), r.Uint(), r.Uint()
			for _, n := range []uint64{scoreAndKind, max(weight, 1), km, km, kinds, 1 - min(weight, 1), 0} {
				w.Uint(n)
			}
		case start&3 == nameEntry:
			w = append(append(w, 0), entry[len(w):]...)
		default:
			w = wire.Writer(entry)
		}
		set = append(set, string(w))
	}
	return set
}

// withClosings makes a scheme of 62bce8a, whose events name their own closings, one of 068a042.
func withClosings(earlier entries.Set) entries.Set {
	const everyKind = uint64(^feature.KindSet(0)) // A closing without kinds would have lapsed.
	set := slices.Clone(earlier)
	for _, entry := range earlier {
		rest, isOfCatalog := strings.CutPrefix(entry, ofCatalog)
		r, w := wire.NewReader([]byte(rest)), wire.Writer(ofCatalog)
		start, _, _, _, _, _, closedBy := r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
		if id := start >> 2; isOfCatalog && id != 0 && start&3 == headerEntry && closedBy != 0 {
			for _, n := range []uint64{closingEntry, id, closedBy, id, everyKind} {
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
