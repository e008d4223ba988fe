package store

import (
	"os"
	"path/filepath"
	"slices"

	"crest/internal/model/report"
)

const (
	// reserveFile holds space for pleas, in case another program takes all that is free.
	reserveFile  = "reserve"
	reserveBytes = 512 << 10
	// commitBytes is room for the pages that one commit adds, beside its reports.
	commitBytes = 32 << 10
)

// WithPleas lets the reports that isPlea picks use the last of the disk, when others are refused.
// Only the writer calls it, and only then.
func WithPleas(isPlea func(*report.Report) bool) Option {
	return func(s *Store) { s.space.isPlea = isPlea }
}

// admits reports whether a commit of reports may be tried. A plea takes along those that share its commit.
func (s *space) admits(reports []pending) bool {
	size := sizeOf(reports)
	if s.after(size) < cutsOnly {
		return true
	}
	if s.isPlea == nil || !slices.ContainsFunc(reports, s.pleads) {
		return false
	}
	s.release(int64(size) + commitBytes)
	return true
}

func (s *space) pleads(p pending) bool {
	saved := heldAs(p.content)
	return s.isPlea(&saved.Report)
}

// release gives up no more of the reserve than leaves some bytes free, since the other program may still be writing.
func (s *space) release(wanted int64) {
	path := filepath.Join(s.dir, reserveFile)
	free, _ := s.measure()
	if info, err := os.Stat(path); err == nil && free < wanted {
		_ = os.Truncate(path, max(info.Size()-(wanted-free), 0)) // The commit may fit the log's free pages.
		s.unladen.Store(true)
	}
}
