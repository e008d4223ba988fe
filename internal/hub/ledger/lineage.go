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

// Lineage returns that of the first facts, or of all if there are fewer. It is of fewer too
// if the last of them lies in a volume that the hub lacks.
func (l *Ledger) Lineage(facts uint64) Lineage {
	if m := l.view(); facts >= m.sealed.Facts {
		return m.lineage(facts)
	}
	return l.disk.shelf.lineage(facts)
}

func (m *memory) lineage(facts uint64) Lineage {
	live := min(facts-m.sealed.Facts, uint64(len(m.digests)))
	if live == 0 {
		return m.sealed
	}
	return Lineage{m.sealed.Facts + live, m.digests[live-1]}
}

// Contradicts reports whether the ledger surely has other commands behind as many facts.
func (l *Ledger) Contradicts(theirs Lineage) bool {
	own := l.Lineage(theirs.Facts)
	return own.Facts == theirs.Facts && own.Digest != theirs.Digest
}

// followedBy returns the digest after a fact with that nonce.
func (l Lineage) followedBy(nonce uint64) uint64 {
	if nonce == 0 {
		return l.Digest
	}
	return xxhash.Sum64(binary.BigEndian.AppendUint64(nil, l.Digest^nonce))
}

// Tip names the first ranking of an epoch. Two ledgers that have both ranked it differ in the stamp if they had parted.
type Tip struct {
	Epoch int64
	Stamp uint32
}

// Tip returns that of the highest epoch, or zero.
func (l *Ledger) Tip() Tip {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.mem.latest == nil {
		return Tip{}
	}
	return l.mem.tipOf(l.mem.latest.Epoch)
}

func (m *memory) tipOf(epoch int64) Tip {
	steps := m.revisions[epoch]
	if len(steps) == 0 {
		return Tip{}
	}
	return Tip{epoch, uint32(m.published[steps[0]-1].At.UnixNano())}
}

// AccountsFor reports whether the ledger has that ranking, or knows that it may have lost those of its epoch.
func (l *Ledger) AccountsFor(t Tip) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.tipOf(t.Epoch) == t || l.mem.leastRevision(t.Epoch) > 1
}
