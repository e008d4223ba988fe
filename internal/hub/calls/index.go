package calls

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	bolt "go.etcd.io/bbolt"

	"crest/internal/model/call"
)

// The index is one bbolt file. Numbers in keys are 8 bytes, big-endian, and a scene goes by its number.
//
//	meta     "meta"                 the head
//	cursors  producer               its call.Cursor
//	scenes   scene                  the scene
//	history  scene, n               the ref of its nth message or decision
//	lines    line, turn             a scene, in the order of the board
//	names    hash of a name         the scene of an ID, an event, a house, a sender or a call's key
//	voices   hash of sender, scene  that sender's last word there
//	spots    map cell, scene        the spot of a scene that is not closed
var (
	metaBucket, cursorsBucket, scenesBucket, historyBucket = []byte("meta"), []byte("cursors"), []byte("scenes"), []byte("history")
	linesBucket, namesBucket, voicesBucket, spotsBucket    = []byte("lines"), []byte("names"), []byte("voices"), []byte("spots")

	buckets = [][]byte{metaBucket, cursorsBucket, scenesBucket, historyBucket, linesBucket, namesBucket, voicesBucket, spotsBucket}
)

// ref finds a call in the journal by its entry, delivery and place in that, or a decision by its entry alone.
type ref [3]uint64

// scene is what the index keeps of a row. The texts stay in the journal.
type scene struct {
	ID    string     `json:"id"`
	State call.State `json:"s"`
	// Turn is when it last came to need attention.
	Turn uint64 `json:"t"`
	// First is the call that it shows, Contact the newest with a contact, and Decision the last one's entry.
	First    ref    `json:"f"`
	Contact  ref    `json:"c,omitzero"`
	Decision uint64 `json:"d,omitempty"`
	// Placed is the call whose place it goes by.
	Placed ref `json:"p"`
	// History counts its messages and decisions, and Alarmed is that count after the last call that opened it.
	History int `json:"h"`
	Alarmed int `json:"a"`

	Calls     int `json:"n"`
	Reporters int `json:"r"`
	// Cleared counts the reporters whose last word is that there is no danger.
	Cleared int    `json:"k,omitempty"`
	Event   uint64 `json:"e,omitempty"`
	Crowd   bool   `json:"w,omitempty"`
	Flood   bool   `json:"o,omitempty"`

	// FirstKey is the key of First, and Sender and Producer are whose it is.
	FirstKey uint64 `json:"y"`
	Sender   uint64 `json:"v"`
	Producer string `json:"z"`
	Kind     string `json:"i,omitempty"`
	House    string `json:"u,omitempty"`
	Spot     spot   `json:"x"`

	number uint64
}

// The lines of the board, in order. Each has its newest first.
const (
	openLine byte = iota
	acknowledgedLine
	floodLine
	closedLine
)

func (s *scene) line() byte {
	switch {
	case s.State == call.Closed:
		return closedLine
	case s.State == call.Acknowledged:
		return acknowledgedLine
	case s.Flood:
		return floodLine
	}
	return openLine
}

// index is the file in one transaction. A value that cannot be read or written
// panics, as a damaged page does in bbolt, and boltfile makes both an error.
type index struct{ *bolt.Tx }

func key(numbers ...uint64) (k []byte) {
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func lineKey(line byte, turn uint64) []byte { return append([]byte{line}, key(^turn)...) }

func hashOf(parts ...any) uint64 { return xxhash.Sum64(fmt.Appendf(nil, "%#v", parts)) }

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (x index) put(bucket, k, value []byte) { must(x.Bucket(bucket).Put(k, value)) }

func (x index) load(bucket, k []byte, into any) (found bool) {
	value := x.Bucket(bucket).Get(k)
	if value != nil {
		must(json.Unmarshal(value, into))
	}
	return value != nil
}

func (x index) store(bucket, k []byte, v any) {
	value, err := json.Marshal(v)
	must(err)
	x.put(bucket, k, value)
}

// scene returns nil for the number 0.
func (x index) scene(number uint64) *scene {
	s := &scene{number: number}
	if !x.load(scenesBucket, key(number), s) {
		return nil
	}
	return s
}

// named returns the scene that goes by a name, or nil.
func (x index) named(name uint64) *scene {
	number, _ := binary.Uvarint(x.Bucket(namesBucket).Get(key(name)))
	return x.scene(number)
}

func (x index) name(name uint64, s *scene) {
	x.put(namesBucket, key(name), binary.AppendUvarint(nil, s.number))
}

func idName(id string) uint64      { return hashOf("id", id) }
func eventName(id uint64) uint64   { return hashOf("event", id) }
func houseName(name string) uint64 { return hashOf("house", name) }

// senderOf makes a report without a reporter its own.
func senderOf(producer string, c *call.Call) uint64 {
	if c.Sender() == "" {
		return hashOf("anonymous", c.Key)
	}
	return hashOf("sender", producer, c.Reporter)
}

// voice is a sender's last word at a scene.
type voice struct {
	At    int64  `json:"t"`
	Seq   uint64 `json:"q"`
	Clear bool   `json:"c,omitempty"`
}

func (v voice) before(at time.Time, seq uint64) bool {
	return v.At < at.UnixMilli() || v.At == at.UnixMilli() && v.Seq < seq
}
