package store

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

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

// fits reports whether reports can do without the last of the disk.
func (s *space) fits(reports []pending) bool { return s.after(sizeOf(reports)) < cutsOnly }

// onlyPleas makes room for the pleas among reports, and returns them. It refuses the rest.
func (s *Store) onlyPleas(reports []pending) (pleas []pending) {
	for _, p := range reports {
		if r := heldAs(p.content).Report; s.space.isPlea != nil && (s.space.isPlea(&r) || s.hasPleaded(r.Reporter)) {
			pleas = append(pleas, p)
		} else {
			*p.result = Result{Err: ErrDiskFull}
		}
	}
	if len(pleas) > 0 {
		s.space.release(int64(sizeOf(pleas)) + commitBytes)
	}
	return pleas
}

// recalledReports is how far back from a full disk's first refusal a sender's plea is looked for.
const recalledReports = 1 << 17

// senders lists the seqs of each sender's reports that have not been found to be no pleas.
type senders struct {
	through uint64
	seqs    map[uint64][]uint64
}

// hasPleaded reports whether the log has a plea of a sender, whose next word may be its address.
func (s *Store) hasPleaded(reporter string) bool {
	if reporter == "" {
		return false
	}
	known, key := &s.senders, xxhash.Sum64String(reporter)
	if known.seqs == nil {
		*known = senders{s.Head() - min(s.Head(), recalledReports), map[uint64][]uint64{}}
	}
	for ; known.through < s.Head(); known.through++ {
		if saved, err := s.Get(known.through + 1); err == nil {
			its := xxhash.Sum64String(saved.Report.Reporter)
			known.seqs[its] = append(known.seqs[its], saved.Seq)
		}
	}
	pleaded := slices.ContainsFunc(known.seqs[key], func(seq uint64) bool {
		saved, err := s.Get(seq)
		return err != nil || s.space.isPlea(&saved.Report)
	})
	if !pleaded {
		delete(known.seqs, key)
	}
	return pleaded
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
