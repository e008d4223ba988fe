// Package clustertest helps tests that run the real crest binary.
package clustertest

import (
	"fmt"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Build builds crest from this checkout, and returns the binary's path. It
// skips the test under -short.
func Build(t testing.TB) string {
	t.Helper()
	return build(t)
}

// BuildRelease is Build for a release with a name and a dialect of its own.
func BuildRelease(t testing.TB, version string, dialect int) string {
	t.Helper()
	return build(t, fmt.Sprintf("-ldflags=-s -w -X crest/internal/base/build.version=%s -X crest/internal/base/build.dialect=%d", version, dialect))
}

func build(t testing.TB, flags ...string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs a cluster of real processes")
	}
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		t.Fatalf("find the module: %v", err)
	}
	// go test reuses a result until something that the test itself read changes.
	for _, dir := range []string{"cmd", "internal"} {
		_ = filepath.WalkDir(filepath.Join(strings.TrimSpace(string(root)), dir), func(string, fs.DirEntry, error) error { return nil })
	}
	program := filepath.Join(t.TempDir(), "crest")
	if out, err := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-o", program}, flags, []string{"crest/cmd/crest"})...).CombinedOutput(); err != nil {
		t.Fatalf("build crest: %v\n%s", err, out)
	}
	return program
}
