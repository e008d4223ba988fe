package ledger_test

import (
	"bytes"
	"io"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/rules"
)

func TestNoCopyIsMadeOfADamagedValue(t *testing.T) {
	for _, bucket := range []string{"steps", "rankings"} {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		lt.Commit(t, l, lt.Next(l, 10, "a"))
		lt.Commit(t, l, lt.Next(l, 11, "b"))
		l.Close()
		lt.FlipBit(t, dir, bucket)
		wantError(t, must(lt.Open(t, dir).Copy()).Write(io.Discard), "damaged in its "+bucket)
	}
}

// The earliest releases ended a copy with an empty record, in place of the checksum.
func TestACopyWithoutAChecksumIsRefusedOrReadRightWithAnyBitChanged(t *testing.T) {
	source := must(ledger.Open(t.TempDir(), &rules.Rules{Settings: rules.Default().Settings}))
	defer source.Close()
	lt.Commit(t, source, lt.Next(source, 10, "a"))
	lt.Commit(t, source, lt.Next(source, 11, "b"))
	whole, target := copyOf(t, source), lt.Open(t, t.TempDir())
	last := len(whole) - 38 // a gob of a length, a type, a field of 32 bytes and an end
	old := append(bytes.Clone(whole[:last]), 3, whole[last+1], whole[last+2], 0)
	if err := lt.Open(t, t.TempDir()).Load(bytes.NewReader(old)); err != nil {
		t.Fatal(err)
	}
	for at := range old {
		damaged := bytes.Clone(old)
		damaged[at] ^= 1 << (at % 8)
		if err := target.Load(bytes.NewReader(damaged)); err != nil && target.Reach().Facts == 0 {
			continue
		}
		if err := must(target.Copy()).Write(io.Discard); err != nil || summary(target) != summary(source) || !maps.Equal(history(target), history(source)) {
			t.Errorf("a change at byte %d of %d gave another ledger: %v", at, len(old), err)
		}
		target = lt.Open(t, t.TempDir())
	}
}

func TestADamagedNameIsNotTakenForAnAbsentValue(t *testing.T) {
	for _, name := range []string{"applied", "facts", "meta", "now"} {
		dir := t.TempDir()
		l := lt.Open(t, dir)
		l.Replicate(&ownLog{l: l})
		must(l.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"}))
		l.Close()
		path, flipped := filepath.Join(dir, "ledger.db"), []byte(name)
		flipped[len(name)-1] ^= 1
		must(0, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(name), flipped), 0o600))
		_, err := ledger.Open(dir, rules.Default())
		wantError(t, err, "damaged")
	}
}

// ownLog is the replicated log of one hub.
type ownLog struct {
	l     *ledger.Ledger
	index uint64
}

func (o *ownLog) Append(entry []byte, _ bool) error {
	o.index++
	return o.l.Apply(o.index, entry)
}
