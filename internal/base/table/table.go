// Package table reads CSV, JSON, GeoJSON and xlsx as people and programs save
// them, and finds the columns that a caller wants by their usual names.
//
// The format is told from the bytes. A bad row comes back with its place and
// reason, and costs no other row. Only a workbook is held in memory.
package table

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"runtime"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// A file's format is told from its first headBytes, and its layout from its first sampleRows rows.
	sampleRows = 100
	headBytes  = 1 << 20
	// maxRowBytes limits one row, and so the memory that reading takes.
	maxRowBytes = 4 << 20

	formats = "save it as CSV, JSON, GeoJSON or xlsx"
)

// ErrEmpty is the error for a file that holds nothing.
var ErrEmpty = errors.New("the file is empty: it needs a header and a row, or a JSON object")

var (
	errNotText = errors.New(`this is not UTF-8 text: save the file as "CSV UTF-8", or convert it with iconv`)
	errTooLong = fmt.Errorf("the row is longer than %d MiB: shorten it", maxRowBytes>>20)
)

// Cell is a field's value in one row. It is empty if the row has none.
type Cell struct {
	Text string
	// List holds the items of a JSON array, in place of Text.
	List []string
	// Column is the name that the value stood under. The second of one name ends in " #2", and the third column is "#3" if it has none.
	Column string
	// OfShape means that the value was worked out from a GeoJSON geometry.
	OfShape bool
	// Mark is for a caller that replaces Text, to keep what the file has.
	Mark string
	// Err says why the cell's value is not known, as that of a formula may not be.
	Err error
	// Rivals are the row's other filled cells that could stand for the field, best first.
	Rivals []Cell

	column *column
	// way and rank say how well the column's name fits the field.
	way, rank int
}

// Filled reports whether the cell holds a value.
func (c Cell) Filled() bool { return len(c.List) > 0 || !Missing(c.Text) }

// Words returns those of the column's name, as a Field's Like sees them, with any remark.
func (c Cell) Words() string {
	if c.column == nil {
		return ""
	}
	return c.column.words
}

// Ties reports whether two cells' names fit their field equally well.
func (c Cell) Ties(other Cell) bool { return c.way == other.way && c.rank == other.rank }

// use has the Layout list the cell's column under a field.
func (c Cell) use(field int) {
	if c.column != nil && c.column.usedAs.Load()&(1<<field) == 0 {
		c.column.usedAs.Or(1 << field)
	}
}

// At is where a row starts: a line, an item of a list or a row of a sheet.
type At struct {
	Unit string
	// N counts from 1.
	N int
}

func (a At) String() string { return fmt.Sprint(a.Unit, " ", a.N) }

// Row is one record of a file.
type Row struct {
	At At
	// Sheet is empty unless several sheets give rows.
	Sheet string
	// Cells has one cell for each field of the Schema, in order. Under Schema.Whole, only a file in the caller's own format has them.
	Cells []Cell
	// All holds the cells of every column, under Schema.Whole.
	All []Cell
	// Object is the row as it is written, if it is JSON.
	Object string
	// Err says why the row cannot be read. Cells is then nil.
	Err error
}

// record is a row as its format found it: a JSON object, or values under a header.
type record struct {
	at     At
	sheet  string
	object string
	header []*column
	values []string
	// unknown says, by position, why some values could not be worked out.
	unknown map[int]error
	err     error
	// parent, unless nil, is the submission that this is a member of. lists are the members that are no rows of their own.
	parent *record
	lists  []Cell
}

// source is a file in one format.
type source interface {
	// sample returns some of the first records, and leaves them to be read again.
	sample() []record
	// each yields every record, and returns what ended the file early.
	each(yield func(record) bool) error
}

// Reader reads the rows of one file.
type Reader struct {
	source  source
	matcher *matcher
	layout  Layout
	err     error
}

// otherFormats are known by their first bytes, and are not read.
var otherFormats = []struct{ start, name string }{
	{"\xd0\xcf\x11\xe0", "an xls workbook, or one with a password"},
	{"\x1f\x8b", "compressed with gzip"},
	{"%PDF", "a PDF"},
	{`{\rtf`, "rich text"},
	{"SQLite format", "a database"},
	{"<", "XML or a web page"},
}

