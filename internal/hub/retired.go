package hub

import (
	"encoding/binary"

	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
)

// tellRetired tells a retired cloudlet, whose link lasts for another epoch, so that an import there fails.
// A new link is told again.
func (l *links) tellRetired(m ledger.Member) {
	asker, linked := l.askers.Load(m.ID)
	if linked && m.Retired != nil {
		asker.(*dispatch.Asker).Pose(dispatch.Retired, binary.AppendVarint(nil, m.LastTerm().Until), func([]byte, error) {})
	}
}
