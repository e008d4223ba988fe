package store

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/durable"
)

func TestAnArchiveIsReadBackFromItsDisk(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	bytesFromDisk := func(do func() error) int {
		var before, after unix.Rusage
		must(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
		must(t, do())
		must(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
		return 512 * int(after.Inblock-before.Inblock)
	}
	dir, photo := t.TempDir(), make([]byte, 1<<20)
	rand.Read(photo)
	path := filepath.Join(dir, photoDir, "photo")
	must(t, durable.MakeDir(filepath.Dir(path)))
	must(t, durable.WriteFile(path, photo))
	file, err := os.Open(path)
	must(t, err)
	defer file.Close()
	must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	// This also leaves the original in memory.
	if bytesFromDisk(func() error { _, err := os.ReadFile(path); return err }) < len(photo) {
		t.Skip("this file system has no disk, or counts no reads")
	}
	if n := bytesFromDisk(func() error { _, _, err := ArchivePhotos(dir, t.TempDir(), time.Now().Add(time.Hour)); return err }); n < len(photo) {
		t.Errorf("only %d bytes came from the disk", n)
	}
}
