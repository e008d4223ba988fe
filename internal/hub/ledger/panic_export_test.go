package ledger

import "crest/internal/step"

// DropCatalog takes the catalog out of a packed command.
func DropCatalog(packed []byte) []byte {
	var c command
	if unpack(packed, &c) == nil && c.Publish != nil {
		c.Publish.State.Catalog, c.Publish.Snapshot = nil, &step.Snapshot{}
		packed, _ = pack(c)
	}
	return packed
}
