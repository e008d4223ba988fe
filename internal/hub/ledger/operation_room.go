package ledger

import (
	"path/filepath"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/durable"
)

// nextFileBytes is room for the file that an operation begins with, beside the calls that it takes over.
const nextFileBytes = 1 << 20

// RoomLackingToBegin returns how many more bytes its disk needs for a Beginning, or 0.
// That writes the live values twice, as volumes and as a Copy, and may then take all of the calls over.
func (l *Ledger) RoomLackingToBegin() (lacking int64, _ error) {
	free, total := durable.Space(filepath.Dir(l.disk.path))
	if total == 0 { // It cannot be measured.
		return 0, nil
	}
	err := l.disk.view(func(tx *bolt.Tx) error {
		lacking = max(3*tx.Size()+nextFileBytes-free, 0)
		return nil
	})
	return lacking, err
}
