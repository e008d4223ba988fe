// Package overlay makes the changes to Go's standard library that a simulation needs, as an
// overlay for `go build`. Go's own files stay as they are, and no release is built with it.
package overlay

import (
	"embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// GoVersion is the only version whose runtime the changes are known to fit.
const GoVersion = "go1.26.8"

//go:embed added
var addedFiles embed.FS

// Files holds the text that the compiler is to see, by the absolute path of each file.
type Files map[string]string

// Standard returns the changed files of the Go that has the given version and GOROOT.
func Standard(version, root string) (Files, error) {
	if version != GoVersion {
		return nil, fmt.Errorf("the simulator changes the runtime of %s, and this is %s; install that version, or fit internal/lab/whole/overlay to this one", GoVersion, version)
	}
	files := Files{}
	for _, e := range slices.Concat(scheduling, clocks, randomness, collector, kernel) {
		if err := files.change(filepath.Join(root, "src", e.file), e); err != nil {
			return nil, err
		}
	}
	for pkg, name := range added {
		text, err := addedFiles.ReadFile("added/" + name)
		if err != nil {
			return nil, err
		}
		files[filepath.Join(root, "src", pkg, "simulated.go")] = string(text)
	}
	return files, nil
}

// Replace changes text that a file has exactly once.
func (f Files) Replace(path, old, with string) error { return f.change(path, replace(path, old, with)) }

func (f Files) change(path string, e edit) error {
	text, changed := f[path]
	if !changed {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text = string(data)
	}
	if n := strings.Count(text, e.old); n == 0 || n > 1 && !e.everywhere {
		return fmt.Errorf("%s has %q %d times; move the change to where that code is now", path, e.old, n)
	}
	f[path] = strings.ReplaceAll(text, e.old, e.new)
	return nil
}

// Write saves the files in dir, and returns the value for `go build -overlay`.
func (f Files) Write(dir string) (string, error) {
	replacements := map[string]string{}
	for i, path := range slices.Sorted(maps.Keys(f)) {
		replacements[path] = filepath.Join(dir, fmt.Sprintf("%d-%s", i, filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(f[path]), 0o600); err != nil {
			return "", err
		}
	}
	index, _ := json.Marshal(map[string]any{"Replace": replacements}) // it holds only strings
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o600)
}
