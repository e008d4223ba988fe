package store

import (
	"os"

	"crest/internal/base/wire"
)

// lack is what one log is known to be without. The log's own state says so too, but goes with its folder.
type lack struct {
	logID           uint64
	voids, newVoids uint64
	owed            span
	unknown         bool
}

// lackOf returns zero for a log that lacks nothing.
func lackOf(s *state) lack {
	if s.Voids == 0 && !s.Astray.open() {
		return lack{}
	}
	return lack{s.LogID, s.Voids, s.NewVoids, s.Astray.Owed, s.Astray.Unknown}
}

// passTo gives the lack to a folder that takes its log's place, and reports whether that is news there.
func (l lack) passTo(s *state) bool {
	before := lackOf(s)
	if seemsWhole := s.Voids == 0; seemsWhole && s.LogID != l.logID {
		s.Voids, s.NewVoids = max(s.Voids, l.voids), max(s.NewVoids, l.newVoids)
	}
	s.Astray.add(l.owed, s.Head)
	if l.unknown && !s.Astray.Unknown {
		s.Astray.addUnknown(s.Head)
	}
	return lackOf(s) != before
}

// lacks is a file beside the outer witness, which keeps a loss known whatever becomes of the folder that noticed it.
// It holds a lack or zeros for each of the witness's logs, and a CRC-32C, all within one sector.
type lacks struct {
	// note is nil if the file cannot be opened.
	note  *note
	all   [keptLogs]lack
	saved bool
}

func openLacks(witness string, open func(string) (*note, []byte, error)) (l lacks) {
	path := witness + ".lacks"
	n, content, err := open(path)
	if err != nil {
		content, _ = os.ReadFile(path) // One that is missing knows nothing.
	}
	payload, sound := verify(nil, content)
	if l.note, l.saved = n, sound; !sound {
		return l
	}
	in := wire.NewReader(payload)
	for i := range l.all {
		l.all[i] = lack{in.Fixed64(), in.Fixed64(), in.Fixed64(), span{in.Fixed64(), in.Fixed64()}, in.Bool()}
	}
	return l
}

func (l *lacks) of(logID uint64) lack {
	for _, known := range l.all {
		if known.logID == logID {
			return known
		}
	}
	return lack{}
}

// record notes what a log lacks now, and forgets the logs that are not among those kept. Its first write takes
// the file's space, so that a full disk stops no later one.
func (l *lacks) record(now *state, kept []progress) {
	if l.saved && l.of(now.LogID) == lackOf(now) {
		return
	}
	all := []lack{lackOf(now)}
	for i := len(kept) - 1; i >= 0; i-- {
		if id := kept[i].logID; id != now.LogID {
			all = append(all, l.of(id))
		}
	}
	copy(l.all[:], all)
	var out wire.Writer
	for _, known := range l.all {
		for _, n := range []uint64{known.logID, known.voids, known.newVoids, known.owed.After, known.owed.Through} {
			out.Fixed64(n)
		}
		out.Bool(known.unknown)
	}
	out.Fixed32(checksum(nil, out))
	l.saved = l.note != nil && l.note.write(out) == nil
}

func (l *lacks) failing() bool { return l.note == nil || l.note.failing.Load() }

func (l *lacks) close() error {
	if l.note == nil {
		return nil
	}
	return l.note.file.Close()
}
