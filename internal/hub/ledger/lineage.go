package ledger

import (
	"encoding/binary"
	"encoding/json"
	"time"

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

func nonceOf(packedFact []byte) (uint64, error) {
	var f struct {
		Nonce uint64 `json:"nonce"`
	}
	err := unpack(packedFact, &f)
	return f.Nonce, err
}

// fingerprint stands in for the nonce at a lone hub, which shares no command with another. The rest of an entry of calls goes with its time.
func (e effect) fingerprint() uint64 {
	parts := []any{e.fact, e.step}
	if e.calls != nil {
		parts = append(parts, e.calls.At)
	}
	sum := xxhash.New()
	_ = json.NewEncoder(sum).Encode(parts) // Writing the effect meets the same error.
	return sum.Sum64()
}

// Tip is how far a ledger has come, in a form that shows whether another has parted from it.
type Tip struct {
	// Epoch is the highest that has a ranking, and Stamp names its first one. They can be checked for ever.
	Epoch int64
	Stamp uint32
	// Facts counts all changes, lost ones too, and Digest is from their Lineage. They can be checked until they are sealed.
	Facts  uint64
	Digest uint32
}

// Tip returns the ledger's.
func (l *Ledger) Tip() Tip {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	t := Tip{Facts: m.facts + m.lostFacts, Digest: uint32(m.lineage(m.facts).Digest)}
	if m.latest != nil {
		t.Epoch, t.Stamp = m.latest.Epoch, m.stampOf(m.latest.Epoch)
	}
	return t
}

func (m *memory) stampOf(epoch int64) uint32 {
	if steps := m.revisions[epoch]; len(steps) > 0 {
		return uint32(m.published[steps[0]-1].At.UnixNano())
	}
	return 0
}

// AccountsFor reports whether the ledger has all that led to a Tip, or has announced that it may have lost that.
// No new incarnation could pass over an epoch that is still running, so a ranking of one is taken for a clock's mistake.
func (l *Ledger) AccountsFor(t Tip, running int64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	if m.isOfAnEndedOperation(t) {
		return true
	}
	hasRanking := t.Epoch >= running || m.stampOf(t.Epoch) == t.Stamp || m.leastRevision(t.Epoch) > 1
	// A ledger that knew itself for a copy ranks the lost epochs again, under other revisions.
	isFromBeforeADoubt := m.cluster.doubted > 0 && t.Epoch < m.headRules().Settings.EpochOf(time.UnixMilli(m.cluster.doubted))
	if isFromBeforeADoubt || t.Facts <= max(m.rebornAfter, m.lostFacts+m.sealed.Facts) {
		return hasRanking
	}
	own := m.lineage(t.Facts - m.lostFacts)
	return hasRanking && own.Facts+m.lostFacts == t.Facts && uint32(own.Digest) == t.Digest
}
