package witness

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/hub/ledger"
)

// The witness is a bbolt file:
//
//	record   "format"   the format's number, as text
//	         "record"   a head
//	members  "members"  the Record's members, which are large and seldom change
//
// Each is JSON, and then its CRC-32. Format 1, which may go unnamed, has only a Record, without a checksum.
const format = "2"

var (
	key        = []byte("record")
	formatKey  = []byte("format")
	membersKey = []byte("members")

	errLaterFormat = errors.New("upgrade crest")
)

// head is a Record without its members.
type head struct {
	Record
	Members int          `json:"members"`
	Seal    durable.Seal `json:"seal"`
	// Birth is what earlier releases had for a seal.
	Birth string `json:"birth,omitempty"`
}

func (w *Witness) read(tx *bolt.Tx) error {
	b := tx.Bucket(key)
	if b == nil {
		return nil
	}
	switch found := string(b.Get(formatKey)); found {
	case "", "1":
		return asDamage(json.Unmarshal(b.Get(key), &w.record))
	case format:
	default:
		return fmt.Errorf("it has format %q, and this crest reads %q; %w", found, format, errLaterFormat)
	}
	var h head
	err := get(tx, key, &h)
	if err == nil && h.Members > 0 {
		err = get(tx, membersKey, &h.Reach.Members)
	}
	if w.record, w.seal = h.Record, h.Seal; h.Birth != "" {
		w.seal = durable.SealOfBirth(h.Birth)
	}
	return asDamage(err)
}

func asDamage(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", boltfile.ErrDamaged, err)
}

func (w *Witness) write(tx *bolt.Tx, r Record) error {
	members := r.Reach.Members
	if !ledger.SameMembers(members, w.record.Reach.Members) {
		if err := put(tx, membersKey, members); err != nil {
			return err
		}
	}
	r.Reach.Members = nil
	if err := put(tx, key, head{Record: r, Members: len(members), Seal: w.seal}); err != nil {
		return err
	}
	return tx.Bucket(key).Put(formatKey, []byte(format))
}

func withSum(text []byte) []byte {
	return binary.BigEndian.AppendUint32(bytes.Clone(text), crc32.ChecksumIEEE(text))
}

// put stores a value under a name, in the bucket of that name.
func put(tx *bolt.Tx, name []byte, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	b, err := tx.CreateBucketIfNotExists(name)
	if err != nil {
		return err
	}
	return b.Put(name, withSum(text))
}

func get(tx *bolt.Tx, name []byte, v any) error {
	var value []byte
	if b := tx.Bucket(name); b != nil {
		value = b.Get(name)
	}
	text := value[:max(len(value)-crc32.Size, 0)]
	if !bytes.Equal(value, withSum(text)) {
		return fmt.Errorf("its %s fails its checksum", name)
	}
	return json.Unmarshal(text, v)
}
