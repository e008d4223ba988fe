package ports

import (
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestPortsAreFreeAndNotSharedBetweenInits(t *testing.T) {
	const inits, each = 3, 1000
	candidates := candidatePorts(each)
	var batches [inits][]string
	var calls sync.WaitGroup
	for i := range batches {
		calls.Go(func() { batches[i] = must(Free(each)) })
	}
	calls.Wait()
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(batches[:]...))))
	if len(all) != inits*each {
		t.Errorf("%d inits of %d got %d different ports", inits, each, len(all))
	}
	for _, address := range all {
		_, port, _ := net.SplitHostPort(address)
		if _, ok := slices.BinarySearch(candidates, must(strconv.Atoi(port))); !ok {
			t.Fatalf("%s is in the ephemeral range", address)
		}
	}
	taken := must(net.ListenPacket("udp4", batches[0][0]))
	defer taken.Close()
	if IsFree(batches[0][0]) {
		t.Error("a port in use counts as free")
	}
}

func TestProgramsWithOtherTemporaryFoldersShareNoPort(t *testing.T) {
	given := map[string]bool{}
	for range 100 { // From random starts, some two would overlap.
		t.Setenv("TMPDIR", t.TempDir())
		for _, address := range must(Free(20)) {
			if given[address] {
				t.Fatalf("%s was given twice", address)
			}
			given[address] = true
		}
	}
}

func TestPortsAreFoundWithoutTheCursorFile(t *testing.T) {
	defer func(was string) { cursorDir = was }(cursorDir)
	cursorDir = filepath.Join(t.TempDir(), "absent")
	if addresses, err := Free(3); err != nil || len(addresses) != 3 {
		t.Errorf("got %q, %v", addresses, err)
	}
}
