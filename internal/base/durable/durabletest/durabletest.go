// Package durabletest puts files back as an operator or a snapshot would.
package durabletest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/base/durable"
)

// Backup reads files and folders. copyBack writes each file over its original, and deletes nothing, as cp does.
func Backup(t testing.TB, roots ...string) (copyBack func()) {
	files := map[string][]byte{}
	for _, root := range roots {
		must(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path], err = os.ReadFile(path)
			}
			return err
		}))
	}
	return func() {
		for path, content := range files {
			must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
		}
	}
}

// Image reads a file and its odometer. putBack makes them the very files that they were, as an image of the disk's blocks does.
func Image(t testing.TB, file string) (putBack func()) {
	count := func() string {
		entries, err := os.ReadDir(durable.OdometerDir(file))
		must(t, err)
		return filepath.Join(durable.OdometerDir(file), entries[0].Name())
	}
	copyBack, was := Backup(t, file), count()
	return func() {
		copyBack()
		must(t, os.Rename(count(), was))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
