package outbox

import (
	"crest/internal/model/homeward"
)

// KeepOnly is Box.KeepOnly for an outbox that is not open.
func KeepOnly(dir string, wanted homeward.Sieve) error {
	b, err := Open(dir)
	if err != nil {
		return err
	}
	return b.KeepOnly(wanted)
}

// KeepOnly rewrites the files with just what is wanted of the items that are waiting.
func (b *Box) KeepOnly(wanted homeward.Sieve) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.files.last == 0 && len(b.known) == 0 {
		return nil
	}
	var waiting []homeward.Item
	var records []record
	for _, it := range b.waiting {
		if left, isWanted := wanted(it); isWanted {
			waiting, records = append(waiting, left), append(records, record{Put: &left})
		}
	}
	b.waiting = waiting
	b.files.renumber(records)
	return b.files.mend()
}
