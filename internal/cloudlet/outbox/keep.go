package outbox

import (
	"slices"

	"crest/internal/model/homeward"
)

// KeepOnly is Box.KeepOnly for an outbox that is not open.
func KeepOnly(dir string, wanted func(homeward.Item) bool) error {
	b, err := Open(dir)
	if err != nil {
		return err
	}
	return b.KeepOnly(wanted)
}

// KeepOnly rewrites the files with just the items that are waiting and wanted.
func (b *Box) KeepOnly(wanted func(homeward.Item) bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.files.last == 0 && len(b.known) == 0 {
		return nil
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(it homeward.Item) bool { return !wanted(it) })
	var records []record
	for _, it := range b.waiting {
		records = append(records, record{Put: &it})
	}
	b.files.renumber(records)
	return b.files.mend()
}
