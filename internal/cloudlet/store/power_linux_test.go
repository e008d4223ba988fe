package store

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func run(t *testing.T, name string, args ...string) {
	t.Helper()
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
}

func mountImage(t *testing.T, image string) string {
	dir := t.TempDir()
	run(t, "mount", "-o", "loop", image, dir)
	t.Cleanup(func() { run(t, "umount", dir) })
	return dir
}

// The file behind a mounted volume holds only what the file system has written
// out, so a copy of it is the disk as a power cut would leave it.
func TestPowerCutLosesNothingAcknowledged(t *testing.T) {
	if os.Getenv("CREST_TEST_POWER_CUT") == "" {
		t.Skip("mounts disk images; set CREST_TEST_POWER_CUT=1 and run as root")
	}
	image := filepath.Join(t.TempDir(), "disk")
	run(t, "mkfs.ext4", "-q", image, "64M")
	volume := mountImage(t, image)
	s := openStore(t, filepath.Join(volume, "new", "store"))
	must(t, s.SetClock(time.Now(), time.Now(), 0))
	for seq := range 100 {
		_, _, err := s.Save(t.Context(), typical(), [][]byte{fmt.Append(nil, "photo ", seq+1)})
		must(t, err)
	}
	end := time.Now().Add(50 * time.Millisecond)
	_, err := s.CutAt(t.Context(), end)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(volume, "unsynced"), []byte("lost"), 0o600))
	run(t, "cp", image, image+".cut")

	volume = mountImage(t, image+".cut")
	if data, _ := os.ReadFile(filepath.Join(volume, "unsynced")); len(data) > 0 {
		t.Fatal("an unsynced write survived, so this was no power cut")
	}
	s = openStore(t, filepath.Join(volume, "new", "store"))
	for seq := range uint64(100) {
		if photo, err := s.Photo(seq+1, 0); string(photo) != fmt.Sprint("photo ", seq+1) {
			t.Fatalf("report %d: photo %q, %v", seq+1, photo, err)
		}
	}
	saveText(t, s, "after", 101)
	if cut, err := s.CutAt(t.Context(), end); cut != 100 || err != nil {
		t.Errorf("cut = %d, %v", cut, err)
	}
	t.Run("unnoticed, if it also damages the newest root", powerCutDamagesNewestRoot)
}

func powerCutDamagesNewestRoot(t *testing.T) {
	for _, together := range []int{1, 20, 300} {
		image := filepath.Join(t.TempDir(), "disk")
		run(t, "mkfs.ext4", "-q", image, "64M")
		volume := mountImage(t, image)
		dir, witness := filepath.Join(volume, "store"), WithWitness(filepath.Join(volume, "witness"), "p0")
		s, err := Open(dir, witness)
		must(t, err)
		fill(t, s, 10)
		fill(t, s, together)
		run(t, "cp", image, image+".cut")
		must(t, s.Close())
		run(t, "umount", volume)
		run(t, "mount", "-o", "loop", image+".cut", volume)
		overwrite(t, s, func(image []byte) { clear(newestRoot(image)) })
		s, err = Open(dir, witness)
		must(t, err)
		all, _ := scanAll(s)
		if _, lacking := s.Identity(); lacking != (len(all) < 10+together) {
			t.Errorf("%d of %d reports are left, lacking=%t", len(all), 10+together, lacking)
		}
		must(t, s.Close())
	}
}
