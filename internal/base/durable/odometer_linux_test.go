package durable_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/base/durable"
	"crest/internal/base/durable/durabletest"
	_ "crest/internal/base/seeded"
)

// The model is a version that rises with each write. A file is sound exactly if it holds the last that was shown.
func TestAnOdometerVouchesForTheLastWriteAndNoOther(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		must := func(err error) {
			if err != nil {
				rt.Fatal(err)
			}
		}
		type content struct {
			Seal    durable.Seal
			Version int
		}
		dir := t.TempDir()
		file, shown, written := filepath.Join(dir, "witness"), 0, 0
		must(os.WriteFile(file, []byte("{}"), 0o600))
		start := func() (o *durable.Odometer, held content) {
			data, err := os.ReadFile(file)
			must(errors.Join(err, json.Unmarshal(data, &held)))
			o, err = durable.OpenOdometer(file)
			must(err)
			return o, held
		}
		write := func(crashes bool) {
			o, held := start()
			written++
			next := content{o.Next(held.Seal, 1), written}
			data, _ := json.Marshal(next)
			must(os.WriteFile(file, data, 0o600))
			if crashes {
				o, _ = start()
				if !o.Vouches(next.Seal) {
					rt.Fatal("a crash raises a false alarm")
				}
			}
			o.Show(next.Seal)
			shown = written
		}
		write(false)
		backups := []func(){durabletest.Backup(t, dir)}
		rt.Repeat(map[string]func(*rapid.T){
			"write": func(rt *rapid.T) { write(rapid.Bool().Draw(rt, "crashes")) },
			"back up": func(rt *rapid.T) {
				backups = append(backups, durabletest.Backup(t, []string{dir, file}[rapid.IntRange(0, 1).Draw(rt, "file alone")]))
			},
			"copy back": func(rt *rapid.T) { backups[rapid.IntRange(0, len(backups)-1).Draw(rt, "backup")]() },
			"touch": func(*rapid.T) {
				must(errors.Join(os.Chmod(file, 0o640), os.Chtimes(file, time.Unix(1, 0), time.Unix(1, 0))))
			},
			"": func(rt *rapid.T) {
				if o, held := start(); o.Vouches(held.Seal) != (held.Version == shown) {
					rt.Fatalf("with version %d of %d, it vouches: %t", held.Version, shown, o.Vouches(held.Seal))
				}
			},
		})
	})
}

// rsync --inplace --delete leaves nothing of the newer count.
func TestACountThatIsMadeAgainVouchesForNothing(t *testing.T) {
	file := filepath.Join(t.TempDir(), "witness")
	err := os.WriteFile(file, nil, 0o600)
	o, failure := durable.OpenOdometer(file)
	old := o.Next(durable.Seal{}, 1)
	o.Show(old)
	copyBack := durabletest.Backup(t, filepath.Dir(file))
	o.Show(o.Next(old, 1))
	time.Sleep(20 * time.Millisecond) // The kernel dates files in steps of up to 10 ms.
	err = errors.Join(err, failure, os.RemoveAll(durable.OdometerDir(file)))
	copyBack()
	if o, failure = durable.OpenOdometer(file); errors.Join(err, failure) != nil || o.Vouches(old) {
		t.Errorf("it vouches, or fails: %v, %v", err, failure)
	}
}

// A backup without empty files, put back with rsync --inplace --delete, does this.
func TestAnOdometerThatIsGoneVouchesForNothing(t *testing.T) {
	file := filepath.Join(t.TempDir(), "witness")
	err := os.WriteFile(file, nil, 0o600)
	o, failure := durable.OpenOdometer(file)
	old := o.Next(durable.Seal{}, 1)
	time.Sleep(20 * time.Millisecond)
	err = errors.Join(err, failure, os.RemoveAll(durable.OdometerDir(file)))
	if o, failure = durable.OpenOdometer(file); errors.Join(err, failure) != nil || o.Vouches(old) {
		t.Errorf("it vouches, or fails: %v, %v", err, failure)
	}
}

// Plain rsync writes a new file, and leaves the count beside it.
func TestAnOdometerMeasuresAFileThatWasReplaced(t *testing.T) {
	file := filepath.Join(t.TempDir(), "witness")
	err := os.WriteFile(file, nil, 0o600)
	o, failure := durable.OpenOdometer(file)
	old := o.Next(durable.Seal{}, 1)
	o.Show(o.Next(old, 3))
	time.Sleep(20 * time.Millisecond)
	err = errors.Join(err, failure, durable.WriteFile(file, nil))
	o, failure = durable.OpenOdometer(file)
	if steps, same := o.Behind(old); errors.Join(err, failure) != nil || steps != 3 || !same {
		t.Errorf("it is %d behind, %t: %v, %v", steps, same, err, failure)
	}
}
