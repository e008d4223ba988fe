package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"crest/internal/model/ranking"
)

// tombstone stands in a backup for a value that was damaged.
const tombstone = `"lost"`

var errTombstone = fmt.Errorf("it was damaged before the backup that this ledger is from, so %w", ranking.ErrUnreadable)

func isTombstone(packed []byte) bool {
	const longest = 64
	if len(packed) > longest {
		return false
	}
	data, err := decompressor.DecodeAll(packed, nil)
	return err == nil && bytes.Equal(data, []byte(tombstone))
}

// Backup is Copy, but at a lone hub, which cannot mend them, it leaves out damaged parts of past steps.
func (l *Ledger) Backup() (*Copy, error) {
	c, err := l.Copy()
	if err == nil && l.disk.others == nil {
		c.salvageBefore = c.latestStep
	}
	return c, err
}

// soundOrLost returns a value that a copy can hold, and whether it is a tombstone for new damage.
func (c *Copy) soundOrLost(r copyRecord) (value []byte, lost bool, err error) {
	value, err = c.disk.sound(r.Bucket, r.Key, r.Value)
	ofAStep := slices.Contains([]string{stepsBucket, rankingsBucket, snapshotsBucket, checkpointsBucket}, r.Bucket)
	if errors.Is(err, ranking.ErrUnreadable) && ofAStep && binary.BigEndian.Uint64([]byte(r.Key)) < c.salvageBefore {
		return compressor.EncodeAll([]byte(tombstone), nil), true, nil
	}
	return value, false, err
}
