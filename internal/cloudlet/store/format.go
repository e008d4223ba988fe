package store

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/cloudlet/clock"
	"crest/internal/model/fork"
	"crest/internal/model/operation"
)

// formatVersion covers the entries below and the folder's layout. migrate.go deals with the earlier ones.
const formatVersion = 6

// table is a sort of entry.
type table byte

const (
	// stateTable has the state, as JSON. Each commit replaces it.
	stateTable table = iota
	// logTable has, by seq, the chained hash (8 bytes), a clock reading (8) and content.
	logTable
	// waitingTable has, by place, the arrivals of reports that got no seq at first.
	waitingTable
)

func (t table) missing(number uint64) error {
	if t == waitingTable {
		return fmt.Errorf("a held report is missing or fails its checksum: %w", ErrCorrupt)
	}
	return fmt.Errorf("report %d is missing or fails its checksum: %w", number, ErrCorrupt)
}

// entry is stored as its table, its number as a varint, and its payload.
type entry struct {
	table   table
	number  uint64
	payload []byte
}

func encodeEntries(entries []entry) [][]byte {
	encoded := make([][]byte, len(entries))
	for i, e := range entries {
		w := make(wire.Writer, 0, 1+binary.MaxVarintLen64+len(e.payload))
		w.Byte(byte(e.table))
		w.Uint(e.number)
		encoded[i] = append(w, e.payload...)
	}
	return encoded
}

// decodeEntry takes data that has passed its checksum.
func decodeEntry(data []byte) entry {
	in := wire.NewReader(data)
	return entry{table(in.Byte()), in.Uint(), in.Rest()}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, payload)
}

// verify returns the payload of a value that ends in its checksum.
func verify(key, value []byte) ([]byte, bool) {
	end := len(value) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(value[end:]) != checksum(key, value[:end]) {
		return nil, false
	}
	return value[:end], true
}

// state is written with every commit.
type state struct {
	Version  int            `json:"version"`
	LogID    uint64         `json:"log_id"`
	Head     uint64         `json:"head"`
	Hash     uint64         `json:"hash"`
	Timeline clock.Timeline `json:"timeline"`
	Extent
	// Producer is the cloudlet's ID, and Counter the highest that it has put in an origin.
	Producer string `json:"producer,omitempty"`
	Counter  uint64 `json:"counter,omitempty"`
	// Carries means that the log has taken reports that another cloudlet saved first.
	Carries bool `json:"carries,omitempty"`
	// Held is this disk's own, and is not taken from a twin.
	Held span `json:"held,omitzero"`
	// HeldUnwarned is this disk's own too. It is the last place that was held while the form did not say "exercise".
	HeldUnwarned uint64 `json:"held_unwarned,omitempty"`
	// EarlierUptime is this disk's own too: see lived.
	EarlierUptime time.Duration `json:"earlier_uptime_ns,omitempty"`
	// Inherited is as Store.Inherited returns it.
	Inherited uint64 `json:"inherited,omitempty"`
	// Starts name the log's last branches, and go with it to its twin and back.
	Starts fork.Chain `json:"starts,omitempty"`
	// Sites go with the log, to its twin and back.
	Sites sites `json:"sites,omitzero"`
	division
	// Erased are the purged operations of which this disk has nothing. It is not taken from a twin.
	Erased []operation.ID `json:"erased,omitempty"`
	// Astray is about reports that were confirmed on another folder.
	Astray astray `json:"astray,omitzero"`
	// NewVoids is how many of Voids have arisen since the log last gave out seqs or took its twin's state.
	NewVoids uint64 `json:"new_voids,omitempty"`
}

// Extent is what two copies of a log compare, beside their reports.
type Extent struct {
	// Commit rises with every change.
	Commit uint64 `json:"commit"`
	// Reach is the highest seq known to have been given out. It is above the
	// head while reports are missing.
	Reach uint64 `json:"reach"`
	// Counted is the highest cut that a hub is known to have been given.
	Counted uint64 `json:"counted"`
	// Voids is how many reports were given up as lost.
	Voids uint64 `json:"voids,omitempty"`
	// Blank means that the log began empty, and that its twin has not yet said
	// whether there was one before it.
	Blank bool `json:"blank,omitempty"`
}

func newState(blank bool) state {
	id := newLogID()
	return state{Version: formatVersion, LogID: id, Hash: id, Extent: Extent{Commit: 1, Blank: blank}}
}

func newLogID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }

func (s state) encode() []byte {
	payload, _ := json.Marshal(s) // Integers and strings always encode.
	return payload
}

func (s state) entry() entry { return entry{stateTable, 0, s.encode()} }

func decodeState(payload []byte) (state, error) {
	var s state
	// A field of another version's type does not stop Version from being read.
	err := json.Unmarshal(payload, &s)
	if s.Version != 0 && (s.Version < oldestFormat || s.Version > formatVersion) {
		return state{}, fmt.Errorf("the log has format %d, and this crest reads only formats %d to %d; run the crest that wrote it",
			s.Version, oldestFormat, formatVersion)
	}
	if err != nil {
		return state{}, fmt.Errorf("its state is unreadable: %w", ErrCorrupt)
	}
	if s.Version == originsSince { // Its records need no change.
		s.Version = formatVersion
	}
	s.Reach = max(s.Reach, s.Head)
	return s, nil
}

func seqKey(seq uint64) []byte { return binary.BigEndian.AppendUint64(nil, seq) }

// record is a report as the log holds it. One without content is a void: it
// keeps the seq of a lost report from being given again, and its reading is the
// seq of the last report before it that is not lost.
type record struct {
	hash    uint64
	reading clock.Reading
	content []byte
}

// chain returns the record that follows one with the given hash.
func chain(prev uint64, reading clock.Reading, content []byte) record {
	sum := xxhash.New()
	_, _ = sum.Write(record{hash: prev, reading: reading}.encode()) // A hash takes any write.
	_, _ = sum.Write(content)
	return record{sum.Sum64(), reading, content}
}

func (r record) void() bool { return len(r.content) == 0 }

// keys returns those under which the index has a record that has passed its checksum.
func (r record) keys(seq uint64) []retryKey {
	content, _, _ := decodeContent(r.content) // A void has none.
	return keysOf(seq, &content)
}

func (r record) encode() []byte {
	w := make(wire.Writer, 0, 16+len(r.content))
	w.Fixed64(r.hash)
	w.Fixed64(uint64(r.reading))
	return append(w, r.content...)
}

func decodeRecord(seq uint64, payload []byte) (record, error) {
	if len(payload) < 16 {
		return record{}, logTable.missing(seq)
	}
	return record{binary.BigEndian.Uint64(payload), clock.Reading(binary.BigEndian.Uint64(payload[8:])), payload[16:]}, nil
}
