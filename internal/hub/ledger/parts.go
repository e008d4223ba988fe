package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/klauspost/compress/zstd"
	fastjson "github.com/segmentio/encoding/json"

	"crest/internal/base/jsondelta"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
)

// A region's step has 6 MB of JSON, and changes little of it. So each part of a step is sent to the other hubs, and stored,
// as a delta from an earlier step's. For that, all hubs hold the very same text of each part: the leader's.
//
// A part's head is its newest text, which every hub has whole, in memory and in the live file. A hub needs nothing else
// to take a step. A revision of an older epoch is a delta from that epoch's last, and other hubs store it unread.
// Now and then a ranking's parts are stored whole, so that a reader follows few deltas. Each volume begins at such a ranking.

// smallText is the size below which a lone hub stores a text by itself. Damage to a value also loses the deltas from it, unless another hub mends that.
const smallText = 32 << 10

// part is one of the texts of a step.
type part int

const (
	// stepPart is a stepRecord.
	stepPart part = iota
	rankingPart
	// snapshotPart is a seatedSnapshot, whose catalog is the catalogPart. A Learn has one too, so that the ranking need not carry its changes.
	snapshotPart
	catalogPart
	// statePart has no history but the checkpoints.
	statePart
	// factPart is the publishedFact, as far as only the ranking tells it. It has neither a head nor a history.
	factPart
	parts
)

var (
	historyBuckets = [parts]string{stepsBucket, rankingsBucket, snapshotsBucket, catalogsBucket}
	headBuckets    = [...]string{"head-step", "head-ranking", "head-snapshot", "head-catalog", stateBucket}
)

type partSet uint8

func (s partSet) has(p part) bool { return s&(1<<p) != 0 }

// stepRecord is a step with the marks that came with it.
type stepRecord struct {
	ranking.Step
	Marks map[string]Mark `json:"marks,omitempty"`
}

// folded returns the record with each producer's cut and hash XORed into its mark's, which mostly repeat them. Folding twice changes nothing.
func (r stepRecord) folded() *stepRecord {
	r.Marks = maps.Clone(r.Marks)
	for _, p := range r.Producers {
		if mark, found := r.Marks[p.ID]; found {
			mark.Cut, mark.Hash = mark.Cut^p.Cut, mark.Hash^p.Hash
			r.Marks[p.ID] = mark
		}
	}
	return &r
}

// head is the text that a step gave a part. It is zero while there is none that all hubs share.
type head struct {
	step uint64
	text []byte
}

// A packed delta is a zstd frame like any other value. It holds one of these marks, with which no JSON begins, the index of the step that it is
// from or 0, and a jsondelta with its length. In the history, a draft's is followed by the step's own, which is from the draft.
const deltaMark, draftMark = 0, 1

var deltaCompressors = sync.Pool{New: func() any {
	w, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10)) // It cannot fail with these options.
	return w
}}

// packDelta checks its result, since a hub that could not read it would have to stop.
func packDelta(from head, text []byte, mark byte) ([]byte, error) {
	const ownTableFrom = 1000
	base := jsondelta.NewBase(from.text)
	pieces := base.Diff(text)
	delta := bytes.Join(pieces, nil)
	if _, err := base.Apply(delta); err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	w := deltaCompressors.Get().(*zstd.Encoder)
	defer deltaCompressors.Put(w)
	w.Reset(&packed)
	_, err := w.Write(binary.AppendUvarint(binary.AppendUvarint([]byte{mark}, from.step), uint64(len(delta))))
	for i, piece := range pieces {
		if i > 0 && max(len(piece), len(pieces[i-1])) >= ownTableFrom {
			err = cmp.Or(err, w.Flush())
		}
		_, failure := w.Write(piece)
		err = cmp.Or(err, failure)
	}
	err = cmp.Or(err, w.Close())
	return packed.Bytes(), err
}

