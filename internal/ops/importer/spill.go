package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"

	"crest/internal/model/reportfile"
)

// heldRows is how many rows wait in memory to be sorted. The others wait in a temporary file.
const heldRows = 10_000

// spill keeps the rows of items in a file that has no name, and so vanishes however the process ends.
type spill struct {
	file *os.File
	size int64
}

// span is where a spill has an item's rows. It is zero for one that has them itself.
type span struct {
	offset int64
	length int
}

func (it *item) forms() []*item { return append([]*item{it}, it.formers...) }

func (s *spill) put(it *item) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "crest-rows-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	var rows []*reportfile.Row
	for _, form := range it.forms() {
		rows = append(rows, form.Row)
	}
	data, errTime := json.Marshal(rows)
	if errTime != nil {
		return err // A row with a year of five digits stays in memory.
	}
	if err == nil {
		_, err = s.file.Write(data)
	}
	if err != nil {
		return fmt.Errorf("sort the rows in a temporary file: %w", err)
	}
	it.spilt, s.size = span{s.size, len(data)}, s.size+int64(len(data))
	for _, form := range it.forms() {
		form.Row = nil
	}
	return nil
}

func (s *spill) get(it *item) error {
	if it.spilt.length == 0 {
		return nil
	}
	var rows []*reportfile.Row
	data := make([]byte, it.spilt.length)
	_, err := s.file.ReadAt(data, it.spilt.offset)
	if err = cmp.Or(err, json.Unmarshal(data, &rows)); err != nil {
		return fmt.Errorf("read the sorted rows from a temporary file: %w", err)
	}
	for i, form := range it.forms() {
		form.Row = rows[i]
	}
	return nil
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed any more.
	}
}
