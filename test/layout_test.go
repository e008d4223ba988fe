package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A ranking must follow from its inputs alone, and a simulation from its seed.
func TestStepAndRoundsDoNoIOAndReadNoClock(t *testing.T) {
	impure := regexp.MustCompile(`(?m)^\t"(os|net|syscall|crypto/rand|math/rand|crest/internal/(link|hub|cloudlet))(/.*)?"$|time\.(Now|Since|Until|Sleep|After|New\w+)\(|slog\.(Debug|Info|Warn|Error)\(|^\s+go `)
	var files []string
	for _, pattern := range []string{"step/*.go", "step/*/*.go", "rounds/*.go", "rounds/*/*.go"} {
		found, _ := filepath.Glob(filepath.Join("../internal", pattern))
		if files = append(files, found...); len(found) == 0 {
			t.Errorf("nothing is at %s", pattern)
		}
	}
	for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		source, err := os.ReadFile(file)
		if found := impure.Find(source); err != nil || found != nil {
			t.Errorf("%s has %q (%v)", file, found, err)
		}
	}
}

// A folder imports only itself and those before it. The product ends before lab.
func TestImportsRunOneWay(t *testing.T) {
	order := strings.Fields("base model workload step rounds link upgrade photo cloudlet hub ops crest lab crest-bench")
	place := func(path string) int { return slices.Index(order, strings.Split(path, "/")[2]) }
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "crest/cmd/...", "crest/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		if slices.Equal(paths, []string{"crest/internal"}) { // the map of the packages, which imports nothing
			continue
		}
		if place(paths[0]) < 0 {
			t.Errorf("%s has no place in the order", paths[0])
		}
		for _, path := range paths[1:] {
			if strings.HasPrefix(path, "crest/") && place(path) > place(paths[0]) {
				t.Errorf("%s imports %s", paths[0], path)
			}
		}
	}
}

// A property test that drew a new seed each time would fail CI now and then.
func TestPropertyTestsAreSeeded(t *testing.T) {
	out, err := exec.Command("go", "list", "-test", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "crest/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		if strings.HasSuffix(paths[0], ".test") && slices.Contains(paths, "pgregory.net/rapid") && !slices.Contains(paths, "crest/internal/base/seeded") {
			t.Errorf("%s must import crest/internal/base/seeded", paths[0])
		}
	}
}
