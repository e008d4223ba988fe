package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"crest/internal/base/sealed"
	"crest/internal/model/ranking"
)

// tombstone stands in a backup for a value that was damaged.
const tombstone = `"lost"`

func packedTombstone() []byte { return compressor.EncodeAll([]byte(tombstone), nil) }

func isTombstone(packed []byte) bool {
	const longest = 64
	if len(packed) == 0 || len(packed) > longest {
		return false
	}
	data, err := decompressor.DecodeAll(packed, nil)
	return err == nil && bytes.Equal(data, []byte(tombstone))
}

// Backup is Copy, but it leaves out what is damaged in volumes that no other hub has, and at a lone hub in past steps.
// It lists a damaged volume as it was if the asker has a sound file of it. A hub gives none while it is fetching other volumes.
func (l *Ledger) Backup(askerHas []sealed.Hash) (*Copy, error) {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	c, err := l.Copy()
	if err != nil {
		return nil, err
	}
	if l.disk.others == nil {
		c.salvageBefore = c.latestStep
	}
	c.header.Volumes = slices.Clone(c.header.Volumes)
	for _, i := range l.disk.shelf.lacks() {
		if slices.Contains(askerHas, c.header.Volumes[i].Hash) {
			continue
		}
		if err := l.disk.shelf.lack(i); errors.Is(err, ranking.ErrFetching) {
			return nil, err
		}
		if c.header.Volumes[i], err = l.salvage(i); err != nil {
			return nil, fmt.Errorf("saving what is left of a damaged file: %w", err)
		}
	}
	return c, nil
}

// salvage writes a volume again, with a tombstone for each value that cannot be read.
func (l *Ledger) salvage(i int) (Volume, error) {
	m, s := l.view(), l.disk.shelf
	if isOfAnEndedOperation := s.list()[i].End.Facts <= m.operations.last().N; isOfAnEndedOperation {
		return s.copyDamaged(s.list()[i])
	}
	var digests []uint64
	if listed, err := s.contentsOf(s.list()[i]); err == nil {
		digests = listed.Digests
	}
	return writeVolume(s.folder, &m, i, digests, func(bucket string, n uint64) ([]byte, error) {
		value, err := s.get(bucket, n)
		if errors.Is(err, ranking.ErrUnreadable) {
			return packedTombstone(), nil
		}
		return value, err
	})
}

// copyDamaged keeps a volume's file as it now is, since only its own operation's ledger knows what it should hold.
func (s *shelf) copyDamaged(v Volume) (_ Volume, err error) {
	left, _ := os.ReadFile(s.folder.Path(v.File)) // What cannot be read is lost.
	whole := make([]byte, v.Size)
	copy(whole, left)
	v.Lost++
	v.File, err = s.folder.Write(func(w io.Writer) error { _, err := w.Write(whole); return err })
	return v, err
}

// soundOrLost returns a value that a copy can hold, and whether it is a tombstone for new damage.
func (c *Copy) soundOrLost(bucket string, n uint64) (value []byte, lost bool, err error) {
	value, err = c.disk.getSound(bucket, number(n))
	if errors.Is(err, ranking.ErrUnreadable) && isOfAStep(bucket) && n < c.salvageBefore {
		return packedTombstone(), true, nil
	}
	return value, false, err
}
