package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
)

// A copy of a ledger, which serves as snapshot and as backup, is a gob stream:
// a copyHeader, the stored values as copyRecords, and a copyRecord without a
// bucket. Its value is the copySum of the rest, or empty in an earlier release's copy.
type copyHeader struct {
	Format         string
	Facts, Applied uint64
}

type copyRecord struct {
	Bucket, Key string
	Value       []byte
}

// copySum is a SHA-256. gob has no checksum, and zstd's covers only a value.
type copySum struct{ hash.Hash }

func newCopySum(header copyHeader) copySum {
	sum := copySum{sha256.New()}
	fmt.Fprintf(sum, "%q %d %d", header.Format, header.Facts, header.Applied)
	return sum
}

func (s copySum) add(r copyRecord) {
	fmt.Fprintf(s, "%q %q %d ", r.Bucket, r.Key, len(r.Value))
	s.Write(r.Value)
}

// loadBatch is how many bytes of steps and rankings Load writes at a time.
const loadBatch = 16 << 20

// Copy is a ledger as it was at one moment. Making one holds nothing up, since
// all but a few of its values never change.
type Copy struct {
	disk     *disk
	header   copyHeader
	steps    []*publishedFact
	calls    uint64
	changing []copyRecord
	// latestStep is that of the latest ranking. A damaged part of a step before salvageBefore gives a tombstone.
	latestStep, salvageBefore uint64
}

// Copy returns the ledger as it is now.
func (l *Ledger) Copy() (*Copy, error) {
	l.applying.Lock()
	defer l.applying.Unlock()
	c := &Copy{disk: l.disk, header: copyHeader{format, l.mem.facts, l.mem.applied}, steps: l.mem.published, calls: l.mem.callEntries, latestStep: l.mem.latestStep}
	for _, bucket := range []string{stateBucket, marksBucket, appliedBucket} {
		value, err := l.disk.get(bucket, nowKey)
		if err != nil {
			return nil, err
		}
		if value != nil {
			c.changing = append(c.changing, copyRecord{bucket, nowKey, value})
		}
	}
	return c, l.Err()
}

// Write writes the copy in the form that Load reads. It fails at a value that Load would refuse.
func (c *Copy) Write(w io.Writer) error {
	encoder, sum := gob.NewEncoder(w), newCopySum(c.header)
	err := encoder.Encode(c.header)
	whole := true
	write := func(r copyRecord) {
		var lost bool
		if err == nil {
			r.Value, lost, err = c.soundOrLost(r)
		}
		whole = whole && !lost
		if err == nil {
			sum.add(r)
			err = encoder.Encode(r)
		}
	}
	add := func(bucket, key string) {
		var value []byte
		if err == nil {
			value, err = c.disk.get(bucket, key)
		}
		if optional := bucket == checkpointsBucket || bucket == snapshotsBucket; value != nil || !optional {
			write(copyRecord{bucket, key, value})
		}
	}
	add(metaBucket, rulesKey)
	for i, p := range c.steps {
		index := number(uint64(i + 1))
		if add(stepsBucket, index); p.Revision > 0 {
			add(rankingsBucket, index)
			add(snapshotsBucket, index)
		}
		add(checkpointsBucket, index)
	}
	for n := range c.calls {
		add(callsBucket, number(n+1))
	}
	for n := range c.header.Facts {
		add(factsBucket, number(n+1))
	}
	for _, r := range c.changing {
		write(r)
	}
	if err != nil {
		return err
	}
	if whole {
		c.disk.damage.Store(nil)
	}
	return encoder.Encode(copyRecord{Value: sum.Sum(nil)})
}

// CheckCopy reads a copy to its end, and returns nil if it is whole and sound.
func CheckCopy(r io.Reader) error {
	_, err := CountLost(r)
	return err
}

