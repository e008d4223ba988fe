package outbox

import (
	"slices"

	"crest/internal/model/homeward"
)

// KeepOnly rewrites the outbox in a folder, while it is not open. It keeps just the items that are waiting and wanted.
func KeepOnly(dir string, wanted func(homeward.Item) bool) error {
	b, err := Open(dir)
	if err != nil || b.files.last == 0 && len(b.known) == 0 {
		return err
	}
	var records []record
	for _, it := range slices.DeleteFunc(b.waiting, func(it homeward.Item) bool { return !wanted(it) }) {
		records = append(records, record{Put: &it})
	}
	b.files.renumber(records)
	return b.files.mend()
}
