package streets

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sort"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
)

// A book is its magic, and then records in rising order. A record is big-endian:
// house 8 bytes, town 4, direction 2, sort 2, latitude 4 and longitude 4.
const (
	magic       = "crest address book 1\n\x00\x00\x00"
	recordBytes = 24
)

// record is one address. Its parts are hashes, and zero where it has none.
type record struct {
	// house is of the number and the street's bare name. Each town and each street's name has a record too, with its own key here.
	// A postcode counts as a second town.
	house           uint64
	town            uint32
	direction, sort uint16
	at              geo.Point
}

func hash(text string) uint64 {
	if text == "" {
		return 0
	}
	return xxhash.Sum64String(text) | 1
}

// somePostcode counts as a town of any book that has postcodes.
const somePostcode = "#postcode"

func townKey(town string) uint64          { return uint64(uint32(hash(town))) << 1 }
func streetKey(name string) uint64        { return hash("#street " + name) }
func houseKey(number, name string) uint64 { return hash(number + " " + name) }

func (b *book) has(town string) bool       { return town != "" && len(b.find(townKey(town))) > 0 }
func (b *book) hasStreet(name string) bool { return len(b.find(streetKey(name))) > 0 }

func (r record) compare(o record) int {
	return cmp.Or(cmp.Compare(r.house, o.house), cmp.Compare(r.town, o.town), cmp.Compare(r.direction, o.direction), cmp.Compare(r.sort, o.sort),
		cmp.Compare(r.at.Lat, o.at.Lat), cmp.Compare(r.at.Lon, o.at.Lon))
}

func (r record) appendTo(b []byte) []byte {
	order := binary.BigEndian
	b = order.AppendUint32(order.AppendUint64(b, r.house), r.town)
	b = order.AppendUint16(order.AppendUint16(b, r.direction), r.sort)
	return order.AppendUint32(order.AppendUint32(b, uint32(r.at.Lat)), uint32(r.at.Lon))
}

var errNoBook = errors.New("it is not a whole address book: make it again with crest addresses")

// book is an open one. Its err is the first failure to read it.
type book struct {
	file    *os.File
	records int
	err     error
}

func open(path string) (*book, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	head := make([]byte, len(magic))
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size >= int64(len(magic)) {
		_, err = file.ReadAt(head, 0)
	}
	if err != nil || string(head) != magic || (size-int64(len(magic)))%recordBytes != 0 {
		return nil, errors.Join(cmp.Or(err, errNoBook), file.Close())
	}
	return &book{file: file, records: (int(size) - len(magic)) / recordBytes}, nil
}

func (b *book) record(i int) record {
	var raw [recordBytes]byte
	_, err := b.file.ReadAt(raw[:], int64(len(magic)+i*recordBytes))
	b.err = cmp.Or(b.err, err)
	order := binary.BigEndian
	return record{order.Uint64(raw[:]), order.Uint32(raw[8:]), order.Uint16(raw[12:]), order.Uint16(raw[14:]),
		geo.Point{Lat: int32(order.Uint32(raw[16:])), Lon: int32(order.Uint32(raw[20:]))}}
}

// find returns the records of a house.
func (b *book) find(house uint64) (found []record) {
	for i := sort.Search(b.records, func(i int) bool { return b.record(i).house >= house }); i < b.records; i++ {
		r := b.record(i)
		if r.house != house {
			break
		}
		found = append(found, r)
	}
	return found
}
