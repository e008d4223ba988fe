//go:build linux

package host

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// oneProcess stands in for the changed runtime, where a test has one goroutine.
type oneProcess struct {
	Runtime
	Group
}

func (r oneProcess) NewGroup(*Process, *int64) Group { return r }
func (oneProcess) Join()                             {}

func newMachine(seed uint64) *Machine {
	return New(Options{Seed: seed, Runtime: oneProcess{}}).Machine("m")
}

func contentOf(n *inode) []byte {
	content := make([]byte, n.size)
	n.readAt(content, 0)
	return content
}

func resized(content []byte, size int) []byte {
	return append(slices.Clone(content), make([]byte, max(0, size-len(content)))...)[:size]
}

// The model is two byte slices: what processes see, and what was last synced.
func TestAfterAPowerCutEachSectorIsAsItWasSyncedOrLastWritten(t *testing.T) {
	var lost, kept bool
	rapid.Check(t, func(t *rapid.T) {
		m := newMachine(rapid.Uint64().Draw(t, "seed"))
		m.syncTime = 1
		f := &file{inode: m.world.newFile(""), machine: m, flags: unix.O_RDWR}
		view := &mapping{file: f.inode, offset: pageBytes, memory: make([]byte, 2*pageBytes)}
		f.mappings = append(f.mappings, view)
		var seen, synced []byte
		sizes := rapid.IntRange(0, 3*pageBytes)
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				at, data := sizes.Draw(t, "at"), bytes.Repeat([]byte{rapid.ByteMin(1).Draw(t, "byte")}, 1+sizes.Draw(t, "size"))
				f.put(data, int64(at))
				seen = resized(seen, max(len(seen), at+len(data)))
				copy(seen[at:], data)
			},
			"truncate": func(t *rapid.T) {
				seen = resized(seen, sizes.Draw(t, "size"))
				m.truncate(f.inode, int64(len(seen)))
			},
			"sync": func(*rapid.T) {
				m.sync(f.inode)
				synced = slices.Clone(seen)
			},
			"cut": func(t *rapid.T) {
				m.CutPower()
				got := contentOf(f.inode)
				if len(got) != len(seen) && len(got) != len(synced) {
					t.Fatalf("it has %d bytes, after %d and %d", len(got), len(synced), len(seen))
				}
				before, after := resized(synced, len(got)), resized(seen, len(got))
				for at := 0; at < len(got); at += sectorBytes {
					end := min(at+sectorBytes, len(got))
					isOld, isNew := bytes.Equal(got[at:end], before[at:end]), bytes.Equal(got[at:end], after[at:end])
					if lost, kept = lost || !isNew, kept || !isOld; !isOld && !isNew {
						t.Fatalf("the sector at %d is neither", at)
					}
				}
				seen, synced = got, slices.Clone(got)
			},
			"": func(t *rapid.T) {
				if !bytes.Equal(contentOf(f.inode), seen) || !bytes.Equal(view.memory, resized(seen, 3*pageBytes)[pageBytes:]) {
					t.Fatal("the file or its mapping differs from what was written")
				}
			},
		})
	})
	if !lost || !kept {
		t.Error("want power cuts that lose writes, and ones that keep some")
	}
}

func TestAPowerCutUndoesTheLastChangesToAFolderUnlessItWasSynced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := map[string]bool{}
		for seed := range uint64(50) {
			m := newMachine(seed)
			folder := m.world.newInode(folderMode)
			for _, name := range []string{"a", "b", "c"} {
				if m.setEntries(nil, entry{folder, name, m.world.newFile("")}); name == "a" {
					m.sync(folder)
				}
			}
			m.CutPower()
			names := ""
			for _, name := range slices.Sorted(maps.Keys(folder.entries)) {
				names += name
			}
			outcomes[names] = true
		}
		if got := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(got, []string{"a", "ab", "abc"}) {
			t.Errorf("the folder was left with %v", got)
		}
	})
}

func TestAFullDiskTakesOnlyWhatHasItsPlace(t *testing.T) {
	m := newMachine(1)
	f := &file{inode: m.world.newFile("one page"), machine: m, flags: unix.O_RDWR}
	mend := m.FillDisk()
	if n, err := f.put(make([]byte, 2*pageBytes), 10); n != pageBytes-10 || err != 0 {
		t.Errorf("a long write took %d bytes, with %v", n, err)
	}
	if _, err := f.put([]byte("more"), pageBytes); err != unix.ENOSPC {
		t.Errorf("the next write ended with %v", err)
	}
	mend()
	if _, err := f.put([]byte("more"), pageBytes); err != 0 {
		t.Errorf("a write to the mended disk ended with %v", err)
	}
}
