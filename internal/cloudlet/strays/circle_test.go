package strays

import (
	"testing"
)

// Only c, which comes last and is replaced at once, ties b to d.
func TestOneVersionCountsIfALateOneJoinsTwoCarriedLogs(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 3)
	f.send(f.sites[0], version("d", "c"))
	f.send(f.sites[1], version("a", "first"))
	f.carry(f.sites[0], f.sites[2])
	f.send(f.sites[1], version("b", "first"))
	f.carry(f.sites[1], f.sites[2])
	f.send(f.sites[2], version("c", "b"))
	f.finish()
	if counted := f.counted(); len(counted) != 1 {
		t.Errorf("%v count", counted)
	}
}
