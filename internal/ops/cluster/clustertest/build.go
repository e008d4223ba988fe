// Package clustertest helps tests that run the real crest binary.
package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
)

// Build builds crest from this checkout, and returns the binary's path. It
// skips the test under -short.
func Build(t testing.TB) string {
	t.Helper()
	return BuildAs(t, "plain", func() ([]string, error) { return nil, nil })
}

// BuildRelease is Build for a release with a name and a dialect of its own.
func BuildRelease(t testing.TB, version string, dialect int) string {
	t.Helper()
	linker := fmt.Sprintf("-ldflags=-s -w -X crest/internal/base/build.version=%s -X crest/internal/base/build.dialect=%d", version, dialect)
	return BuildAs(t, linker, func() ([]string, error) { return []string{linker}, nil })
}

// programs holds a func() (string, error) for each name that BuildAs has been given.
var programs sync.Map

// BuildAs is Build with flags for go build. The tests that give one name share one program, which they must not write to.
func BuildAs(t testing.TB, name string, flags func() ([]string, error)) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	build, _ := programs.LoadOrStore(name, sync.OnceValues(func() (string, error) {
		given, err := flags()
		if err != nil {
			return "", err
		}
		return Cached(given...)
	}))
	program, err := build.(func() (string, error))()
	if err != nil {
		t.Fatal(err)
	}
	link := filepath.Join(t.TempDir(), "crest")
	if err := os.Symlink(program, link); err != nil {
		t.Fatal(err)
	}
	return link
}

// Cached returns crest's path in Go's build cache, where go run keeps what it has linked. So all packages' tests link it once.
func Cached(flags ...string) (string, error) {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module: %w", err)
	}
	module := strings.TrimSpace(string(root))
	// go test reuses a result until something that the test itself read changes.
	for _, dir := range []string{"cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(module, dir), func(string, fs.DirEntry, error) error { return nil })
	}
	// A program cannot be run while a second build writes it to the cache.
	turn := flock.New(filepath.Join(module, "cmd"), flock.SetFlag(os.O_RDONLY))
	if err := turn.Lock(); err != nil {
		return "", err
	}
	defer turn.Close()
	for range 2 { // The run that links it names a temporary copy.
		var messages bytes.Buffer
		run := exec.Command("go", slices.Concat([]string{"run", "-exec", "echo"}, flags, []string{"crest/cmd/crest"})...)
		run.Stderr = &messages
		out, err := run.Output()
		if err != nil {
			return "", fmt.Errorf("build crest: %w\n%s", err, &messages)
		}
		program := strings.TrimSpace(string(out))
		if _, err := os.Stat(program); err == nil {
			return program, nil
		}
	}
	return "", errors.New("go run has not kept crest in its cache; was the source edited meanwhile?")
}
