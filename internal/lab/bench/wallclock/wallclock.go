// Package wallclock gives one process a wrong wall clock, without root.
//
// Linux has one wall clock for all processes, and a Go program reads it without
// libc, so nothing can be preloaded. Instead, Build compiles a program with a
// time.Now that adds the seconds in a file. Timers and uptime are left alone,
// as when an operator sets the date. The program's own source is unchanged.
package wallclock

import (
	"bytes"
	"context"
	"debug/buildinfo"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	tag      = "wrongclock"
	variable = "CREST_BENCH_CLOCK"
	now      = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
)

// shift joins package time. The file holds nanoseconds, and is read every 50 ms.
const shift = `package time

import ("sync/atomic"; "syscall")

var wrongBy atomic.Int64

func shifted(sec int64, nsec int32) (int64, int32) {
	n := max(sec*1e9+int64(nsec)+wrongBy.Load(), 0)
	return n / 1e9, int32(n % 1e9)
}

func init() {
	if path, ok := syscall.Getenv("` + variable + `"); ok {
		reread := func() {
			text, _ := readFile(path)
			if n, err := atoi(text); err == nil {
				wrongBy.Store(int64(n))
			}
		}
		reread()
		go func() { for { Sleep(50 * Millisecond); reread() } }()
	}
}
`

// Build compiles a main package to the file out, with a clock that can be set. It is stripped, as a release is.
func Build(ctx context.Context, pkg, out string, linkerFlags ...string) error {
	dir, err := os.MkdirTemp("", "crest-wallclock-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	flags, err := Flags(ctx, dir, linkerFlags...)
	if err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", slices.Concat([]string{"build", "-buildvcs=false", "-o", out}, flags, []string{pkg})...)
	if messages, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w: %s; run this in crest's source folder", err, bytes.TrimSpace(messages))
	}
	return nil
}

// Flags returns those that Build gives to go build. They name files that it writes to dir.
func Flags(ctx context.Context, dir string, linkerFlags ...string) ([]string, error) {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w; install Go", err)
	}
	source := filepath.Join(string(bytes.TrimSpace(root)), "src", "time")
	original, err := os.ReadFile(filepath.Join(source, "time.go"))
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(original, []byte(now)) {
		return nil, errors.New("this version of Go has another time.Now; update package wallclock")
	}
	replace := map[string]string{}
	for name, text := range map[string][]byte{
		"time.go":    bytes.Replace(original, []byte(now), []byte(now+"\tsec, nsec = shifted(sec, nsec)\n"), 1),
		"shifted.go": []byte(shift),
	} {
		replace[filepath.Join(source, name)] = filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // it holds only strings
	index := filepath.Join(dir, "overlay.json")
	flags := []string{"-tags", tag, "-ldflags", "-s -w " + strings.Join(linkerFlags, " "), "-overlay", index}
	return flags, errors.Join(err, os.WriteFile(index, overlay, 0o600))
}

// Settable reports whether Build made the program.
func Settable(program string) bool {
	info, err := buildinfo.ReadFile(program)
	return err == nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-tags", Value: tag})
}

// Clock is the path of the file that sets one process's clock. It is right until Set.
type Clock string

// Wrap returns a command that runs the given one by this clock.
func (c Clock) Wrap(command []string) []string {
	return slices.Concat([]string{"env", variable + "=" + string(c)}, command)
}

// Set puts the clock ahead of the machine's by d, which may be negative.
func (c Clock) Set(d time.Duration) error {
	if err := os.WriteFile(string(c)+".new", strconv.AppendInt(nil, int64(d), 10), 0o600); err != nil {
		return err
	}
	return os.Rename(string(c)+".new", string(c))
}
