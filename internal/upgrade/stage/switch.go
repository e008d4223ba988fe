package stage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/serve"
	"crest/internal/base/sleep"
	"crest/internal/upgrade/release"
)

const (
	// roleVariable tells a program that the stage has started it, and why.
	roleVariable       = "CREST_STAGE"
	chosen, rehearsing = "chosen", "rehearsing"
	rehearsalSucceeded = "crest has started"
	checkPatience      = time.Minute
	rehearsalPatience  = 2 * time.Minute
	// mostStarts is how often a release on trial may be started. A power cut is no fault of its own.
	mostStarts = 3
)

var errRehearsed = errors.New("the node has started, as a rehearsal")

// switching ends a node that is to run a release.
type switching struct{ *entry }

func (switching) Error() string { return "the node switches to another release" }

// process is what a Stage knows of the one that it is in.
type process struct {
	role    string
	ports   *serve.Ports
	started atomic.Bool
}

// Run runs a node, in this program or in the one that takes its place. The node must call Started, and return the errors of Switch and Prove.
func (s *Stage) Run(ctx context.Context, node func(context.Context) error) error {
	ctx, s.ports = serve.KeepPorts(ctx)
	s.role = os.Getenv(roleVariable)
	if err := os.Unsetenv(roleVariable); err != nil {
		return err
	}
	if s.role == "" {
		if err := s.launch(); err != nil {
			return err
		}
	}
	if s.role == rehearsing && !s.isOnRecord() { // It may bring the folder to a later format only where the next start would find it.
		node = func(context.Context) error { return errRehearsed }
	}
	for ctx.Err() == nil {
		err := node(ctx)
		to, switches := errors.AsType[switching](err)
		switch r := s.read(); {
		case errors.Is(err, errRehearsed):
			_, err = fmt.Println(rehearsalSucceeded)
			return err
		case ctx.Err() != nil && switches:
			return nil
		case ctx.Err() != nil || err == nil || s.role == rehearsing:
			return err
		case switches:
			err = s.try(ctx, to.entry)
		case r.Trial != nil:
			s.fail(r.Trial, err)
			err = s.enter()
		case r.Failed != nil && !s.started.Load(): // The release that failed may have brought the folder to a later format.
			return errors.Join(err, s.try(ctx, r.Failed))
		default:
			return err
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isOnRecord is false in a rehearsal that 2a105fa has started.
func (s *Stage) isOnRecord() bool {
	noted := s.read().Failed
	return noted != nil && s.IsOwn(noted.Program)
}

// noteRehearsal comes first, so that after a crash an earlier program that cannot open the folder tries the release again.
func (s *Stage) noteRehearsal(e *entry) error {
	cutShort := *e
	cutShort.Why = ""
	return cmp.Or(s.noteInstalled(), s.change(func(r *record) { r.Failed = &cutShort }))
}

// Started says that the node has opened all that it keeps, and is about to serve. It must return the error.
func (s *Stage) Started() error {
	if s.started.Store(true); s.role == rehearsing {
		return errRehearsed
	}
	return nil
}

// launch is the installed program's part.
func (s *Stage) launch() error {
	if err := s.inherit(); err != nil {
		return err
	}
	r := s.read()
	if r.Running == nil && r.Trial == nil {
		return nil
	}
	own, err := s.own()
	if err != nil {
		return err
	}
	if inForce := cmp.Or(r.Trial, r.Running); own != r.Installed && own != inForce.Program {
		slog.Info("another program has been installed by hand, and takes the place of the release that was sent")
		s.insist(func(r *record) { *r = record{Floor: r.Floor, Displaced: inForce.Serial} })
		return nil
	}
	if err := s.noteInstalled(); err != nil {
		slog.Warn("cannot note which program is installed", "error", err)
	}
	return s.enter()
}

func (s *Stage) noteInstalled() error {
	own, err := s.own()
	path, failure := os.Executable()
	if r := s.read(); cmp.Or(err, failure) != nil || s.role != "" || r.Installed == own && r.InstalledPath == path {
		return cmp.Or(err, failure)
	}
	return s.change(func(r *record) { r.Installed, r.InstalledPath = own, path })
}

// enter has the program that is in force take this one's place. It returns nil if that is this one.
func (s *Stage) enter() error {
	for {
		r := s.read()
		e := cmp.Or(r.Trial, r.Running)
		if e == nil {
			return s.become(r.Installed, r.InstalledPath)
		}
		err := s.countStart(r.Trial)
		if own, _ := s.own(); err == nil && own != e.Program {
			err = s.check(e.Program)
		}
		if err == nil {
			err = s.become(e.Program, s.Files.Path(e.Program))
		}
		if err == nil {
			return nil
		}
		s.fail(e, err)
	}
}

func (s *Stage) countStart(trial *entry) error {
	if trial == nil {
		return nil
	}
	if trial.Starts >= mostStarts {
		return fmt.Errorf("it stopped %d times on trial", mostStarts)
	}
	again := *trial
	again.Starts++
	return s.change(func(r *record) { r.Trial = &again })
}

func (s *Stage) become(program sealed.File, path string) error {
	if own, err := s.own(); err != nil || own == program || path == "" {
		return err
	}
	ports, err := s.ports.HandOn()
	if err != nil {
		return err
	}
	slog.Info("another program takes this one's place", "path", path)
	return syscall.Exec(path, os.Args, append(os.Environ(), ports, roleVariable+"="+chosen))
}

func (s *Stage) fail(e *entry, why error) {
	slog.Error("the release does not work here, so the node goes back", "error", why)
	failed := *e
	failed.Starts, failed.Why = 0, why.Error()
	s.insist(func(r *record) {
		if r.Failed = &failed; r.Trial.is(e.Serial) {
			r.Trial = nil
		}
		if r.Running.is(e.Serial) {
			r.Running = nil
		}
	})
}

// insist is change for what must hold in this process though the disk is full.
func (s *Stage) insist(edit func(*record)) {
	if err := s.change(edit); err != nil {
		slog.Warn("cannot note which release is to run", "error", err)
		s.mu.Lock()
		defer s.mu.Unlock()
		edit(&s.record)
	}
}

// try rehearses a release, while the node is stopped, and then enters it. It returns nil if this program is to go on.
func (s *Stage) try(ctx context.Context, e *entry) error {
	var said string
	err := s.check(e.Program) // One that has failed may have been sent again.
	if err == nil {
		err = s.noteRehearsal(e)
	}
	if err == nil {
		said, err = s.output(ctx, rehearsalPatience, e.Program, os.Args[1:], roleVariable+"="+rehearsing)
	}
	if err == nil && !strings.Contains(said, rehearsalSucceeded) {
		err = errors.New("it ended without starting the node")
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // The node is being stopped, which is no fault of the release.
	}
	if err == nil {
		err = s.change(func(r *record) { r.Trial, r.Failed = e, nil })
	}
	if err == nil {
		return s.enter()
	}
	s.fail(e, fmt.Errorf("it does not start: %w", err))
	return nil
}

// output runs a staged program. Its error has the end of what that wrote.
func (s *Stage) output(ctx context.Context, patience time.Duration, program sealed.File, args []string, variables ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.Files.Path(program), args...)
	cmd.Env, cmd.WaitDelay = append(os.Environ(), variables...), time.Second
	out, err := cmd.CombinedOutput()
	if out = bytes.TrimSpace(out); err != nil {
		const tail = 300
		err = fmt.Errorf("%w: %s", cmp.Or(ctx.Err(), err), out[max(len(out)-tail, 0):])
	}
	return string(out), err
}

// check makes sure, once, that a staged file is sound and is a crest that this machine can run. It deletes one that is damaged.
func (s *Stage) check(program sealed.File) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.fit[program] {
		return nil
	}
	if err := s.Files.Check(program); errors.Is(err, sealed.ErrDamaged) {
		return errors.Join(err, os.Remove(s.Files.Path(program)))
	} else if err != nil {
		return err
	}
	if err := os.Chmod(s.Files.Path(program), 0o700); err != nil {
		return err
	}
	if s.read().hasRun(program) {
		return nil
	}
	said, err := s.output(context.Background(), checkPatience, program, []string{"version"})
	if s.fit[program] = err == nil && strings.HasPrefix(said, "crest "); !s.fit[program] {
		return fmt.Errorf("the program does not run here: %w", cmp.Or(err, errors.New("it is no crest")))
	}
	return nil
}

func (r record) hasRun(program sealed.File) bool {
	e := cmp.Or(r.Trial, r.Running)
	return e != nil && e.Program == program
}

// Switch returns the error with which the node must end, to run a release that is staged or has failed. It returns nil if the node
// can go on as it is, since it runs that very program or may not switch.
func (s *Stage) Switch(signed release.Signed) error {
	standing, _ := s.Standing(signed)
	e, err := s.entryOf(signed)
	if err != nil || standing.State != release.Staged && standing.State != release.Failed {
		return nil //nolint:nilerr // Its Standing says why.
	}
	if e.Program != standing.Program {
		return switching{e}
	}
	if err := cmp.Or(s.noteInstalled(), s.confirm(e)); err != nil {
		slog.Warn("cannot note the release that this program is", "error", err)
	}
	return nil
}

func (s *Stage) confirm(e *entry) error {
	return s.change(func(r *record) { r.Running, r.Trial, r.Failed, r.Floor = e, nil, nil, e.Serial })
}

// Prove ends a trial. The release stays if it has run for a period, and works. The node must end with the error if the release has
// not worked within a patience, or if works gives one.
func (s *Stage) Prove(ctx context.Context, period, patience time.Duration, works func() (bool, error)) error {
	trial := s.read().Trial
	for began := time.Now(); trial != nil && sleep.For(ctx, min(period/10, time.Second)); {
		switch ok, err := works(); {
		case err != nil:
			return err
		case ok && time.Since(began) >= period && s.confirm(trial) == nil:
			slog.Info("the release has proved itself")
			return nil
		case !ok && time.Since(began) >= patience:
			return fmt.Errorf("it did not get to work within %v", patience)
		}
	}
	return nil
}
