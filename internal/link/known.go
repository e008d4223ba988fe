package link

import (
	"hash/crc32"
	"slices"

	"crest/internal/base/wire"
)

// Known is what a cloudlet would know of the hubs after a restart.
type Known struct {
	// Number is that of its Directory.
	Number int64
	// keys has a checksum of each key that it trusts.
	keys []uint32
	// Pinned has the only addresses that it dials, if it follows keys alone.
	Pinned []string
}

// Known returns what a cloudlet knows that has the Directory, and follows its addresses.
func (d Directory) Known() Known {
	k := Known{Number: d.Number}
	for _, key := range d.Keys {
		k.keys = append(k.keys, keySum(key))
	}
	return k
}

func keySum(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) }

// Trusts reports whether the cloudlet would take a link from the hub with that public key.
func (k Known) Trusts(key string) bool { return slices.Contains(k.keys, keySum(key)) }

// TrustsOnly reports whether it knows of no other hub.
func (k Known) TrustsOnly(key string) bool { return len(k.keys) == 1 && k.Trusts(key) }

func (k Known) encode() []byte {
	var w wire.Writer
	w.Int(k.Number)
	w.Len(len(k.keys))
	for _, sum := range k.keys {
		w.Fixed32(sum)
	}
	w.Len(len(k.Pinned))
	for _, address := range k.Pinned {
		w.Text(address)
	}
	return w
}

// DecodeKnown reads the content of a MemoKnown.
func DecodeKnown(data []byte) (k Known, _ error) {
	r := wire.NewReader(data)
	k.Number = r.Int()
	for range r.Len() {
		k.keys = append(k.keys, r.Fixed32())
	}
	for range r.Len() {
		k.Pinned = append(k.Pinned, r.Text())
	}
	return k, r.End()
}

// tellKnown says nothing until the hubs have changed, or to a hub of another dialect.
func (f *follower) tellKnown(c *Conn) {
	f.mu.Lock()
	known := f.kept.Known()
	f.mu.Unlock()
	if f.KeysOnly {
		known.Pinned = f.given
	}
	if known.Number != 0 && !c.Foreign() {
		_ = c.SendMemo(MemoKnown, known.encode()) // The next link says it again.
	}
}
