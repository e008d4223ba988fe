// Package stage keeps the releases that a node has been sent, and decides which program it runs.
//
// The installed program is never changed. At each start it looks here, and has the release that is in force take its
// place in the same process. A release that is new is first started once beside it, and is then on trial: if it fails, keeps
// dying, or does not get to work, the node goes back. The folder's format is part of the base protocol.
package stage

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"crest/internal/base/build"
	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/upgrade/release"
)

// Dir is the folder's name within a node's own.
const Dir = "releases"

// record is the content of the file "record".
type record struct {
	// Installed is the program that the node's command starts, as it was at the last switch.
	Installed     sealed.File `json:"installed"`
	InstalledPath string      `json:"installed_path"`
	// Running is nil if the installed program is the last that proved itself.
	Running *entry `json:"running,omitempty"`
	Trial   *entry `json:"trial,omitempty"`
	// Failed has no Why if its rehearsal has only begun.
	Failed *entry `json:"failed,omitempty"`
	// Floor is the highest serial that has proved itself. Displaced is one that a program installed by hand has ended.
	Floor     int64 `json:"floor,omitempty"`
	Displaced int64 `json:"displaced,omitempty"`
	// Bequest waits for the next start of the installed program.
	Bequest *bequest `json:"bequest,omitempty"`
}

type entry struct {
	Release release.Signed `json:"release"`
	Serial  int64          `json:"serial"`
	Program sealed.File    `json:"program"`
	// Starts counts those of a trial, and Why says how it failed.
	Starts int    `json:"starts,omitempty"`
	Why    string `json:"why,omitempty"`
}

func (e *entry) is(serial int64) bool { return e != nil && e.Serial == serial }

// Stage is one node's. It is safe for concurrent use.
type Stage struct {
	Trust release.Trust
	// Files holds programs and patches.
	Files sealed.Folder

	own func() (sealed.File, error)
	// writing admits one Write to Files at a time, and guards fit, which has the programs that have passed their check.
	writing sync.Mutex
	fit     map[sealed.File]bool
	process

	mu     sync.Mutex
	record record
}

// ownProgram still opens after the file has been replaced.
const ownProgram = "/proc/self/exe"

// Open reads a node's stage. It writes nothing before a release is offered.
func Open(nodeDir string, trust release.Trust) *Stage {
	s := &Stage{Trust: trust, Files: sealed.At(filepath.Join(nodeDir, Dir)), fit: map[sealed.File]bool{}}
	s.own = sync.OnceValues(func() (sealed.File, error) { return sealed.MeasureFile(ownProgram) })
	data, _ := os.ReadFile(s.recordPath()) // Without it the installed program runs, and is upgraded again.
	if json.Unmarshal(data, &s.record) != nil {
		s.record = record{}
	}
	return s
}

func (s *Stage) recordPath() string { return filepath.Join(s.Files.Dir, "record") }

func (s *Stage) read() record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.record
}

// change saves what edit does to the record, which must replace entries and not alter them.
func (s *Stage) change(edit func(*record)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := s.record
	edit(&next)
	data, err := json.Marshal(next)
	if err == nil {
		err = cmp.Or(durable.MakeDir(s.Files.Dir), durable.WriteFile(s.recordPath(), data))
	}
	if err == nil {
		s.record = next
	}
	return err
}

// InForce returns the release that the node runs, and its serial, which is 0 for the installed program.
func (s *Stage) InForce() (release.Signed, int64) {
	r := s.read()
	e := cmp.Or(r.Trial, r.Running, &entry{})
	return e.Release, e.Serial
}

// Proven returns the release that the node runs, unless that is on trial or is the installed program.
func (s *Stage) Proven() release.Signed {
	if r := s.read(); r.Running != nil && r.Trial == nil {
		return r.Running.Release
	}
	return release.Signed{}
}

// Displaced returns the serial of the last release that the node ran before a program was installed by hand, or 0.
func (s *Stage) Displaced() int64 { return s.read().Displaced }

