//go:build linux

// Package inside is the main function of a simulation. Package whole builds it into crest.
package inside

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"crest/internal/base/cli"
	"crest/internal/base/contain"
	"crest/internal/lab/history"
	"crest/internal/lab/torture"
	"crest/internal/lab/whole"
	"crest/internal/lab/whole/host"
)

const (
	program        = "/bin/crest"
	folder         = "/cluster"
	startBeforeCut = 20 * time.Second
	// profileVariable names a file for a CPU profile.
	profileVariable = "CREST_BENCH_PROFILE"
)

// Runtime is the changed runtime of package overlay.
type Runtime interface {
	host.Runtime
	// Run calls main in virtual time.
	Run(seed uint64, main func())
	// Install has a world answer the system calls of its processes.
	Install(*host.World)
	// Collect collects garbage.
	Collect()
}

// Main reads a whole.Scenario from standard input, and writes its whole.Outcome to standard output.
// Each simulated process gets its commands from newRoot.
func Main(rt Runtime, newRoot func() *cobra.Command) {
	var s whole.Scenario
	check(json.NewDecoder(os.Stdin).Decode(&s))
	if path := os.Getenv(profileVariable); path != "" {
		profile, err := os.Create(path)
		check(err)
		check(pprof.StartCPUProfile(profile))
	}
	os.Clearenv()
	time.Local, vfs.Default = time.UTC, lockedByKernel{vfs.Default}
	slog.SetDefault(cli.JSONLogger(os.Stderr)) // Each process has a standard error of its own.
	rt.Run(s.Load.Seed, func() {
		w := host.New(host.Options{
			Seed: s.Load.Seed, Runtime: rt, Console: realFile(2), MachineOf: settingsOf,
			Programs: map[string]host.Program{program: func(ctx context.Context, args []string) int { return execute(ctx, newRoot(), args) }},
		})
		rt.Install(w)
		var outcome whole.Outcome
		if s.Bench != nil {
			outcome = measure(rt, *s.Bench, s.Keep)
		} else {
			outcome = play(rt, w, s)
		}
		if count, first := contain.Caught(); count > 0 {
			outcome.Failure = cmp.Or(outcome.Failure, fmt.Sprintf("%d panics were contained, and the first is %v", count, first))
		}
		rt.Outside(func() {
			pprof.StopCPUProfile()
			check(json.NewEncoder(os.Stdout).Encode(outcome))
			os.Exit(0)
		})
	})
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func execute(ctx context.Context, root *cobra.Command, args []string) (exitCode int) {
	pprof.SetGoroutineLabels(pprof.WithLabels(ctx, pprof.Labels("command", args[0], "settings", settingsOf(args))))
	root.SilenceUsage = true
	if root.SetArgs(args); root.ExecuteContext(ctx) != nil {
		return 1
	}
	return 0
}

// settingsOf returns a node's settings file, which names its machine. Other commands run on the operator's.
func settingsOf(args []string) string {
	if i := slices.Index(args, "--config"); i >= 0 {
		return args[i+1]
	}
	return ""
}

func play(rt Runtime, w *host.World, s whole.Scenario) (o whole.Outcome) {
	s.Cluster.Crest, s.Cluster.Dir, s.Load.Progress = program, folder, os.Stderr
	s.Cluster.Machines = func(settings string) torture.Machine { return w.Machine(settings) }
	// The cluster starts late in an epoch, since nothing can be done before its first ranking.
	time.Sleep(max(0, s.Cluster.Epoch-startBeforeCut))
	began := time.Now()
	var err error
	if s.Season {
		err = playSeason(w, s, &o)
	} else {
		err = playTorture(rt, w, s, &o)
	}
	o.Lasted = time.Since(began)
	if s.Keep != "" {
		err = errors.Join(err, keep(rt, folder, s.Keep))
	}
	if err != nil {
		o.Failure = err.Error()
	}
	return o
}

func playTorture(rt Runtime, w *host.World, s whole.Scenario, o *whole.Outcome) error {
	memory := watchMemory(rt, s.Load.For, s.Keep)
	record, err := torture.Run(context.Background(), s.Cluster, s.Load)
	if err != nil {
		return err
	}
	return errors.Join(judge(record, w, o), memory.checkLevel())
}

func playSeason(w *host.World, s whole.Scenario, o *whole.Outcome) error {
	season, record, err := torture.RunSeason(context.Background(), s.Cluster, s.Load)
	if err != nil {
		return err
	}
	o.Violations, o.Judged = season.Judge()
	o.Faults, o.Digest, o.Summary = record.Faults, fmt.Sprintf("%016x", w.Traffic()), fmt.Sprintln("cases judged, by promise:", o.Judged)
	data, err := json.Marshal(season)
	return errors.Join(err, os.WriteFile(filepath.Join(folder, "season.json"), data, 0o600))
}

// judge judges the record as it comes back from its file, as `crest-bench judge` does.
func judge(record *history.Record, w *host.World, o *whole.Outcome) error {
	path := filepath.Join(folder, "record.json")
	if err := record.Write(path); err != nil {
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	o.Digest = fmt.Sprintf("%016x%016x", xxhash.Sum64(data), w.Traffic())
	if record, err = history.Read(path); err != nil {
		return err
	}
	verdict := history.Judge(record)
	var summary strings.Builder
	verdict.Print(&summary, record)
	o.Violations, o.Judged, o.Faults, o.Summary = verdict.Violations, verdict.Judged(), record.Faults, summary.String()
	if why := record.Void(); why != "" {
		return errors.New(why)
	}
	return nil
}

// keep copies a folder to a real one. It leaves out files that only hold space.
func keep(rt Runtime, folder, to string) error {
	return fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(entry.Name(), "ballast") {
			return err
		}
		data, err := os.ReadFile(filepath.Join(folder, path))
		rt.Outside(func() {
			path = filepath.Join(to, path)
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
		})
		return err
	})
}

// lockedByKernel is Pebble's file system without its list of locked files, which would outlive a simulated process.
type lockedByKernel struct{ vfs.FS }

func (lockedByKernel) Lock(name string) (io.Closer, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// realFile writes to a descriptor without an os.File, whose lock the writer may hold already.
type realFile int

func (fd realFile) Write(data []byte) (int, error) { return syscall.Write(int(fd), data) }