// CountLost is CheckCopy, and counts the values that the copy lacks because they were damaged.
func CountLost(r io.Reader) (lost int, _ error) {
	decoder := gob.NewDecoder(r)
	header, err := readCopyHeader(decoder)
	if err != nil {
		return 0, err
	}
	err = readRecords(decoder, header, func(r copyRecord) error {
		if isTombstone(r.Value) {
			lost++
		}
		return r.check()
	})
	return lost, err
}

func (r copyRecord) check() error {
	if err := checkValue(r.Value); err != nil {
		return damagedCopy(err)
	}
	return nil
}

// CopyIndex returns the index in the replicated log up to which a copy reaches.
func CopyIndex(r io.Reader) (uint64, error) {
	header, err := readCopyHeader(gob.NewDecoder(r))
	return header.Applied, err
}

func readCopyHeader(decoder *gob.Decoder) (header copyHeader, _ error) {
	if err := decoder.Decode(&header); err != nil {
		return header, fmt.Errorf("this is not a copy of a ledger: %w; `crest backup` writes one", err)
	}
	if !readable(header.Format) {
		return header, fmt.Errorf("the copy has format %q, and this crest reads %q; use the version that wrote it", header.Format, format)
	}
	return header, nil
}

// Load brings the ledger up to a later copy of itself, whole or not at all. A
// copy that is no later is only checked.
func (l *Ledger) Load(r io.Reader) error {
	l.applying.Lock()
	defer l.applying.Unlock()
	decoder := gob.NewDecoder(r)
	header, err := readCopyHeader(decoder)
	if err != nil {
		return err
	}
	if header.Facts <= l.mem.facts {
		return readRecords(decoder, header, func(copyRecord) error { return nil })
	}
	var next memory
	if err := l.disk.load(decoder, header); err != nil {
		return err
	}
	if err := l.disk.restore(&next); err != nil {
		return err
	}
	if err := l.witness(next.reach()); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mem = next
	l.steps.Purge()
	l.announce()
	return nil
}

// readRecords gives take each record of a copy, and checks their order and their sum.
func readRecords(decoder *gob.Decoder, header copyHeader, take func(copyRecord) error) error {
	order := layout{counts: map[string]uint64{}}
	for sum := newCopySum(header); ; {
		var r copyRecord
		switch err := decoder.Decode(&r); {
		case errors.Is(err, io.EOF):
			return damagedCopy(io.ErrUnexpectedEOF)
		case err != nil:
			return damagedCopy(err)
		case r.Bucket == "" && (len(r.Value) == 0 || bytes.Equal(r.Value, sum.Sum(nil))):
			if err := order.end(header); err != nil {
				return damagedCopy(err)
			}
			return nil
		case r.Bucket == "" || len(r.Value) == 0:
			return damagedCopy(errors.New("it fails its checksum"))
		}
		sum.add(r)
		if err := order.add(r); err != nil {
			return damagedCopy(err)
		}
		if err := take(r); err != nil {
			return err
		}
	}
}

func damagedCopy(cause error) error {
	return fmt.Errorf("the copy of the ledger is damaged: %w; use another", cause)
}

// load stores steps and rankings as they come, since nothing finds them until
// the rest is stored, in one transaction at the end.
func (d *disk) load(decoder *gob.Decoder, header copyHeader) error {
	var bulky, rest []record
	size := 0
	err := readRecords(decoder, header, func(r copyRecord) error {
		if err := r.check(); err != nil {
			return err
		}
		if !slices.Contains([]string{stepsBucket, rankingsBucket, snapshotsBucket, checkpointsBucket, callsBucket}, r.Bucket) {
			rest = append(rest, record{r.Bucket, r.Key, r.Value})
			return nil
		}
		if bulky, size = append(bulky, record{r.Bucket, r.Key, r.Value}), size+len(r.Value); size < loadBatch {
			return nil
		}
		batch := bulky
		bulky, size = nil, 0
		return d.store(batch)
	})
	if err != nil {
		return err
	}
	return d.store(append(bulky, rest...))
}
