package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
)

// heldRows is how many rows wait in memory to be sorted. The others wait in a temporary file.
const heldRows = 10_000

// spill keeps the rows of items in a file that has no name, and so vanishes however the process ends.
type spill struct {
	file *os.File
	size int64
}

// span is where a spill has an item's row. It is zero for one that has it itself.
type span struct {
	offset int64
	length int
}

func (s *spill) put(it *item) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "crest-rows-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	data, errTime := json.Marshal(it.Row)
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
	it.Row = nil
	return nil
}

func (s *spill) get(it *item) error {
	if it.spilt.length == 0 {
		return nil
	}
	data := make([]byte, it.spilt.length)
	_, err := s.file.ReadAt(data, it.spilt.offset)
	if err = cmp.Or(err, json.Unmarshal(data, &it.Row)); err != nil {
		return fmt.Errorf("read the sorted rows from a temporary file: %w", err)
	}
	return nil
}

func (s *spill) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed any more.
	}
}
