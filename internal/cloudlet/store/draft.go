package store

import (
	"os"
	"path/filepath"

	"crest/internal/cloudlet/store/tape"
)

// draft is a new log. It is made aside, so that a crash cannot leave half of one.
type draft struct {
	file      *os.File
	tape      *tape.Tape
	unwritten []entry
	size      int
}

// newDraft keeps the preface of any log in dir. The caller must discard the draft.
func newDraft(dir string) (*draft, error) {
	file, err := os.OpenFile(filepath.Join(dir, logFile), os.O_RDWR|os.O_CREATE, 0o600)
	return &draft{file: file, tape: tape.Create(file)}, err
}

func (d *draft) add(entries []entry) error {
	for _, e := range entries {
		d.unwritten, d.size = append(d.unwritten, e), d.size+len(e.payload)
	}
	if d.size < extractBytes {
		return nil
	}
	return d.flush()
}

func (d *draft) flush() error {
	_, err := d.tape.Commit(nil, encodeEntries(d.unwritten))
	d.unwritten, d.size = nil, 0
	return err
}

func (d *draft) finish(last state) error {
	if err := d.flush(); err != nil {
		return err
	}
	return d.tape.Finish(last.encode())
}

// discard removes the file, unless it has been renamed.
func (d *draft) discard() {
	_, _ = d.file.Close(), os.Remove(d.file.Name()) // The next start removes what this cannot.
}

// createLog gives dir an empty log.
func createLog(dir string, first state) error {
	d, err := newDraft(filepath.Join(dir, incomingDir))
	if err != nil {
		return err
	}
	defer d.discard()
	if err := d.finish(first); err != nil {
		return err
	}
	return os.Rename(d.file.Name(), filepath.Join(dir, logFile))
}