func readDelta(r *wire.Reader) (mark byte, from uint64, delta []byte) {
	return r.Byte(), r.Uint(), r.Bytes()
}

// unpackDelta reads one of a command.
func unpackDelta(packed []byte) (from uint64, delta []byte, _ error) {
	data, err := decompressor.DecodeAll(packed, nil)
	r := wire.NewReader(data)
	_, from, delta = readDelta(r)
	return from, delta, cmp.Or(err, r.End())
}

// storedDeltas returns those of an unpacked value of the history, the last first.
func storedDeltas(data []byte) (from uint64, deltas [][]byte, _ error) {
	r := wire.NewReader(data)
	mark, from, delta := readDelta(r)
	if deltas = [][]byte{delta}; mark == draftMark {
		_, _, own := readDelta(r)
		deltas = [][]byte{own, delta}
	}
	return from, deltas, r.End()
}

// textKey names a stored text.
type textKey struct{ bucket, key string }

// text returns the JSON of a value.
func (d *disk) text(bucket, key string) ([]byte, error) {
	var deltas [][]byte
	text, isAtHand := d.texts.Get(textKey{bucket, key})
	for at := key; !isAtHand; {
		data, err := d.unpacked(bucket, at)
		if err != nil {
			return nil, err
		}
		if isWhole := len(data) == 0 || data[0] > draftMark; isWhole {
			text = data
			break
		}
		from, more, err := storedDeltas(data)
		if err != nil || from >= numberIn(at) {
			return nil, d.damaged(bucket, cmp.Or(err, errors.New("a delta is from a later step")))
		}
		deltas, at = append(deltas, more...), number(from)
		text, isAtHand = d.texts.Peek(textKey{bucket, at})
		isAtHand = isAtHand || from == 0
	}
	for i := range deltas {
		var err error
		if text, err = jsondelta.Apply(text, deltas[len(deltas)-1-i]); err != nil {
			return nil, d.damaged(bucket, err)
		}
	}
	if len(deltas) > 0 {
		d.texts.Add(textKey{bucket, key}, text)
	}
	return text, nil
}

// unpacked returns the content of a value's frame.
func (d *disk) unpacked(bucket, key string) ([]byte, error) {
	packed, err := d.get(bucket, key)
	if err != nil {
		return nil, err
	}
	data, err := decompressor.DecodeAll(packed, nil)
	if err != nil || len(packed) == 0 {
		if packed, err = d.sound(bucket, key, packed); err != nil {
			return nil, err
		}
		data, err = decompressor.DecodeAll(packed, nil)
	}
	if string(data) == tombstone {
		return nil, fmt.Errorf("a value of the ledger's %s: %w", bucket, ranking.ErrGivenUp)
	}
	return data, err
}

// textOf returns a part of a step.
func (l *Ledger) textOf(p part, index uint64) ([]byte, error) {
	if h := l.view().heads[p]; h.step == index {
		return h.text, nil
	}
	return l.disk.text(historyBuckets[p], number(index))
}

func fetchPart[T any](l *Ledger, p part, index uint64) (*T, error) {
	text, err := l.textOf(p, index)
	return decode[T](l.disk, historyBuckets[p], text, err)
}

func fetch[T any](d *disk, bucket, key string) (*T, error) {
	text, err := d.text(bucket, key)
	return decode[T](d, bucket, text, err)
}

// decode takes the outcome of reading a text.
func decode[T any](d *disk, bucket string, text []byte, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	v := new(T)
	if err := fastjson.Unmarshal(text, v); err != nil {
		return nil, d.damaged(bucket, err)
	}
	return v, nil
}

// fetchIfKept is fetch for a value that only some steps have. It returns nil for the others.
func fetchIfKept[T any](d *disk, bucket string, index uint64) (*T, error) {
	if packed, err := d.get(bucket, number(index)); packed == nil {
		return nil, err
	}
	return fetch[T](d, bucket, number(index))
}
