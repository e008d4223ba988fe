//go:build pebble

package store

import (
	"bytes"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// disk is the Pebble candidate, for comparison: go test -tags pebble -bench .
type disk struct {
	path     string
	readOnly bool
	db       *pebble.DB
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func newDisk(dir string, readOnly bool) *disk {
	return &disk{path: filepath.Join(dir, logFile), readOnly: readOnly}
}

func createDisk(dir string, first entry) error {
	d := newDisk(dir, false)
	if err := d.reopen(); err != nil {
		return err
	}
	return errors.Join(d.write([]entry{first}), d.close())
}

func (d *disk) reopen() (err error) {
	_ = d.close()
	o := &pebble.Options{ReadOnly: d.readOnly, Logger: quiet{pebble.DefaultLogger}, FormatMajorVersion: pebble.FormatNewest, CacheSize: 32 << 20}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.db, err = pebble.Open(d.path, o)
	return err
}

func (d *disk) close() error {
	if d.db == nil {
		return nil
	}
	return d.db.Close()
}

func prefixed(t table, key []byte) []byte { return append([]byte{t[0]}, key...) }

func (d *disk) write(entries []entry) error {
	b := d.db.NewBatch()
	defer b.Close()
	for _, e := range entries {
		if err := b.Set(prefixed(e.table, e.key), e.value, nil); err != nil {
			return err
		}
	}
	return b.Commit(pebble.Sync)
}

func (d *disk) get(t table, key []byte) ([]byte, error) {
	value, closer, err := d.db.Get(prefixed(t, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return bytes.Clone(value), nil
}

func (d *disk) walk(t table, from []byte, visit func(value []byte) bool) error {
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: prefixed(t, from), UpperBound: []byte{t[0] + 1}})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && visit(it.Value()); it.Next() {
	}
	return it.Close()
}
