package ledger

import (
	"encoding/json"

	"crest/internal/base/sealed"
)

// ApplyJSON applies a command as a replicated log would deliver it.
func (l *Ledger) ApplyJSON(data []byte) error {
	var c command
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	_, err := l.submit(c)
	return err
}

// SealInto keeps the volumes in another folder.
func (l *Ledger) SealInto(folder sealed.Folder) { l.disk.shelf.folder = folder }

// PhotoMemory returns all that the facts of photos have left in memory.
func (l *Ledger) PhotoMemory() any { return []any{l.mem.photos, l.mem.hiddenShots} }
