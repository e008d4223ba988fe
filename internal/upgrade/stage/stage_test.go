package stage

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/base/build"
	"crest/internal/base/sealed"
	"crest/internal/link"
	"crest/internal/upgrade/release"
)

func TestWhichProgramANodeRuns(t *testing.T) {
	programs, dir := t.TempDir(), t.TempDir()
	for _, name := range []string{"v1", "v2", "v3", "crashes", "idles", "converts"} {
		if out, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-s -X main.name="+name, "-o", filepath.Join(programs, name), "./testdata/node").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	public, err := link.NewKey(filepath.Join(programs, "key"))
	key, failure := link.PrivateKey(filepath.Join(programs, "key"))
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	var staged string
	offer := func(name string, serial int64) func() error {
		return func() error {
			s := Open(dir, release.Trust{})
			content, err := os.ReadFile(filepath.Join(programs, name))
			file, failure := s.Write(sealed.File{}, func(w io.Writer) error { _, err := w.Write(content); return err })
			text, _ := json.Marshal(release.Sign(release.Manifest{Cluster: "c", Serial: serial, Programs: map[string]sealed.File{build.Platform: file}}, key))
			staged = s.Files.Path(file)
			return errors.Join(err, failure, os.WriteFile(filepath.Join(dir, "offer"), text, 0o600))
		}
	}
	nothing := func() error { return nil }
	rehearseUnnoted := func() error { // as 2a105fa does
		node := exec.Command(filepath.Join(programs, "converts"), dir, public)
		node.Env = append(os.Environ(), roleVariable+"="+rehearsing)
		return node.Run()
	}
	for _, start := range []struct {
		why             string
		before          func() error
		installed, runs string
	}{
		{"a release takes over", offer("v2", 2), "v1", "v1 v2"},
		{"and stays", nothing, "v1", "v2"},
		{"an earlier one is refused", offer("v3", 1), "v1", "v2"},
		{"one that does no work goes back", offer("idles", 3), "v1", "v2 idles v2"},
		{"one that crashes is tried", offer("crashes", 4), "v1", "v2 crashes"},
		{"and again", nothing, "v1", "crashes"},
		{"and a third time", nothing, "v1", "crashes"},
		{"and then goes back", nothing, "v1", "v2"},
		{"a later one is taken", offer("v3", 5), "v1", "v2 v3"},
		{"a damaged one gives way to the installed", func() error { return errors.Join(os.Remove(staged), os.WriteFile(staged, []byte("part"), 0o600)) }, "v1", "v1"},
		{"and can be sent again", offer("v3", 5), "v1", "v1 v3"},
		{"a program that is installed by hand wins", nothing, "v2", "v2"},
		{"a rehearsal that is not on record converts nothing", rehearseUnnoted, "v2", "v2"},
		{"the node crashes in a rehearsal", func() error {
			return errors.Join(offer("converts", 6)(), os.WriteFile(filepath.Join(dir, "crash"), nil, 0o600))
		}, "v2", "v2"},
		{"and goes on with the release that has converted its folder", nothing, "v2", "converts"},
	} {
		if err := start.before(); err != nil {
			t.Fatal(err)
		}
		node := exec.Command(filepath.Join(programs, start.installed), dir, public)
		node.Stderr = t.Output()
		if out, _ := node.Output(); strings.TrimSpace(string(out)) != start.runs {
			t.Fatalf("%s: the node ran %q, not %q", start.why, out, start.runs)
		}
	}
}
