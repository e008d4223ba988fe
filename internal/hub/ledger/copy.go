package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"crest/internal/base/build"
	"crest/internal/model/config"
)

// A copy of a ledger, which is the core of a snapshot and of a backup, is a gob stream:
// a copyHeader, the live values as copyRecords, and a copyRecord without a
// bucket. Its value is the copySum of the rest, or empty in an earlier release's copy.
type copyHeader struct {
	Format         string
	Facts, Applied uint64
	Volumes        []Volume
	// History and Dialect are as in Summary.
	History string
	Dialect byte
	// Hubs is a backup's roster, as JSON.
	Hubs []byte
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
	for _, v := range header.Volumes {
		fmt.Fprintf(sum, "%v", v)
	}
	fmt.Fprint(sum, header.History)
	sum.Write(header.Hubs)
	return sum
}

func (s copySum) add(r copyRecord) {
	fmt.Fprintf(s, "%q %q %d ", r.Bucket, r.Key, len(r.Value))
	s.Write(r.Value)
}

// Copy is a ledger as it was at one moment. Making one holds nothing up, since
// all but a few of its values never change.
type Copy struct {
	disk     *disk
	header   copyHeader
	steps    []stepNote
	calls    uint64
	changing []copyRecord
	// latestStep is that of the latest ranking. A damaged part of a step before salvageBefore gives a tombstone.
	latestStep, salvageBefore uint64
}

// changingBuckets hold the values of a copy that later commands overwrite.
var changingBuckets = append([]string{draftBucket, marksBucket, appliedBucket, photosBucket}, headBuckets[:]...)

// Copy returns the ledger as it is now.
func (l *Ledger) Copy() (*Copy, error) {
	l.applying.Lock()
	defer l.applying.Unlock()
	return l.copyLocked()
}

