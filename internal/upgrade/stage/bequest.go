package stage

import (
	"errors"
	"io"

	"crest/internal/base/build"
	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/upgrade/release"
)

// A node that loses its folder loses its release too, and its installed program may be too old for the fleet.

// bequest is the program that has restored such a node.
type bequest struct {
	Program sealed.File `json:"program"`
	Dialect byte        `json:"dialect"`
}

// Bequeath leaves this program to a stopped node that has no release. The node runs it if its installed program has an earlier dialect.
func Bequeath(nodeDir string) error {
	s := Open(nodeDir, release.Trust{})
	if _, serial := s.InForce(); serial != 0 {
		return nil
	}
	own, err := s.own()
	if err != nil {
		return err
	}
	if free, total := durable.Space(nodeDir); total > 0 && free < roomInPrograms*own.Size {
		return errors.New("the disk lacks the room that a release needs")
	}
	if err := s.KeepOwn(); err != nil {
		return err
	}
	return s.change(func(r *record) { r.Bequest = &bequest{own, build.Dialect()} })
}

// KeepOwn adds the program that is running to the Files.
func (s *Stage) KeepOwn() error {
	own, err := s.OpenOwn()
	if err != nil {
		return err
	}
	defer own.Close()
	_, err = s.Write(sealed.File{}, func(w io.Writer) error { _, err := io.Copy(w, own); return err })
	return err
}

// inherit has the installed program put a bequest in force, or delete it.
func (s *Stage) inherit() error {
	left := s.read().Bequest
	if left == nil {
		return nil
	}
	if left.Dialect <= build.Dialect() {
		s.insist(func(r *record) { r.Bequest = nil })
		s.Sweep()
		return nil
	}
	own, err := s.own()
	if err == nil {
		s.insist(func(r *record) { r.Installed, r.Running, r.Bequest = own, &entry{Program: left.Program}, nil })
	}
	return err
}
