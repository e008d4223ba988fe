package outbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/base/durable"
)

// File is the outbox's name in a node's folder, and Twin has the same records, so that damage to either loses none.
// Each has a line of JSON for each record, which ends with its checksum. A record is synced in both before it is
// confirmed, so one that a crash has torn was never confirmed.
const (
	File = "decisions.jsonl"
	Twin = "decisions-twin.jsonl"
)

const sumFormat = `,"crc":"%08x"}`

var sumBytes = len(fmt.Sprintf(sumFormat, 0))

type files struct {
	dir  string
	last uint64
	// sound, unless nil, is what both files must hold before they take more.
	sound []byte
}

func lineOf(r record) []byte {
	text, _ := json.Marshal(r) // These types always encode.
	text = text[:len(text)-1]
	return fmt.Appendf(text, sumFormat+"\n", crc32.ChecksumIEEE(text))
}

func parse(line []byte) (r record, sound bool) {
	if json.Unmarshal(line, &r) != nil {
		return r, false
	}
	if ofAnEarlierRelease := r.N == 0 && !bytes.Contains(line, []byte(`"crc":`)); ofAnEarlierRelease {
		return r, true
	}
	text := line[:max(len(line)-sumBytes, 0)]
	return r, string(line[len(text):]) == fmt.Sprintf(sumFormat, crc32.ChecksumIEEE(text))
}

// isTorn reports whether a line is only the beginning of a record.
func isTorn(line []byte) bool {
	return errors.Is(json.NewDecoder(bytes.NewReader(line)).Decode(new(json.RawMessage)), io.ErrUnexpectedEOF)
}

// openFiles returns every record that either file has, in order.
func openFiles(dir string) (*files, []record, error) {
	var records []record
	var contents [][]byte
	numbered, damaged := map[uint64]record{}, false
	endsSoundly := map[uint64]bool{}
	for _, name := range []string{File, Twin} {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, fmt.Errorf("reading the decisions that were made here: %w", err)
		}
		var last uint64
		for _, line := range bytes.FieldsFunc(data, func(c rune) bool { return c == '\n' }) {
			switch r, sound := parse(line); {
			case sound && r.N == 0:
				records = append(records, r)
			case sound:
				numbered[r.N], last = r, r.N
			case !isTorn(line):
				damaged, last = true, 0
			}
		}
		contents, endsSoundly[last] = append(contents, data), last != 0
	}
	f := &files{dir: dir}
	for _, n := range slices.Sorted(maps.Keys(numbered)) {
		records, f.last = append(records, numbered[n]), n
	}
	hasGap, mayLackTheLast := f.last > uint64(len(numbered)), damaged && !endsSoundly[f.last]
	if hasGap || mayLackTheLast {
		records = append(records, record{Lost: time.Now()})
	}
	if hasGap || damaged || !bytes.Equal(contents[0], contents[1]) {
		f.renumber(records)
	}
	return f, records, nil
}

// renumber has the files written anew with the next record.
func (f *files) renumber(records []record) {
	f.sound, f.last = []byte{}, 0
	for _, r := range records {
		f.last++
		r.N = f.last
		f.sound = append(f.sound, lineOf(r)...)
	}
}

func (f *files) append(records []record) error {
	if err := f.mend(); err != nil {
		return err
	}
	text := []byte("\n") // It ends a torn line.
	for i, r := range records {
		r.N = f.last + uint64(i) + 1
		text = append(text, lineOf(r)...)
	}
	for _, name := range []string{File, Twin} {
		file, err := os.OpenFile(filepath.Join(f.dir, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(text)
		if err = errors.Join(err, file.Sync(), file.Close(), durable.Sync(f.dir)); err != nil {
			return err
		}
	}
	f.last += uint64(len(records))
	return nil
}

func (f *files) mend() error {
	if f.sound == nil {
		return nil
	}
	// The Twin is read last, so its numbers win if a crash comes between the two.
	for _, name := range []string{Twin, File} {
		if err := durable.WriteFile(filepath.Join(f.dir, name), f.sound); err != nil {
			return err
		}
	}
	f.sound = nil
	return nil
}
