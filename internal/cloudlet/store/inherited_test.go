package store

import (
	"path/filepath"
	"testing"
)

func TestALogKnowsHowMuchOfItMayBeTheStartOfAnother(t *testing.T) {
	witness, dir := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	runOn(t, dir, witness, named("a", "b")...)
	older := copyOf(t, dir)
	runOn(t, dir, witness, named("c")...)
	for _, c := range []struct {
		name, dir, witness string
		want               uint64
	}{
		{"the original", dir, witness, 0},
		{"an older copy without a witness", copyOf(t, older), filepath.Join(t.TempDir(), "witness"), 2},
		{"an older copy", older, witness, 2},
		{"an empty folder", t.TempDir(), witness, 0},
	} {
		runOn(t, c.dir, c.witness, named("new")...)
		s, err := Open(c.dir, WithWitness(c.witness, "p0"))
		must(t, err)
		if got := s.Inherited(); got != c.want {
			t.Errorf("%s has inherited %d reports", c.name, got)
		}
		must(t, s.Close())
	}
}
