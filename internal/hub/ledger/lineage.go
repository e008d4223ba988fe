package ledger

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Lineage names the commands behind a ledger's first facts. Two ledgers that differ in it have parted.
type Lineage struct {
	Facts  uint64 `json:"facts"`
	Digest uint64 `json:"digest"`
}

// Lineage returns that of the first facts, or of all if there are fewer.
func (l *Ledger) Lineage(facts uint64) Lineage {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.lineage(facts)
}

func (m *memory) lineage(facts uint64) Lineage {
	if facts = min(facts, uint64(len(m.digests))); facts == 0 {
		return Lineage{}
	}
	return Lineage{facts, m.digests[facts-1]}
}

// followedBy returns the digest after a fact with that nonce.
func (l Lineage) followedBy(nonce uint64) uint64 {
	if nonce == 0 {
		return l.Digest
	}
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, l.Digest^nonce))
}
