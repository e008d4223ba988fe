package store

import (
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// note is a small file that is written over in place, and synced by that write.
type note struct {
	file    *os.File
	failing atomic.Bool
}

func openNote(path string) (*note, []byte, error) {
	return openNoteWith(path, os.O_RDWR|os.O_CREATE|unix.O_DSYNC)
}

func openNoteWith(path string, flags int) (*note, []byte, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, nil, err
	}
	content, _ := io.ReadAll(file) // One that is short or damaged knows nothing.
	return &note{file: file}, content, nil
}

func (n *note) write(content []byte) error {
	_, err := n.file.WriteAt(content, 0)
	noteWitnessed(&n.failing, err)
	return err
}

func noteWitnessed(failing *atomic.Bool, err error) {
	if failed := failing.Swap(err != nil); err != nil && !failed {
		slog.Error("cannot write a witness, so a later loss may go unnoticed; check the disk", "error", err)
	}
}

// witness follows each commit, and comes before its receipts. A damaged root looks like a torn commit, and would
// take acknowledged reports along unnoticed. So the spare gets a copy of it, and the outer witness its reach.
// Neither is ever ahead of what was durable, and one that cannot be written only falls behind.
//
// If a commit only added reports, and they lie in the root itself, the outer witness is enough: it tells
// salvage which to look for, so damage there costs just the reports that it hits, and is noticed.
func (s *Store) witness(now state, onlyAddedReports bool) {
	var outer sync.WaitGroup
	defer outer.Wait()
	if !onlyAddedReports || !s.disk.tape.SpareLeadsToBody() {
		outer.Go(func() { s.outer.record(now) })
	} else if s.outer.record(now); s.outer.knowsAll() {
		return
	}
	noteWitnessed(&s.spareFailing, s.disk.tape.Spare())
}

// mayLackACommit reports whether a root is bad, and no witness can tell whether its commit was acknowledged.
func (s *Store) mayLackACommit() bool {
	witnessed := s.disk.found.SpareFits && (s.outerPath == "" || s.outer.knowsAll())
	return s.disk.found.BadRoot && !witnessed
}

// salvage adds to a state the reports of the next commit, whose root is bad, and returns their entries. It takes those that
// the outer witness knows to have been durable, and leaves a gap for any that is damaged. In doubt it takes all that continue the log.
func (s *Store) salvage(saved *state, doubt bool) (entries []entry, err error) {
	info, err := s.disk.file.Stat()
	if err != nil {
		return nil, err
	}
	acknowledged, durable := s.outer.reachOf(saved.LogID)
	take := func(e entry, sure bool) {
		r, _ := decodeRecord(e.number, e.payload) // Only a record is used.
		switch {
		case doubt && e.table == waitingTable && e.number == saved.Held.Through+1:
			entries = append(entries, saved.Held.add(decodeArrival(e.payload))...)
		case e.table != logTable || e.number <= saved.Head:
		case sure || doubt && chain(saved.Hash, r.reading, r.content).hash == r.hash:
			s.disk.gaps, saved.Head = s.disk.gaps || e.number != saved.Head+1, e.number-1
			entries = append(entries, saved.grow([]record{r})...)
			saved.Timeline.Recover(r.reading, saved.Head)
		}
	}
	inBody, inRoot := s.disk.tape.Beyond(info.Size())
	for _, data := range inRoot {
		e := decodeEntry(data)
		take(e, e.number <= durable)
	}
	for _, data := range inBody {
		take(decodeEntry(data), false)
	}
	saved.Reach = max(saved.Reach, acknowledged)
	return entries, nil
}
