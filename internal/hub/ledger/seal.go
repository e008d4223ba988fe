package ledger

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// sealedInPlace is the most volumes that are taken out of the live file at once. More, as after
// an upgrade, would leave it mostly free pages, whose list bbolt writes with every commit.
const sealedInPlace = 4

// keptFact is a sealed fact that memory still needs, with its number.
type keptFact[F any] struct {
	N    uint64 `json:"n"`
	Fact F      `json:"fact"`
}

// outlastsItsVolume is false only for the kinds of fact whose effect a Point, the savedPhotos and the marks hold.
func (f fact) outlastsItsVolume() bool {
	return f.Regained != 0 || f.Calls == 0 && f.Photos == nil && f.Marks == 0 && !f.Drafted
}

// Seal moves the past out of the live file, into volumes. The newest volume that has ended stays
// live, so every snapshot holds it, and a majority of the hubs has had each volume whole.
func (l *Ledger) Seal(ctx context.Context) error {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	if err := l.sealVolumes(ctx); err != nil {
		return err
	}
	if err := l.summarize(); err != nil {
		return fmt.Errorf("writing the ledger's summary: %w", err)
	}
	return nil
}

func (l *Ledger) sealVolumes(ctx context.Context) error {
	m, volumes := l.view(), slices.Clip(l.disk.shelf.list())
	var records []record
	for len(volumes)+1 < len(m.ends) {
		v, kept, err := l.buildVolume(&m, len(volumes))
		if err != nil {
			return fmt.Errorf("sealing the ledger's past: %w", err)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		volumes = append(volumes, v)
		records = append(records, record{keptBucket, number(uint64(len(volumes))), kept})
	}
	if len(records) == 0 {
		return nil
	}
	photos, err := pack(l.savePhotos())
	if err != nil {
		return err
	}
	return l.shelve(volumes, append(records, record{photosBucket, nowKey, photos}))
}

// buildVolume writes the file of a volume whose values are all live, and returns its packed keptFacts too.
func (l *Ledger) buildVolume(m *memory, i int) (_ Volume, packed []byte, _ error) {
	var kept []keptFact[json.RawMessage]
	first := m.sealed.Facts
	if i > 0 {
		first = m.ends[i-1].Facts
	}
	digests := m.digests[first-m.sealed.Facts : m.ends[i].Facts-m.sealed.Facts]
	v, err := writeVolume(l.disk.shelf.folder, m, i, digests, func(bucket string, n uint64) ([]byte, error) {
		value, err := l.disk.getSound(bucket, number(n))
		if err != nil || bucket != factsBucket {
			return value, err
		}
		var f fact
		if err := unpack(value, &f); err != nil || !f.outlastsItsVolume() {
			return value, err
		}
		text, err := decompressor.DecodeAll(value, nil)
		kept = append(kept, keptFact[json.RawMessage]{n, text})
		return value, err
	})
	if err == nil {
		packed, err = pack(kept)
	}
	return v, packed, err
}

// shelve stores a list of volumes whose new files are durable, and some records, and drops the live values
// that the volumes hold. It does all of that or none. The caller holds l.sealing.
func (l *Ledger) shelve(volumes []Volume, records []record) error {
	list, err := pack(volumes)
	if err != nil {
		return err
	}
	records = append(records, record{volumesBucket, nowKey, list})
	end, added := endOf(volumes), len(volumes)-len(l.disk.shelf.list())

	l.applying.Lock()
	defer l.applying.Unlock()
	if l.writeErr != nil {
		return l.writeErr
	}
	l.disk.shelf.set(volumes) // first, so that a reader finds each value in one place or the other
	l.writing.Start()
	if added > sealedInPlace {
		err = l.disk.rewriteFrom(end, records)
	} else {
		err = l.disk.dropThrough(end, records)
	}
	l.writing.Stop()

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.writeErr = err; err != nil {
		close(l.failed)
		return err
	}
	l.mem.digests = slices.Clone(l.mem.digests[end.Facts-l.mem.sealed.Facts:])
	l.mem.sealed = Lineage{end.Facts, end.Digest}
	return nil
}

func (d *disk) dropThrough(end Point, records []record) error {
	return d.update(func(tx *bolt.Tx) error {
		err := tx.ForEach(func(name []byte, b *bolt.Bucket) error {
			var gone [][]byte
			values := b.Cursor()
			for key, _ := values.First(); key != nil && isSealed(end, name, key); key, _ = values.Next() {
				gone = append(gone, key)
			}
			for _, key := range gone {
				if err := b.Delete(key); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return put(tx, records)
	})
}

func isSealed(end Point, bucket, key []byte) bool {
	n := numberIn(string(key))
	return n > 0 && n <= end.last(string(bucket))
}

// rewriteFrom is dropThrough by way of a new file.
func (d *disk) rewriteFrom(end Point, records []record) error {
	next := d.successor()
	defer next.discard()
	err := d.view(func(tx *bolt.Tx) error {
		return tx.ForEach(func(name []byte, b *bolt.Bucket) error {
			values := b.Cursor()
			for key, value := values.Seek([]byte(number(end.last(string(name)) + 1))); key != nil; key, value = values.Next() {
				if err := next.add(record{string(name), string(key), slices.Clone(value)}); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if err == nil {
		err = next.finish(records...)
	}
	if err != nil {
		return err
	}
	return next.takeOver(d.shelf.list())
}