// entryOf checks that the node may run a release.
func (s *Stage) entryOf(signed release.Signed) (*entry, error) {
	m, err := s.Trust.Open(signed)
	if err != nil {
		return nil, err
	}
	program, ok := m.Programs[build.Platform]
	if !ok {
		return nil, fmt.Errorf("the release has no program for %s", build.Platform)
	}
	if m.Serial < s.read().Floor {
		return nil, errors.New("it has run a later release")
	}
	return &entry{Release: signed, Serial: m.Serial, Program: program}, nil
}

// Standing says how far the node has come with a release, and which program that is. It checks a program that has just come.
func (s *Stage) Standing(signed release.Signed) (_ release.Standing, wanted sealed.File) {
	own, err := s.own()
	standing := func(state release.State, why string) release.Standing {
		return release.Standing{State: state, Why: why, Platform: build.Platform, Program: own, Relocates: true}
	}
	e, refusal := s.entryOf(signed)
	if err := cmp.Or(refusal, err); err != nil {
		return standing(release.Refused, err.Error()), wanted
	}
	switch r := s.read(); {
	case r.Trial.is(e.Serial):
		return standing(release.OnTrial, ""), e.Program
	case r.Running.is(e.Serial):
		return standing(release.Running, ""), e.Program
	case e.Program == own:
	case !s.Files.Has(e.Program):
		return standing(release.Lacking, ""), e.Program
	case r.Failed.is(e.Serial) && r.Failed.Why != "":
		return standing(release.Failed, r.Failed.Why), e.Program
	default:
		if err := s.check(e.Program); errors.Is(err, sealed.ErrDamaged) {
			return standing(release.Lacking, ""), e.Program
		} else if err != nil {
			return standing(release.Refused, err.Error()), e.Program
		}
	}
	return standing(release.Staged, ""), e.Program
}

// roomInPrograms lets a program fit beside its patch, and leave as much again.
const roomInPrograms = 3

// StandingWithin is Standing for a node that has so many bytes to spare.
func (s *Stage) StandingWithin(signed release.Signed, room int64) (release.Standing, sealed.File) {
	standing, program := s.Standing(signed)
	if needs := roomInPrograms * program.Size; standing.State == release.Lacking && room < needs {
		standing.State, standing.Why = release.Refused, fmt.Sprintf("its disk lacks the %d MB of room that a release needs", needs/1e6)
	}
	return standing, program
}

// Write adds a file, unless that is not the wanted one. The zero File wants any.
func (s *Stage) Write(wanted sealed.File, write func(io.Writer) error) (sealed.File, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	clear(s.fit) // The new file may take the place of one that had passed.
	return s.Files.Write(func(w io.Writer) error {
		got, err := sealed.Measure(w, write)
		if err == nil && wanted != (sealed.File{}) && got != wanted {
			return sealed.ErrDamaged
		}
		return err
	})
}

// IsOwn reports whether a program is the one that is running.
func (s *Stage) IsOwn(program sealed.File) bool {
	own, err := s.own()
	return err == nil && own == program
}

// OpenOwn opens the program that is running.
func (s *Stage) OpenOwn() (*os.File, error) { return os.Open(ownProgram) }

// Sweep deletes every file, whole or begun, but those given and the programs that the node may yet run.
func (s *Stage) Sweep(keep ...sealed.File) {
	r := s.read()
	for _, e := range []*entry{r.Running, r.Trial, r.Failed} {
		if e != nil {
			keep = append(slices.Clip(keep), e.Program)
		}
	}
	files, _ := os.ReadDir(s.Files.Dir) // What is left does no harm.
	for _, file := range files {
		var named sealed.Hash
		name := file.Name()
		isKept := func(f sealed.File) bool { return f.Hash == named }
		if named.UnmarshalText([]byte(name[:len(name)-len(filepath.Ext(name))])) == nil && !slices.ContainsFunc(keep, isKept) {
			_ = os.Remove(filepath.Join(s.Files.Dir, name))
		}
	}
}