// InUTF8 drops a byte-order mark, and converts the UTF-16 that it may announce.
func InUTF8(file io.Reader) io.Reader {
	return transform.NewReader(file, unicode.BOMOverride(transform.Nop))
}

// NewReader reads the start of a file, and finds the schema's fields in it.
func NewReader(file io.Reader, schema Schema) (*Reader, error) {
	in := bufio.NewReaderSize(InUTF8(file), headBytes)
	head, err := in.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	start := bytes.TrimLeftFunc(head, isPadding)
	for _, other := range otherFormats {
		if bytes.HasPrefix(start, []byte(other.start)) {
			return nil, fmt.Errorf("the file is %s: %s", other.name, formats)
		}
	}
	r := &Reader{matcher: newMatcher(schema)}
	switch {
	case len(start) == 0 && err != nil:
		return nil, ErrEmpty
	case bytes.HasPrefix(head, []byte("PK\x03\x04")):
		r.source, err = newWorkbook(in, r.matcher, &r.layout)
	case looksLikeJSON(head):
		r.source, err = newJSON(in, r.matcher, &r.layout)
	default:
		r.source, err = newDelimited(newLines(in), r.matcher, &r.layout)
	}
	if err == nil {
		err = r.settle()
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// settle learns the names in the first rows, and refuses a file that lacks one.
func (r *Reader) settle() error {
	m := r.matcher
	d, bad := newDecoder(m), error(nil)
	for _, rec := range r.source.sample() {
		if _, err := d.members(rec); bad == nil && err != nil {
			bad = fmt.Errorf("%v: %w", rec.at, err)
		}
	}
	if err := m.overflow(); err != nil {
		return err
	}
	if len(m.columns) == 0 && bad != nil {
		return bad
	}
	if r.layout.Own = r.layout.JSON && m.schema.IsOwn != nil && m.schema.IsOwn(m.names()); r.layout.Own {
		m.useOwnNames()
	}
	return m.check()
}

// Rows yields the rows that hold data, bad ones included. A row's Cells last
// until the next row. Check Err afterwards.
func (r *Reader) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		d := newDecoder(r.matcher)
		r.err = r.source.each(func(rec record) bool { return yield(d.row(rec)) && r.matcher.overflow() == nil })
	}
}

// Convert is Rows with each row put through convert, on all cores. The results keep their order.
func Convert[T any](r *Reader, convert func(Row) T) iter.Seq[T] {
	const batchRows, batchBytes = 512, 256 << 10
	return func(yield func(T) bool) {
		var pending []chan []T
		var batch []record
		size, wanted := 0, true
		flush := func(ahead int) {
			records, done := batch, make(chan []T, 1)
			batch, size, pending = make([]record, 0, len(batch)), 0, append(pending, done)
			go func() {
				d, results := newDecoder(r.matcher), make([]T, len(records))
				for i, rec := range records {
					results[i] = convert(d.row(rec))
				}
				done <- results
			}()
			for ; len(pending) > ahead; pending = pending[1:] {
				for _, result := range <-pending[0] {
					wanted = wanted && yield(result)
				}
			}
		}
		r.err = r.source.each(func(rec record) bool {
			size += len(rec.object)
			for _, value := range rec.values {
				size += len(value)
			}
			if batch = append(batch, rec); len(batch) == batchRows || size >= batchBytes {
				flush(2 * runtime.GOMAXPROCS(0))
			}
			return wanted && r.matcher.overflow() == nil
		})
		flush(0)
	}
}

// Rereads reports whether the rows are in memory, and so can be read more than once.
func (r *Reader) Rereads() bool {
	_, held := r.source.(*workbook)
	return held
}

// Err returns the failure that ended the rows early, if there was one.
func (r *Reader) Err() error { return cmp.Or(r.matcher.overflow(), r.err) }

func isText(s string) bool { return utf8.ValidString(s) && strings.IndexByte(s, 0) < 0 }
