package index

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"crest/internal/base/durable"
)

// A run is blocks of pairs, then the last key of each block, and the count of pairs. Each of
// those ends in a CRC-32C, which starts from the run's seal and the place in the file.
const (
	pairBytes  = 16
	blockPairs = 127
	blockBytes = blockPairs*pairBytes + crc32.Size
	countBytes = 8 + crc32.Size
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.BigEndian
	blocks     = sync.Pool{New: func() any { return new([blockBytes]byte) }}
)

type pair struct{ key, value uint64 }

func (p pair) compare(q pair) int {
	return cmp.Or(cmp.Compare(p.key, q.key), cmp.Compare(p.value, q.value))
}

// span is the part of the log that a run covers, and its name.
type span struct {
	from int64
	to   Mark
}

const nameFormat = "%d-%d-%x"

func (s span) name() string { return fmt.Sprintf(nameFormat, s.from, s.to.Place, s.to.Seal) }

func parseSpan(name string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, nameFormat, &s.from, &s.to.Place, &s.to.Seal)
	return s, err == nil && s.to.Seal != 0
}

// compare puts the earliest first, and of those the longest.
func (s span) compare(other span) int {
	return cmp.Or(cmp.Compare(s.from, other.from), cmp.Compare(other.to.Place, s.to.Place))
}

func (s span) checksum(at int64, data []byte) uint32 {
	return crc32.Update(s.to.Seal+uint32(at), castagnoli, data)
}

type run struct {
	span
	file     *os.File
	count    int
	lastKeys []uint64
}

// writeRun takes count pairs from next, rising.
func writeRun(dir string, s span, count int, next func() (pair, error)) (*run, error) {
	err := durable.Replace(filepath.Join(dir, s.name()), func(file io.Writer) error {
		out, at := bufio.NewWriterSize(file, 64<<10), int64(0)
		put := func(data []byte) {
			n, _ := out.Write(order.AppendUint32(data, s.checksum(at, data))) // Flush gives the error.
			at += int64(n)
		}
		var lastKeys []byte
		block := make([]byte, 0, blockBytes)
		for i := 1; i <= count; i++ {
			p, err := next()
			if err != nil {
				return err
			}
			if block = order.AppendUint64(order.AppendUint64(block, p.key), p.value); i%blockPairs == 0 || i == count {
				put(block)
				block, lastKeys = block[:0], order.AppendUint64(lastKeys, p.key)
			}
		}
		put(lastKeys)
		put(order.AppendUint64(nil, uint64(count)))
		return out.Flush()
	})
	if err != nil {
		return nil, err
	}
	return openRun(dir, s)
}

func openRun(dir string, s span) (*run, error) {
	file, err := os.Open(filepath.Join(dir, s.name()))
	if err != nil {
		return nil, err
	}
	r := &run{span: s, file: file}
	if err := r.readEnd(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *run) readEnd() error {
	countAt, err := r.file.Seek(-countBytes, io.SeekEnd)
	if err != nil {
		return err
	}
	data, err := r.read(make([]byte, countBytes), countAt)
	if err != nil {
		return err
	}
	r.count = int(min(order.Uint64(data), uint64(countAt)))
	r.lastKeys = make([]uint64, (r.count+blockPairs-1)/blockPairs)
	size := 8*len(r.lastKeys) + crc32.Size
	if data, err = r.read(make([]byte, size), countAt-int64(size)); err == nil {
		_, err = binary.Decode(data, order, r.lastKeys)
	}
	return err
}

// read fills buffer, and returns it without its checksum.
func (r *run) read(buffer []byte, at int64) ([]byte, error) {
	data := buffer[:len(buffer)-crc32.Size]
	if _, err := r.file.ReadAt(buffer, at); err != nil || r.checksum(at, data) != order.Uint32(buffer[len(data):]) {
		return nil, errors.Join(ErrDamaged, err)
	}
	return data, nil
}

func (r *run) block(buffer *[blockBytes]byte, i int) ([]byte, error) {
	return r.read(buffer[:min(r.count-i*blockPairs, blockPairs)*pairBytes+crc32.Size], int64(i)*blockBytes)
}

func (r *run) pairs(block int) ([]pair, error) {
	buffer := blocks.Get().(*[blockBytes]byte)
	defer blocks.Put(buffer)
	data, err := r.block(buffer, block)
	pairs := make([]pair, len(data)/pairBytes)
	for i := range pairs {
		pairs[i] = pair{order.Uint64(data[i*pairBytes:]), order.Uint64(data[i*pairBytes+8:])}
	}
	return pairs, err
}

// find appends a key's values.
func (r *run) find(key uint64, values []uint64) ([]uint64, error) {
	buffer := blocks.Get().(*[blockBytes]byte)
	defer blocks.Put(buffer)
	first, _ := slices.BinarySearch(r.lastKeys, key)
	for i := first; i < len(r.lastKeys) && (i == first || r.lastKeys[i-1] == key); i++ {
		data, err := r.block(buffer, i)
		if err != nil {
			return nil, err
		}
		below := sort.Search(len(data)/pairBytes, func(j int) bool { return order.Uint64(data[j*pairBytes:]) >= key })
		for data = data[below*pairBytes:]; len(data) > 0 && order.Uint64(data) == key; data = data[pairBytes:] {
			values = append(values, order.Uint64(data[8:]))
		}
	}
	return values, nil
}
