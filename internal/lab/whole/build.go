package whole

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"crest/internal/lab/whole/overlay"
)

//go:embed main.go.txt
var simulatorsMain string

//go:embed computing.go.txt
var timedSteps string

// Simulator is the path of a program that Build has made.
type Simulator string

// Change replaces text in a file of crest, whose path is from the module's root.
type Change struct{ File, Old, New string }

// Build compiles the simulator in dir, from the source of crest in which it is called. The changes plant bugs.
func Build(ctx context.Context, dir string, changes ...Change) (Simulator, error) {
	said, err := exec.CommandContext(ctx, "go", "env", "-json", "GOVERSION", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env: %w; install Go", err)
	}
	var env struct{ GOVERSION, GOROOT, GOMOD string }
	if err := json.Unmarshal(said, &env); err != nil {
		return "", err
	}
	files, err := overlay.Standard(env.GOVERSION, env.GOROOT)
	if err != nil {
		return "", err
	}
	source := filepath.Dir(env.GOMOD)
	if err := takeOverMain(files, filepath.Join(source, "cmd", "crest")); err != nil {
		return "", err
	}
	if err := letStepsTakeTime(files, filepath.Join(source, "internal", "rounds")); err != nil {
		return "", err
	}
	for _, c := range changes {
		if err := files.Replace(filepath.Join(source, c.File), c.Old, c.New); err != nil {
			return "", err
		}
	}
	index, err := files.Write(dir)
	if err != nil {
		return "", err
	}
	out := filepath.Join(dir, "simulator")
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-overlay", index, "-o", out, "crest/cmd/crest")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if messages, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the simulator: %w: %s", err, bytes.TrimSpace(messages))
	}
	return Simulator(out), nil
}

// takeOverMain turns the main function of crest into the simulator's, and its init functions into ones that can run again.
func takeOverMain(files overlay.Files, dir string) error {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.go")) // A pattern that is unsound matches nothing.
	if len(paths) == 0 {
		return errors.New("the simulator is built from source; run this in crest's source folder")
	}
	for i, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if !strings.HasSuffix(path, "_test.go") {
			files[path] = strings.ReplaceAll(string(text), "\nfunc init() {", fmt.Sprintf("\nfunc init() { commands = append(commands, init%d) }; func init%[1]d() {", i))
		}
	}
	files[filepath.Join(dir, "simulated.go")] = simulatorsMain
	return files.Replace(filepath.Join(dir, "main.go"), "func main() {", "func main() { simulate() }; func _() {")
}

// letStepsTakeTime has the hub tell its simulated machine of each step that it has computed.
func letStepsTakeTime(files overlay.Files, dir string) error {
	files[filepath.Join(dir, "simulated.go")] = timedSteps
	return files.Replace(filepath.Join(dir, "coordinator.go"), "computation{step.Learn, step.Rank,", "computation{takingTime(step.Learn), takingTime(step.Rank),")
}