func (l *Ledger) copyLocked() (*Copy, error) {
	c := &Copy{disk: l.disk, header: copyHeader{format, l.mem.facts, l.mem.applied, l.disk.shelf.list(), l.mem.history(), build.Dialect(), nil}, steps: l.mem.published, calls: l.mem.callEntries, latestStep: l.mem.latestStep}
	for _, bucket := range changingBuckets {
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

// Volumes returns those that the copy lists, and does not hold.
func (c *Copy) Volumes() []Volume { return c.header.Volumes }

// NameHubs has the copy say which hubs the cluster has.
func (c *Copy) NameHubs(hubs config.Roster) (err error) {
	c.header.Hubs, err = json.Marshal(hubs)
	return err
}

// Write writes the copy in the form that Load reads. It fails at a value that Load would refuse.
func (c *Copy) Write(w io.Writer) error {
	encoder, sum := gob.NewEncoder(w), newCopySum(c.header)
	err := encoder.Encode(c.header)
	write := func(bucket, key string, read func(bucket, key string) ([]byte, error)) {
		r := copyRecord{Bucket: bucket, Key: key}
		if err == nil {
			r.Value, err = read(bucket, key)
		}
		if err == nil && r.Value != nil {
			sum.add(r)
			err = encoder.Encode(r)
		}
	}
	write(metaBucket, rulesKey, c.disk.getSound)
	for i := range c.header.Volumes {
		write(keptBucket, number(uint64(i+1)), c.disk.getSound)
	}
	whole := true
	for bucket, n := range places(c.steps, endOf(c.header.Volumes), Point{Facts: c.header.Facts, Steps: uint64(len(c.steps)), Calls: c.calls}) {
		write(bucket, number(n), func(string, string) ([]byte, error) {
			value, lost, err := c.soundOrLost(bucket, n)
			whole = whole && !lost
			return value, err
		})
	}
	for _, r := range c.changing {
		write(r.Bucket, r.Key, func(bucket, key string) ([]byte, error) { return c.disk.sound(bucket, key, r.Value) })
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
	_, err := Survey(r)
	return err
}

// Summary is what a copy holds.
type Summary struct {
	// History names the cluster and its incarnation. An earlier release's copy has none.
	History string
	// Dialect is that of the hub which made the copy, or 0 if it did not say.
	Dialect byte
	// Hubs is nil if the copy does not name them.
	Hubs *config.Roster
	Lineage
	Volumes []Volume
	// Lost counts the values that it and its volumes lack because they were damaged.
	Lost int
}

func (m *memory) history() string {
	return fmt.Sprintf("%s %d %d", m.cluster.id, m.cluster.born, m.rebornAt.UnixMilli())
}

// Supersedes reports whether the copy is known to hold all that another does. passed is a Lineage that the copy's ledger once had.
func (s Summary) Supersedes(was Summary, passed Lineage) bool {
	continuesIt := s.History == was.History && passed == was.Lineage
	return continuesIt && s.Facts >= was.Facts && s.Lost <= was.Lost
}

// Survey is CheckCopy, and sums the copy up.
func Survey(r io.Reader) (Summary, error) {
	decoder := gob.NewDecoder(r)
	header, err := readCopyHeader(decoder)
	if err != nil {
		return Summary{}, err
	}
	found := Summary{History: header.History, Dialect: header.Dialect, Lineage: Lineage{header.Facts, endOf(header.Volumes).Digest}, Volumes: header.Volumes}
	for _, v := range header.Volumes {
		found.Lost += v.Lost
	}
	err = readRecords(decoder, header, func(r copyRecord) error {
		if isTombstone(r.Value) {
			found.Lost++
		}
		if r.Bucket == factsBucket {
			nonce, _ := nonceOf(r.Value) // Without it the digest is no ledger's, so nothing supersedes the copy.
			found.Digest = found.followedBy(nonce)
		}
		return r.check()
	})
	if err == nil && header.Hubs != nil {
		err = json.Unmarshal(header.Hubs, &found.Hubs)
	}
	return found, err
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
// copy that is no later is only checked. The volumes that it lists are fetched afterwards.
// After a copy of a later operation, Err is ErrNextOperation.
func (l *Ledger) Load(r io.Reader) error {
	l.sealing.Lock()
	defer l.sealing.Unlock()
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
	own := slices.Clone(l.disk.shelf.list())
	// The copy's sender may lack what is about to be dropped here, so those files are written first.
	for i := len(own); i < min(len(l.mem.ends), len(header.Volumes)) && l.mem.ends[i] == header.Volumes[i].End; i++ {
		if v, _, err := l.buildVolume(&l.mem, i); err == nil {
			own = append(own, v)
		}
	}
	var next memory
	volumes, file := preferring(own, header.Volumes), l.disk.successor()
	defer file.discard()
	if err := file.fill(decoder, header, volumes); err != nil {
		return err
	}
	if err := file.restore(&next); err != nil {
		return err
	}
	if next.operations.held != l.mem.operations.held {
		if l.mem.facts > 0 {
			return l.handOver(file, &next)
		}
		defer l.fail(ErrNextOperation) // An empty ledger has no readers to confuse, so its memory follows.
	}
	if err := file.takeOver(volumes); err != nil {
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
	order := newLayout(header)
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

// preferring returns a list of volumes, with this hub's own files where it has sealed the same stretch.
func preferring(own, listed []Volume) []Volume {
	byEnd := map[Point]Volume{}
	for _, v := range own {
		byEnd[v.End] = v
	}
	listed = slices.Clone(listed)
	for i, v := range listed {
		listed[i] = cmp.Or(byEnd[v.End], v)
	}
	return listed
}

// fill writes a copy's records, with a list of volumes.
func (s *successor) fill(decoder *gob.Decoder, header copyHeader, volumes []Volume) error {
	err := readRecords(decoder, header, func(r copyRecord) error {
		if err := r.check(); err != nil {
			return err
		}
		return s.add(record{r.Bucket, r.Key, r.Value})
	})
	if err != nil {
		return err
	}
	last := []record{{metaBucket, formatKey, []byte(format)}}
	if len(volumes) > 0 {
		list, err := pack(volumes)
		if err != nil {
			return err
		}
		last = append(last, record{volumesBucket, nowKey, list})
	}
	return s.finish(last...)
}
